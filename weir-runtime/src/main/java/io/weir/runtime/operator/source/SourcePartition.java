package io.weir.runtime.operator.source;

import io.weir.runtime.record.Origins;
import java.util.concurrent.TimeUnit;

/** The read position and log time of one partition. */
final class SourcePartition {
  private static final long MAX_LOG_TIME = 1L << 62;

  /** The stored form. */
  record Position(int partition, long nextOffset, long logTime, boolean finished) {}

  final int index;
  final int origin;
  long nextOffset;
  long logTime;
  boolean finished;

  private long observedOffset;
  private long lastAdvanceNanos;

  SourcePartition(int sourceCode, Position position, long nowNanos) {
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

  void advanceLogTime(long timestamp) {
    if (timestamp > logTime || logTime < 0) {
      logTime = Math.max(0, Math.min(timestamp, MAX_LOG_TIME));
    }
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
