package io.weir.api;

import io.weir.api.graph.MetricValue;
import java.util.List;

/**
 * A job's own counter, from {@link Graph#createCounter}. Each task has its own instance, so it is
 * not thread-safe: only the job's functions may call it, and no thread that they start.
 */
public final class Counter {
  private final String name;
  private long count;

  Counter(String name) {
    this.name = name;
  }

  /** Adds 1. */
  public void increment() {
    count++;
  }

  /** Adds {@code amount}, which must not be negative. */
  public void add(long amount) {
    if (amount < 0) {
      throw new IllegalArgumentException(
          "amount=" + amount + " of counter " + name + " is negative");
    }
    count += amount;
  }

  MetricValue readValue() {
    return new MetricValue(name, List.of(), List.of(count), 0);
  }
}
