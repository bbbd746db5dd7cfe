package io.weir.runtime.operator.keyed;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.ClockMark;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.PendingMarks;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.keyed.KeyedStore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The wall-clock timers of a process function. Their watermark follows the {@link ClockMark}s whose
 * records the function has processed. See journal/wall-clock-timers.md.
 */
final class WallClockTimers {
  private static final String PREFIX = "wall-clock-";

  /** Bounds the share of a busy task's time that computes frontiers. */
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long MIN_WAKE_UP_MILLIS = 100;
  private static final long MAX_WAKE_UP_MILLIS = 1000;

  final TimerQueue queue;
  private final OperatorContext context;
  private final Scheduler scheduler;
  private final Supplier<Frontier> unprocessedInput;

  /** A busy function is always behind the latest mark, so it first waits for these. */
  private final PendingMarks<ClockMark> awaitedMarks = new PendingMarks<>(ClockMark::epochMillis);

  private boolean awaitsMark;
  private long nextCheckNanos;
  private long wakeUpNanos;
  private long snapshotNanos;

  /** {@code unprocessedInput} returns the frontier of the channels and the reorder buffer. */
  WallClockTimers(OperatorContext context, KeyedStore store, Supplier<Frontier> unprocessedInput) {
    this.context = context;
    this.scheduler = context.scheduler();
    this.unprocessedInput = unprocessedInput;
    // A clock that was ahead must not leave a watermark behind.
    queue = new TimerQueue(context, store, PREFIX, Times.addMillis(readClock(), 1));
    nextCheckNanos = scheduler.getNanoTime();
    wakeUpNanos = nextCheckNanos;
    snapshotNanos = nextCheckNanos;
  }

  /** Deletes the timers of a function whose handler an update has removed. */
  static void dropTimers(OperatorContext context, KeyedStore store) {
    TimerQueue.dropTimers(context, store, PREFIX);
  }

  /** Returns the present time, but none before that of a timer that has fired. */
  long getTime() {
    return Math.max(readClock(), Times.subtractMillis(queue.getWatermark(), 1));
  }

  /** Fires a part of the due timers, and returns true if there were any. */
  boolean fireTimers(TimerQueue.Handler handler) {
    if (!queue.hasDueTimers()) {
      advanceWatermark();
    }
    if (!queue.hasDueTimers()) {
      return false;
    }
    queue.fireTimers(handler, Times.END);
    return true;
  }

  /** The stamps of an idle source, and the frontier of a wide edge, advance only with markers. */
  boolean needsSnapshot() {
    return awaitsMark
        && scheduler.getNanoTime() - snapshotNanos
            >= TimeUnit.MILLISECONDS.toNanos(MIN_WAKE_UP_MILLIS);
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    snapshotNanos = scheduler.getNanoTime();
    queue.writeSnapshot(snapshot);
  }

  /**
   * No mark is ahead of the leader's clock, so a timer that derives from this time waits for its
   * whole duration, also on a worker whose clock is behind.
   */
  private long readClock() {
    long leaderMillis = context.leaderEpochMillis().getAsLong();
    long workerMillis = scheduler.getEpochMillis();
    return leaderMillis == Long.MAX_VALUE ? workerMillis : Math.max(workerMillis, leaderMillis);
  }

  private void advanceWatermark() {
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - wakeUpNanos >= 0) {
      scheduleWakeUp(nowNanos, computeWakeUpDelayNanos());
    }
    if (nowNanos - nextCheckNanos < 0) {
      // This slice may have delivered the last mark.
      if (awaitsMark && nextCheckNanos - wakeUpNanos < 0) {
        scheduleWakeUp(nowNanos, nextCheckNanos - nowNanos);
      }
      return;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    awaitsMark = queue.getFirstTime() <= readClock();
    if (awaitsMark) {
      Frontier frontier = unprocessedInput.get();
      ClockMark latest = frontier.getClockMark();
      if (applyMark(latest, frontier)) {
        awaitedMarks.clearMarks();
      } else {
        while (applyMark(awaitedMarks.getOldestMark(), frontier)) {
          awaitedMarks.removeOldestMark();
        }
        if (latest != null) {
          awaitedMarks.addMark(latest);
        }
      }
      awaitsMark = !queue.hasDueTimers();
    }
  }

  /** Returns true if the function has processed the records of {@code mark}. */
  private boolean applyMark(@Nullable ClockMark mark, Frontier frontier) {
    if (mark == null || frontier.getStamp().isBefore(mark.stamp())) {
      return false;
    }
    // The end of the input is no silence.
    if (mark.epochMillis() != Times.END) {
      queue.advanceWatermark(Math.min(mark.epochMillis(), readClock()) + 1);
    }
    return true;
  }

  private long computeWakeUpDelayNanos() {
    long nowMillis = readClock();
    long delayMillis =
        Math.clamp(
                queue.getFirstTime(),
                nowMillis + MIN_WAKE_UP_MILLIS,
                nowMillis + MAX_WAKE_UP_MILLIS)
            - nowMillis;
    return TimeUnit.MILLISECONDS.toNanos(delayMillis);
  }

  private void scheduleWakeUp(long nowNanos, long delayNanos) {
    wakeUpNanos = nowNanos + delayNanos;
    scheduler.scheduleAction(delayNanos, context.wakeUp());
  }
}
