package io.weir.audit;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.state.ListSpec;
import io.weir.api.state.ListState;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A job whose output reveals any lost, repeated or reordered record or state change, and when each
 * record was read. It first shuffles by a random route, so the records of one key take all paths.
 */
public final class AuditJob implements Job {
  static final String NAME = "audit";
  static final String SECOND_REGION = "second";
  static final String INPUT_TOPIC = "input";
  static final String VERSION_TOPIC = "versions";
  static final int PARTITION_COUNT = 8;
  static final int VERSION_PARTITION_COUNT = 2;
  static final int ROUTE_COUNT = 1024;
  static final int GROUP_COUNT = 4096;
  static final int RUNNING_KEY_COUNT = 61;
  static final int LATENESS_MILLIS = 1000;
  static final long NO_VERSION = -1;
  static final int KEY_COUNT = 1_000_000;
  static final int WINDOW_KEY_COUNT = 16_000;
  static final long WINDOW_MILLIS = 5000;
  static final int HISTORY_LENGTH = 3;
  static final String LAYOUT_PARAMETER = "layout";

  /** With the value {@code true}, the job includes {@link ExtendedGraph}. */
  static final String EXTENDED_PARAMETER = "extended";

  /** The sinks of the second region, by the value of {@link #LAYOUT_PARAMETER}. */
  static final List<List<String>> LAYOUTS =
      List.of(
          List.of("regional", "join-copy", "broadcast", "combined"),
          List.of("regional", "join-copy", "joined"),
          List.of("regional", "joined", "combined"));

  private static final ValueSpec<Long> CHECKSUM = new ValueSpec<>("checksum", Long.class);
  private static final ValueSpec<Totals> TOTALS = new ValueSpec<>("totals", Totals.class);
  static final ListSpec<Long> HISTORY = new ListSpec<>("history", Long.class, HISTORY_LENGTH);

  /** All records of one key are in one partition. {@code group} is a number as text. */
  record Input(long key, long route, String group, long amount, long time) {}

  /** All versions of one route are in one partition. */
  record Version(long route, long number) {}

  record Totals(long total, long count) {
    Totals add(Totals other) {
      return new Totals(total + other.total, count + other.count);
    }
  }

  record Stamped(long key, long route, long amount, long readMillis) {}

  static String getTopic(Class<?> outputType) {
    return outputType.getSimpleName();
  }

  static long extendChecksum(long checksum, long offset, long amount) {
    return (checksum * 31 + offset) * 0x9E3779B97F4A7C15L + amount;
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    KafkaSettings kafka = KafkaSettings.fromParameters(parameters.asMap());
    DataStream<Input> inputs =
        graph.readFrom(
            "input",
            createSource(kafka, INPUT_TOPIC, Input.class),
            EventTime.withinLogTime(
                Input::time, Duration.ofMillis(LATENESS_MILLIS), Duration.ZERO));
    DataStream<Stamped> routed =
        inputs
            .map(
                Stamped.class,
                input ->
                    new Stamped(
                        input.key(), input.route(), input.amount(), System.currentTimeMillis()))
            .keyBy(Long.class, Stamped::route)
            .process("route", Stamped.class, (record, context) -> context.emit(record));
    routed
        .<Rows.Routed>flatMap(
            Rows.Routed.class,
            (record, output) ->
                output.emit(
                    new Rows.Routed(
                        record.key(),
                        output.getPartition(),
                        output.getOffset(),
                        record.readMillis())))
        .writeTo("routed", createSink(kafka, Rows.Routed.class, Rows.Routed::key));
    chainRecords(routed)
        .writeTo("chained", createSink(kafka, Rows.Chained.class, Rows.Chained::key));
    sumWindows(routed)
        .writeTo("windowed", createSink(kafka, Rows.Windowed.class, Rows.Windowed::key));
    routed
        .<Rows.Unkeyed>flatMap(
            Rows.Unkeyed.class,
            (record, output) ->
                output.emit(
                    new Rows.Unkeyed(record.key(), output.getPartition(), output.getOffset())))
        .writeTo(
            "unkeyed",
            new UnkeyedSink<>(
                createSink(kafka, Rows.Unkeyed.class, Rows.Unkeyed::key).withShardCount(2)));
    combineWindows(inputs)
        .writeTo(
            "combined",
            createSink(kafka, Rows.Combined.class, Rows.Combined::group).withShardCount(1));
    joinVersions(
        kafka,
        inputs.keyBy(Long.class, Input::route),
        graph
            .readFrom(
                "versions",
                createSource(kafka, VERSION_TOPIC, Version.class),
                EventTime.ofLogTime())
            .keyBy(Long.class, Version::route));
    sumUpdates(routed)
        .writeTo(
            "running", createSink(kafka, Rows.Running.class, Rows.Running::key).withShardCount(2));
    DataStream<Rows.Regional> regional =
        inputs.<Rows.Regional>flatMap(
            Rows.Regional.class,
            (input, output) ->
                output.emit(
                    new Rows.Regional(
                        input.key(),
                        output.getPartition(),
                        output.getOffset(),
                        System.currentTimeMillis())));
    KafkaSink<Rows.Regional> regionalSink =
        createSink(kafka, Rows.Regional.class, Rows.Regional::key);
    regional.writeTo("regional", regionalSink);
    int layoutIndex = parameters.getInt(LAYOUT_PARAMETER, 0, 0);
    var secondSinkIds = new ArrayList<>(LAYOUTS.get(layoutIndex));
    if (Boolean.parseBoolean(parameters.getString(EXTENDED_PARAMETER, "false"))) {
      ExtendedGraph.addOperators(graph, kafka, inputs);
      secondSinkIds.addAll(ExtendedGraph.LAYOUTS.get(layoutIndex));
      // This sink gets no records. It shares the function, which permits a standby's dry runs.
      regional.filter(_ -> false).writeTo("regional-copy", regionalSink.withShardCount(1));
    }
    graph.addRegion(SECOND_REGION, secondSinkIds.toArray(String[]::new));
  }

