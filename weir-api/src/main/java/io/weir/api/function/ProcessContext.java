package io.weir.api.function;

/** Adds event-time and wall-clock timers to {@link KeyedContext}. */
public interface ProcessContext<K, R> extends KeyedContext<K, R> {
  /**
   * Returns the time below which no further record has its timestamp, or {@code Long.MIN_VALUE}.
   */
  long getWatermark();

  /**
   * Schedules one call of {@link ProcessFunction#handleTimer} for the current key, once the
   * watermark has passed {@code timestamp}.
   */
  void registerTimer(long timestamp);

  void deleteTimer(long timestamp);

  /** Returns the wall-clock time in epoch milliseconds, which differs in a replay. */
  long getWallClockTime();

  /**
   * Schedules one call of {@link ProcessFunction#handleWallClockTimer} for the current key, once
   * the wall clock has reached {@code epochMillis} and the function has processed all records that
   * its sources' logs held at that time. The timer is dropped if all of those sources end first.
   *
   * @throws IllegalStateException if the function does not override that method
   */
  void registerWallClockTimer(long epochMillis);

  void deleteWallClockTimer(long epochMillis);
}
