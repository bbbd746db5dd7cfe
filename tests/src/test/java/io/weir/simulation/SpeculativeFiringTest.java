package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.OutputTag;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.function.KeyedContext;
import io.weir.api.function.WindowFunction;
import io.weir.api.state.ListSpec;
import io.weir.api.state.ListState;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that calls before a close change no result, under late records, faults and rescaling. */
@Tag("simulation")
final class SpeculativeFiringTest {
  private static final int MAX_HISTORY_LENGTH = 3;
  private static final ListSpec<Long> HISTORY =
      new ListSpec<>("history", Long.class, MAX_HISTORY_LENGTH);
  private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Long.class);
  private static final OutputTag<String> SIDE = new OutputTag<>("side", String.class);
  private static final long TOTAL_NAMESPACE = -7;

  record Item(int key, long timestamp, int amount) {}

  private static final class ScoringJob extends CheckedJob {
    private final int windowMillis;
    private final int latenessMillis;
    private final int leadMillis;
    private final int paddingLength;

    /** A sum with this divisor also has a side output, and so results for several channels. */
    private final int sideDivisor;

    private final boolean throwsOnPartialSums;
    private final Map<Long, Map<Integer, Long>> sumsByStart = new TreeMap<>();
    private final SimulatedSource<Item> source;
    private final SimulatedSink mainSink;
    private final SimulatedSink sideSink;
    private int partialCallCount;

    ScoringJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults) {
      Random random = queue.random;
      windowMillis = 100 + random.nextInt(1000);
      latenessMillis = 300 + random.nextInt(1200);
      leadMillis = latenessMillis / 2 + random.nextInt(latenessMillis);
      paddingLength = random.nextInt(random.nextBoolean() ? 10 : 1000);
      sideDivisor = random.nextBoolean() ? 11 : 997;
      throwsOnPartialSums = random.nextInt(4) == 0;
      int keyCount = 1 + random.nextInt(400);
      int latePeriod = 1 << random.nextInt(7);
      source =
          new SimulatedSource<>(
              queue,
              commits,
              Item.class,
              2000,
              RandomJob.DURATION_MILLIS,
              logTime ->
                  new Item(
                      random.nextInt(keyCount),
                      logTime
                          - (random.nextInt(latePeriod) == 0 ? random.nextInt(latenessMillis) : 0),
                      1 + random.nextInt(100)));
      for (SimulatedSource.Entry<Item> entry : source.listEntries()) {
        Item item = entry.value();
        sumsByStart
            .computeIfAbsent(
                Math.floorDiv(item.timestamp(), windowMillis) * windowMillis, _ -> new TreeMap<>())
            .merge(item.key(), (long) item.amount(), Long::sum);
      }
      var main = new ExpectedOutput(queue, "main");
      var side = new ExpectedOutput(queue, "side");
      addExpectedLines(main, side);
      sources.add(source);
      outputs.addAll(List.of(main, side));
      mainSink = new SimulatedSink(queue, commits, main, faults);
      sideSink = new SimulatedSink(queue, commits, side, faults);
    }

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      SourceStream<Item> items =
          graph.readFrom(
              "source0",
              source,
              EventTime.withinLogTime(
                  Item::timestamp, Duration.ofMillis(latenessMillis), Duration.ZERO));
      items.getRejects().discard();
      DataStream<String> lines =
          items
              .keyBy(Integer.class, Item::key)
              .window(Windows.tumbling(Duration.ofMillis(windowMillis)))
              .aggregate(Aggregation.sum(Item::amount))
              .process(
                  "score",
                  String.class,
                  WindowFunction.withSpeculation(Duration.ofMillis(leadMillis), this::scoreWindow),
                  HISTORY,
                  TOTAL);
      lines.map(String.class, this::padLine).writeTo("main", mainSink);
      lines.getSideOutput(SIDE).writeTo("side", sideSink);
    }

    /** Reads its own writes, and lets the sum select the shard and the number of results. */
    private void scoreWindow(Window window, Long sum, KeyedContext<Integer, String> context) {
      int key = context.getKey();
      boolean isPartial = !sum.equals(sumsByStart.get(window.start()).get(key));
      partialCallCount += isPartial ? 1 : 0;
      ListState<Long> history = context.getState(HISTORY, getSlot(window.start()));
      ValueState<Long> total = context.getState(TOTAL, TOTAL_NAMESPACE);
      if (sum % 13 == 0) {
        history.clear();
        total.clear();
      }
      history.add(sum);
      total.set(total.getOrDefault(0L) + sum);
      String line = formatLine(key, window.start(), sum, history.get(), total.getOrDefault(0L));
      for (long count = sum % 3; count > 0; count--) {
        context.emit(line);
      }
      if (sum % sideDivisor == 0) {
        context.emit(SIDE, line);
      }
      if (isPartial && throwsOnPartialSums) {
        throw new IllegalStateException("sum=" + sum + " is partial");
      }
    }

    private void addExpectedLines(ExpectedOutput main, ExpectedOutput side) {
      var histories = new HashMap<List<Long>, List<Long>>();
      var totals = new HashMap<Integer, Long>();
      sumsByStart.forEach(
          (start, sums) ->
              sums.forEach(
                  (key, sum) -> {
                    List<Long> history =
                        histories.computeIfAbsent(
                            List.of((long) key, getSlot(start)), _ -> new ArrayList<>());
                    if (sum % 13 == 0) {
                      history.clear();
                      totals.remove(key);
                    }
                    history.add(sum);
                    history.subList(0, Math.max(0, history.size() - MAX_HISTORY_LENGTH)).clear();
                    String line =
                        formatLine(key, start, sum, history, totals.merge(key, sum, Long::sum));
                    for (long count = sum % 3; count > 0; count--) {
                      main.addLine(padLine(line), formatSinkKey(key, sum), start);
                    }
                    if (sum % sideDivisor == 0) {
                      side.addLine(line, formatSinkKey(key, sum), start);
                    }
                  }));
    }

    private long getSlot(long start) {
      return Math.floorMod(Math.floorDiv(start, windowMillis), 2);
    }

    private String padLine(String line) {
      return line + " ".repeat(paddingLength);
    }
  }

  @TempDir Path directory;

  private static String formatSinkKey(int key, long sum) {
    return key + "-" + sum % 2;
  }

  private static String formatLine(int key, long start, long sum, List<Long> history, long total) {
    return formatSinkKey(key, sum) + "/" + start + " " + history + " " + total;
  }

  @SeededTest(seedCount = 40)
  void publishesTheResultsOfCompleteWindows(long seed) {
    new Simulation(seed, directory, ScoringJob::new).runSimulation();
  }

  @SeededTest(seedCount = 20)
  void publishesTheSameResultsWithEarlyResultsAndExpiringState(long seed) {
    new Simulation(seed, directory, ExpiringHistoryJob::new).runSimulation();
  }

  @SeededTest(seedCount = 15)
  void freesTheResultsOfEndedAttempts(long seed) {
    assertThat(new Simulation(seed, directory, ScoringJob::new).runAndCountTransientBytes())
        .isZero();
  }

  @Test
  void callsTheFunctionBeforeTheClose() {
    var jobs = new ArrayList<ScoringJob>();
    for (long seed = 1; seed <= 5; seed++) {
      new Simulation(
              seed,
              directory.resolve("seed-" + seed),
              (queue, commits, faults) -> {
                jobs.add(new ScoringJob(queue, commits, faults));
                return jobs.getLast();
              })
          .runSimulation();
    }
    assertThat(jobs.stream().mapToInt(job -> job.partialCallCount).sum()).isPositive();
  }
}
