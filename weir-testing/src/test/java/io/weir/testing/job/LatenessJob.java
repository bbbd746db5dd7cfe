package io.weir.testing.job;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.testing.job.JobTestDriverTest.UnreachableSink;
import java.time.Duration;
import java.util.List;

/** Counts timestamps in windows, with one source for each way in which state bounds a watermark. */
final class LatenessJob implements Job {
  static final List<String> SOURCE_IDS =
      List.of("tumbling", "sliding", "session", "process", "temporal", "broadcast");
  static final long SAVED_LOG_TIME = 10_000;
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final TemporalJoinFunction<Long, Long, Long> FORWARD =
      (value, _, output) -> output.emit(value);

  /** Leaves the watermark at 7000, with the windows of 6000 closed and those of 7500 open. */
  static void pipeSavedInput(JobTestDriver driver) {
    for (String id : SOURCE_IDS) {
      driver.pipeInputAt(id, 0, 6000, 6000L);
      driver.pipeInputAt(id, 0, SAVED_LOG_TIME, 7500L);
    }
    driver.advanceLogTime("versions", 2 * SAVED_LOG_TIME);
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    var lateness = Duration.ofMillis(parameters.getInt("lateness-ms", 3000, 0));
    DataStream<Long> versions = readSource(graph, "versions", Duration.ZERO);
    for (String id : SOURCE_IDS) {
      DataStream<Long> input = readSource(graph, id, lateness);
      if (id.equals(parameters.getString("extended-source", "none"))) {
        input = input.union(readSource(graph, "added", lateness));
      }
      Windows windows =
          switch (id) {
            case "sliding" -> Windows.sliding(SECOND.multipliedBy(2), SECOND);
            case "session" -> Windows.session(SECOND);
            default -> Windows.tumbling(SECOND);
          };
      keyByValue(addOperator(id, input, keyByValue(versions)))
          .window(windows)
          .aggregate(Aggregation.count())
          .<String>process(
              id + "-window",
              String.class,
              (_, count, context) -> context.emit(context.getKey() + " " + count))
          .writeTo(id + "-counts", new UnreachableSink());
      graph.setParallelism(id + "-window", 4);
    }
  }

  private static DataStream<Long> addOperator(
      String id, DataStream<Long> input, KeyedStream<Long, Long> versions) {
    return switch (id) {
      case "process" -> keyByValue(input).reduce("reduction", (first, _) -> first);
      case "temporal" -> keyByValue(input).joinTemporal("keyed", versions, Long.class, FORWARD);
      case "broadcast" -> keyByValue(input).joinBroadcast("fused", versions, Long.class, FORWARD);
      default -> input;
    };
  }

  private static KeyedStream<Long, Long> keyByValue(DataStream<Long> stream) {
    return stream.keyBy(Long.class, value -> value);
  }

  private static DataStream<Long> readSource(Graph graph, String id, Duration lateness) {
    SourceStream<Long> source =
        graph.readFrom(
            id,
            new InputLog(1).createSource(Long.class),
            EventTime.withinLogTime(Long::longValue, lateness, Duration.ZERO)
                .withoutJumpConfirmation()
                .withTombstonesAsHeartbeats());
    source
        .getRejects()
        .map(String.class, reject -> reject.reason() + " " + reject.offset())
        .writeTo(id + "-rejects", new UnreachableSink());
    return source;
  }
}
