package io.weir.http;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects the requests that may have waited in a socket while this process did not run. Their
 * clients may have timed out and sent a replacement. Thread-safe.
 */
final class PauseDetector {
  static final long SAMPLE_INTERVAL_MILLIS = 100;

  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The time after a pause in which the server reads the requests that have waited. */
  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LongSupplier nanoClock;
  private long sampleNanos;
  private long backlogEndNanos;

  PauseDetector(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    sampleNanos = nanoClock.getAsLong();
    backlogEndNanos = sampleNanos;
  }

  /** Returns the current time. Must be called every {@link #SAMPLE_INTERVAL_MILLIS}. */
  synchronized long sampleClock() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - sampleNanos > MIN_PAUSE_NANOS) {
      backlogEndNanos = nowNanos + BACKLOG_NANOS;
    }
    sampleNanos = nowNanos;
    return nowNanos;
  }

  /** {@code receivedNanos} is the result of {@link #sampleClock} when the request was read. */
  synchronized boolean mayHaveWaited(long receivedNanos) {
    var _ = sampleClock();
    return receivedNanos - backlogEndNanos < 0;
  }
}
