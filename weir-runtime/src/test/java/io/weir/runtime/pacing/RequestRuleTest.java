package io.weir.runtime.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RequestRuleTest {
  private final RequestRule rule = new RequestRule(0);

  @ParameterizedTest
  @CsvSource({"100, 2000", "40, 2000", "7, 9600", "5, 13400"})
  void boundsTheTimeOfAReplay(long busyPercent, long expectedMillis) {
    long nowMillis = 0;
    do {
      nowMillis += 100;
      rule.recordSlice(
          MILLISECONDS.toNanos(busyPercent), nowMillis, MILLISECONDS.toNanos(nowMillis));
    } while (rule.getRequestDelayNanos(MILLISECONDS.toNanos(nowMillis)) > 0);
    assertThat(nowMillis).isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"5, 1000", "100, 100"})
  void ignoresHeartbeatsAfterManyRecords(long recordCount, long expectedMillis) {
    rule.updateRecordCount(recordCount, 0);
    rule.recordSlice(0, 200, MILLISECONDS.toNanos(900));
    assertThat(rule.getRequestDelayNanos(MILLISECONDS.toNanos(900)))
        .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @ParameterizedTest
  @CsvSource({"3000, 100", "1000, 100", "100, 5", "1, 5"})
  void requestsImmediatelyOnlyWhileInputIsSparse(long periodMillis, int expectedCount) {
    int requestCount = 0;
    for (int count = 1; count <= 100; count++) {
      long nowNanos = MILLISECONDS.toNanos(count * periodMillis);
      rule.updateValueCount(count, nowNanos);
      requestCount += rule.getRequestDelayNanos(nowNanos) == 0 ? 1 : 0;
      rule.recordSnapshot(0, nowNanos);
      assertThat(rule.getRequestDelayNanos(nowNanos)).isEqualTo(RequestRule.NEVER);
    }
    assertThat(requestCount).isEqualTo(expectedCount);
  }

  @Test
  void requestsOneSecondAfterTheLastOffsetThatNoSnapshotCovers() {
    assertThat(rule.getRequestDelayNanos(0)).isEqualTo(RequestRule.NEVER);
    rule.recordSlice(0, 5, MILLISECONDS.toNanos(300));
    rule.recordSlice(0, 5, MILLISECONDS.toNanos(500));
    assertThat(rule.getRequestDelayNanos(MILLISECONDS.toNanos(500)))
        .isEqualTo(MILLISECONDS.toNanos(800));
    rule.recordSnapshot(5, MILLISECONDS.toNanos(600));
    assertThat(rule.getRequestDelayNanos(MILLISECONDS.toNanos(9000))).isEqualTo(RequestRule.NEVER);
  }
}
