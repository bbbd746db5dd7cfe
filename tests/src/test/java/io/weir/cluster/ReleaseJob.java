package io.weir.cluster;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.ValueSpec;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import io.weir.connector.postgres.PostgresSink;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The job of the release fixtures, which is compiled against that release. Its parameters are
 * stored with it, so it reads the addresses of a test run from a file in the cluster directory.
 */
public final class ReleaseJob implements Job {
  static final String SETTINGS_FILE = "job.properties";
  static final String PRICE_TOPIC = "prices";
  static final long WINDOW_MILLIS = 3000;
  static final long TIMER_DELAY_MILLIS = 2000;

  /** From this event time on, each reading takes the setting {@code delay-millis}. */
  static final long FIRST_DELAYED_TIME = 14_000;

  private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Long.class);

  record Event(String key, long time, long amount) {}

  record Row(String series, long time, long amount) {}

  /** Emits a running total for each reading, and a row for the timer that the reading sets. */
  private record Totals(long delayMillis) implements ProcessFunction<String, Event, Row> {
    @Override
    public void processRecord(Event reading, ProcessContext<String, Row> context) {
      if (reading.time() >= FIRST_DELAYED_TIME) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis));
      }
      long total = context.getState(TOTAL).getOrDefault(0L) + reading.amount();
      context.getState(TOTAL).set(total);
      context.emit(new Row("total-" + reading.key(), reading.time(), total));
      context.registerTimer(reading.time() + TIMER_DELAY_MILLIS);
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<String, Row> context) {
      context.emit(new Row("timer-" + context.getKey(), timestamp, 0));
    }
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    var _ = declareOperators(graph, parameters);
  }

  /** Returns the results of the join. */
  static DataStream<Row> declareOperators(Graph graph, Parameters parameters) {
    Properties settings = readSettings();
    String destination = parameters.getString("destination");
    Path directory = Path.of(settings.getProperty("directory"));
    KafkaSettings kafka =
        KafkaSettings.fromParameters(
            Map.of("bootstrap-servers", settings.getProperty("bootstrap-servers")));
    KeyedStream<String, Event> readings =
        graph
            .readFrom(
                "readings",
                FileSource.followFiles(directory.resolve("input"), FileFormat.ofCsv(Event.class)),
                createEventTime(Duration.ofMillis(100), parameters))
            .keyBy(String.class, Event::key);
    KeyedStream<String, Event> prices =
        graph
            .readFrom(
                "prices",
                new KafkaSource<>(
                    kafka,
                    PRICE_TOPIC,
                    Event.class,
                    Json.createDecoder(Event.class, JsonNaming.SNAKE_CASE)),
                createEventTime(Duration.ZERO, parameters))
            .keyBy(String.class, Event::key);
    DataStream<Row> costs =
        readings.joinTemporal(
            "join",
            prices,
            Row.class,
            (reading, price, output) ->
                output.emit(
                    new Row(
                        "cost-" + reading.key(),
                        reading.time(),
                        reading.amount() * price.amount())));
    DataStream<Row> sums =
        costs
            .keyBy(String.class, Row::series)
            .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
            .aggregate(Long.class, (row, _) -> row.amount(), Long::sum)
            .process(
                "sum",
                Row.class,
                (window, sum, context) ->
                    context.emit(new Row("sum-" + context.getKey(), window.start(), sum)));
    DataStream<Row> rows =
        readings
            .process(
                "total",
                Row.class,
                new Totals(Long.parseLong(settings.getProperty("delay-millis"))),
                TOTAL)
            .union(costs)
            .union(sums);
    rows.writeTo(
        "file",
        FileSink.of(
                directory.resolve("output").resolve(destination),
                FileFormat.ofJsonLines(Row.class, JsonNaming.SNAKE_CASE))
            .withShards(2, Row::series));
    rows.writeTo(
        "kafka",
        KafkaSink.ofStringKey(
                kafka,
                destination,
                Row::series,
                Json.createEncoder(Row.class, JsonNaming.SNAKE_CASE))
            .withShardCount(2));
    rows.writeTo(
        "postgres",
        PostgresSink.ofAppend(settings.getProperty("url"), destination, Row.class, "series")
            .withShardCount(2));
    return costs;
  }

  /** The state of release 0.1.0 needs {@code first-release-rules=true}. */
  private static EventTime<Event> createEventTime(Duration lateness, Parameters parameters) {
    EventTime<Event> eventTime = EventTime.withBoundedDisorder(Event::time, lateness);
    return parameters.getString("first-release-rules", "false").equals("true")
        ? eventTime.withoutJumpConfirmation().withTombstonesAsHeartbeats()
        : eventTime;
  }

  private static Properties readSettings() {
    try (InputStream input = Files.newInputStream(Path.of(SETTINGS_FILE))) {
      var settings = new Properties();
      settings.load(input);
      return settings;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
