package io.weir.runtime.pacing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SpeculationRuleTest {
  private static final int LEAD_MILLIS = 4500;

  /** The task indexes of one machine are {@code indexStride} apart. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 25, 27})
  void staggersTheFirstAndLastStepsOfAMachine(int indexStride) {
    for (double keyShare : new double[] {0, 1}) {
      List<Long> times =
          IntStream.range(0, 15)
              .mapToObj(index -> new SpeculationRule(0, LEAD_MILLIS, 24 + index * indexStride))
              .map(rule -> NANOSECONDS.toMillis(rule.computeResumeNanos(keyShare)))
              .sorted()
              .toList();
      assertThat(times.getLast()).isBetween(times.getFirst() + 700, LEAD_MILLIS * 7L / 10);
      for (int index = 7; index < times.size(); index++) {
        assertThat(times.get(index) - times.get(index - 7)).isGreaterThan(200);
      }
    }
  }
}
