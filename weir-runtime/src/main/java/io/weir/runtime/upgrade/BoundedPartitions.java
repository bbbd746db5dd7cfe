package io.weir.runtime.upgrade;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.OperatorDescription.Source;
import io.weir.protocol.update.UpdateCheck;
import io.weir.protocol.update.UpdateRefusals;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Fixes the partitions of a bounded source at planning. A finished task would not read an added
 * one, and one that takes a lower index would displace a planned one.
 */
public final class BoundedPartitions {
  private final @Nullable JobPlan previousPlan;
  private final UpdateRefusals refusals;
  private final Map<String, String> digestsBySourceId = new HashMap<>();

  public BoundedPartitions(@Nullable JobPlan previousPlan, UpdateRefusals refusals) {
    this.previousPlan = previousPlan;
    this.refusals = refusals;
  }

  public static String computeDigest(List<String> partitionNames) {
    return partitionNames.isEmpty()
        ? ""
        : UUID.nameUUIDFromBytes(String.join("\0", partitionNames).getBytes(StandardCharsets.UTF_8))
            .toString();
  }

  /**
   * Returns the planned partition count of a bounded source.
   *
   * @param names unless it is empty, a later listing than that of {@code partitionCount}
   */
  public int planPartitions(String sourceId, int partitionCount, List<String> names) {
    int listedCount = names.isEmpty() ? partitionCount : names.size();
    digestsBySourceId.put(sourceId, computeDigest(names));
    if (previousPlan == null) {
      return listedCount;
    }
    int plannedCount = continueCount(sourceId, listedCount, previousPlan);
    if (plannedCount != listedCount) {
      digestsBySourceId.put(
          sourceId,
          previousPlan.findOperator(sourceId) instanceof Source old ? old.partitionDigest() : "");
    }
    return plannedCount;
  }

  /** Returns {@code operator} with the digest from {@link #planPartitions}, if it has one. */
  public OperatorDescription addDigest(OperatorDescription operator) {
    return operator instanceof Source source
        ? source.withPartitionDigest(digestsBySourceId.getOrDefault(source.id(), ""))
        : operator;
  }

  private int continueCount(String sourceId, int partitionCount, JobPlan previous) {
    int index = previous.findVertex(sourceId);
    int previousCount = index < 0 ? 0 : previous.vertices().get(index).partitionCount();
    boolean wasUnbounded = previous.findOperator(sourceId) instanceof Source old && !old.bounded();
    if (previousCount == 0
        || wasUnbounded
        || previous.vertices().get(index).kind() != JobPlan.VertexKind.SOURCE) {
      return partitionCount;
    }
    // A missing partition stays planned, since the checkpoint has its position.
    if (partitionCount > previousCount) {
      refusals.addFailure(
          UpdateCheck.ADDED_PARTITIONS,
          sourceId,
          "bounded source %s has grown from partitionCount=%d to partitionCount=%d, and cannot read the added files or partitions: remove them"
              .formatted(sourceId, previousCount, partitionCount));
    }
    return previousCount;
  }
}
