package io.weir.api.connector;

import java.util.Collections;
import java.util.List;

/**
 * The offsets that a partition's log still had once its {@link LogGaps} were missing.
 *
 * @param startOffset nothing is known about the offsets before it
 * @param boundaries the ascending offsets at which a retained range alternately starts and ends.
 *     The last range has no end.
 */
public record RetainedOffsets(long startOffset, List<Long> boundaries) {
  /** The limit of all partitions of a source, since a checkpoint sends them to each worker. */
  public static final int MAX_BOUNDARY_COUNT = 1 << 19;

  /** Covers no offset. */
  public static final RetainedOffsets UNKNOWN = new RetainedOffsets(Long.MAX_VALUE, List.of());

  /** Returns true if the log is known to have lost the record at {@code offset}. */
  public boolean lacksOffset(long offset) {
    int index = Collections.binarySearch(boundaries, offset);
    int passedCount = index >= 0 ? index + 1 : -index - 1;
    return offset >= startOffset && passedCount % 2 == 0;
  }
}
