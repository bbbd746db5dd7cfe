package io.weir.simulation;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.KeyedStream;
import io.weir.api.OutputTag;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.api.state.ListSpec;
import io.weir.api.state.ListState;
import io.weir.api.state.MapSpec;
import io.weir.api.state.MapState;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.simulation.Flow.Event;
import io.weir.simulation.Flow.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The operators of random graphs, each as a stream operator and as a batch computation. */
final class Operators {
  static final int GROUP_COUNT = 8;
  private static final ListSpec<Long> HISTORY = new ListSpec<>("history", Long.class, 3);

  private static final MapSpec<Integer, Offsets> OFFSETS =
      new MapSpec<>("offsets", Integer.class, Offsets.class);
  private static final OutputTag<Event> TIMERS = new OutputTag<>("timers", Event.class);

  record Version(int group, long factor) {}

  /** The state of the timer operator in even releases. */
  record Total(long sum, int removed) {}

  /** Its successor in odd releases, with one component added and one removed. */
  record ChangedTotal(String added, long sum) {}

  record RenamedTotal(long renamedSum) {}

  /** The last two distinct offsets of a key and an input partition. */
  record Offsets(long previous, long last) {
    static Offsets addOffset(Offsets offsets, long offset) {
      return offsets == null
          ? new Offsets(-1, offset)
          : offsets.last == offset ? offsets : new Offsets(offsets.last, offset);
    }
  }

  private Operators() {}

  /** Drops, keeps or duplicates each record. The copy has another key. */
  static Flow addFlatMap(Flow input) {
    Function<Event, List<Event>> expand =
        event ->
            switch (Math.floorMod(event.amount(), 5)) {
              case 0 -> List.of();
              case 1 -> List.of(event, event.withKey("c" + event.key()));
              default -> List.of(event);
            };
    return new Flow(
        "flatMap(" + input.description() + ")",
        builder ->
            builder
                .getStream(input)
                .<Event>flatMap(
                    Event.class, (event, output) -> expand.apply(event).forEach(output::emit)),
        input.rows().stream()
            .flatMap(row -> expand.apply(row.event()).stream().map(row::withEvent))
            .toList(),
        input.fused(),
        false);
  }

  static Flow addUnion(Flow left, Flow right) {
    return new Flow(
        "union(" + left.description() + ", " + right.description() + ")",
        builder -> builder.getStream(left).union(builder.getStream(right)),
        Stream.concat(left.rows().stream(), right.rows().stream()).toList(),
        false,
        false);
  }

  /** Shuffles by group, unless it broadcasts, so that the records of one key take several paths. */
  static Flow addJoin(int id, Flow input, SimulatedSource<Version> versions, boolean broadcast) {
    var versionsByGroup = new HashMap<Integer, TreeMap<Long, Version>>();
    versions
        .listEntries()
        .forEach(
            entry ->
                versionsByGroup
                    .computeIfAbsent(entry.value().group(), _ -> new TreeMap<>())
                    .put(entry.logTime(), entry.value()));
    return addJoin(
        id,
        input,
        versionsByGroup,
        builder -> builder.graph().readFrom("versions" + id, versions, EventTime.ofLogTime()),
        "",
        broadcast);
  }

  /** Joins with the results of a stateful function. */
  static Flow addJoin(int id, Flow input, DerivedVersions versions) {
    return addJoin(
        id,
        input,
        versions.computeVersions(),
        versions::getStream,
        ", " + versions.getPassedEvents().description(),
        false);
  }

