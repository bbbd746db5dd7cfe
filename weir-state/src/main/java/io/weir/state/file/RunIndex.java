package io.weir.state.file;

import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import java.util.List;

/**
 * The segments of a run, in order. Entries of equal order share a segment, unless a list has
 * several parts. A segment that continues an order has the next order as its {@code firstOrder}.
 */
record RunIndex(List<Segment> segments) {
  static final Codec<RunIndex> CODEC = Codecs.forType(RunIndex.class);
  private static final int HEAP_BYTES_PER_SEGMENT = 100;

  /**
   * The unit of a download.
   *
   * @param entries consecutive entries
   * @param summary their {@link SegmentSummary}
   */
  record Segment(long firstOrder, Extent entries, Extent summary) {}

  /** Returns the index of the last segment that starts at or before {@code order}, or 0. */
  int findSegment(long order) {
    int low = 0;
    for (int high = segments.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (segments.get(middle).firstOrder() <= order) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  long getHeapBytes() {
    return (segments.size() + 2L) * HEAP_BYTES_PER_SEGMENT;
  }
}
