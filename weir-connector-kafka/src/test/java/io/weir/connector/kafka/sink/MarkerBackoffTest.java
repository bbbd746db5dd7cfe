package io.weir.connector.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MarkerBackoffTest {
  private static final int CHECKPOINT_INTERVAL_MILLIS = 25;
  private static final int WARM_UP_MILLIS = 20_000;
  private static final int MEASURED_MILLIS = 60_000;

  private static final class Shard {
    final MarkerBackoff backoff = new MarkerBackoff();
    long nextStartMillis;
    int transactionCount;
  }

  /** One server writes the markers of all shards in order, in {@code serviceMillis} on average. */
  @ParameterizedTest
  @CsvSource({"1, 50, 3", "2, 50, 5", "3, 20, 5", "4, 200, 1", "5, 8, 10"})
  void keepsAnOverloadedQueueShortAndSharesIt(long seed, int shardCount, int serviceMillis) {
    var random = new Random(seed);
    var shards = new PriorityQueue<Shard>(Comparator.comparingLong(each -> each.nextStartMillis));
    while (shards.size() < shardCount) {
      shards.add(new Shard());
    }
    long dueMillis = MarkerBackoff.computeDueMillis(serviceMillis);
    List<Double> delays = new ArrayList<>();
    double queueEndMillis = 0;
    for (long nowMillis = 0; nowMillis < WARM_UP_MILLIS + MEASURED_MILLIS; ) {
      Shard shard = shards.remove();
      nowMillis = shard.nextStartMillis;
      shard.backoff.recordStart(nowMillis);
      queueEndMillis =
          Math.max(queueEndMillis, (double) nowMillis) + serviceMillis * random.nextExponential();
      double delayMillis = queueEndMillis - (double) nowMillis;
      shard.backoff.recordMarkers(delayMillis > (double) dueMillis);
      shard.nextStartMillis +=
          Math.max(CHECKPOINT_INTERVAL_MILLIS, shard.backoff.getDelayMillis(nowMillis));
      shards.add(shard);
      if (nowMillis >= WARM_UP_MILLIS) {
        delays.add(delayMillis);
        shard.transactionCount++;
      }
    }

    delays.sort(null);
    assertThat(delays.get(delays.size() * 99 / 100)).isLessThan(150);
    assertThat(delays.size()).isGreaterThan(MEASURED_MILLIS / serviceMillis / 2);
    assertThat(shards).allMatch(shard -> shard.transactionCount > delays.size() / shardCount / 2);
  }

  @Test
  void delaysNothingOnceTheMarkersArriveInTime() {
    MarkerBackoff backoff = createSlowestBackoff();
    long nowMillis = 0;
    while (backoff.getDelayMillis(nowMillis) > 0 && nowMillis < 10_000) {
      nowMillis += backoff.getDelayMillis(nowMillis);
      backoff.recordStart(nowMillis);
      backoff.recordMarkers(false);
    }

    assertThat(backoff.getDelayMillis(nowMillis)).isZero();
  }

  @Test
  void delaysNothingAfterAnIdlePeriod() {
    MarkerBackoff backoff = createSlowestBackoff();
    backoff.recordStart(30_000);

    assertThat(backoff.getDelayMillis(30_000)).isZero();
  }

  @Test
  void keepsALimitAfterAPauseThatTheQueueMayHaveCaused() {
    MarkerBackoff backoff = createSlowestBackoff();
    backoff.recordStart(2500);

    assertThat(backoff.getDelayMillis(2500)).isEqualTo(500);
  }

  private static MarkerBackoff createSlowestBackoff() {
    var backoff = new MarkerBackoff();
    backoff.recordStart(0);
    for (int count = 0; count < 100; count++) {
      backoff.recordMarkers(true);
    }
    assertThat(backoff.getDelayMillis(0)).isEqualTo(1000);
    return backoff;
  }
}