  private static Flow addJoin(
      int id,
      Flow input,
      Map<Integer, TreeMap<Long, Version>> versionsByGroup,
      Function<Flow.Builder, DataStream<Version>> declareVersions,
      String versionsDescription,
      boolean broadcast) {
    TemporalJoinFunction<Event, Version, Event> scale =
        (event, version, output) -> output.emit(scaleEvent(event, version));
    Function<Row, Row> join =
        row -> row.withEvent(scaleEvent(row.event(), findVersion(versionsByGroup, row)));
    return new Flow(
        (broadcast ? "broadcastJoin" : "join")
            + id
            + "("
            + input.description()
            + versionsDescription
            + ")",
        builder -> {
          KeyedStream<Integer, Event> events =
              builder.getStream(input).keyBy(Integer.class, Event::group);
          KeyedStream<Integer, Version> table =
              declareVersions.apply(builder).keyBy(Integer.class, Version::group);
          return broadcast
              ? events.joinBroadcast("join" + id, table, Event.class, scale)
              : events.joinTemporal("join" + id, table, Event.class, scale);
        },
        input.rows().stream().map(join).toList(),
        false,
        false);
  }

  /** Returns the version in effect for {@code row}, or null. */
  static Version findVersion(Map<Integer, TreeMap<Long, Version>> versionsByGroup, Row row) {
    Map.Entry<Long, Version> version =
        versionsByGroup
            .getOrDefault(row.event().group(), new TreeMap<>())
            .floorEntry(Math.min(row.logTime(), row.event().timestamp()));
    return version == null ? null : version.getValue();
  }

  /** Emits each window's total, mixed with the key's history in every second window. */
  static Flow addWindow(int id, Flow input, int sizeMillis) {
    // With an odd size, the history expires before its maximum length is reached.
    long timeToLiveMillis = sizeMillis % 2 == 0 ? Integer.MAX_VALUE : 5L * sizeMillis;
    ListSpec<Long> spec =
        sizeMillis % 2 == 0 ? HISTORY : HISTORY.withTimeToLive(Duration.ofMillis(timeToLiveMillis));
    var histories = new HashMap<String, List<Event>>();
    var rows = new ArrayList<Row>();
    for (Row row :
        sumByTime(
            id, input, event -> event.timestamp() / sizeMillis * sizeMillis + sizeMillis - 1)) {
      Event total = row.event();
      List<Event> history =
          histories.computeIfAbsent(
              total.key() + " " + total.timestamp() / sizeMillis % 2, _ -> new ArrayList<>());
      rows.add(
          row.withEvent(
              createTotal(
                  id,
                  total.key(),
                  total.timestamp(),
                  total.amount()
                      + history
                          .subList(
                              Math.max(0, history.size() - HISTORY.maxLength()), history.size())
                          .stream()
                          .filter(old -> old.timestamp() + timeToLiveMillis > total.timestamp())
                          .map(Event::amount)
                          .toList()
                          .hashCode())));
      history.add(total);
    }
    return new Flow(
        "window" + id + "(" + input.description() + ")",
        builder ->
            builder
                .getStream(input)
                .keyBy(String.class, Event::key)
                .window(
                    Windows.tumbling(
                        Duration.ofMillis(
                            builder.change() == JobChange.WINDOW_SIZE
                                ? 2L * sizeMillis
                                : sizeMillis)))
                .aggregate(Long.class, (event, _) -> event.amount(), Long::sum)
                .process(
                    "window" + id,
                    Event.class,
                    (window, total, context) -> {
                      ListState<Long> history =
                          context.getState(spec, window.start() / sizeMillis % 2);
                      context.emit(
                          createTotal(
                              id,
                              context.getKey(),
                              window.start() + sizeMillis - 1,
                              total + history.get().hashCode()));
                      history.add(total);
                    },
                    spec),
        rows,
        false,
        true);
  }

  /** Sums each key's records in value state until their timer, and emits to a side output. */
  static Flow addTimers(int id, Flow input) {
    ToLongFunction<Event> timerTime =
        event -> event.timestamp() / 500 * 500 + (event.group() == 0 ? 5000 : 500);
    return new Flow(
        "timers" + id + "(" + input.description() + ")",
        builder -> {
          KeyedStream<String, Event> events =
              builder.getStream(input).keyBy(String.class, Event::key);
          if (builder.change() == JobChange.RENAMED_COMPONENT) {
            return sumUntilTimer(
                id,
                events,
                timerTime,
                RenamedTotal.class,
                RenamedTotal::new,
                RenamedTotal::renamedSum);
          }
          return builder.release() % 2 == 0
              ? sumUntilTimer(
                  id, events, timerTime, Total.class, sum -> new Total(sum, 7), Total::sum)
              : sumUntilTimer(
                  id,
                  events,
                  timerTime,
                  ChangedTotal.class,
                  sum -> new ChangedTotal("text", sum),
                  ChangedTotal::sum);
        },
        sumByTime(id, input, timerTime),
        false,
        true);
  }

