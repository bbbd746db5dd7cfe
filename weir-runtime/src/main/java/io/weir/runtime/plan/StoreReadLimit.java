package io.weir.runtime.plan;

import io.weir.api.Parameters;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.net.NodeAddress;
import io.weir.state.cache.ReadLimit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Divides a job's limit on store reads equally among its regions, and then among their workers.
 * Each worker derives its share from the deployment and the graph, so the limit needs no messages
 * and holds during a partition.
 */
public final class StoreReadLimit {

  private StoreReadLimit() {}

  /** Returns the limit for all workers together. Throws if a parameter is invalid. */
  public static ReadLimit parseLimit(JobSpec job) {
    var parameters = new Parameters(job.parameters());
    return new ReadLimit(
        1e6 * parameters.getInt(RuntimeParameters.STORE_READ_MEGABYTES, 4000, 1),
        parameters.getInt(RuntimeParameters.STORE_READ_REQUESTS, 20_000, 1));
  }

  /** Returns an equal share. */
  public static ReadLimit computeSteadyShare(Deployment deployment, int regionCount) {
    return parseLimit(deployment.job())
        .scaleBy(1.0 / regionCount / deployment.placement().workers().size());
  }

  /**
   * Returns the share at the start of an attempt: half of the limit goes to all workers, and half
   * to those that have received tasks.
   */
  public static ReadLimit computeRestoreShare(
      Deployment deployment, int regionCount, int workerIndex) {
    Set<Integer> restoring = findRestoringWorkers(deployment);
    if (restoring.isEmpty()) {
      return computeSteadyShare(deployment, regionCount);
    }
    double extraShare = restoring.contains(workerIndex) ? 0.5 / restoring.size() : 0;
    return parseLimit(deployment.job())
        .scaleBy((0.5 / deployment.placement().workers().size() + extraShare) / regionCount);
  }

  /** Returns the share of a worker that loads state before it has a task of the region. */
  public static ReadLimit computePreloadShare(Deployment next) {
    return computeSteadyShare(next, 1).scaleBy(0.5);
  }

  /** Returns none if the plan has changed, since then all workers restore alike. */
  private static Set<Integer> findRestoringWorkers(Deployment deployment) {
    var restoring = new HashSet<Integer>();
    Deployment.Base base = deployment.base();
    if (base == null || !deployment.keepsTasksOfBase()) {
      return restoring;
    }
    Placement placement = deployment.placement();
    for (int vertex = 0; vertex < placement.workerIndexes().size(); vertex++) {
      List<Integer> workerIndexes = placement.workerIndexes().get(vertex);
      for (int task = 0; task < workerIndexes.size(); task++) {
        NodeAddress previous =
            base.placement().workers().get(base.placement().getWorkerIndex(vertex, task));
        if (!previous.equals(placement.workers().get(workerIndexes.get(task)))) {
          restoring.add(workerIndexes.get(task));
        }
      }
    }
    return restoring;
  }
}
