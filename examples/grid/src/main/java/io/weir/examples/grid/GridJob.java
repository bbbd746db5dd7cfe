package io.weir.examples.grid;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.OutputTag;
import io.weir.api.Parameters;
import io.weir.api.Region;
import io.weir.api.RejectedRecord;
import io.weir.api.SourceStream;
import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.connector.StartPosition;
import io.weir.api.function.Collector;
import io.weir.api.function.WindowFunction;
import io.weir.api.io.Encoder;
import io.weir.api.state.Bootstrap;
import io.weir.api.state.ListSpec;
import io.weir.api.state.ListState;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import io.weir.format.avro.Avro;
import io.weir.format.registry.SchemaRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Vuona Grid's meter pipeline: alerts per reading, and anomaly scores per meter and window. */
public final class GridJob implements Job, Bootstrap {
  private static final OutputTag<Alert> ALERTS = new OutputTag<>("alerts", Alert.class);

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    var topics =
        new Topics(
            KafkaSettings.fromParameters(parameters.asMap()),
            parameters.getString("topic-prefix", ""));
    EventTime<Reading> readingTime =
        EventTime.withinLogTime(
                Reading::ts,
                Duration.ofMillis(getLatenessMillis(parameters)),
                Duration.ofMillis(parameters.getLong("max-skew-ms", 60_000, 0)))
            .withFixedPartitions()
            .withoutJumpConfirmation()
            .withTombstonesAsHeartbeats();
    SourceStream<Reading> readings =
        graph.readFrom(
            "readings",
            topics
                .createReadingSource(parameters)
                .startFrom(StartPosition.parseText(parameters.getString("start", "earliest"))),
            readingTime);
    SourceStream<FeederEvent> events =
        graph.readFrom(
            "feeder-events",
            topics.createSource("feeder-events", FeederEvent.class),
            EventTime.<FeederEvent>ofLogTime()
                .withFixedPartitions()
                .withoutJumpConfirmation()
                .withTombstonesAsHeartbeats());

    KeyedStream<String, Reading> readingsByFeeder = readings.keyBy(String.class, Reading::feeder);
    KeyedStream<String, FeederEvent> eventsByFeeder =
        events.keyBy(String.class, FeederEvent::feeder);
    DataStream<JoinedReading> joined =
        parameters.getChoice("join", "broadcast", "keyed").equals("keyed")
            ? readingsByFeeder.joinTemporal(
                "join", eventsByFeeder, JoinedReading.class, GridJob::checkReading)
            : readingsByFeeder.joinBroadcast(
                "join", eventsByFeeder, JoinedReading.class, GridJob::checkReading);

    joined
        .getSideOutput(ALERTS)
        .writeTo("alerts", topics.createSink("alerts", Alert.class, Alert::meter));
    scoreWindows(joined, parameters)
        .writeTo("windows", topics.createSink("windows", ScoredWindow.class, ScoredWindow::meter));
    // It determines which slot of the history a window has.
    graph.declareStateSetting(
        "score", "season-windows", Long.toString(getSeasonWindows(parameters)));
    readings.getRejects().union(events.getRejects()).writeTo("rejects", topics.createRejectSink());

