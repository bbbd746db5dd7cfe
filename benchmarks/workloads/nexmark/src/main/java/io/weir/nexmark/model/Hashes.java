package io.weir.nexmark.model;

/** Mixing functions for the generator and the digests. */
final class Hashes {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Hashes() {}

  /** The output function of SplitMix64. */
  static long mixBits(long value) {
    long mixed = (value + 1) * GOLDEN_RATIO;
    mixed = (mixed ^ mixed >>> 30) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
    return mixed ^ mixed >>> 31;
  }

  static long combineFields(long first, long second, long third, long fourth) {
    return mixBits(
        ((first * GOLDEN_RATIO + second) * GOLDEN_RATIO + third) * GOLDEN_RATIO + fourth);
  }
}
