package io.weir.flowcheck.job;

/** A summary of a sink's output that does not depend on the order of different keys. */
public record Digest(long recordCount, long hashSum, long orderViolationCount) {
  static final Digest EMPTY = new Digest(0, 0, 0);

  /** Returns a 64-bit hash of two numbers, with the finalizer of SplitMix64. */
  static long hashPair(long first, long second) {
    long hash = (first + 1) * 0x9E3779B97F4A7C15L + second;
    hash = (hash ^ hash >>> 30) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ hash >>> 27) * 0x94D049BB133111EBL;
    return hash ^ hash >>> 31;
  }

  Digest addResult(Result result, boolean inOrder) {
    return new Digest(
        recordCount + 1,
        hashSum + hashPair(hashPair(result.key(), result.position()), result.value()),
        orderViolationCount + (inOrder ? 0 : 1));
  }

  Digest mergeWith(Digest other) {
    return new Digest(
        recordCount + other.recordCount,
        hashSum + other.hashSum,
        orderViolationCount + other.orderViolationCount);
  }
}
