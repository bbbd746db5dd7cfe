package io.weir.simulation;

import static io.weir.simulation.WindowReference.formatGroup;
import static io.weir.simulation.WindowReference.formatPair;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.simulation.WindowReference.Event;
import io.weir.store.MemoryStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One window, join, aggregate or timer operator with seeded parameters, on seeded input. A second
 * window counts its results, so that a wrong timestamp or watermark changes the output too.
 */
final class WindowJob extends CheckedJob {
  enum Kind {
    SLIDING,
    SESSION,
    WINDOW_ALL,
    WINDOW_PROCESS,
    CO_GROUP,
    WINDOW_JOIN,
    INTERVAL_JOIN,
    RUNNING_AGGREGATE,
    TIMERS_AND_MAPS
  }

  /** An input whose records are late if they are more than {@code latenessMillis} behind. */
  private record Input(SimulatedSource<Event> source, int latenessMillis) {
    List<SimulatedSource.Entry<Event>> listAcceptedEntries() {
      return source.listEntries().stream()
          .filter(entry -> entry.value().timestamp() >= entry.logTime() - latenessMillis)
          .toList();
    }

    List<Event> listAcceptedEvents() {
      return listAcceptedEntries().stream().map(SimulatedSource.Entry::value).toList();
    }
  }

  private static final ValueSpec<Long> FIRED_COUNT = new ValueSpec<>("fired-count", Long.class);

  private final Kind kind;
  private final Input left;
  private final Input right;
  private final SimulatedSink resultSink;
  private final SimulatedSink countSink;
  private final WindowReference reference;
  private final int intervalMillis;

  WindowJob(
      Kind kind,
      boolean usesCalendar,
      EventQueue queue,
      CommitHistory commits,
      MemoryStore.FaultInjector faults) {
    this.kind = kind;
    Random random = queue.random;
    int keyCount = 1 + random.nextInt(random.nextBoolean() ? 10 : 300);
    boolean emitsPairs = kind == Kind.WINDOW_JOIN || kind == Kind.INTERVAL_JOIN;
    int maxEventCount = emitsPairs ? 100 + 3 * keyCount : 1200;
    left = createInput(queue, commits, keyCount, maxEventCount);
    right = createInput(queue, commits, keyCount, maxEventCount);
    reference =
        new WindowReference(
            random, left.listAcceptedEvents(), right.listAcceptedEvents(), usesCalendar);
    var results = new ExpectedOutput(queue, "results");
    var counts = new ExpectedOutput(queue, "counts");
    reference.expectResults(computeResults(), results, counts);
    outputs.addAll(List.of(results, counts));
    resultSink = new SimulatedSink(queue, commits, results, faults);
    countSink = new SimulatedSink(queue, commits, counts, faults);
    intervalMillis = 5 + random.nextInt(random.nextBoolean() ? 20 : 300);
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    graph.setCheckpointInterval(Duration.ofMillis(intervalMillis));
    DataStream<String> results =
        addOperator(readEvents(graph, "source0", left), readEvents(graph, "source1", right));
    results.map(String.class, reference::padLine).writeTo("results", resultSink);
    results
        .windowAll(Windows.tumbling(Duration.ofMillis(WindowReference.COUNT_WINDOW_MILLIS)))
        .aggregate(Aggregation.count())
        .<String>process(
            "count-window",
            String.class,
            (window, count, context) -> context.emit("count/" + window.start() + " " + count))
        .writeTo("counts", countSink);
  }

  @Override
  public String toString() {
    return kind + " " + reference;
  }

  private List<WindowReference.Result> computeResults() {
    return switch (kind) {
      case SLIDING -> reference.computeSlidingSums();
      case SESSION -> reference.computeSessionSums();
      case WINDOW_ALL -> reference.computeHighestEvents();
      case WINDOW_PROCESS -> reference.computeGroups(false);
      case CO_GROUP -> reference.computeGroups(true);
      case WINDOW_JOIN -> reference.computeWindowPairs();
      case INTERVAL_JOIN -> reference.computeIntervalPairs();
      case TIMERS_AND_MAPS -> TimerScript.computeResults(left.listAcceptedEvents());
      case RUNNING_AGGREGATE -> reference.computeRunningSums(left.listAcceptedEntries());
    };
  }

