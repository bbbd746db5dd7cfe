package io.weir.runtime.channel;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Limits what a task's channels hold to what it has consumed in its last second of activity, so
 * that a checkpoint with empty channels takes seconds however slow the task is. It extrapolates
 * nothing: a task is only as fast as its consumers, which it learns once their channels are full.
 * See journal/drain-limit.md.
 */
final class DrainLimit {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int channelCount;
  private final List<Counter> counters = new ArrayList<>();
  private final Counter total;
  private long periodNanos;
  private boolean hasRate;

  DrainLimit(int channelCount) {
    this.channelCount = channelCount;
    total = new Counter();
  }

  /** Returns true if that ends a period, which is when a limit can fall. */
  boolean addActiveTime(long nanos) {
    periodNanos += nanos;
    if (periodNanos < PERIOD_NANOS) {
      return false;
    }
    for (Counter counter : counters) {
      counter.previousBytes = (long) ((double) counter.currentBytes * PERIOD_NANOS / periodNanos);
      counter.currentBytes = 0;
    }
    periodNanos = 0;
    hasRate = true;
    return true;
  }

  /** Returns the task's rate in the last complete period, or -1 before the first. */
  long getBytesPerSecond() {
    return hasRate ? total.previousBytes : -1;
  }

  /** Returns the limit of all channels together. */
  long getTotalBytes() {
    return total.getRecentBytes();
  }

  /** Takes a predecessor's {@link #getTotalBytes}, which applies until the first period ends. */
  void restoreTotalBytes(long byteCount) {
    total.previousBytes = byteCount;
  }

  /** The consumption of one channel. */
  final class Counter {
    private long previousBytes;
    private long currentBytes;

    Counter() {
      counters.add(this);
    }

    void addBytes(int byteCount) {
      currentBytes += byteCount;
      total.currentBytes += byteCount;
    }

    /** A channel without recent input gets the mean of all. */
    long getLimitBytes() {
      return Math.max(getRecentBytes(), total.getRecentBytes() / channelCount);
    }

    private long getRecentBytes() {
      return Math.max(previousBytes, currentBytes);
    }
  }
}
