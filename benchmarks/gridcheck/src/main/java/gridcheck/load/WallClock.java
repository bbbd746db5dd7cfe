package gridcheck.load;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Epoch time derived from the monotonic clock, so that a clock adjustment cannot distort a delay.
 */
public final class WallClock {
  private static final long ORIGIN_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private static final long ORIGIN_NANOS = System.nanoTime();

  private WallClock() {}

  public static long getEpochMicros() {
    return ORIGIN_MICROS + (System.nanoTime() - ORIGIN_NANOS) / 1000;
  }

  public static long getEpochMs() {
    return getEpochMicros() / 1000;
  }

  public static void sleepUntil(long epochMs) {
    for (long now = getEpochMicros(); now < epochMs * 1000; now = getEpochMicros()) {
      LockSupport.parkNanos((epochMs * 1000 - now) * 1000);
    }
  }
}
