package io.weir.protocol.job;

import java.util.List;

/** The {@link Retention} entries that say how a sink has encoded and routed its records. */
public final class SinkEncoding {
  /** How the sink computes its key hashes, if it says so. */
  public static final String HASH = "sink-hash";

  /** The names of the destination's fields that the records have. */
  public static final String FIELDS = "sink-fields";

  /** The types of the {@link #FIELDS}, if the sink describes them. */
  public static final String FIELD_TYPES = "sink-field-types";

  /** What the sink requires of the destination besides its fields. */
  public static final String CONSTRAINTS = "sink-constraints";

  /** The previous plan's {@link #FIELDS} that the destination lacked at this plan's creation. */
  public static final String MISSING_FIELDS = "missing-sink-fields";

  /**
   * The {@link #FIELD_TYPES} under which 0.1.0 or 0.2.0 wrote records, which do not name their own
   * types. Plans keep the entry until one of those types changes.
   */
  public static final String UNTAGGED_TYPES = "untagged-sink-field-types";

  private SinkEncoding() {}

  public static boolean usesFirstShard(JobPlan plan, String sinkId) {
    return plan.edges().stream()
        .anyMatch(
            edge ->
                edge.routing() == JobPlan.Routing.FIRST_SHARD
                    && edge.targetVertex() == plan.findVertex(sinkId));
  }

  /** Returns true if {@code hash} would send a key to another shard than {@code earlier} does. */
  public static boolean changesHash(List<String> hash, JobPlan earlier, String sinkId) {
    List<String> earlierHash = Retention.listValues(earlier, sinkId, HASH);
    return !hash.isEmpty()
        && !earlierHash.isEmpty()
        && !hash.equals(earlierHash)
        && !usesFirstShard(earlier, sinkId);
  }
}
