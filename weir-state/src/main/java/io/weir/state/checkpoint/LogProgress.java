package io.weir.state.checkpoint;

import io.weir.protocol.job.StoreReference;
import java.util.List;
import java.util.stream.Stream;

/**
 * The state of some workers' checkpoint logs after one checkpoint.
 *
 * @param firstRecordId neither it nor a later checkpoint needs a record of an earlier one than this
 * @param consolidatedId the oldest of the workers' last completed consolidations
 * @param consolidating true if a consolidation is being written, or awaits its verification
 * @param references those that the leader has not verified
 */
public record LogProgress(
    long firstRecordId,
    long consolidatedId,
    boolean consolidating,
    List<StoreReference> references) {
  /** The identity of {@link #mergeWith}. */
  public static final LogProgress NONE =
      new LogProgress(Long.MAX_VALUE, Long.MAX_VALUE, false, List.of());

  public LogProgress mergeWith(LogProgress other) {
    return new LogProgress(
        Math.min(firstRecordId, other.firstRecordId),
        Math.min(consolidatedId, other.consolidatedId),
        consolidating || other.consolidating,
        Stream.concat(references.stream(), other.references.stream()).toList());
  }
}
