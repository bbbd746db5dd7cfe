package io.weir.simulation;

import io.weir.protocol.concurrent.CpuTimes;
import io.weir.protocol.concurrent.MachineTimes;
import io.weir.protocol.job.AttemptReport.TaskReport;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/**
 * The counters of a {@link ScriptedWorker}'s tasks. Those of each region share one thread, and a
 * source's lag is what that thread has not processed.
 */
final class ScriptedLoad {
  static final double RECORDS_PER_SECOND = 100_000;

  /** The CPU time per record. At 10,000, a task with the usual input needs the whole thread. */
  long nanosPerRecord = 1000;

  /** The part of its runnable time in which a thread gets a processor. */
  double cpuShare = 1;

  /** The cores of the machine that run any process, and that its hypervisor withholds. */
  double busyCores;

  double stealCores;

  /** The machine reports its times only if this is positive. */
  int coreCount;

  /** The records per second that the sources of one region can fetch. */
  double maxReadRate = Double.POSITIVE_INFINITY;

  /** By task index, the factor of a task's input rate. */
  IntToDoubleFunction inputFactors = _ -> 1;

  /** The limit of the main region's tasks. */
  double throttleShare = 1;

  private static final class Counters {
    double recordCount;
    double busyNanos;
    double lag;
  }

  private final Map<List<Object>, Counters> countersByTask = new HashMap<>();
  private final Map<String, Double> utilizationsByRegion = new HashMap<>();
  private CpuTimes times;

  ScriptedLoad(long nowNanos) {
    times = new CpuTimes(nowNanos, 0, 0, 0);
  }

  CpuTimes getCpuTimes() {
    return times;
  }

  /** Returns the threads that the input of the region's tasks on this worker needs. */
  double getUtilization(String regionId) {
    return utilizationsByRegion.getOrDefault(regionId, 0.0);
  }

  /** Processes the input since the last call, and returns the reports of each deployment. */
  Map<Deployment, List<TaskReport>> runTasks(
      Map<Deployment, List<Integer>> taskIndexes, long nowNanos, String stallCause) {
    double seconds = (nowNanos - times.sampleNanos()) / 1e9;
    double busyNanosPerRecord = nanosPerRecord / cpuShare;
    double busyNanos = 0;
    var reports = new HashMap<Deployment, List<TaskReport>>();
    for (Map.Entry<Deployment, List<Integer>> entry : taskIndexes.entrySet()) {
      Deployment deployment = entry.getKey();
      boolean source = deployment.plan().vertices().getFirst().kind() == JobPlan.VertexKind.SOURCE;
      double inputRate =
          RECORDS_PER_SECOND
              * entry.getValue().stream().mapToDouble(inputFactors::applyAsDouble).sum();
      utilizationsByRegion.put(deployment.job().id(), inputRate * busyNanosPerRecord / 1e9);
      double capacity =
          seconds
              * Math.min(1e9 / busyNanosPerRecord, source ? maxReadRate : Double.POSITIVE_INFINITY);
      double unreadCount = 0;
      for (int task : entry.getValue()) {
        Counters counters = getCounters(deployment, task);
        counters.lag =
            (source ? counters.lag : 0)
                + seconds * RECORDS_PER_SECOND * inputFactors.applyAsDouble(task);
        unreadCount += counters.lag;
      }
      var tasks = new ArrayList<TaskReport>();
      for (int task : entry.getValue()) {
        Counters counters = getCounters(deployment, task);
        double readCount =
            unreadCount <= capacity ? counters.lag : counters.lag * capacity / unreadCount;
        counters.lag -= readCount;
        counters.recordCount += readCount;
        counters.busyNanos += readCount * busyNanosPerRecord;
        busyNanos += readCount * busyNanosPerRecord;
        tasks.add(createReport(task, counters, source, nowNanos, stallCause));
      }
      reports.put(deployment, tasks);
    }
    var cpuNanos = (long) (busyNanos * cpuShare);
    times =
        new CpuTimes(
            nowNanos,
            times.processNanos() + cpuNanos,
            times.loopNanos() + cpuNanos,
            times.loopWaitNanos() + (long) busyNanos - cpuNanos,
            coreCount == 0 ? null : advanceMachine(1000 * seconds));
    return reports;
  }

  private MachineTimes advanceMachine(double millis) {
    MachineTimes last = times.machine() == null ? new MachineTimes(0, 0, 0) : times.machine();
    return new MachineTimes(
        last.busyMillis() + Math.round(millis * busyCores),
        last.stealMillis() + Math.round(millis * stealCores),
        last.idleMillis() + Math.round(millis * (coreCount - busyCores - stealCores)));
  }

  private Counters getCounters(Deployment deployment, int task) {
    return countersByTask.computeIfAbsent(
        List.of(deployment.job().id(), deployment.attempt(), task), _ -> new Counters());
  }

  private static TaskReport createReport(
      int task, Counters counters, boolean source, long nowNanos, String stallCause) {
    return new TaskReport(
        0,
        task,
        (long) counters.recordCount,
        (long) counters.busyNanos,
        0,
        nowNanos,
        0,
        source ? (long) counters.lag : 0,
        0,
        0,
        List.of(),
        List.of(),
        stallCause);
  }
}
