package io.weir.testing.job;

import io.weir.protocol.concurrent.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Runs actions on the caller's thread, in virtual time. */
final class ManualScheduler implements Scheduler {
  /** Lets time pass for an action that reschedules itself until a deadline. */
  private static final long ACTION_NANOS = 1000;

  private record Event(long nanos, long sequence, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private long nowNanos = 1;
  private long epochMillis;
  private long eventCount;

  /** Runs the actions of the next {@code duration}, without moving the wall clock. */
  void runActions(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!events.isEmpty() && events.element().nanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = Math.max(nowNanos + ACTION_NANOS, event.nanos());
      event.action().run();
    }
    nowNanos = Math.max(nowNanos, endNanos);
  }

  void advanceClock(Duration duration) {
    nowNanos += duration.toNanos();
    advanceWallClock(duration);
  }

  void advanceWallClock(Duration duration) {
    epochMillis += duration.toMillis();
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return epochMillis;
  }

  @Override
  public void executeAction(Runnable action) {
    scheduleAction(0, action);
  }

  @Override
  public void executeBlocking(Runnable action) {
    scheduleAction(0, action);
  }

  @Override
  public void scheduleAction(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, action));
  }
}
