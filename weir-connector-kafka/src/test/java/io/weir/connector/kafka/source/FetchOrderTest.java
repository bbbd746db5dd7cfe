package io.weir.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.connector.kafka.FakeBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FetchOrderTest {
  private final FetchOrder order = new FetchOrder();
  private final PartitionCursor behind = createBacklog(0, 1000);
  private final PartitionCursor ahead = createBacklog(1, 1_000_000_000);

  @Test
  void fetchesALittleOfAPartitionWhoseLastBatchIsDatedAhead() {
    List<PartitionCursor> cursors = List.of(behind, ahead);
    assertThat(order.selectCursors(cursors, true, 0)).containsExactly(behind);

    List<PartitionCursor> selected =
        order.selectCursors(cursors, true, TimeUnit.SECONDS.toNanos(6));
    order.sortCursors(selected);

    assertThat(selected).containsExactly(ahead, behind);
    assertThat(order.getPartitionBytes(ahead, 1 << 20)).isLessThan(1 << 16);
    assertThat(order.getPartitionBytes(behind, 1 << 20)).isEqualTo(1 << 20);
  }

  @Test
  void readsEachBacklogInRunsUpToThePermittedLead() {
    order.setPartitionLead(Duration.ofSeconds(3));
    List<PartitionCursor> cursors = List.of(behind, createBacklog(1, 1000), createBacklog(2, 1000));
    var partitions = new StringBuilder();
    for (int fetch = 0; fetch < 15; fetch++) {
      List<PartitionCursor> selected = order.selectCursors(cursors, true, 0);
      assertThat(selected).hasSize(1);
      assertThat(order.getPartitionBytes(selected.getFirst(), 1 << 20)).isEqualTo(1 << 20);
      partitions.append(selected.getFirst().partition);
      acceptBatch(selected.getFirst(), selected.getFirst().getTime() + 1000);
    }
    assertThat(partitions).hasToString("000111222222000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"timeout", "pause", "suspension", "failure", "silence", "end", "no lead"})
  void endsARunThatWouldHoldBackTheOtherPartitions(String cause) {
    order.setPartitionLead(Duration.ofHours(1));
    PartitionCursor other = createBacklog(1, 2000);
    List<PartitionCursor> cursors = List.of(behind, other);
    assertThat(order.selectCursors(cursors, true, 0)).containsExactly(behind);
    acceptBatch(behind, 60_000);
    long nowNanos = PartitionRun.MAX_RUN_NANOS - 1;
    assertThat(order.selectCursors(cursors, true, nowNanos)).containsExactly(behind);

    switch (cause) {
      case "timeout" -> nowNanos++;
      case "pause" -> behind.paused = true;
      case "suspension" -> behind.suspended = true;
      case "failure" -> behind.failure = "no leader";
      case "silence" -> behind.fetching = true;
      case "end" -> behind.unfetchedCount = 0;
      default -> order.setPartitionLead(Duration.ZERO);
    }

    assertThat(order.selectCursors(cursors, true, nowNanos)).contains(other);
    assertThat(order.getPartitionBytes(other, 1 << 20)).isEqualTo(1 << 20);
  }

  @Test
  void fetchesALivePartitionFirstAndBacklogsInTurnIfNoneWaitsForAnother() {
    order.requestFairReads();
    PartitionCursor live = createBacklog(2, 2_000_000_000);
    live.unfetchedCount = 0;
    var firstBacklogs = new ArrayList<PartitionCursor>();
    for (int fetch = 0; fetch < 6; fetch++) {
      List<PartitionCursor> selected = order.selectCursors(List.of(behind, ahead, live), true, 0);
      order.sortCursors(selected);
      assertThat(selected).hasSize(3).startsWith(live);
      firstBacklogs.add(selected.get(1));
    }
    assertThat(firstBacklogs).filteredOn(behind::equals).hasSize(3);
  }

  /** As Kafka does, the test returns an oversized batch only for the first partition. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void readsEachBacklogOfOversizedBatchesBesideLivePartitions(long seed) {
    order.requestFairReads();
    var random = new Random(seed);
    var cursors = new ArrayList<PartitionCursor>();
    int oversizedCount = 1 + random.nextInt(3);
    int backlogCount = oversizedCount + random.nextInt(3);
    for (int partition = 0; partition < backlogCount + 2; partition++) {
      cursors.add(createBacklog(partition, 1000));
    }
    List<PartitionCursor> live = cursors.subList(backlogCount, cursors.size());
    int liveFirstCount = 0;

    for (int fetch = 0; fetch < 4 * backlogCount; fetch++) {
      live.forEach(cursor -> cursor.unfetchedCount = 0);
      List<PartitionCursor> selected = order.selectCursors(cursors, true, 0);
      order.sortCursors(selected);
      liveFirstCount += live.contains(selected.getFirst()) ? 1 : 0;
      for (PartitionCursor cursor : selected) {
        if (cursor.partition >= oversizedCount || cursor.equals(selected.getFirst())) {
          acceptBatch(cursor, 1000);
        } else {
          cursor.acceptData(
              new FetchResponseData.PartitionData()
                  .setLastStableOffset(100)
                  .setRecords(MemoryRecords.EMPTY));
        }
      }
    }

    assertThat(cursors).allMatch(cursor -> cursor.offset >= 3, "has read two further batches");
    assertThat(liveFirstCount).isGreaterThanOrEqualTo(2 * backlogCount);
  }

  /** The broker answers within a millisecond, so only the task limits the fetches. */
  @ParameterizedTest
  @ValueSource(ints = {500, 5_000, 50_000})
  void queuesOnlyWhatTheTaskProcessesQuickly(int bytesPerMillisecond) {
    order.requestFairReads();
    ahead.unfetchedCount = 0;
    long queuedBytes = 0;
    int requestCount = 0;
    for (int millis = 0; millis < 10_000; millis++) {
      List<PartitionCursor> selected =
          order.selectCursors(
              List.of(behind, ahead),
              queuedBytes < order.limitBytes(3 << 20),
              TimeUnit.MILLISECONDS.toNanos(millis));
      if (!selected.isEmpty()) {
        order.sortCursors(selected);
        queuedBytes += order.getPartitionBytes(behind, 1 << 22);
        requestCount++;
      }
      assertThat(queuedBytes / bytesPerMillisecond).as("the queue's milliseconds").isLessThan(400);
      queuedBytes = Math.max(0, queuedBytes - bytesPerMillisecond);
    }
    assertThat(requestCount).isLessThan(600);
  }

  @Test
  void fetchesWithoutAShareOnlyWhilePartitionsMayLead() {
    order.requestFairReads();
    order.setPartitionLead(Duration.ofDays(1));
    assertThat(order.selectCursors(List.of(behind, ahead), true, 0)).hasSize(2);
    assertThat(order.getPartitionBytes(ahead, 1 << 22)).isEqualTo(1 << 22);
    assertThat(order.limitBytes(3 << 20)).isEqualTo(3 << 20);

    order.setPartitionLead(Duration.ZERO);
    assertThat(order.getPartitionBytes(ahead, 1 << 22)).isLessThanOrEqualTo(1 << 16);
  }

  @Test
  void keepsASmallShareForTheStartOfABurst() {
    order.requestFairReads();
    behind.unfetchedCount = 0;
    for (int fetch = 0; fetch < 20; fetch++) {
      order.sortCursors(
          order.selectCursors(List.of(behind), true, TimeUnit.SECONDS.toNanos(fetch)));
    }
    assertThat(order.getPartitionBytes(behind, 1 << 22)).isLessThanOrEqualTo(1 << 16);
  }

  private static PartitionCursor createBacklog(int partition, long timestamp) {
    var cursor = new PartitionCursor(partition, 0, PartitionIdentity.UNKNOWN);
    cursor.validation = PartitionCursor.Validation.DONE;
    acceptBatch(cursor, timestamp);
    cursor.requestNanos = 0;
    return cursor;
  }

  private static void acceptBatch(PartitionCursor cursor, long timestamp) {
    cursor.acceptData(
        new FetchResponseData.PartitionData()
            .setLastStableOffset(100)
            .setRecords(FakeBroker.createBatch(cursor.offset, timestamp)));
  }
}
