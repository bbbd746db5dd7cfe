package io.weir.runtime.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.plan.WindowBounds;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FetchRuleTest {
  @ParameterizedTest
  @CsvSource({"10000, 100", "64800, 50", "64999, 20", "65000, 20", "65200, 50", "65400, 100"})
  void shortensTheIntervalAroundAClose(long time, long expectedMillis) {
    var demand =
        new EdgeDemand(
            false,
            Set.of(new EdgeDemand.CloseSchedule(WindowBounds.createTumblingBounds(60_000), 5_000)));
    var rule = new EdgeRule(demand, EdgeRule.Consumer.ALIGNED_WINDOWS, 1, 1, 1, 0);
    rule.recordProgress(0, 6000);
    rule.recordProgress(0, time);
    assertThat(FetchRule.computeWindowedInterval(rule.getCloseDistanceMillis()))
        .hasMillis(expectedMillis);
  }

  @Test
  void letsAPartitionLeadByHalfOfTheShortestCombinedPane() {
    Windows minutes = Windows.sliding(Duration.ofMinutes(10), Duration.ofMinutes(2));
    Windows hours = Windows.tumbling(Duration.ofHours(1));
    assertThat(computeLead(hours)).hasMinutes(30);
    assertThat(computeLead(hours, minutes)).hasMinutes(1);
    assertThat(computeLead(hours, Windows.session(Duration.ofHours(1)))).isZero();
    assertThat(computeLead()).isPositive();
  }

  /** The source also has an edge to a sink. */
  private static Duration computeLead(Windows... windowKinds) {
    Job job =
        (graph, _) -> {
          SourceStream<String> texts =
              graph.readFrom(
                  "source",
                  TestTasks.createSource(),
                  EventTime.withinLogTime(_ -> 0L, Duration.ZERO, Duration.ZERO));
          texts.getRejects().discard();
          texts.writeTo("copies", TestTasks.createSink());
          for (int index = 0; index < windowKinds.length; index++) {
            texts
                .keyBy(String.class, text -> text)
                .window(windowKinds[index])
                .aggregate(Aggregation.reduce(String.class, String::concat))
                .<String>process(
                    "w" + index, String.class, (_, text, context) -> context.emit(text))
                .writeTo("sink" + index, TestTasks.createSink());
          }
        };
    Scheduler scheduler = TestTasks.createStub(Scheduler.class, Map.of("getNanoTime", 0L));
    return FetchRule.computePartitionLead(
        TestTasks.createSetup(job, 0, null, scheduler, 1 << 20).graph(), 0);
  }
}
