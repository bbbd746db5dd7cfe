package io.weir.connector.kafka.sink;

/**
 * Limits the rate of a shard's small transactions while their markers are overdue. A coordinator
 * sends the markers of all its transactions to a broker one request at a time, and consumers wait
 * for them. So the shards of all jobs share that queue as TCP's senders share a link, by additive
 * increase and multiplicative decrease. See journal/marker-queue.md.
 */
final class MarkerBackoff {
  /** In transactions per second. At this rate, no limit applies. */
  private static final double MAX_RATE = 50;

  private static final double MIN_RATE = 1;
  private static final double RATE_INCREMENT = 0.5;
  private static final double DECREASE_FACTOR = 0.7;

  /**
   * The rate doubles for each such time without a transaction. A return to the highest rate would
   * let all shards fill the queue after a common pause, which is then the next one.
   */
  private static final long DOUBLING_MILLIS = 2000;

  private static final long MAX_QUEUE_MILLIS = 20;

  private double rate = MAX_RATE;
  private long startMillis;

  /**
   * Returns the time after a commit's response from which its markers are overdue. Like the commit,
   * which took {@code commitMillis}, they need a replicated write, and may wait for one more.
   */
  static long computeDueMillis(long commitMillis) {
    return MAX_QUEUE_MILLIS + 2 * commitMillis;
  }

  void recordStart(long nowMillis) {
    long doublingCount = Math.max(0, nowMillis - startMillis) / DOUBLING_MILLIS;
    rate = Math.min(MAX_RATE, rate * Math.pow(2, (double) doublingCount));
    startMillis = nowMillis;
  }

  void recordMarkers(boolean overdue) {
    rate = Math.clamp(overdue ? rate * DECREASE_FACTOR : rate + RATE_INCREMENT, MIN_RATE, MAX_RATE);
  }

  /** Returns the time until the next small transaction may begin, or 0. */
  long getDelayMillis(long nowMillis) {
    return rate == MAX_RATE ? 0 : Math.max(0, startMillis + (long) (1000 / rate) - nowMillis);
  }
}
