package io.weir.runtime.operator.source;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.record.Times;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decides which records a reader leaves unread because the task's broadcast join cannot release
 * them yet. Checkpoints store no unread record. See journal/join-wait.md.
 */
final class RecordDeferral {
  /** A record further ahead of the versions is read, so that it delays no later reject. */
  private static final long MAX_LEAD_MILLIS = 1_000;

  /** Without progress of the versions for this long, all records are read. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** Replaces both limits once the join holds many records. It outlasts a broker's failover. */
  private static final long EXTENDED_LIMIT_MILLIS = 30_000;

  /** Up to this many waiting bytes, a checkpoint is about as fast as without them. */
  private static final long MAX_WAITING_BYTES = 128 * 1024;

  private enum State {
    /** The last poll has deferred nothing, or has left other records. */
    READING,
    /** The reader has only deferred records. */
    WAITING,
    /** The versions have advanced since, and the reader has not run out of records again. */
    RELEASING
  }

  private final Scheduler scheduler;
  private final Runnable wakeUp;
  private State state = State.READING;
  private long releasedTime = Times.UNKNOWN;
  private long maxDeferredTime = Times.UNKNOWN;
  private long progressNanos;
  private long deadlineNanos;
  private long wakeUpNanos;
  private int deferredCount;

  RecordDeferral(Scheduler scheduler, Runnable wakeUp) {
    this.scheduler = scheduler;
    this.wakeUp = wakeUp;
    progressNanos = scheduler.getNanoTime();
    wakeUpNanos = progressNanos;
  }

  /**
   * Precedes a poll in which the join releases the records below {@code joinTime} at once.
   *
   * @param waitingBytes those of the join's waiting records, or 0 while a request or another branch
   *     needs the input
   */
  void startPoll(long joinTime, long waitingBytes) {
    long nowNanos = scheduler.getNanoTime();
    if (joinTime > releasedTime) {
      releasedTime = joinTime;
      progressNanos = nowNanos;
      state = state == State.WAITING ? State.RELEASING : state;
    }
    boolean extended = waitingBytes > MAX_WAITING_BYTES;
    deadlineNanos =
        progressNanos
            + (extended ? TimeUnit.MILLISECONDS.toNanos(EXTENDED_LIMIT_MILLIS) : TIMEOUT_NANOS);
    maxDeferredTime =
        deadlineNanos - nowNanos > 0
            ? Times.addMillis(releasedTime, extended ? EXTENDED_LIMIT_MILLIS : MAX_LEAD_MILLIS)
            : Times.UNKNOWN;
    deferredCount = 0;
  }

  boolean shouldDefer(long logTime) {
    boolean deferred = logTime >= releasedTime && logTime < maxDeferredTime;
    deferredCount += deferred ? 1 : 0;
    return deferred;
  }

  /** A release continues while the reader {@code isFetching} the rest of its records. */
  void finishPoll(boolean hasMore, BooleanSupplier isFetching) {
    if (hasMore) {
      state = state == State.WAITING ? State.READING : state;
      return;
    }
    if (state != State.RELEASING || !isFetching.getAsBoolean()) {
      state = deferredCount > 0 ? State.WAITING : State.READING;
    }
    long nowNanos = scheduler.getNanoTime();
    if (deferredCount > 0 && wakeUpNanos - nowNanos <= 0) {
      // The next progress can end an extension, and so bring the deadline forward.
      long delayNanos = Math.clamp(deadlineNanos - nowNanos, 0, TIMEOUT_NANOS);
      wakeUpNanos = nowNanos + delayNanos;
      scheduler.scheduleAction(delayNanos, wakeUp);
    }
  }

  /** Returns true if deferred records have become readable, so that a snapshot should wait. */
  boolean isReleasing(long joinTime) {
    return state == State.RELEASING || (state == State.WAITING && joinTime > releasedTime);
  }

  /** A backlog that follows a release delays only one snapshot. */
  void handleSnapshot() {
    state = state == State.RELEASING ? State.READING : state;
  }
}
