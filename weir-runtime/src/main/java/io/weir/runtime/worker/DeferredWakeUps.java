package io.weir.runtime.worker;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.channel.FrameDeferral;
import io.weir.runtime.task.TaskActor;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicBoolean;

/** One timer that wakes all tasks of an attempt whose deferred frames are unread. Thread-safe. */
final class DeferredWakeUps {
  private final Scheduler scheduler;
  private final Collection<TaskSlot> slots;
  private final AtomicBoolean scheduled = new AtomicBoolean();

  DeferredWakeUps(Scheduler scheduler, Collection<TaskSlot> slots) {
    this.scheduler = scheduler;
    this.slots = slots;
  }

  /** Call it after {@link TaskActor#queueFrame}. */
  void scheduleWakeUps() {
    if (!scheduled.get() && scheduled.compareAndSet(false, true)) {
      scheduler.scheduleAction(FrameDeferral.WAKE_UP_DELAY_NANOS, this::wakeTasks);
    }
  }

  private void wakeTasks() {
    scheduled.set(false);
    for (TaskSlot slot : slots) {
      if (slot.actor.hasQueuedFrames()) {
        slot.actor.wakeUp();
      }
    }
  }
}
