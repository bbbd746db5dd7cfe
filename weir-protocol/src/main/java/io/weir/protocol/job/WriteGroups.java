package io.weir.protocol.job;

import io.weir.api.Parameters;
import io.weir.protocol.net.NodeAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Divides the workers of each host into groups that share one object per checkpoint. A checkpoint
 * then needs fewer requests and waits for the slowest of fewer. See journal/write-path.md.
 */
public final class WriteGroups {
  private static final int DEFAULT_MIN_WORKERS = 16;

  /** Equals the size of a relay's group, so that a group needs no further links. */
  private static final int MAX_GROUP_SIZE = RelayTable.MAX_GROUP_SIZE;

  /** With fewer producing workers for each worker of a sink, too few would remain in groups. */
  private static final int MIN_BURST_FAN_IN = 4;

  private WriteGroups() {}

  public static int readMinWorkerCount(Map<String, String> jobParameters) {
    return new Parameters(jobParameters)
        .getInt(RuntimeParameters.WRITE_GROUP_MIN_WORKERS, DEFAULT_MIN_WORKERS, 1);
  }

  /** Returns {@code placement} with the object indexes that the job's parameters select. */
  public static Placement assignObjects(Placement placement, JobSpec job, JobPlan plan) {
    int groupSize =
        placement.workers().size() < readMinWorkerCount(job.parameters()) ? 1 : MAX_GROUP_SIZE;
    Set<Integer> burstWorkers = findBurstWorkers(placement, plan);
    record Group(String hostLabel, int firstPosition, boolean shared) {}
    var workerCountsByHost = new HashMap<String, Integer>();
    var indexesByGroup = new HashMap<Group, Integer>();
    var objectIndexes = new ArrayList<Integer>();
    for (NodeAddress worker : placement.workers()) {
      int position = workerCountsByHost.merge(worker.hostLabel(), 1, Integer::sum) - 1;
      boolean shared = !burstWorkers.contains(objectIndexes.size());
      var group =
          new Group(
              worker.hostLabel(), shared ? position - position % groupSize : position, shared);
      indexesByGroup.putIfAbsent(group, indexesByGroup.size());
      objectIndexes.add(indexesByGroup.get(group));
    }
    return new Placement(placement.workers(), placement.workerIndexes(), objectIndexes);
  }

  /**
   * Returns the indexes of the workers whose sink shards take the window results of many others. In
   * a close, they snapshot last and write stripes, which a group's verification and object would
   * have to follow. See journal/wide-checkpoint.md.
   */
  private static Set<Integer> findBurstWorkers(Placement placement, JobPlan plan) {
    var producerWorkers = new HashSet<Integer>();
    var shardWorkers = new HashSet<Integer>();
    for (JobPlan.Edge edge : plan.edges()) {
      if (plan.vertices().get(edge.targetVertex()).kind() == JobPlan.VertexKind.SINK
          && plan.findOperator(plan.vertices().get(edge.sourceVertex()).id())
              instanceof OperatorDescription.Keyed producer
          && producer.kind() == OperatorDescription.Kind.WINDOW) {
        producerWorkers.addAll(placement.workerIndexes().get(edge.sourceVertex()));
        shardWorkers.addAll(placement.workerIndexes().get(edge.targetVertex()));
      }
    }
    return producerWorkers.size() >= MIN_BURST_FAN_IN * shardWorkers.size()
        ? shardWorkers
        : Set.of();
  }
}
