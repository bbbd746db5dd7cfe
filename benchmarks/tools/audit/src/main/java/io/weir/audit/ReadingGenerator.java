package io.weir.audit;

import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;

/** Writes the readings of {@link ExtendedGraph}, whose day lasts 4 s. Not thread-safe. */
final class ReadingGenerator {
  /** Only the readings that end the input have higher keys. Their windows stay open. */
  static final int KEY_COUNT = 4000;

  /** Three days before a transition to daylight saving time. */
  private static final long FIRST_TIME = Instant.parse("2026-03-26T00:00:00Z").toEpochMilli();

  private static final long TIME_FACTOR = 21_600;
  private static final int ITEM_COUNT = 4;
  private static final int AMOUNT_BIT_COUNT = 60;

  /**
   * Limits a key to fewer than {@link #AMOUNT_BIT_COUNT} readings in a day and its lateness, so the
   * bits of a day's total identify its readings.
   */
  private static final long MIN_INTERVAL_MILLIS = 200;

  private final SplittableRandom random = new SplittableRandom();
  private final long[] lastMillisByKey = new long[KEY_COUNT];
  private final int[] countsByKey = new int[KEY_COUNT];

  /** Sends nothing if the drawn key has a recent reading. */
  void sendReading(LoadGenerator load, long elapsedMillis) {
    int key = (int) (KEY_COUNT * Math.pow(random.nextDouble(), 2));
    if (elapsedMillis - lastMillisByKey[key] >= MIN_INTERVAL_MILLIS) {
      lastMillisByKey[key] = elapsedMillis;
      long delayMillis =
          random.nextInt(3) > 0 ? 0 : random.nextLong(ExtendedGraph.READING_LATENESS.toMillis());
      sendJson(
          load,
          key,
          1L << (countsByKey[key]++ % AMOUNT_BIT_COUNT),
          computeTime(elapsedMillis) - delayMillis);
    }
  }

  /** Ends each partition with a reading that closes all earlier months. */
  void finishInput(LoadGenerator load, long elapsedMillis) {
    for (int index = 0; index < ExtendedGraph.READING_PARTITION_COUNT; index++) {
      sendJson(
          load, KEY_COUNT + index, 1, computeTime(elapsedMillis) + Duration.ofDays(70).toMillis());
    }
  }

  private static long computeTime(long elapsedMillis) {
    return FIRST_TIME + elapsedMillis * TIME_FACTOR;
  }

  private void sendJson(LoadGenerator load, int key, long amount, long time) {
    int item = random.nextInt(ITEM_COUNT);
    load.sendJson(
        ExtendedGraph.READING_TOPIC,
        key % ExtendedGraph.READING_PARTITION_COUNT,
        "{\"key\":%s,\"item\":%s,\"amount\":%s,\"time\":%s}".formatted(key, item, amount, time),
        metadata -> new Rows.WrittenReading(key, metadata.offset(), item, amount, time));
  }
}
