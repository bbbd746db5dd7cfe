package io.weir.protocol.job;

import io.weir.api.Parameters;
import io.weir.protocol.net.NodeAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides the workers of each host into groups that share one object per checkpoint. A checkpoint
 * then needs fewer requests and waits for the slowest of fewer. See journal/write-path.md.
 */
public final class WriteGroups {
  private static final int DEFAULT_MIN_WORKERS = 16;

  /** Equals the size of a relay's group, so that a group needs no further links. */
  private static final int MAX_GROUP_SIZE = RelayTable.MAX_GROUP_SIZE;

  private WriteGroups() {}

  public static int readMinWorkerCount(Map<String, String> jobParameters) {
    return new Parameters(jobParameters)
        .getInt(RuntimeParameters.WRITE_GROUP_MIN_WORKERS, DEFAULT_MIN_WORKERS, 1);
  }

  /** Returns {@code placement} with the object indexes that the job's parameters select. */
  public static Placement assignObjects(Placement placement, JobSpec job) {
    int groupSize =
        placement.workers().size() < readMinWorkerCount(job.parameters()) ? 1 : MAX_GROUP_SIZE;
    record Group(String hostLabel, int indexOnHost) {}
    var workerCountsByHost = new HashMap<String, Integer>();
    var indexesByGroup = new HashMap<Group, Integer>();
    var objectIndexes = new ArrayList<Integer>();
    for (NodeAddress worker : placement.workers()) {
      int position = workerCountsByHost.merge(worker.hostLabel(), 1, Integer::sum) - 1;
      var group = new Group(worker.hostLabel(), position / groupSize);
      indexesByGroup.putIfAbsent(group, indexesByGroup.size());
      objectIndexes.add(indexesByGroup.get(group));
    }
    return new Placement(placement.workers(), placement.workerIndexes(), objectIndexes);
  }
}
