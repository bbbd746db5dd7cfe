package io.weir.runtime.operator.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.record.Times;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class RecordDeferralTest {
  private final List<Long> wakeUpNanos = new ArrayList<>();
  private long nowNanos = -5;
  private boolean fetching;
  private long waitingBytes;
  private final InvocationHandler clock = (_, _, _) -> nowNanos;
  private final InvocationHandler timer =
      (_, _, arguments) -> wakeUpNanos.add(nowNanos + (long) arguments[0]);
  private final RecordDeferral deferral =
      new RecordDeferral(
          TestTasks.createStub(
              Scheduler.class, Map.of("getNanoTime", clock, "scheduleAction", timer)),
          () -> {});

  @Test
  void defersOnlyRecordsShortlyAfterTheVersions() {
    deferral.startPoll(Times.UNKNOWN, 0);
    assertThat(deferral.shouldDefer(0)).isFalse();
    deferral.startPoll(100, 0);
    assertThat(List.of(99L, 100L, 1099L, 1100L))
        .filteredOn(deferral::shouldDefer)
        .containsExactly(100L, 1099L);
  }

  @Test
  void schedulesAPollThatReadsEverythingOnceTheVersionsStop() {
    assertThat(pollRecord(100, false)).isTrue();
    nowNanos += 1000;
    assertThat(pollRecord(101, false)).isTrue();
    assertThat(wakeUpNanos).hasSize(1);
    nowNanos = wakeUpNanos.removeFirst();
    assertThat(pollRecord(101, false)).isTrue();
    nowNanos = wakeUpNanos.removeFirst();
    assertThat(pollRecord(101, false)).isFalse();
    assertThat(wakeUpNanos).isEmpty();
  }

  @Test
  void defersThroughAFailoverOnceTheJoinHoldsManyRecords() {
    long startNanos = nowNanos;
    pollRecord(100, false);
    nowNanos = wakeUpNanos.removeFirst();
    assertThat(pollRecord(100, true)).isFalse();

    waitingBytes = 1 << 20;
    assertThat(pollRecord(100, false)).isTrue();
    assertThat(List.of(99L, 30_099L, 30_100L))
        .filteredOn(deferral::shouldDefer)
        .containsExactly(30_099L);
    do {
      nowNanos = wakeUpNanos.removeFirst();
    } while (pollRecord(100, false));

    assertThat(nowNanos - startNanos).isEqualTo(TimeUnit.SECONDS.toNanos(30));
  }

  @Test
  void returnsToTheShortTimeoutOnceTheJoinHasReleasedItsRecords() {
    waitingBytes = 1 << 20;
    pollRecord(100, false);
    waitingBytes = 0;
    assertThat(pollRecord(101, false)).isTrue();

    nowNanos = wakeUpNanos.removeFirst();

    assertThat(nowNanos).isLessThan(TimeUnit.SECONDS.toNanos(1));
    assertThat(pollRecord(101, false)).isFalse();
  }

  @Test
  void delaysOneSnapshotForReleasedRecords() {
    pollRecord(100, false);
    assertThat(deferral.isReleasing(100)).isFalse();
    assertThat(deferral.isReleasing(101)).isTrue();
    pollRecord(101, true);
    assertThat(deferral.isReleasing(101)).isTrue();
    deferral.handleSnapshot();
    pollRecord(102, true);
    assertThat(deferral.isReleasing(103)).isFalse();
  }

  @Test
  void delaysASnapshotForTheFetchAfterARelease() {
    pollRecord(100, false);
    fetching = true;
    pollRecord(101, false);
    assertThat(deferral.isReleasing(101)).isTrue();
    fetching = false;
    pollRecord(101, false);
    assertThat(deferral.isReleasing(101)).isFalse();
  }

  /** Returns true if a poll defers a record at time 500. */
  private boolean pollRecord(long joinTime, boolean hasMore) {
    deferral.startPoll(joinTime, waitingBytes);
    boolean deferred = deferral.shouldDefer(500);
    deferral.finishPoll(hasMore, () -> fetching);
    return deferred;
  }
}
