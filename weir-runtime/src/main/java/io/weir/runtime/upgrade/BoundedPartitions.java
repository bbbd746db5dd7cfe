package io.weir.runtime.upgrade;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription.Source;
import io.weir.protocol.job.RuntimeParameters;
import java.util.Map;

/** Keeps a bounded source from gaining partitions, which a finished task would not read. */
public final class BoundedPartitions {
  private BoundedPartitions() {}

  /**
   * Returns the planned partition count of a bounded source that has {@code partitionCount} now.
   */
  public static int continueCount(
      String sourceId, int partitionCount, JobPlan previous, Map<String, String> parameters) {
    int index = previous.findVertex(sourceId);
    int previousCount = index < 0 ? 0 : previous.vertices().get(index).partitionCount();
    boolean wasUnbounded = previous.findOperator(sourceId) instanceof Source old && !old.bounded();
    if (previousCount == 0 || partitionCount <= previousCount || wasUnbounded) {
      return partitionCount;
    }
    if (!StateRules.isAllowed(parameters, RuntimeParameters.ALLOW_PARTIAL_RESULTS)) {
      throw new IllegalArgumentException(
          "bounded source %s has grown from partitionCount=%d to partitionCount=%d, and cannot read the added files or partitions: remove them, or pass --allow-partial-results to continue without them"
              .formatted(sourceId, previousCount, partitionCount));
    }
    return previousCount;
  }
}
