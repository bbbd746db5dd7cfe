package io.weir.runtime.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DutyCycleTest {
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(1);

  private final DutyCycle cycle = new DutyCycle();
  private long nowNanos = -MILLISECONDS.toNanos(500);

  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.25, 0.9, 1})
  void limitsABusyTaskToItsShare(double share) {
    cycle.setShare(share, nowNanos);
    assertThat(countSlices(1400) / 1400.0).isCloseTo(share, withinPercentage(5));
  }

  @Test
  void lapsesUnlessItIsRepeated() {
    cycle.setShare(0.02, nowNanos);
    var _ = countSlices(1800);
    assertThat(countSlices(100)).isEqualTo(100);
  }

  private int countSlices(long durationMillis) {
    int count = 0;
    for (long endNanos = nowNanos + MILLISECONDS.toNanos(durationMillis); nowNanos < endNanos; ) {
      assertThat(cycle.continuePause(nowNanos)).isFalse();
      nowNanos += SLICE_NANOS;
      long pauseNanos = cycle.recordWork(SLICE_NANOS, nowNanos);
      assertThat(cycle.continuePause(nowNanos)).isEqualTo(pauseNanos > 0);
      nowNanos += pauseNanos;
      count++;
    }
    return count;
  }
}
