package io.weir.coordinator.placement;

import io.weir.coordinator.health.WorkerTable;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.net.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Derives the worker count of a small region from one attempt's busy time and source lag. */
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

  /** Exceeds the difference in age between the reports of two workers. */
  private static final int MIN_TRAILING_MILLIS = 2000;

  /**
   * The tasks' work in one window.
   *
   * @param readRate in records per second
   * @param lagGrowth of the sources that are not busy, backpressured or paused, and so are limited
   *     by what their machine receives
   */
  private record Load(double busyThreads, long busyNanos, double readRate, long lagGrowth) {}

  private final Map<List<Integer>, AttemptReport.TaskReport> previousReports = new HashMap<>();
  private final WorkerTable workers;
  private final RegionPlacer placer;
  private final Deployment deployment;
  private long windowStartMillis;
  private long previousCpuNanos;
  private int saturatedCount;
  private int readLimitedCount;
  private int underusedCount;

  RegionScaler(WorkerTable workers, RegionPlacer placer, Deployment deployment) {
    this.placer = placer;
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
      readLimitedCount =
          load.lagGrowth() > 0 && load.readRate() > 0 && hasOtherMachine(members.getFirst())
              ? readLimitedCount + 1
              : 0;
      if (readLimitedCount >= SATURATED_WINDOW_COUNT) {
        placer.recordMaxReadRate(deployment.job(), load.readRate() / members.size());
      }
      boolean halfCanRead =
          load.readRate() / Math.ceilDiv(members.size(), 2)
              < SATURATION_RATIO * placer.getMaxReadRate(deployment.job());
      underusedCount = busyRatio <= UNDERUSE_RATIO && halfCanRead ? underusedCount + 1 : 0;
    }
    int workerCount;
    if (Math.max(saturatedCount, readLimitedCount) >= SATURATED_WINDOW_COUNT) {
      workerCount = 2 * members.size();
    } else if (underusedCount >= UNDERUSED_WINDOW_COUNT && members.size() > 1) {
      workerCount = Math.ceilDiv(members.size(), 2);
    } else {
      return members.size();
    }
    return Math.clamp(
        placer
            .selectUsableWorkers(
                deployment.job(), deployment.plan(), workers.listAvailableAddresses())
            .size(),
        1,
        placer.limitWorkerCount(
            deployment.job(), deployment.plan(), workerCount, members.getFirst()));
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
            .mapToLong(worker -> worker.getHeartbeat().priorityCpuNanos())
            .sum();
    return previousCpuNanos - startNanos;
  }

  /** Returns false if {@code task} may be paused for the log time of another source. */
  static boolean trailsOtherSources(
      AttemptReport.TaskReport task, List<AttemptReport.TaskReport> tasks) {
    var logTime =
        (double)
            task.partitions().stream()
                .mapToLong(AttemptReport.PartitionReport::logTime)
                .min()
                .orElse(0);
    return tasks.stream()
        .filter(other -> other.vertexIndex() != task.vertexIndex())
        .flatMap(other -> other.partitions().stream())
        .allMatch(partition -> (double) partition.logTime() - logTime > MIN_TRAILING_MILLIS);
  }

  private Load measureLoad() {
    long busyNanos = 0;
    double busyThreads = 0;
    double readRate = 0;
    long lagGrowth = 0;
    List<AttemptReport.TaskReport> tasks =
        workers.listReports(deployment).stream()
            .filter(Objects::nonNull)
            .flatMap(report -> report.tasks().stream())
            .toList();
    for (AttemptReport.TaskReport task : tasks) {
      AttemptReport.TaskReport previous =
          previousReports.put(List.of(task.vertexIndex(), task.taskIndex()), task);
      if (previous == null || task.elapsedNanos() <= previous.elapsedNanos()) {
        continue;
      }
      long taskBusyNanos = task.busyNanos() - previous.busyNanos();
      var elapsedNanos = (double) (task.elapsedNanos() - previous.elapsedNanos());
      busyNanos += taskBusyNanos;
      busyThreads += taskBusyNanos / elapsedNanos;
      if (deployment.plan().vertices().get(task.vertexIndex()).kind()
          == JobPlan.VertexKind.SOURCE) {
        long occupiedNanos =
            taskBusyNanos + task.backpressuredNanos() - previous.backpressuredNanos();
        readRate += (task.recordsIn() - previous.recordsIn()) * 1e9 / elapsedNanos;
        if (occupiedNanos < SATURATION_RATIO * elapsedNanos && trailsOtherSources(task, tasks)) {
          lagGrowth += task.sourceLag() - previous.sourceLag();
        }
      }
    }
    return new Load(busyThreads, busyNanos, readRate, lagGrowth);
  }
}
