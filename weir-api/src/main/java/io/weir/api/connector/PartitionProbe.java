package io.weir.api.connector;

/**
 * The result of {@link SourceReader#probePartition}.
 *
 * @param endOffset as from {@link SourceReader#fetchEndOffset}, or {@link #UNKNOWN_OFFSET}
 * @param leaderEpoch changes with each failover or restart of the server that accepts the
 *     partition's writes, or is "" if there is none. Checkpoints store it.
 * @param hasRetried true if an error preceded this result
 */
public record PartitionProbe(long endOffset, String leaderEpoch, boolean hasRetried) {
  /** The end is reached by the next poll that leaves no record. */
  public static final long UNKNOWN_OFFSET = -1;
}
