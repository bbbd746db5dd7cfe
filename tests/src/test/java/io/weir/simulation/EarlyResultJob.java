package io.weir.simulation;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.function.KeyedContext;
import io.weir.api.function.WindowFunction;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.simulation.WindowReference.Event;
import io.weir.store.MemoryStore;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Counts the records of windows with early results. The counts of a key and window must ascend, and
 * end with one final result. That one writes state, and may be speculated.
 */
final class EarlyResultJob extends CheckedJob {
  private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Long.class);
  private static final ValueSpec<Boolean> SEEN = new ValueSpec<>("seen", Boolean.class);

  private final SimulatedSource<Event> source;
  private final SimulatedSink sink;
  private final int sizeMillis;
  private final int latenessMillis;
  private final int delayMillis;
  private final int intervalMillis;
  private final int speculationLeadMillis;

  /** A stateful function that shares the sink makes that merge its channels by stamp. */
  private final boolean sharesSink;

  /** For each key, the sum of its counts up to each window's start, inclusive. */
  private final Map<String, TreeMap<Long, Long>> totalsByKey = new TreeMap<>();

  /** Long lines exhaust the credit, so that checkpoints and faults interrupt a scan. */
  private final String padding;

  EarlyResultJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults) {
    Random random = queue.random;
    sizeMillis = 1 + random.nextInt(random.nextInt(4) == 0 ? 3 : 1000);
    latenessMillis = 500 + random.nextInt(3000);
    delayMillis = 1 + random.nextInt(400);
    intervalMillis = 5 + random.nextInt(300);
    padding = " " + "x".repeat(random.nextBoolean() ? 0 : random.nextInt(2000));
    speculationLeadMillis = random.nextBoolean() ? 0 : 1 + random.nextInt(latenessMillis);
    sharesSink = random.nextInt(3) == 0;
    int keyCount = 1 + random.nextInt(random.nextBoolean() ? 10 : 300);
    source =
        new SimulatedSource<>(
            queue,
            commits,
            Event.class,
            1 + random.nextInt(2000),
            RandomJob.DURATION_MILLIS,
            logTime ->
                new Event(
                    "k" + random.nextInt(keyCount),
                    logTime - (random.nextBoolean() ? 0 : random.nextInt(latenessMillis)),
                    0));
    sources.add(source);
    var expected = new ExpectedOutput(queue, "counts");
    for (SimulatedSource.Entry<Event> entry : source.listEntries()) {
      String key = entry.value().key();
      long start = Math.floorDiv(entry.value().timestamp(), sizeMillis) * sizeMillis;
      long count =
          totalsByKey.computeIfAbsent(key, _ -> new TreeMap<>()).merge(start, 1L, Long::sum);
      expected.addOptionalLine(formatEarlyLine(key, start, count), key + "/" + start, count);
    }
    totalsByKey.forEach(
        (key, totals) -> {
          long total = 0;
          for (Map.Entry<Long, Long> window : totals.entrySet()) {
            total += window.getValue();
            expected.addLine(
                formatFinalLine(key, window.getKey(), window.getValue(), total),
                key + "/" + window.getKey(),
                Long.MAX_VALUE);
            window.setValue(total);
          }
          if (sharesSink) {
            expected.addLine(key + "/seen", key, 0);
          }
        });
    outputs.add(expected);
    sink = new SimulatedSink(queue, commits, expected, faults);
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    graph.setCheckpointInterval(Duration.ofMillis(intervalMillis));
    SourceStream<Event> events =
        graph.readFrom(
            "source0",
            source,
            EventTime.withinLogTime(
                Event::timestamp, Duration.ofMillis(latenessMillis), Duration.ZERO));
    WindowFunction<String, Long, String> finalFunction = this::emitFinalLine;
    DataStream<String> lines =
        events
            .keyBy(String.class, Event::key)
            .window(Windows.tumbling(Duration.ofMillis(sizeMillis)))
            .aggregate(Aggregation.count())
            .processWithEarlyResults(
                "window",
                String.class,
                Duration.ofMillis(delayMillis),
                this::emitEarlyLine,
                speculationLeadMillis == 0
                    ? finalFunction
                    : WindowFunction.withSpeculation(
                        Duration.ofMillis(speculationLeadMillis), finalFunction),
                TOTAL);
    (sharesSink ? lines.union(listKeys(events)) : lines).writeTo("counts", sink);
  }

  private static DataStream<String> listKeys(DataStream<Event> events) {
    return events
        .keyBy(String.class, Event::key)
        .process(
            "keys",
            String.class,
            (_, context) -> {
              if (context.getState(SEEN).get() == null) {
                context.getState(SEEN).set(true);
                context.emit(context.getKey() + "/seen");
              }
            },
            SEEN);
  }

  /** The state must be that of an earlier window's final call, without speculated writes. */
  private void emitEarlyLine(Window window, Long count, KeyedContext<String, String> context) {
    Long total = context.getState(TOTAL).get();
    boolean isValid =
        total == null
            || totalsByKey.get(context.getKey()).headMap(window.start()).containsValue(total);
    String line = formatEarlyLine(context.getKey(), window.start(), count);
    context.emit(isValid ? line : line + " total=" + total);
  }

  private void emitFinalLine(Window window, Long count, KeyedContext<String, String> context) {
    ValueState<Long> state = context.getState(TOTAL);
    long total = state.getOrDefault(0L) + count;
    state.set(total);
    context.emit(formatFinalLine(context.getKey(), window.start(), count, total));
  }

  private String formatEarlyLine(String key, long start, long count) {
    return key + "/" + start + " early " + count + padding;
  }

  private String formatFinalLine(String key, long start, long count, long total) {
    return key + "/" + start + " final " + count + " of " + total + padding;
  }

  @Override
  public String toString() {
    return "sizeMillis=%d latenessMillis=%d delayMillis=%d speculationLeadMillis=%d sharesSink=%b"
        .formatted(sizeMillis, latenessMillis, delayMillis, speculationLeadMillis, sharesSink);
  }
}