  private DataStream<String> addOperator(DataStream<Event> events, DataStream<Event> otherEvents) {
    KeyedStream<String, Event> keyed = events.keyBy(String.class, Event::key);
    KeyedStream<String, Event> other = otherEvents.keyBy(String.class, Event::key);
    KeyedStream<String, Event> union = events.union(otherEvents).keyBy(String.class, Event::key);
    Windows.Aligned windows = reference.windows;
    return switch (kind) {
      case SLIDING -> sumWindows(union, windows);
      case SESSION -> sumWindows(union, new Windows.Session(reference.gapMillis));
      case WINDOW_ALL ->
          events
              .windowAll(windows)
              .aggregate(Aggregation.maxBy(Event.class, Comparator.comparingInt(Event::id)))
              .process(
                  "window",
                  String.class,
                  (window, event, context) -> context.emit("all/ " + window + " " + event));
      case WINDOW_PROCESS ->
          keyed
              .window(windows)
              .process(
                  "window",
                  String.class,
                  (window, records, context) ->
                      context.emit(formatGroup(context.getKey(), window, records, List.of())));
      case CO_GROUP ->
          keyed
              .window(windows)
              .coGroup(
                  "window",
                  other,
                  String.class,
                  (window, first, second, context) ->
                      context.emit(formatGroup(context.getKey(), window, first, second)));
      case WINDOW_JOIN ->
          keyed
              .window(windows)
              .join(
                  "window",
                  other,
                  String.class,
                  (first, second, output) ->
                      output.emit(formatPair(first, second, output.getTimestamp())));
      case INTERVAL_JOIN ->
          keyed.joinInterval(
              "interval",
              other,
              Duration.ofMillis(reference.lowerMillis),
              Duration.ofMillis(reference.upperMillis),
              String.class,
              (first, second, output) ->
                  output.emit(formatPair(first, second, output.getTimestamp())));
      case TIMERS_AND_MAPS ->
          keyed.process("timers", String.class, new TimerScript(), TimerScript.MAP);
      case RUNNING_AGGREGATE ->
          events
              .<Event>flatMap(
                  Event.class,
                  (event, output) ->
                      output.emit(
                          new Event(event.key() + "/" + output.getPartition(), 0, event.id())))
              .keyBy(String.class, Event::key)
              .aggregate(
                  "sum", Aggregation.sum(Event::id), String.class, (key, sum) -> key + "/" + sum);
    };
  }

  private static DataStream<String> sumWindows(KeyedStream<String, Event> events, Windows windows) {
    return events
        .window(windows)
        .aggregate(Aggregation.sum(Event::id))
        .process(
            "window",
            String.class,
            (window, sum, context) -> {
              ValueState<Long> firedCount = context.getState(FIRED_COUNT);
              long index = firedCount.getOrDefault(0L);
              firedCount.set(index + 1);
              context.emit(WindowReference.formatSum(context.getKey(), index, window, sum));
            },
            FIRED_COUNT);
  }

  private Input createInput(
      EventQueue queue, CommitHistory commits, int keyCount, int maxEventCount) {
    Random random = queue.random;
    int latenessMillis = random.nextInt(1000);
    int stepMillis = random.nextBoolean() ? 1 : 50;
    var nextId = new AtomicInteger();
    var source =
        new SimulatedSource<>(
            queue,
            commits,
            Event.class,
            1 + random.nextInt(maxEventCount),
            RandomJob.DURATION_MILLIS,
            logTime ->
                new Event(
                    "k" + random.nextInt(1 + random.nextInt(keyCount)),
                    (logTime + 100 - random.nextInt(latenessMillis + 200))
                        / stepMillis
                        * stepMillis,
                    nextId.incrementAndGet()));
    sources.add(source);
    return new Input(source, latenessMillis);
  }

  private static DataStream<Event> readEvents(Graph graph, String id, Input input) {
    SourceStream<Event> events =
        graph.readFrom(
            id,
            input.source(),
            EventTime.withinLogTime(
                Event::timestamp, Duration.ofMillis(input.latenessMillis()), Duration.ofDays(1)));
    events.getRejects().discard();
    return events;
  }
}
