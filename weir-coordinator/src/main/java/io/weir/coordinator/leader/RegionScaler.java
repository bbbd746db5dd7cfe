package io.weir.coordinator.leader;

import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Derives the worker count of a small region from the busy time of one attempt's tasks. */
final class RegionScaler {
  private static final long WINDOW_MILLIS = 2000;
  private static final double SATURATION_RATIO = 0.75;

  /** Busy threads with less CPU time than this mostly wait for a processor. */
  private static final double MIN_CPU_TIME_PER_BUSY_TIME = 0.6;

  /** Longer than the catch-up after a recovery, which a rollback would only prolong. */
  private static final int SATURATED_WINDOW_COUNT = 10;

  /** Half as many workers are then twice as busy, which is still far from saturation. */
  private static final double UNDERUSE_RATIO = 0.15;

  private static final int UNDERUSED_WINDOW_COUNT = 150;

  /** The tasks' work in one window. */
  private record Load(double busyThreads, long busyNanos) {}

  private final Map<List<Integer>, AttemptReport.TaskReport> previousReports = new HashMap<>();
  private final WorkerTable workers;
  private final Deployment deployment;
  private long windowStartMillis;
  private long previousCpuNanos;
  private int saturatedCount;
  private int underusedCount;

  RegionScaler(WorkerTable workers, Deployment deployment) {
    this.workers = workers;
    this.deployment = deployment;
    windowStartMillis = workers.getMillis();
  }

  /** Call it at each reconciliation. */
  int computeWorkerCount() {
    List<NodeAddress> members = deployment.placement().workers();
    if (workers.getMillis() - windowStartMillis >= WINDOW_MILLIS) {
      windowStartMillis = workers.getMillis();
      Load load = measureLoad();
      boolean scalable =
          measureCpuNanos(members) >= MIN_CPU_TIME_PER_BUSY_TIME * load.busyNanos()
              || hasOtherMachine(members.getFirst());
      double busyRatio =
          load.busyThreads() / members.stream().mapToInt(workers::getThreadCount).sum();
      saturatedCount = scalable && busyRatio >= SATURATION_RATIO ? saturatedCount + 1 : 0;
      underusedCount = busyRatio <= UNDERUSE_RATIO ? underusedCount + 1 : 0;
    }
    int workerCount;
    if (saturatedCount >= SATURATED_WINDOW_COUNT) {
      workerCount = 2 * members.size();
    } else if (underusedCount >= UNDERUSED_WINDOW_COUNT && members.size() > 1) {
      workerCount = Math.ceilDiv(members.size(), 2);
    } else {
      return members.size();
    }
    return Math.clamp(
        Placer.selectWorkers(
                deployment.plan(),
                workers.listAvailable().stream().map(worker -> worker.address).toList())
            .size(),
        1,
        RegionPlacer.limitWorkerCount(
            workerCount,
            RegionPlacer.getParallelism(deployment.plan()),
            workers.getThreadCount(members.getFirst())));
  }

  private boolean hasOtherMachine(NodeAddress member) {
    return workers.listAvailable().stream()
        .anyMatch(worker -> !worker.address.sharesMachineWith(member));
  }

  private long measureCpuNanos(List<NodeAddress> members) {
    long startNanos = previousCpuNanos;
    previousCpuNanos =
        members.stream()
            .map(workers::getWorker)
            .filter(Objects::nonNull)
            .mapToLong(worker -> worker.heartbeat.priorityCpuNanos())
            .sum();
    return previousCpuNanos - startNanos;
  }

  private Load measureLoad() {
    long busyNanos = 0;
    double busyThreads = 0;
    for (AttemptReport report : workers.listReports(deployment)) {
      for (AttemptReport.TaskReport task :
          report == null ? List.<AttemptReport.TaskReport>of() : report.tasks()) {
        AttemptReport.TaskReport previous =
            previousReports.put(List.of(task.vertexIndex(), task.taskIndex()), task);
        if (previous != null && task.elapsedNanos() > previous.elapsedNanos()) {
          busyNanos += task.busyNanos() - previous.busyNanos();
          busyThreads +=
              (double) (task.busyNanos() - previous.busyNanos())
                  / (task.elapsedNanos() - previous.elapsedNanos());
        }
      }
    }
    return new Load(busyThreads, busyNanos);
  }
}
