package io.weir.simulation;

import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks P2 and P3 for bursts of output, which reach a shard as a mix of chunks and records. */
final class PackedOutputSimulationTest {
  record Item(int id, int key, int paddingLength) {
    String formatLine() {
      return key + "/" + id + " ".repeat(paddingLength);
    }
  }

  private static final class BurstJob extends CheckedJob {
    private final SimulatedSource<Item> source;
    private final SimulatedSink sink;

    BurstJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults) {
      var nextId = new AtomicInteger();
      source =
          new SimulatedSource<>(
              queue,
              commits,
              Item.class,
              1000,
              RandomJob.DURATION_MILLIS,
              _ ->
                  new Item(
                      nextId.incrementAndGet(),
                      queue.random.nextInt(5),
                      queue.random.nextInt(8) == 0 ? queue.random.nextInt(50_000) : 0));
      var expected = new ExpectedOutput(queue, "lines");
      for (SimulatedSource.Entry<Item> entry : source.listEntries()) {
        Item item = entry.value();
        expected.addLine(item.formatLine(), item.key() + "/" + entry.partition(), item.id());
      }
      sources.add(source);
      outputs.add(expected);
      sink = new SimulatedSink(queue, commits, expected, faults);
    }

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      graph.setCheckpointInterval(Duration.ofMillis(200));
      SourceStream<Item> items = graph.readFrom("source0", source);
      items.getRejects().discard();
      items
          .keyBy(Integer.class, Item::key)
          .<String>process(
              "format", String.class, (item, context) -> context.emit(item.formatLine()))
          .writeTo("lines", sink);
    }
  }

  @TempDir Path directory;

  static LongStream listSeeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void publishesEachLineOnceAndInKeyOrder(long seed) {
    new Simulation(seed, directory, BurstJob::new).runSimulation();
  }
}
