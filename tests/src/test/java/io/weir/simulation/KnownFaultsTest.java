package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.ValueSpec;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Triggers of faults in the checkpoints and the event time of other systems, in simulated time. */
@Tag("simulation")
final class KnownFaultsTest {
  private static final String PADDING = "x".repeat(1000);

  record Item(long key, long timestamp, String padding) {}

  @TempDir Path directory;
  private EventQueue queue;
  private SimulatedCluster cluster;
  private CommitHistory commits;

  /** FLINK-20217 and FLINK-40101. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void commitsAndAdvancesTheWatermarkDuringATimerBurst(long seed) {
    var commitIds = new HashSet<Long>();
    var watermarks = new HashSet<Long>();
    var firedCount = new AtomicLong();
    var burst =
        new ProcessFunction<Long, Item, Item>() {
          @Override
          public void processRecord(Item item, ProcessContext<Long, Item> context) {
            for (long index = 0; index < 30; index++) {
              context.registerTimer(100_000 + 200 * index + item.key());
            }
          }

          @Override
          public void handleTimer(long timestamp, ProcessContext<Long, Item> context) {
            firedCount.incrementAndGet();
            commitIds.add(commits.getCommittedId());
            context.emit(new Item(context.getKey(), timestamp, PADDING));
          }
        };
    // The end of the input makes all timers due at once.
    submitJob(
        seed,
        1,
        new Input(200, 2000, 0),
        items ->
            items
                .keyBy(Long.class, Item::key)
                .process("burst", Item.class, burst)
                .keyBy(Long.class, Item::key)
                .process(
                    "observer",
                    Item.class,
                    (_, context) -> watermarks.add(context.getWatermark())));
    cluster.nodes.values().forEach(node -> node.slowUntilNanos = Long.MAX_VALUE);
    finishJob();
    assertThat(firedCount).hasValue(200 * 30);
    assertThat(commitIds).as("commits during the burst").hasSizeGreaterThan(3);
    assertThat(watermarks)
        .as("watermarks during the burst")
        .filteredOn(time -> time >= 100_000)
        .hasSizeGreaterThan(3);
  }

  /** FLINK-35886. A record behind a wrongly advanced log time would be rejected. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void neverJudgesABackpressuredPartitionIdle(long seed) {
    var processedCount = new AtomicLong();
    submitJob(
        seed,
        4,
        new Input(20_000, 12_000, 300),
        items ->
            items
                .keyBy(Long.class, Item::key)
                .process("count", Item.class, (_, _) -> processedCount.incrementAndGet()));
    for (String id : cluster.workerIds) {
      queue.runUntil(500, () -> false);
      cluster.nodes.get(id).pausedUntilNanos = queue.getNanos() + TimeUnit.SECONDS.toNanos(2);
      queue.runUntil(2000, () -> false);
    }
    finishJob();
    assertThat(cluster.getLastRecord().errors()).isEmpty();
    assertThat(processedCount).hasValue(20_000);
  }

  /** FLINK-32070. A worker writes one object per checkpoint, and a task refers to about 512. */
  @Test
  void keepsFewObjectsOverThousandsOfCheckpoints() throws IOException {
    var last = new ValueSpec<>("last", Long.class);
    submitJob(
        1,
        4,
        new Input(8000, 120_000, 0),
        items ->
            items
                .keyBy(Long.class, Item::key)
                .process(
                    "store",
                    Item.class,
                    (item, context) -> context.getState(last).set(item.timestamp()),
                    last));
    for (int second = 0; second < 115; second++) {
      queue.runUntil(1000, () -> false);
      assertThat(cluster.store.listObjects("", "").size())
          .isLessThan(1200 * cluster.workerIds.size());
    }
    assertThat(commits.getCommittedId()).isGreaterThan(2000);
  }

  /** RisingWave 17646. The records are about 3 s apart, and the source task drops them. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void checkpointsRarelyWhileIdleAndPromptlyAfterARecord(long seed) {
    var processedCount = new AtomicLong();
    checkSparseInput(
        seed, processedCount, items -> items.filter(_ -> processedCount.incrementAndGet() < 0));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void checkpointsPromptlyAfterARecordThatCouldBecomeOutput(long seed) {
    var processedCount = new AtomicLong();
    checkSparseInput(
        seed,
        processedCount,
        items ->
            items
                .filter(_ -> processedCount.incrementAndGet() > 0)
                .keyBy(Long.class, Item::key)
                .process("drop", Item.class, (_, _) -> {}));
  }

  private void checkSparseInput(
      long seed,
      AtomicLong processedCount,
      Function<DataStream<Item>, DataStream<Item>> operators) {
    submitJob(seed, 4, new Input(20, 60_000, 0), operators);
    long totalDelayMillis = 0;
    for (int index = 0; index < 15; index++) {
      long previousCount = processedCount.get();
      waitUntil(() -> processedCount.get() > previousCount);
      long recordMillis = queue.getMillis();
      long previousId = commits.getCommittedId();
      waitUntil(() -> commits.getCommittedId() > previousId);
      totalDelayMillis += queue.getMillis() - recordMillis;
    }
    finishJob();

    assertThat(totalDelayMillis / 15).as("mean delay until a commit").isLessThan(100);
    assertThat(commits.getCommittedId()).isLessThan(queue.getMillis() / 150);
  }

  /** Records with distinct keys, whose timestamps are their log times. */
  private record Input(int recordCount, int durationMillis, int idleTimeoutMillis) {}

  private void submitJob(
      long seed,
      int parallelism,
      Input input,
      Function<DataStream<Item>, DataStream<Item>> operators) {
    queue = new EventQueue(seed);
    cluster =
        new SimulatedCluster(
            queue,
            directory,
            (_, history, faults) -> {
              commits = history;
              var nextKey = new AtomicLong();
              var source =
                  new SimulatedSource<>(
                      queue,
                      history,
                      Item.class,
                      input.recordCount(),
                      input.durationMillis(),
                      logTime -> new Item(nextKey.getAndIncrement(), logTime, PADDING));
              var sink =
                  new SimulatedSink(queue, history, new ExpectedOutput(queue, "sink"), faults);
              return new CheckedJob() {
                @Override
                public void buildGraph(Graph graph, Parameters parameters) {
                  EventTime<Item> time =
                      EventTime.withinLogTime(Item::timestamp, Duration.ZERO, Duration.ZERO)
                          .withIdleTimeout(Duration.ofMillis(input.idleTimeoutMillis()));
                  operators
                      .apply(graph.readFrom("source0", source, time))
                      .map(String.class, Item::toString)
                      .writeTo("sink", sink);
                }
              };
            });
    queue.runUntil(600, () -> false);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), parallelism);
    var _ = cluster.callLeader(leader -> leader.submitJob(spec));
    waitUntil(() -> cluster.getLastRecord() != null);
  }

  private void finishJob() {
    waitUntil(() -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(queue.runUntil(600_000, condition)).as(cluster::describeProgress).isTrue();
  }
}
