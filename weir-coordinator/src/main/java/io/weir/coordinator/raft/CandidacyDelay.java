package io.weir.coordinator.raft;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.control.StallMeter;
import java.util.concurrent.TimeUnit;

/**
 * Lets the other replicas win an election before a starved one stands. The delay is limited, since
 * that one may be the only replica with all committed entries. Thread-safe.
 */
final class CandidacyDelay {
  /** Two election timeouts. */
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3200);

  /** A candidacy this long after the previous one belongs to another election. */
  private static final long ELECTION_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final StallMeter stallMeter;
  private long firstNanos;
  private long lastNanos;

  CandidacyDelay(Scheduler scheduler, StallMeter stallMeter) {
    this.scheduler = scheduler;
    this.stallMeter = stallMeter;
    lastNanos = scheduler.getNanoTime() - ELECTION_GAP_NANOS;
  }

  /** Takes an attempt to stand, and returns true if it may proceed. */
  synchronized boolean admitCandidacy() {
    long nowNanos = scheduler.getNanoTime();
    firstNanos = nowNanos - lastNanos >= ELECTION_GAP_NANOS ? nowNanos : firstNanos;
    lastNanos = nowNanos;
    return stallMeter.getScore() < StallMeter.STARVED_SCORE || nowNanos - firstNanos >= DELAY_NANOS;
  }
}