    if (parameters.getChoice("regions", "true", "false").equals("true")) {
      // An alert then waits for no checkpoint of the windows.
      Region alerts = graph.addRegion("alerts", "alerts", "rejects");
      alerts.setMaxParallelism(parameters.getInt("alert-parallelism", 8, 1));
      alerts.setCheckpointInterval(
          Duration.ofMillis(parameters.getLong("alert-interval-ms", 10, 1)));
    }
  }

  /** Loads {@code history-file}, so that a new deployment scores from its first window on. */
  @Override
  public void writeState(Operators operators, Parameters parameters) throws IOException {
    HistoryFile.loadHistory(
        Path.of(parameters.getString("history-file")),
        createHistorySpec(parameters),
        getSeasonWindows(parameters),
        operators.getOperator("score", String.class));
  }

  private static void checkReading(
      Reading reading, @Nullable FeederEvent event, Collector<JoinedReading> output) {
    Alert.Kind kind = event == null ? null : Alert.classifyReading(reading, event);
    if (kind != null) {
      output.emit(
          ALERTS,
          new Alert(
              reading.meter(),
              reading.feeder(),
              reading.ts(),
              kind,
              reading.voltageMv(),
              output.getPartition(),
              output.getOffset()));
    }
    output.emit(new JoinedReading(reading, kind != null));
  }

  private static DataStream<ScoredWindow> scoreWindows(
      DataStream<JoinedReading> joined, Parameters parameters) {
    long windowMs = parameters.getLong("window-ms", 300_000, 1);
    long seasonWindows = getSeasonWindows(parameters);
    ListSpec<Sample> historySpec = createHistorySpec(parameters);
    ToLongFunction<Window> slotFunction = window -> window.start() / windowMs % seasonWindows;
    return joined
        .keyBy(String.class, JoinedReading::getMeter)
        .window(Windows.tumbling(Duration.ofMillis(windowMs)))
        .aggregate(Summary.class, Summary::summarizeReading, Summary::mergeWith)
        .process(
            "score",
            ScoredWindow.class,
            WindowFunction.withSpeculation(
                getSpeculationLead(parameters),
                WindowFunction.withPrefetch(
                    slotFunction,
                    (window, summary, context) -> {
                      ListState<Sample> history =
                          context.getState(historySpec, slotFunction.applyAsLong(window));
                      context.emit(
                          ScoredWindow.scoreWindow(
                              context.getKey(), window.start(), summary, history.get()));
                      history.add(summary.toSample());
                    })),
            historySpec);
  }

  private static long getLatenessMillis(Parameters parameters) {
    return parameters.getLong("lateness-ms", 60_000, 0);
  }

  /** Scoring needs some seconds, and the later it starts, the fewer readings are still missing. */
  private static Duration getSpeculationLead(Parameters parameters) {
    long defaultMillis = Math.min(20_000, getLatenessMillis(parameters) / 10 * 9);
    return Duration.ofMillis(parameters.getLong("speculation-ms", defaultMillis, 0));
  }

  private static long getSeasonWindows(Parameters parameters) {
    return parameters.getLong("season-windows", 288, 1);
  }

  private static ListSpec<Sample> createHistorySpec(Parameters parameters) {
    return new ListSpec<>("history", Sample.class, parameters.getInt("history-depth", 28, 1));
  }

  /** The job's Kafka topics, which hold JSON values. The readings may be Avro instead. */
  private record Topics(KafkaSettings kafka, String prefix) {
    <T extends Record> KafkaSource<T> createSource(String topic, Class<T> type) {
      return new KafkaSource<>(
          kafka, prefix + topic, type, Json.createDecoder(type, JsonNaming.SNAKE_CASE));
    }

    KafkaSource<Reading> createReadingSource(Parameters parameters) {
      String topic = parameters.getString("readings-topic", "readings");
      if (parameters.getChoice("readings-format", "json", "avro").equals("json")) {
        return createSource(topic, Reading.class);
      }
      SchemaRegistry registry = SchemaRegistry.fromParameters(parameters.asMap());
      return new KafkaSource<>(
          kafka,
          prefix + topic,
          Reading.class,
          Avro.createDecoder(registry, Reading.class, JsonNaming.SNAKE_CASE));
    }

    <T extends Record> KafkaSink<T> createSink(
        String topic, Class<T> type, Function<T, String> key) {
      return KafkaSink.ofStringKey(
          kafka, prefix + topic, key, Json.createEncoder(type, JsonNaming.SNAKE_CASE));
    }

    KafkaSink<RejectedRecord> createRejectSink() {
      Encoder<Reject> encoder = Json.createEncoder(Reject.class, JsonNaming.SNAKE_CASE);
      return KafkaSink.ofBytesKey(
          kafka,
          prefix + "rejects",
          RejectedRecord::key,
          (record, output) -> encoder.encodeValue(Reject.describeRecord(record), output));
    }
  }
}
