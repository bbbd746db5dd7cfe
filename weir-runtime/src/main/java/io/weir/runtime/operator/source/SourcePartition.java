package io.weir.runtime.operator.source;

import io.weir.runtime.record.Origins;
import java.util.concurrent.TimeUnit;

/** The read position and log time of one partition. */
final class SourcePartition {
  static final long MAX_LOG_TIME = 1L << 62;

  /** The stored form. */
  record Position(int partition, long nextOffset, long logTime, boolean finished) {}

  final int index;
  final int origin;
  long nextOffset;
  long logTime;
  boolean finished;
  final TimeJumpFilter jumps;

  /** A record with a lower time can bypass {@link #jumps}. */
  long minFilteredTime = TimeJumpFilter.NO_TIME;

  private long observedOffset;
  private long lastAdvanceNanos;

  SourcePartition(
      int sourceCode, Position position, TimeJumpFilter.Settings jumpSettings, long nowNanos) {
    jumps = new TimeJumpFilter(this, jumpSettings);
    index = position.partition();
    origin = Origins.createOrigin(sourceCode, index);
    nextOffset = position.nextOffset();
    logTime = position.logTime();
    finished = position.finished();
    observedOffset = nextOffset;
    lastAdvanceNanos = nowNanos;
  }

  Position getPosition() {
    return new Position(index, nextOffset, logTime, finished);
  }

  /** Returns the lowest offset that the partition can still emit. */
  long findFrontierOffset() {
    return Math.min(Math.max(0, nextOffset), jumps.findFirstHeldOffset());
  }

  void advanceLogTime(long timestamp) {
    if (timestamp > logTime || logTime < 0) {
      logTime = clampTime(timestamp);
    }
  }

  static long clampTime(long timestamp) {
    return Math.max(0, Math.min(timestamp, MAX_LOG_TIME));
  }

  void restartSilence(long nowNanos) {
    lastAdvanceNanos = nowNanos;
  }

  /** Returns the time since a call of this method first saw the current offset. */
  long measureSilenceMillis(long nowNanos) {
    if (nextOffset != observedOffset) {
      observedOffset = nextOffset;
      lastAdvanceNanos = nowNanos;
    }
    return finished ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - lastAdvanceNanos);
  }
}
