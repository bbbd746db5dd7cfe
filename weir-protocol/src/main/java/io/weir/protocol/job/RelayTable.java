package io.weir.protocol.job;

import io.weir.api.Parameters;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Routes the channels of wide edges through relays. The workers of a host form groups, and the
 * first of a group forwards all frames to and from its members' tasks on the wide side of an edge.
 * A task on the other side then needs one link and one write per group instead of per worker, and
 * so does the coordinator for a deployment. See journal/scale.md.
 */
public final class RelayTable {
  private static final int DEFAULT_MIN_WORKERS = 65;
  static final int MAX_GROUP_SIZE = 32;

  private final int minWorkerCount;
  private final int[] relayIndexes;
  private final long[] workerCountsByVertex;

  public RelayTable(Deployment deployment) {
    Placement placement = deployment.placement();
    minWorkerCount = readMinWorkerCount(deployment.job().parameters());
    workerCountsByVertex =
        placement.workerIndexes().stream()
            .mapToLong(indexes -> indexes.stream().distinct().count())
            .toArray();
    relayIndexes = new int[placement.workers().size()];
    var membersByHost = new HashMap<String, List<Integer>>();
    for (int index = 0; index < relayIndexes.length; index++) {
      List<Integer> members =
          membersByHost.computeIfAbsent(
              placement.workers().get(index).hostLabel(), _ -> new ArrayList<>());
      members.add(index);
      relayIndexes[index] = members.get((members.size() - 1) / MAX_GROUP_SIZE * MAX_GROUP_SIZE);
    }
  }

  public static int readMinWorkerCount(Map<String, String> jobParameters) {
    return new Parameters(jobParameters)
        .getInt(RuntimeParameters.RELAY_MIN_WORKERS, DEFAULT_MIN_WORKERS, 1);
  }

  /** Returns the worker that passes the deployment on to {@code workerIndex}, or that index. */
  public int getDeploymentRelay(int workerIndex) {
    return relayIndexes.length < minWorkerCount ? workerIndex : relayIndexes[workerIndex];
  }

  /**
   * Returns the worker to which {@code localIndex} sends the frames of a channel between the
   * workers {@code sourceIndex} and {@code targetIndex}, one of which it is.
   */
  public int selectNextWorker(JobPlan.Edge edge, int sourceIndex, int targetIndex, int localIndex) {
    int peerIndex = localIndex == sourceIndex ? targetIndex : sourceIndex;
    long sourceCount = workerCountsByVertex[edge.sourceVertex()];
    long targetCount = workerCountsByVertex[edge.targetVertex()];
    int relayIndex = relayIndexes[sourceCount > targetCount ? sourceIndex : targetIndex];
    return Math.max(sourceCount, targetCount) < minWorkerCount
            || peerIndex == localIndex
            || relayIndex == localIndex
        ? peerIndex
        : relayIndex;
  }
}
