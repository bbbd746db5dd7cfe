package io.weir.runtime.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.runtime.plan.WindowBounds;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FetchRuleTest {
  @ParameterizedTest
  @CsvSource({"10000, 100", "64900, 50", "64999, 20", "65000, 100"})
  void shortensTheIntervalBeforeAClose(long time, long expectedMillis) {
    var demand =
        new EdgeDemand(
            false,
            Set.of(new EdgeDemand.CloseSchedule(WindowBounds.createTumblingBounds(60_000), 5_000)));
    var rule = new EdgeRule(demand, EdgeRule.Consumer.ALIGNED_WINDOWS, 1, 1, 1, 0);
    rule.recordProgress(0, time);
    assertThat(FetchRule.computeWindowedInterval(rule.getMillisUntilClose()))
        .hasMillis(expectedMillis);
  }
}