  /** Consecutive updates of a key take different paths to the sink. */
  private static DataStream<Rows.Running> sumUpdates(DataStream<Stamped> routed) {
    return routed
        .keyBy(Long.class, record -> record.key() % RUNNING_KEY_COUNT)
        .process(
            "sum",
            Rows.Running.class,
            (record, context) -> {
              ValueState<Totals> state = context.getState(TOTALS);
              Totals previous = Objects.requireNonNullElse(state.get(), new Totals(0, 0));
              var totals = new Totals(previous.total() + record.amount(), previous.count() + 1);
              state.set(totals);
              context.emit(new Rows.Running(context.getKey(), totals.total(), totals.count()));
            },
            TOTALS)
        .keyBy(Long.class, Rows.Running::count)
        .process("by-count", Rows.Running.class, (row, context) -> context.emit(row))
        .keyBy(Long.class, Rows.Running::total)
        .process("by-total", Rows.Running.class, (row, context) -> context.emit(row));
  }

  private static void joinVersions(
      KafkaSettings kafka, KeyedStream<Long, Input> inputs, KeyedStream<Long, Version> versions) {
    DataStream<Rows.Joined> joined =
        inputs.<Version, Rows.Joined>joinTemporal(
            "keyed-join",
            versions,
            Rows.Joined.class,
            (input, version, output) ->
                output.emit(
                    new Rows.Joined(
                        input.key(),
                        output.getPartition(),
                        output.getOffset(),
                        getNumber(version))));
    KafkaSink<Rows.Joined> sink = createSink(kafka, Rows.Joined.class, Rows.Joined::key);
    joined.writeTo("joined", sink.withShardCount(2));
    // This sink gets no records. It gives its region a copy of the join.
    joined.filter(_ -> false).writeTo("join-copy", sink.withShardCount(1));
    inputs
        .<Version, Rows.Broadcast>joinBroadcast(
            "broadcast-join",
            versions,
            Rows.Broadcast.class,
            (input, version, output) ->
                output.emit(
                    new Rows.Broadcast(
                        input.key(),
                        output.getPartition(),
                        output.getOffset(),
                        getNumber(version))))
        .writeTo(
            "broadcast",
            createSink(kafka, Rows.Broadcast.class, Rows.Broadcast::key).withShardCount(1));
  }

  private static long getNumber(@Nullable Version version) {
    return version == null ? NO_VERSION : version.number();
  }

  private static DataStream<Rows.Combined> combineWindows(DataStream<Input> inputs) {
    return inputs
        .keyBy(String.class, Input::group)
        .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
        .aggregate(Totals.class, (input, _) -> new Totals(input.amount(), 1), Totals::add)
        .process(
            "combine",
            Rows.Combined.class,
            (window, totals, context) ->
                context.emit(
                    new Rows.Combined(
                        Long.parseLong(context.getKey()),
                        window.start(),
                        totals.total(),
                        totals.count())));
  }

  private static DataStream<Rows.Chained> chainRecords(DataStream<Stamped> routed) {
    return routed
        .keyBy(Long.class, Stamped::key)
        .inSourceOrder()
        .process(
            "chain",
            Rows.Chained.class,
            (record, context) -> {
              ValueState<Long> state = context.getState(CHECKSUM);
              long checksum =
                  extendChecksum(
                      Objects.requireNonNullElse(state.get(), 0L),
                      context.getOffset(),
                      record.amount());
              state.set(checksum);
              context.emit(
                  new Rows.Chained(
                      record.key(),
                      context.getPartition(),
                      context.getOffset(),
                      checksum,
                      System.currentTimeMillis()));
            },
            CHECKSUM);
  }

  private static DataStream<Rows.Windowed> sumWindows(DataStream<Stamped> routed) {
    return routed
        .keyBy(Long.class, record -> record.key() % WINDOW_KEY_COUNT)
        .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
        .aggregate(Long.class, (record, _) -> record.amount(), Long::sum)
        .process(
            "window",
            Rows.Windowed.class,
            (window, total, context) -> {
              ListState<Long> history = context.getState(HISTORY);
              context.emit(
                  new Rows.Windowed(
                      context.getKey(), window.start(), total, history.get().hashCode()));
              history.add(total);
            },
            HISTORY);
  }

  static <R extends Record> KafkaSource<R> createSource(
      KafkaSettings kafka, String topic, Class<R> type) {
    return new KafkaSource<>(kafka, topic, type, Json.createDecoder(type, JsonNaming.SNAKE_CASE));
  }

  static <R extends Record> KafkaSink<R> createSink(
      KafkaSettings kafka, Class<R> type, Function<R, Long> keyFunction) {
    return KafkaSink.<R>ofStringKey(
            kafka,
            getTopic(type),
            row -> keyFunction.apply(row).toString(),
            (row, output) -> output.writeBytes(Rows.encodeRow(row)))
        .withShardCount(4);
  }
}
