package io.weir.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.connector.kafka.client.Route;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Paces the fetches of a partition whose records are always deferred, in virtual time. */
final class FetchPacerTest {
  private static final FetchTarget TARGET = new FetchTarget(Node.noNode(), Route.DATA);

  private final List<PartitionCursor> cursors =
      List.of(new PartitionCursor(0, 0, PartitionIdentity.UNKNOWN));
  private final FetchPacer pacer = new FetchPacer(cursors);
  private long nowNanos;

  @BeforeEach
  void deferRecords() {
    var _ = pacer.updateDeferrals(_ -> true, false);
  }

  @Test
  void postponesNoFetchWhileFetchesAreSlow() {
    assertThat(runFetches(20, 30)).isZero();
  }

  @Test
  void postponesQuickFetchesDespiteAFewStalls() {
    assertThat(runFetches(20, 1)).isEqualTo(99);
    assertThat(runFetches(5, 60)).isEqualTo(40);
  }

  @Test
  void postponesFetchesAgainOnceTheyAreQuick() {
    assertThat(runFetches(1000, 500)).isZero();
    assertThat(runFetches(20, 1)).isEqualTo(99);
  }

  /** Returns the milliseconds from the last response until the next fetch is due. */
  private long runFetches(int fetchCount, long durationMillis) {
    long waitNanos = 0;
    for (int index = 0; index < fetchCount; index++) {
      pacer.recordFetch(TARGET, nowNanos);
      nowNanos += TimeUnit.MILLISECONDS.toNanos(durationMillis);
      pacer.recordResponse(TARGET, nowNanos);
      waitNanos = Math.max(0, pacer.computeRemainingNanos(TARGET, cursors, nowNanos));
      nowNanos += waitNanos;
    }
    return TimeUnit.NANOSECONDS.toMillis(waitNanos);
  }
}
