package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.operator.TimeJobs.Event;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A window join decodes only a part of a hot key's records at a time, and emits each pair once. */
final class HotKeyJoinTest {
  private static final int RECORD_COUNT = 20_000;
  private static final AtomicInteger CREATED_COUNT = new AtomicInteger();

  record Item(long value, String padding) {
    Item {
      CREATED_COUNT.incrementAndGet();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinsAHotKeyInSegments(boolean hotLeft) {
    var decodedAtFirstCall = new AtomicInteger();
    Job job =
        (graph, _) ->
            TimeJobs.writeLines(
                "results",
                graph
                    .readFrom("left", TimeJobs.SOURCE, EventTime.ofLogTime())
                    .map(Item.class, event -> new Item(event.time(), event.name()))
                    .keyBy(String.class, _ -> "key")
                    .window(Windows.sliding(Duration.ofMinutes(2), Duration.ofMinutes(1)))
                    .<Item, Long>join(
                        "join",
                        graph
                            .readFrom("right", TimeJobs.SOURCE, EventTime.ofLogTime())
                            .map(Item.class, event -> new Item(event.time(), event.name()))
                            .keyBy(String.class, _ -> "key"),
                        Long.class,
                        (left, right, output) -> {
                          decodedAtFirstCall.compareAndSet(0, CREATED_COUNT.get());
                          output.emit(left.value() * right.value());
                        })
                    .windowAll(Windows.tumbling(Duration.ofMinutes(1)))
                    .aggregate(Aggregation.sum(product -> product))
                    .process("sum", String.class, (_, sum, context) -> context.emit("" + sum)));
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int value = 1; value <= RECORD_COUNT; value++) {
        driver.pipeInput(hotLeft ? "left" : "right", new Event("", value, "x".repeat(100)));
        if (value % (RECORD_COUNT / 2) == 0) {
          driver.pipeInput(hotLeft ? "right" : "left", new Event("", 3, ""));
          driver.updateJob(job, Map.of());
        }
      }
      CREATED_COUNT.set(0);
      driver.finishInput();
      String expected = "" + 3L * RECORD_COUNT * (RECORD_COUNT + 1);
      assertThat(driver.readOutput("results", String.class)).containsExactly(expected, expected);
      assertThat(decodedAtFirstCall.get()).isLessThan(RECORD_COUNT / 4);
    }
  }
}
