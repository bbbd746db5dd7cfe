package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.api.connector.ServerIdProvider;
import io.weir.api.function.WindowFunction;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.testing.job.JobTestDriver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Valid programs and commands, which must not fail. */
final class NeedlessFailureTest {
  record Item(long time) {}

  @Test
  void ignoresAnUncheckedIoExceptionOfASpeculativeCall() {
    Duration lateness = Duration.ofSeconds(5);
    Job job =
        (graph, _) ->
            graph
                .readFrom(
                    "items",
                    FileSource.followFiles(Path.of("/input"), FileFormat.ofCsv(Item.class)),
                    EventTime.withBoundedDisorder(Item::time, lateness).withoutJumpConfirmation())
                .keyBy(Integer.class, _ -> 0)
                .window(Windows.tumbling(Duration.ofSeconds(10)))
                .aggregate(Aggregation.count())
                .<Item>process(
                    "count",
                    Item.class,
                    WindowFunction.withSpeculation(
                        lateness,
                        (_, count, context) -> {
                          if (count < 2) {
                            throw new UncheckedIOException(
                                new IOException("incomplete accumulator"));
                          }
                          context.emit(new Item(count));
                        }))
                .writeTo("output", FileSink.of(Path.of("/output"), FileFormat.ofCsv(Item.class)));
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("items", new Item(1000), new Item(14_000));
      assertThat(catchThrowable(() -> driver.advanceClock(Duration.ofSeconds(5)))).isNull();

      driver.pipeInput("items", new Item(9500), new Item(16_000));
      assertThat(driver.readOutput("output", Item.class)).containsExactly(new Item(2));
      driver.pipeInput("items", new Item(21_000));
      driver.finishInput();
      assertThat(catchThrowable(() -> driver.readOutput("output", Item.class)))
          .as("the close of a window with one item")
          .hasMessageContaining("incomplete accumulator");
    }
  }

  @Test
  void acceptsAParameterThatTheStatusShows() {
    List<String> names = List.of(ServerIdProvider.PARAMETER_PREFIX + "localhost:9092");
    assertThat(catchThrowable(() -> RuntimeParameters.checkNames(names))).isNull();
    assertThat(RuntimeParameters.listWarnings(names, List.of())).isEmpty();
  }
}
