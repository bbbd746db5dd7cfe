package io.weir.testing.job;

import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.connector.StartPosition;
import java.time.Duration;
import java.util.Map;
import java.util.stream.LongStream;

/** Emits the start of each window of sequential partitions, such as daily CSV files. */
record HeaderOnlyJob(boolean hasIdleTimeout) implements Job {
  static final long DAY_MILLIS = 86_400_000;
  static final Map<String, Integer> PARTITION_COUNTS = Map.of("input", 6);

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    EventTime<Long> eventTime = EventTime.withBoundedDisorder(time -> time, Duration.ZERO);
    graph
        .readFrom(
            "input",
            new InputLog(1)
                .createSource(Long.class, null, false, true, true, StartPosition.earliest()),
            hasIdleTimeout ? eventTime.withIdleTimeout(Duration.ofSeconds(2)) : eventTime)
        .windowAll(Windows.tumbling(Duration.ofSeconds(1)))
        .<String>process(
            "window",
            String.class,
            (window, _, output) -> output.emit("day " + window.start() / DAY_MILLIS))
        .writeTo("output", new JobTestDriverTest.UnreachableSink());
  }

  static void pipeSavedInput(JobTestDriver driver) {
    pipeFirstPartition(driver);
    driver.advanceLogTime("input", 0);
  }

  private static void pipeFirstPartition(JobTestDriver driver) {
    driver.advanceClock(Duration.ofDays(20));
    LongStream.range(0, 100).forEach(index -> driver.pipeInput("input", index + 10 * DAY_MILLIS));
  }
}
