package io.weir.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BackgroundPacingTest {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** Each millisecond of background work is followed by {@code recordMillis} for records. */
  @ParameterizedTest
  @CsvSource({"25, 0, 22", "25, 1, 22", "25, 10, 6", "230, 0, 322"})
  void limitsTheWorkAfterEachSnapshot(int intervalMillis, int recordMillis, int expectedMillis) {
    long intervalNanos = intervalMillis * NANOS_PER_MILLI;
    var pacing = new BackgroundPacing(intervalNanos, 0);
    pacing.recordWork(intervalNanos);
    pacing.recordSnapshot(intervalNanos, false);

    int workMillis = 0;
    for (long nowNanos = intervalNanos; pacing.allowsWork(nowNanos); workMillis++) {
      pacing.recordWork(NANOS_PER_MILLI);
      nowNanos += (1 + recordMillis) * NANOS_PER_MILLI;
    }

    assertThat(workMillis).isEqualTo(expectedMillis);
  }
}
