package io.weir.testing.job;

import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.connector.Source;
import io.weir.testing.job.JobTestDriverTest.UnreachableSink;
import java.time.Duration;

/** Joins equal timestamps of the sources "left" and "right". */
record IntervalJob(Source<Long> source, long latenessMillis) implements Job {
  /** With a lateness of 3000, leaves the partner of 6000 expired and that of 7500 stored. */
  static void pipeSavedInput(JobTestDriver driver) {
    driver.pipeInputAt("right", 0, 6000, 6000L);
    driver.pipeInputAt("right", 0, 7500, 7500L);
    driver.advanceLogTime("left", 10_000);
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    readSource(graph, "left")
        .<Long, String>joinInterval(
            "join",
            readSource(graph, "right"),
            Duration.ZERO,
            Duration.ZERO,
            String.class,
            (left, right, output) -> output.emit(left + " " + right))
        .writeTo("pairs", new UnreachableSink());
  }

  private KeyedStream<Long, Long> readSource(Graph graph, String id) {
    SourceStream<Long> stream =
        graph.readFrom(
            id,
            source,
            EventTime.withinLogTime(
                    Long::longValue, Duration.ofMillis(latenessMillis), Duration.ZERO)
                .withoutJumpConfirmation()
                .withTombstonesAsHeartbeats());
    stream
        .getRejects()
        .map(String.class, reject -> reject.reason() + " " + reject.offset())
        .writeTo(id + "-rejects", new UnreachableSink());
    return stream.keyBy(Long.class, value -> value);
  }
}
