package io.weir.runtime.checkpoint;

import java.util.concurrent.TimeUnit;

/** Decides when the root trims its checkpoint log. One trim runs at a time. */
final class TrimSchedule {
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A recovery reads the whole log, so this many appended bytes end the pause. */
  private static final long MAX_UNTRIMMED_BYTES = 2 << 20;

  private boolean trimming;
  private long pauseEndNanos;
  private long untrimmedBytes;

  TrimSchedule(long nowNanos) {
    pauseEndNanos = nowNanos;
  }

  void recordAppend(long sizeBytes) {
    untrimmedBytes += sizeBytes;
  }

  /** Returns true if a trim is due. {@link #finishTrim} must then follow. */
  boolean tryStartTrim(long nowNanos) {
    if (trimming || (untrimmedBytes < MAX_UNTRIMMED_BYTES && nowNanos - pauseEndNanos < 0)) {
      return false;
    }
    trimming = true;
    untrimmedBytes = 0;
    return true;
  }

  void finishTrim(long nowNanos) {
    trimming = false;
    pauseEndNanos = nowNanos + PAUSE_NANOS;
  }
}
