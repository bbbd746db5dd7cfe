package io.weir.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import java.time.Duration;
import java.util.Map;

/** Jobs for tests of event time. The test driver replaces their connectors. */
final class TimeJobs {
  static final long MINUTE = 60_000;
  static final long HOUR = 60 * MINUTE;
  static final long CENTURY = 36_500 * 24 * HOUR;

  private static final KafkaSettings KAFKA =
      KafkaSettings.fromParameters(Map.of("bootstrap-servers", "127.0.0.1:1"));

  record Event(String key, long time, String name) {}

  static final KafkaSource<Event> SOURCE =
      new KafkaSource<>(
          KAFKA, "events", Event.class, Json.createDecoder(Event.class, JsonNaming.UNCHANGED));

  static final KafkaSource<Event> SOURCE_WITH_KEYS =
      SOURCE.withKeyDecoder(
          String.class,
          (array, offset, length) -> {
            if (length == 0) {
              throw new MalformedRecordException("the key is empty");
            }
            return new String(array, offset, length, UTF_8);
          });

  static final KafkaSink<String> SINK =
      KafkaSink.ofStringKey(KAFKA, "lines", _ -> "key", (_, _) -> {});

  private TimeJobs() {}

  /** Writes "MINUTE:COUNT" for each minute of "events" to "results". */
  static Job createCountJob(EventTime<Event> eventTime) {
    return (graph, _) -> {
      SourceStream<Event> events = graph.readFrom("events", SOURCE, eventTime);
      writeRejects("rejects", events);
      writeLines(
          "results",
          events
              .windowAll(Windows.tumbling(Duration.ofMinutes(1)))
              .aggregate(Aggregation.count())
              .process(
                  "count",
                  String.class,
                  (window, count, context) -> context.emit(window.start() / MINUTE + ":" + count)));
    };
  }

  /** Joins "events" with "versions", and writes "EVENT_NAME=VERSION_NAME" to "results". */
  static Job createJoinJob(
      boolean broadcast, KafkaSource<Event> versionSource, EventTime<Event> eventTime) {
    return (graph, _) -> {
      SourceStream<Event> versions = graph.readFrom("versions", versionSource, eventTime);
      writeRejects("rejects", versions);
      SourceStream<Event> events = graph.readFrom("events", SOURCE, eventTime);
      writeRejects("event-rejects", events);
      KeyedStream<String, Event> left = events.keyBy(String.class, Event::key);
      KeyedStream<String, Event> right = versions.filter(_ -> true).keyBy(String.class, Event::key);
      TemporalJoinFunction<Event, Event, String> function =
          (event, version, output) ->
              output.emit(event.name() + "=" + (version == null ? "none" : version.name()));
      writeLines(
          "results",
          broadcast
              ? left.joinBroadcast("join", right, String.class, function)
              : left.joinTemporal("join", right, String.class, function));
    };
  }

  static void writeLines(String sinkId, DataStream<String> lines) {
    lines.writeTo(sinkId, KafkaSink.<String>ofStringKey(KAFKA, sinkId, _ -> "key", (_, _) -> {}));
  }

  /** Writes "OFFSET:REASON" for each reject of {@code source}. */
  static void writeRejects(String sinkId, SourceStream<Event> source) {
    writeLines(
        sinkId,
        source.getRejects().map(String.class, reject -> reject.offset() + ":" + reject.reason()));
  }
}
