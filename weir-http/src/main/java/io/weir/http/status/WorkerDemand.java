package io.weir.http.status;

import java.util.List;
import java.util.OptionalInt;

/** The worker count that an autoscaler should provide. See journal/kubernetes.md. */
public final class WorkerDemand {
  /** The other half closes windows, catches up after a failure, and replaces a lost zone. */
  private static final double TARGET_UTILIZATION = 0.5;

  private WorkerDemand() {}

  /** The result is empty without an available worker, since the size of one is then unknown. */
  public static OptionalInt countNeededWorkers(List<WorkerStatus> workers, List<JobStatus> jobs) {
    List<WorkerStatus> available = workers.stream().filter(WorkerStatus::available).toList();
    if (available.isEmpty()) {
      return OptionalInt.empty();
    }
    double threadsPerWorker =
        available.stream().mapToInt(WorkerStatus::threadCount).average().orElseThrow();
    double requiredThreads =
        workers.stream().mapToDouble(WorkerStatus::busyThreads).sum()
            + jobs.stream()
                .flatMap(job -> job.regions().stream())
                .mapToInt(JobStatus.Region::missingCores)
                .sum();
    int workerCount = (int) Math.ceil(requiredThreads / (TARGET_UTILIZATION * threadsPerWorker));
    boolean loadUnknown = jobs.stream().anyMatch(WorkerDemand::hidesLoad);
    return OptionalInt.of(Math.max(workerCount, loadUnknown ? available.size() : 1));
  }

  /** An interrupted job is idle, and then needs its workers to catch up. */
  private static boolean hidesLoad(JobStatus job) {
    return switch (job.state()) {
      case STARTING, RESTARTING -> true;
      case RUNNING ->
          job.stallCause() != null
              || !job.vertices().stream().allMatch(JobStatus.Vertex::reporting);
      case STOPPED, FINISHED, CANCELLED -> false;
    };
  }
}
