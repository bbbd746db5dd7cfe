package io.weir.runtime.record;

/**
 * Keeps the offsets of a partition increasing when a repair moves its position back, since records
 * are ordered by them. Records and frontiers carry the log's offset plus a base. The base is 0
 * until the first such repair, and then has 5 set tag bits and a 12-bit count above 46 offset bits.
 */
public final class OrderedOffsets {
  private static final long BASE_STEP = 1L << 46;
  private static final long FIRST_BASE = 0x1FL << 58;
  private static final long LAST_BASE = Long.MAX_VALUE - 2 * BASE_STEP + 1;

  /** The highest position that can move back. It leaves the log room to double. */
  public static final long MAX_REWOUND_OFFSET = BASE_STEP / 2;

  private OrderedOffsets() {}

  public static boolean canRewind(long base, long logOffset) {
    return base < LAST_BASE && logOffset <= MAX_REWOUND_OFFSET;
  }

  /** Returns a base above every offset with {@code base}. */
  public static long computeNextBase(long base) {
    return base == 0 ? FIRST_BASE : base + BASE_STEP;
  }

  public static long getLogOffset(long orderedOffset) {
    return orderedOffset < FIRST_BASE ? orderedOffset : orderedOffset & (BASE_STEP - 1);
  }
}
