package io.weir.protocol.control;

/**
 * The arrivals of one process's keepalives, and the silence after which it counts as failed. That
 * timeout grows with the recent gaps, so a loaded machine or network causes no series of false
 * suspicions. Not thread-safe.
 */
public final class KeepaliveHistory {
  public static final long INTERVAL_MILLIS = 50;

  /** Exceeds a pause of 300 ms and one interval by 100 ms. */
  private static final long MIN_TIMEOUT_MILLIS = 450;

  private static final long MAX_TIMEOUT_MILLIS = 1500;
  private static final double TIMEOUT_PER_GAP = 2;
  private static final double GAP_HALF_LIFE_MILLIS = 30_000;

  /** A longer gap is an outage, or a time without keepalives, and says nothing about jitter. */
  private static final long MAX_JITTER_MILLIS = 3000;

  private static final long MAX_REGULAR_GAP_MILLIS = 250;

  /** Assumed until the gaps are known: a process that has just started stalls most. */
  private static final long INITIAL_GAP_MILLIS = 500;

  private static final long NEVER_MILLIS = Long.MIN_VALUE / 2;

  private long lastMillis = NEVER_MILLIS;
  private long regularSinceMillis;

  /** The longest gap, each halved for every half-life between its end and {@code lastMillis}. */
  private double peakGapMillis;

  public void recordArrival(long nowMillis) {
    long gapMillis = nowMillis - lastMillis;
    peakGapMillis =
        lastMillis == NEVER_MILLIS
            ? INITIAL_GAP_MILLIS
            : Math.max(
                gapMillis <= MAX_JITTER_MILLIS ? gapMillis : 0,
                peakGapMillis * StrictMath.pow(0.5, gapMillis / GAP_HALF_LIFE_MILLIS));
    regularSinceMillis = gapMillis > MAX_REGULAR_GAP_MILLIS ? nowMillis : regularSinceMillis;
    lastMillis = nowMillis;
  }

  /** Returns true if the next keepalive was not overdue at {@code timeMillis}. */
  public boolean isCurrentAt(long timeMillis) {
    return timeMillis - lastMillis <= MAX_REGULAR_GAP_MILLIS;
  }

  /**
   * Returns true if no keepalive has arrived for a whole timeout in which those of {@code witness}
   * were regular. They show that the observer was neither paused nor cut off.
   */
  public boolean isSilent(KeepaliveHistory witness, long nowMillis) {
    return witness.isCurrentAt(nowMillis)
        && witness.lastMillis - Math.max(lastMillis, witness.regularSinceMillis)
            > computeTimeoutMillis(witness);
  }

  public double computeTimeoutMillis(KeepaliveHistory witness) {
    return Math.clamp(
        TIMEOUT_PER_GAP * Math.max(peakGapMillis, witness.peakGapMillis),
        MIN_TIMEOUT_MILLIS,
        MAX_TIMEOUT_MILLIS);
  }
}
