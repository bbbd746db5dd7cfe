package io.weir.runtime.worker;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.channel.FrameDeferral;
import io.weir.runtime.task.TaskActor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when the tasks of an attempt read their deferred frames. They wake together, and soon
 * only if those frames would delay a marker. Thread-safe.
 */
final class DeferredWakeUps {
  /** A few milliseconds of work. */
  static final int BUSY_BYTES = 512 * 1024;

  static final long BUSY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final Runnable wakeUp;
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** {@code wakeUp} wakes the tasks that have queued frames. */
  DeferredWakeUps(Scheduler scheduler, Runnable wakeUp) {
    this.scheduler = scheduler;
    this.wakeUp = wakeUp;
  }

  /** Call it after {@link TaskActor#queueFrame}. */
  void addFrame(int frameLength) {
    long previousBytes = queuedBytes.getAndAdd(frameLength);
    if (previousBytes < BUSY_BYTES && previousBytes + frameLength >= BUSY_BYTES) {
      scheduler.scheduleAction(BUSY_DELAY_NANOS, this::wakeTasks);
    }
    if (!scheduled.get() && scheduled.compareAndSet(false, true)) {
      scheduler.scheduleAction(
          FrameDeferral.MAX_WAKE_UP_DELAY_NANOS,
          () -> {
            scheduled.set(false);
            wakeTasks();
          });
    }
  }

  private void wakeTasks() {
    queuedBytes.set(0);
    wakeUp.run();
  }
}
