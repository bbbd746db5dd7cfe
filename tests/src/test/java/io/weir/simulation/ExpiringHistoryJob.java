package io.weir.simulation;

import io.weir.api.AggregatedStream;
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
import io.weir.api.state.ListSpec;
import io.weir.api.state.ListState;
import io.weir.store.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Combines speculative firing with early results, expiring state, packed panes, string keys of
 * every binary form, accumulators whose length changes, and results that exceed a segment.
 */
final class ExpiringHistoryJob extends CheckedJob {
  private static final int MAX_HISTORY_LENGTH = 3;
  private static final int LARGE_RESULT_LENGTH = 100_000;

  /** ASCII, Latin-1, UTF-16, and a lone surrogate. */
  private static final char[] KEY_CHARACTERS = {'a', 0xE9, 0x20AC, 0xD800};

  record Item(int keyIndex, long timestamp, String label) {}

  /** {@code label} is the highest of the records. */
  record Summary(String label, long count) {
    Summary mergeSummary(Summary other) {
      return new Summary(
          label.compareTo(other.label) >= 0 ? label : other.label, count + other.count);
    }
  }

  private final int windowMillis;
  private final int latenessMillis;
  private final int leadMillis;
  private final int timeToLiveMillis;

  /** 0 without early results. */
  private final int earlyDelayMillis;

  private final int intervalMillis;
  private final int paddingLength;
  private final List<String> keys;
  private final Map<String, Integer> indexesByKey = new HashMap<>();
  private final ListSpec<Long> historySpec;
  private final SimulatedSource<Item> source;
  private final SimulatedSink sink;

  ExpiringHistoryJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults) {
    Random random = queue.random;
    windowMillis = 1 + random.nextInt(random.nextInt(5) == 0 ? 20 : 2000);
    latenessMillis = 500 + random.nextInt(2000);
    leadMillis = 1 + random.nextInt(2 * latenessMillis);
    timeToLiveMillis = 1 + random.nextInt(3 * windowMillis);
    earlyDelayMillis = random.nextBoolean() ? 0 : 1 + random.nextInt(400);
    intervalMillis = 5 + random.nextInt(300);
    paddingLength = random.nextInt(random.nextBoolean() ? 10 : 1000);
    keys =
        IntStream.range(0, 1 + random.nextInt(random.nextBoolean() ? 50 : 1500))
            .mapToObj(index -> createKey(index, random))
            .toList();
    keys.forEach(key -> indexesByKey.put(key, indexesByKey.size()));
    historySpec =
        new ListSpec<>("history", Long.class, MAX_HISTORY_LENGTH)
            .withTimeToLive(Duration.ofMillis(timeToLiveMillis));
    int latePeriod = 1 << random.nextInt(8);
    source =
        new SimulatedSource<>(
            queue,
            commits,
            Item.class,
            3000,
            RandomJob.DURATION_MILLIS,
            logTime ->
                new Item(
                    random.nextInt(keys.size()),
                    logTime
                        - (random.nextInt(latePeriod) == 0 ? random.nextInt(latenessMillis) : 0),
                    "x".repeat(random.nextInt(3))));
    sources.add(source);
    var expected = new ExpectedOutput(queue, "histories");
    addExpectedLines(expected);
    outputs.add(expected);
    sink = new SimulatedSink(queue, commits, expected, faults);
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    graph.setCheckpointInterval(Duration.ofMillis(intervalMillis));
    SourceStream<Item> items =
        graph.readFrom(
            "source0",
            source,
            EventTime.withinLogTime(
                Item::timestamp, Duration.ofMillis(latenessMillis), Duration.ZERO));
    items.getRejects().discard();
    AggregatedStream<String, Summary> summaries =
        items
            .keyBy(String.class, item -> keys.get(item.keyIndex()))
            .window(Windows.tumbling(Duration.ofMillis(windowMillis)))
            .aggregate(
                new Aggregation<Item, Summary>(
                    Summary.class,
                    (item, _) -> new Summary(item.label(), 1),
                    Summary::mergeSummary));
    WindowFunction<String, Summary, String> finalFunction =
        WindowFunction.withSpeculation(Duration.ofMillis(leadMillis), this::emitFinalLine);
    DataStream<String> lines =
        earlyDelayMillis == 0
            ? summaries.process("window", String.class, finalFunction, historySpec)
            : summaries.processWithEarlyResults(
                "window",
                String.class,
                Duration.ofMillis(earlyDelayMillis),
                this::emitEarlyLine,
                finalFunction,
                historySpec);
    lines.writeTo("histories", sink);
  }

  @Override
  public String toString() {
    return "windowMillis=%d latenessMillis=%d leadMillis=%d earlyDelayMillis=%d keyCount=%d"
        .formatted(windowMillis, latenessMillis, leadMillis, earlyDelayMillis, keys.size());
  }

  private static String createKey(int index, Random random) {
    char character = KEY_CHARACTERS[random.nextInt(KEY_CHARACTERS.length)];
    return index + String.valueOf(character).repeat(random.nextInt(70));
  }

  /** An early result must not see a speculative write of its own window. */
  private void emitEarlyLine(Window window, Summary summary, KeyedContext<String, String> context) {
    boolean hasOwnStart = context.getState(historySpec).get().contains(window.start());
    String group = formatGroup(indexesByKey.get(context.getKey()), window.start());
    context.emit(group + (hasOwnStart ? " uncommitted " : " early ") + summary.count());
  }

  private void emitFinalLine(Window window, Summary summary, KeyedContext<String, String> context) {
    ListState<Long> history = context.getState(historySpec);
    history.add(window.start());
    context.emit(
        formatFinalLine(
            indexesByKey.get(context.getKey()), window.start(), summary, history.get()));
  }

  private void addExpectedLines(ExpectedOutput expected) {
    var summariesByStart = new TreeMap<Long, Map<Integer, Summary>>();
    for (SimulatedSource.Entry<Item> entry : source.listEntries()) {
      Item item = entry.value();
      long start = Math.floorDiv(item.timestamp(), windowMillis) * windowMillis;
      long count =
          summariesByStart
              .computeIfAbsent(start, _ -> new TreeMap<>())
              .merge(item.keyIndex(), new Summary(item.label(), 1), Summary::mergeSummary)
              .count();
      String group = formatGroup(item.keyIndex(), start);
      expected.addOptionalLine(group + " early " + count, group, count);
    }
    var histories = new HashMap<Integer, List<Long>>();
    summariesByStart.forEach(
        (start, summaries) ->
            summaries.forEach(
                (keyIndex, summary) -> {
                  List<Long> history = histories.computeIfAbsent(keyIndex, _ -> new ArrayList<>());
                  history.add(start);
                  history.subList(0, Math.max(0, history.size() - MAX_HISTORY_LENGTH)).clear();
                  history.removeIf(earlierStart -> earlierStart + timeToLiveMillis <= start);
                  expected.addLine(
                      formatFinalLine(keyIndex, start, summary, history),
                      formatGroup(keyIndex, start),
                      Long.MAX_VALUE);
                }));
  }

  private static String formatGroup(int keyIndex, long start) {
    return keyIndex + "/" + start;
  }

  private String formatFinalLine(int keyIndex, long start, Summary summary, List<Long> history) {
    boolean isLarge = keyIndex % 500 == 499 && summary.count() == 1;
    return "%s final %s %s%s"
        .formatted(
            formatGroup(keyIndex, start),
            summary,
            history,
            " ".repeat(isLarge ? LARGE_RESULT_LENGTH : paddingLength));
  }
}
