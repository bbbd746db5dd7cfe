package io.weir.runtime.operator.source;

import io.weir.api.connector.SourceCursor;
import io.weir.api.connector.SourceRecord;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Times;
import io.weir.state.StoredPositions.Position;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The read position and log time of one partition. */
final class SourcePartition {
  static final long MAX_LOG_TIME = 1L << 62;

  final int index;
  final int origin;

  /** See {@link io.weir.runtime.record.OrderedOffsets}. */
  final long offsetBase;

  long nextOffset;

  /** The offset after the last record that could advance the log time. */
  long activeOffset;

  long logTime;
  boolean finished;
  final TimeJumpFilter jumps;

  /** A record with a lower time can bypass {@link #jumps}. */
  long minFilteredTime = TimeJumpFilter.NO_TIME;

  /**
   * The last log time that came from none of the partition's records, but from an idle timeout, the
   * source's time at the partition's discovery, a repair, or a log that was replaced.
   */
  long imposedTime;

  private final long minLogTime;
  private final Set<Long> skippedOffsets;
  private long observedOffset;
  private long lastAdvanceNanos;

  SourcePartition(int sourceCode, PartitionStart start, JumpSettings jumpSettings, long nowNanos) {
    jumps = new TimeJumpFilter(this, jumpSettings);
    minLogTime = jumpSettings.minLogTime();
    Position position = start.position();
    offsetBase = start.adjustment().offsetBase();
    skippedOffsets = new HashSet<>(start.adjustment().skippedOffsets());
    index = position.partition();
    origin = Origins.createOrigin(sourceCode, index);
    nextOffset = position.nextOffset();
    logTime = position.logTime();
    finished = position.finished();
    imposedTime = logTime;
    activeOffset = nextOffset;
    observedOffset = nextOffset;
    lastAdvanceNanos = nowNanos;
  }

  Position getPosition() {
    return new Position(index, nextOffset, logTime, finished);
  }

  OffsetAdjustment getAdjustment() {
    skippedOffsets.removeIf(offset -> offset < nextOffset);
    return new OffsetAdjustment(offsetBase, List.copyOf(skippedOffsets));
  }

  boolean isSkipped(long offset) {
    return skippedOffsets.contains(offset);
  }

  /** Moves past {@code record} and returns true if a repair drops it. */
  boolean skipRecord(SourceRecord record) {
    if (skippedOffsets.isEmpty() || !skippedOffsets.remove(record.offset)) {
      return false;
    }
    nextOffset = record.nextOffset;
    return true;
  }

  /** Returns {@code cursor}, which updates {@code record}, without the skipped records. */
  SourceCursor filterCursor(SourceCursor cursor, SourceRecord record) {
    if (skippedOffsets.isEmpty()) {
      return cursor;
    }
    return () -> {
      while (cursor.advanceRecord()) {
        if (!skipRecord(record)) {
          return true;
        }
      }
      return false;
    };
  }

  /** Returns the lowest offset that the partition can still emit. */
  long findFrontierOffset() {
    return Math.min(offsetBase + Math.max(0, nextOffset), jumps.findFirstHeldOffset());
  }

  void advanceLogTime(long timestamp) {
    if (timestamp > logTime || logTime == Times.UNKNOWN) {
      // The JIT compiler would not inline a rare call of clampTime, and then allocate each value.
      logTime = Math.max(minLogTime, Math.min(timestamp, MAX_LOG_TIME));
    }
  }

  /** Makes the present log time the {@link #imposedTime}, which only the filter's path checks. */
  void markImposedTime() {
    imposedTime = logTime;
    minFilteredTime = TimeJumpFilter.NO_TIME;
  }

  long clampTime(long timestamp) {
    return Math.max(minLogTime, Math.min(timestamp, MAX_LOG_TIME));
  }

  void restartSilence(long nowNanos) {
    lastAdvanceNanos = nowNanos;
  }

  /** Returns the time since a call of this method first saw the current {@link #activeOffset}. */
  long measureSilenceMillis(long nowNanos) {
    if (activeOffset != observedOffset) {
      observedOffset = activeOffset;
      lastAdvanceNanos = nowNanos;
    }
    return finished ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - lastAdvanceNanos);
  }
}
