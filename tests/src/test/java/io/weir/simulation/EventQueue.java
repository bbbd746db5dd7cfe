package io.weir.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The simulated clock and the single thread that all nodes share. */
final class EventQueue {
  private record Event(long nanos, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  final Random random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<String> violations = new ArrayList<>();
  private long nowNanos = 1;
  private long eventCount;
  private long busyNanos;

  /** Scrambles {@code seed}, because consecutive seeds give {@link Random} similar first values. */
  EventQueue(long seed) {
    this(new Random(seed * 0x9E3779B97F4A7C15L));
  }

  EventQueue(Random random) {
    this.random = random;
  }

  long getNanos() {
    return nowNanos;
  }

  long getMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos);
  }

  /** Lets the current event take longer, as seen by its own task. Other events do not wait. */
  void addBusyMillis(long millis) {
    busyNanos += TimeUnit.MILLISECONDS.toNanos(millis);
  }

  /** Returns the duration of the current event so far. */
  long getBusyNanos() {
    return busyNanos;
  }

  long getEventCount() {
    return eventCount;
  }

  void scheduleAt(long nanos, Runnable action) {
    events.add(new Event(Math.max(nanos, nowNanos), eventCount++, action));
  }

  void scheduleAfterMillis(long millis, Runnable action) {
    scheduleAt(nowNanos + TimeUnit.MILLISECONDS.toNanos(millis), action);
  }

  /** Ends the run after the current event. The runtime would catch an exception and recover. */
  void reportViolation(String description) {
    violations.add(description);
  }

  /** Returns false if {@code condition} does not hold within {@code timeoutMillis}. */
  boolean runUntil(long timeoutMillis, BooleanSupplier condition) {
    for (long endMillis = getMillis() + timeoutMillis; getMillis() < endMillis; ) {
      Event event = events.remove();
      nowNanos = event.nanos();
      event.action().run();
      busyNanos = 0;
      if (!violations.isEmpty()) {
        throw new AssertionError("at millis=" + getMillis() + ": " + violations.getFirst());
      }
      if (condition.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  /** Runs {@code write} at once, seconds later or never. */
  void applyFailedWrite(Runnable write) {
    switch (random.nextInt(3)) {
      case 0 -> write.run();
      case 1 -> scheduleAfterMillis(random.nextInt(5000), write);
      default -> {}
    }
  }
}
