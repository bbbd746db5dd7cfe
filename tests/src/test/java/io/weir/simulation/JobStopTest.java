package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobSpec;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Stops and resumes a job with reorder buffers until it finishes. */
@Tag("simulation")
final class JobStopTest {
  private static final int DURATION_MILLIS = 6000;

  record Item(long id, String padding) {}

  private enum Join {
    NONE,
    KEYED,
    BROADCAST
  }

  /** The records are large enough to exhaust the credit, and to spill with a low memory budget. */
  private static final class ReorderingJob extends CheckedJob {
    private final Join join;
    private final SimulatedSource<Item> source;
    private final SimulatedSource<Item> versions;
    private final ExpectedOutput expected;
    private final SimulatedSink sink;

    ReorderingJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults) {
      join = Join.values()[queue.random.nextInt(Join.values().length)];
      var nextId = new AtomicLong();
      String padding = "x".repeat(queue.random.nextInt(3000));
      source =
          new SimulatedSource<>(
              queue,
              commits,
              Item.class,
              3000,
              DURATION_MILLIS,
              _ -> new Item(nextId.getAndIncrement(), padding));
      versions =
          new SimulatedSource<>(
              queue, commits, Item.class, 30, DURATION_MILLIS, logTime -> new Item(logTime, ""));
      expected = new ExpectedOutput(queue, "sink");
      for (SimulatedSource.Entry<Item> entry : source.listEntries()) {
        expected.addLine(
            formatItem(entry.value()),
            entry.partition() + "/" + getSinkKey(entry.value()),
            entry.offset());
      }
      outputs.add(expected);
      sink = new SimulatedSink(queue, commits, expected, faults);
    }

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      addFirstOperator(graph)
          .keyBy(Long.class, item -> item.id() % 7)
          .inSourceOrder()
          .process("format", String.class, (item, context) -> context.emit(formatItem(item)))
          .writeTo("sink", sink);
    }

    /** Counts only the acknowledged records that wait for no version. */
    long countUnpublishedRecords() {
      long versionTime = join == Join.NONE ? Long.MAX_VALUE : computeVersionTime();
      return IntStream.range(0, source.fetchPartitionCount())
          .mapToObj(source::listAcknowledgedEntries)
          .flatMap(List::stream)
          .filter(entry -> entry.logTime() < versionTime)
          .filter(entry -> !expected.isPublished(formatItem(entry.value())))
          .count();
    }

    private long computeVersionTime() {
      return IntStream.range(0, versions.fetchPartitionCount())
          .mapToObj(versions::listAcknowledgedEntries)
          .mapToLong(entries -> entries.isEmpty() ? 0 : entries.getLast().logTime())
          .min()
          .orElseThrow();
    }

    private DataStream<Item> addFirstOperator(Graph graph) {
      KeyedStream<Long, Item> items = readItems(graph, "source0", source);
      TemporalJoinFunction<Item, Item, Item> function = (item, _, output) -> output.emit(item);
      return switch (join) {
        case NONE -> items.process("forward", Item.class, (item, context) -> context.emit(item));
        case KEYED ->
            items.joinTemporal(
                "join", readItems(graph, "versions", versions), Item.class, function);
        case BROADCAST ->
            items.joinBroadcast(
                "join", readItems(graph, "versions", versions), Item.class, function);
      };
    }

    private static KeyedStream<Long, Item> readItems(
        Graph graph, String id, SimulatedSource<Item> source) {
      // computeVersionTime expects that each acknowledged version has advanced the log time.
      return graph
          .readFrom(id, source, EventTime.<Item>ofLogTime().withoutJumpConfirmation())
          .keyBy(Long.class, item -> item.id() % 16);
    }

    private static long getSinkKey(Item item) {
      return item.id() % 5;
    }

    private static String formatItem(Item item) {
      return getSinkKey(item) + "/" + item.id() + item.padding();
    }
  }

  private EventQueue queue;
  private SimulatedCluster cluster;

  @SeededTest(seedCount = 20)
  void publishesEveryAcknowledgedRecordThatWaitsForNoVersion(long seed, @TempDir Path directory) {
    queue = new EventQueue(seed);
    cluster = new SimulatedCluster(queue, directory, ReorderingJob::new);
    queue.runUntil(600, () -> false);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), 3);
    assertThat(callLeader(leader -> leader.submitJob(spec))).isCompleted();

    var job = (ReorderingJob) cluster.job;
    int stopCount = 0;
    while (stopAfterRandomDelay() == RegionRecord.State.STOPPED) {
      stopCount++;
      assertThat(job.countUnpublishedRecords())
          .as(
              "unpublished records at stopCount=%d with join=%s: %s",
              stopCount, job.join, cluster.describeProgress())
          .isZero();
      int parallelism = 1 + queue.random.nextInt(4);
      assertThat(
              callLeader(
                  leader ->
                      leader.updateJob("job", current -> current.withParallelism(parallelism))))
          .isCompleted();
    }

    assertThat(stopCount).isPositive();
    assertThat(cluster.getLastRecord().state())
        .as(cluster::describeProgress)
        .isEqualTo(RegionRecord.State.FINISHED);
    cluster.job.checkCompleteness();
  }

  /** A short delay stops tasks that are still loading. */
  private RegionRecord.State stopAfterRandomDelay() {
    queue.runUntil(queue.random.nextInt(queue.random.nextBoolean() ? 50 : 1500), () -> false);
    var _ = callLeader(leader -> leader.stopJob("job"));
    return cluster.getLastRecord().state();
  }

  private <T> CompletableFuture<?> callLeader(Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<?> result = cluster.callLeader(operation);
    assertThat(queue.runUntil(600_000, result::isDone)).as(cluster::describeProgress).isTrue();
    return result;
  }
}
