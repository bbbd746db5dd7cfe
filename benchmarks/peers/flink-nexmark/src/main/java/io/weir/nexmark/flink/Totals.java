package io.weir.nexmark.flink;

/** A partial aggregate of one key. */
record Totals(long key, long count, long sum, long lastTimestamp) {
  Totals addTotals(Totals other) {
    return new Totals(
        key, count + other.count, sum + other.sum, Math.max(lastTimestamp, other.lastTimestamp));
  }
}
