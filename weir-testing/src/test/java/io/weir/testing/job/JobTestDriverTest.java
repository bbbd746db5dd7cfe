package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobTestDriverTest {
  record Click(String page, long time) {}

  /** A destination that the driver must never contact. */
  static class UnreachableSink implements Sink<String> {
    @Override
    public int getShardCount() {
      return 4;
    }

    @Override
    public SinkEncoder<String> createEncoder() {
      return (value, _) -> 1 / value.indexOf(' ');
    }

    @Override
    public int fetchPartitionCount() {
      throw new AssertionError();
    }

    @Override
    public ChunkBuilder createChunkBuilder(int partitionCount) {
      throw new AssertionError();
    }

    @Override
    public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim) {
      throw new AssertionError();
    }
  }

  static final Job JOB =
      (graph, parameters) -> {
        SourceStream<Click> clicks =
            graph.readFrom(
                "clicks",
                new InputLog(1).createSource(Click.class),
                EventTime.withinLogTime(Click::time, Duration.ZERO, Duration.ofHours(1))
                    .withIdleTimeout(Duration.ofHours(1)));
        clicks
            .getRejects()
            .map(String.class, reject -> reject.reason() + " " + reject.offset())
            .writeTo("rejects", new UnreachableSink());
        clicks
            .keyBy(String.class, Click::page)
            .window(Windows.tumbling(Duration.ofMillis(parameters.getLong("size", 1000, 1))))
            .aggregate(Long.class, (_, _) -> 1L, Long::sum)
            .process(
                "count",
                String.class,
                (window, count, context) ->
                    context.emit(context.getKey() + " " + window.start() + " " + count))
            .writeTo("counts", new UnreachableSink());
      };

  @Test
  void closesAWindowOnceEveryPartitionHasPassedIt() {
    try (var driver = new JobTestDriver(JOB, Map.of(), Map.of("clicks", 2))) {
      driver.pipeInput("clicks", new Click("a", 10), new Click("a", 20));
      driver.pipeInputAt("clicks", 0, 1500, new Click("a", 1500));
      assertThat(driver.readOutput("counts", String.class)).isEmpty();
      driver.advanceLogTime("clicks", 1500);
      assertThat(driver.readOutput("counts", String.class)).containsExactly("a 0 2");
      driver.pipeInputAt("clicks", 1, 1500, new Click("a", 30));
      assertThat(driver.readOutput("rejects", String.class)).containsExactly("LATE 1");
      driver.advanceClock(Duration.ofHours(2));
      assertThat(driver.readOutput("counts", String.class)).containsExactly("a 1000 1");
    }
  }

  @Test
  void waitsForALargeWindowToDrain() {
    try (var driver = new JobTestDriver(JOB, Map.of())) {
      for (int index = 0; index < 200_000; index++) {
        driver.pipeInput("clicks", new Click("page-" + index, 0));
      }
      driver.advanceLogTime("clicks", 1000);
      assertThat(driver.readOutput("counts", String.class).size()).isEqualTo(200_000);
    }
  }

  @Test
  void keepsStateThroughAnUpdateAndRefusesAnIncompatibleOne() {
    try (var driver = new JobTestDriver(JOB, Map.of())) {
      driver.pipeInput("clicks", new Click("a", 10));
      assertThatThrownBy(() -> driver.updateJob(JOB, Map.of("size", "5")))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("count");
      driver.pipeInput("clicks", new Click("a", 20));
      driver.updateJob(JOB, Map.of());
      driver.pipeInput("clicks", new Click("a", 30));
      driver.finishInput();
      assertThat(driver.readOutput("counts", String.class)).containsExactly("a 0 3");
    }
  }

  @Test
  void reportsFailuresAndUnknownIds() {
    try (var driver = new JobTestDriver(JOB, Map.of())) {
      assertThatThrownBy(() -> driver.pipeInput("click", "a")).hasMessageContaining("[clicks]");
      driver.pipeInput("clicks", new Click("", 10));
      driver.finishInput();
      assertThatThrownBy(() -> driver.readOutput("counts", String.class))
          .isInstanceOf(JobFailedException.class)
          .hasMessageContainingAll("by zero", "JobTestDriverTest");
    }
  }
}
