package io.weir.simulation;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Checks P2 and P3 for bursts of output, which reach a shard as a mix of chunks and records. */
@Tag("simulation")
final class PackedOutputSimulationTest {
  private static final int WINDOW_MILLIS = 20;

  record Item(int key, int paddingLength) {}

  private static final class BurstJob extends CheckedJob {
    private final SimulatedSource<Item> source;
    private final SimulatedSink sink;

    BurstJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults) {
      Random random = queue.random;
      source =
          new SimulatedSource<>(
              queue,
              commits,
              Item.class,
              1000,
              RandomJob.DURATION_MILLIS,
              _ ->
                  new Item(
                      random.nextInt(3), random.nextInt(20) == 0 ? random.nextInt(50_000) : 0));
      var sumsByStart = new TreeMap<Long, Map<Integer, Long>>();
      for (SimulatedSource.Entry<Item> entry : source.listEntries()) {
        sumsByStart
            .computeIfAbsent(entry.logTime() / WINDOW_MILLIS * WINDOW_MILLIS, _ -> new TreeMap<>())
            .merge(entry.value().key(), (long) entry.value().paddingLength(), Long::sum);
      }
      var expected = new ExpectedOutput(queue, "lines");
      sumsByStart.forEach(
          (start, sums) ->
              sums.forEach(
                  (key, sum) ->
                      expected.addLine(formatLine(key, start, sum), key.toString(), start)));
      sources.add(source);
      outputs.add(expected);
      sink = new SimulatedSink(queue, commits, expected, faults);
    }

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      graph.setCheckpointInterval(Duration.ofMillis(200));
      SourceStream<Item> items = graph.readFrom("source0", source, EventTime.ofLogTime());
      items.getRejects().discard();
      items
          .keyBy(Integer.class, Item::key)
          .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
          .aggregate(Aggregation.sum(Item::paddingLength))
          .<String>process(
              "format",
              String.class,
              (window, sum, context) ->
                  context.emit(formatLine(context.getKey(), window.start(), sum)))
          .writeTo("lines", sink);
    }
  }

  @TempDir Path directory;

  private static String formatLine(int key, long start, long paddingLength) {
    return key + "/" + start + " ".repeat((int) paddingLength);
  }

  @SeededTest(seedCount = 60)
  void publishesEachLineOnceAndInKeyOrder(long seed) {
    new Simulation(seed, directory, BurstJob::new).runSimulation();
  }
}
