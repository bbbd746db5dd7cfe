package io.weir.coordinator.state;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.StoredFormat;
import java.util.Collection;

/** Keeps a job's record within one entry of the replicated log. */
public final class RecordSizes {
  /** Leaves as much for the plans of the bases, and again for placements, errors and repairs. */
  private static final int MAX_DEFINITION_BYTES = ReplicatedLog.MAX_RECORD_BYTES / 3;

  private RecordSizes() {}

  /** Refuses specs and plans above the limit, unless they are no larger than the present ones. */
  public static void checkGrowth(Collection<RegionRecord> present, Collection<RegionRecord> next) {
    long sizeBytes = measureDefinitions(next);
    if (sizeBytes > MAX_DEFINITION_BYTES && sizeBytes > measureDefinitions(present)) {
      throw new RefusalException(
          ("the parameters and plans of the job's regionCount=%d have sizeBytes=%d, above the limit of %d."
                  + " Each region stores all parameters, so put large values into the JAR")
              .formatted(next.size(), sizeBytes, MAX_DEFINITION_BYTES));
    }
  }

  private static long measureDefinitions(Collection<RegionRecord> regions) {
    return regions.stream()
        .map(RegionRecord::deployment)
        .mapToLong(
            deployment ->
                StoredFormat.encodeValue(JobSpec.class, deployment.job()).length
                    + StoredFormat.encodeValue(JobPlan.class, deployment.plan()).length)
        .sum();
  }
}
