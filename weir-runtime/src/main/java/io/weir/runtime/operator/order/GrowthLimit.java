package io.weir.runtime.operator.order;

import io.weir.runtime.channel.DrainLimit;
import java.util.function.LongSupplier;

/**
 * Limits what a reorder buffer adds between two snapshots to seconds of its function's work. The
 * channels' {@link DrainLimit} cannot, since the buffer consumes them at the speed of a copy. See
 * journal/drain-limit.md.
 */
final class GrowthLimit {
  /** The function keeps its rate while checkpoints are at most this far apart. */
  private static final int WORK_SECONDS = 2;

  /**
   * The frontier may advance only with markers, so the buffer must take a whole interval's input.
   * From this configured interval on, a limit would leave the function idle.
   */
  private static final int MIN_UNLIMITED_INTERVAL_MILLIS = WORK_SECONDS * 1000 / 2;

  private final DrainLimit processed = new DrainLimit(1);
  private final LongSupplier nanoTime;
  private final boolean awaitsLogTime;
  private final boolean isUnlimited;
  private long baseBytes;
  private long lastActiveNanos;

  /**
   * A buffer that {@code awaitsLogTime} may need any amount of input before its first release, so
   * it has no limit until the function's rate is known.
   */
  GrowthLimit(LongSupplier nanoTime, boolean awaitsLogTime, long checkpointIntervalMillis) {
    this.nanoTime = nanoTime;
    this.awaitsLogTime = awaitsLogTime;
    this.isUnlimited = checkpointIntervalMillis >= MIN_UNLIMITED_INTERVAL_MILLIS;
  }

  /** A channel that {@code holdsFrontier} can release the others' records, so it gets more. */
  boolean isExceeded(long heldBytes, boolean holdsFrontier) {
    return (heldBytes - baseBytes) / (WORK_SECONDS + (holdsFrontier ? 1 : 0))
        > getDrainLimitBytes();
  }

  /** Returns what the function has processed in its last second of activity. */
  long getDrainLimitBytes() {
    return isUnlimited || (awaitsLogTime && processed.getBytesPerSecond() < 0)
        ? Long.MAX_VALUE
        : processed.getTotalBytes();
  }

  void restoreDrainLimit(long byteCount) {
    processed.restoreTotalBytes(byteCount);
  }

  void recordSnapshot(long heldBytes) {
    baseBytes = heldBytes;
  }

  /** The time until the function has processed a release counts, also while it is blocked. */
  void recordRelease(long heldBytes) {
    baseBytes = Math.min(baseBytes, heldBytes);
    lastActiveNanos = nanoTime.getAsLong();
  }

  void recordProcessing(int byteCount) {
    long nowNanos = nanoTime.getAsLong();
    processed.addBytes(byteCount);
    var _ = processed.addActiveTime(nowNanos - lastActiveNanos);
    lastActiveNanos = nowNanos;
  }
}