  private static <T> DataStream<Event> sumUntilTimer(
      int id,
      KeyedStream<String, Event> events,
      ToLongFunction<Event> timerTime,
      Class<T> type,
      LongFunction<T> createState,
      ToLongFunction<T> getSum) {
    var spec = new ValueSpec<>("total", type);
    var function =
        new ProcessFunction<String, Event, Event>() {
          @Override
          public void processRecord(Event event, ProcessContext<String, Event> context) {
            ValueState<T> total = context.getState(spec, timerTime.applyAsLong(event));
            total.set(
                createState.apply(
                    event.amount() + (total.get() == null ? 0 : getSum.applyAsLong(total.get()))));
            context.registerTimer(timerTime.applyAsLong(event));
          }

          @Override
          public void handleTimer(long timestamp, ProcessContext<String, Event> context) {
            ValueState<T> total = context.getState(spec, timestamp);
            context.emit(
                TIMERS,
                createTotal(id, context.getKey(), timestamp, getSum.applyAsLong(total.get())));
            total.clear();
          }
        };
    return events.process("timers" + id, Event.class, function, spec).getSideOutput(TIMERS);
  }

  /**
   * Adds the preceding offset of the same key and input partition, which depends on their order.
   */
  static Flow addOrderedProcess(int id, Flow input) {
    ProcessFunction<String, Event, Event> function =
        (event, context) -> {
          MapState<Integer, Offsets> state = context.getState(OFFSETS);
          int partitionCode = 100 * event.origin() + context.getPartition();
          Offsets offsets = Offsets.addOffset(state.get(partitionCode), context.getOffset());
          state.put(partitionCode, offsets);
          context.emit(
              OrderMarks.removeSiblingMark(event, context.getPartition())
                  .withAmount(event.amount() + offsets.previous()));
        };
    var states = new HashMap<List<Object>, Offsets>();
    var rows = new ArrayList<Row>();
    for (Row row : input.rows().stream().sorted(Comparator.comparingLong(Row::offset)).toList()) {
      Event event = row.event();
      Offsets offsets =
          states.compute(
              List.of(event.key(), event.origin(), row.partition()),
              (_, old) -> Offsets.addOffset(old, row.offset()));
      rows.add(row.withEvent(event.withAmount(event.amount() + offsets.previous())));
    }
    return new Flow(
        "ordered" + id + "(" + input.description() + ")",
        builder ->
            builder
                .getStream(input)
                .keyBy(String.class, Event::key)
                .inSourceOrder()
                .process("ordered" + id, Event.class, function, OFFSETS),
        rows,
        false,
        false);
  }

  /** Returns the total of each time and key, by ascending time. */
  private static List<Row> sumByTime(int id, Flow input, ToLongFunction<Event> timeFunction) {
    var totals = new TreeMap<Long, Map<String, Long>>();
    for (Row row : input.rows()) {
      totals
          .computeIfAbsent(timeFunction.applyAsLong(row.event()), _ -> new HashMap<>())
          .merge(row.event().key(), row.event().amount(), Long::sum);
    }
    var rows = new ArrayList<Row>();
    totals.forEach(
        (time, totalsByKey) ->
            totalsByKey.forEach(
                (key, total) ->
                    rows.add(new Row(createTotal(id, key, time, total), -1, -1, time))));
    return rows;
  }

  private static Event createTotal(int origin, String key, long timestamp, long total) {
    return new Event(key, Math.floorMod(total, GROUP_COUNT), origin, timestamp, total, "");
  }

  private static Event scaleEvent(Event event, Version version) {
    return event.withAmount(
        version == null ? event.amount() + 1 : event.amount() * version.factor());
  }
}
