package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Repair;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reset of the time also covers what windows have emitted or retained since the wrong time. */
@Tag("simulation")
final class ResetStateTest {
  private static final int RESET_MILLIS = 10_000;
  private static final int DURATION_MILLIS = 30_000;
  private static final long WRONG_TIME = 1_000_000;

  /** {@code logTime} is the correct time. */
  record Item(long logTime, long timestamp) {}

  private static final class WatermarkReporter implements ProcessFunction<Long, Item, String> {
    @Override
    public void processRecord(Item item, ProcessContext<Long, String> context) {
      context.emit(context.getWatermark() < WRONG_TIME ? "key/reset" : "key/wrong");
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<Long, String> context) {}
  }

  @TempDir private Path directory;
  private final EventQueue queue = new EventQueue(1);
  private final ExpectedOutput expected = new ExpectedOutput(queue, "sink");
  private SimulatedCluster cluster;
  private CommitHistory history;
  private SimulatedSource<Item> items;
  private SimulatedSource<Item> versions;
  private SimulatedSource<Item> others;

  @Test
  void releasesMisdatedWindowResultsFromATemporalJoin() {
    startJob(
        time -> time > 2_000 && time < 6_000 ? WRONG_TIME + time : time,
        (graph, stream) ->
            stream
                .keyBy(String.class, _ -> "key")
                .window(Windows.tumbling(Duration.ofSeconds(1)))
                .aggregate(Aggregation.count())
                .<Long>process(
                    "count", Long.class, (window, _, context) -> context.emit(window.start()))
                .keyBy(String.class, _ -> "key")
                .<Item, Long>joinTemporal(
                    "join",
                    graph
                        .readFrom("versions", versions, EventTime.ofLogTime())
                        .keyBy(String.class, _ -> "key"),
                    Long.class,
                    (start, _, output) -> output.emit(start))
                .filter(start -> start == 20_000)
                .map(String.class, start -> "key/" + start));
    expected.addLine("key/20000", "", 0);
    resetTime();
    queue.runUntil((int) (25_000 - queue.getMillis()), () -> false);
    assertThat(expected.isComplete()).isTrue();
  }

  /** The other source is 500 s ahead of the versions, so its results wait at the reset. */
  @Test
  void keepsTheTimesOfResultsThatAnotherSourceHasReached() {
    startJob(
        time -> time > 2_000 && time < 6_000 ? WRONG_TIME + time : time,
        (graph, stream) ->
            stream
                .filter(_ -> false)
                .union(
                    graph.readFrom(
                        "others",
                        others,
                        EventTime.withBoundedDisorder(Item::timestamp, Duration.ofMillis(100))
                            .withoutJumpConfirmation()))
                .keyBy(String.class, _ -> "key")
                .window(Windows.tumbling(Duration.ofSeconds(1)))
                .aggregate(Aggregation.count())
                .<Long>process(
                    "count", Long.class, (window, _, context) -> context.emit(window.start()))
                .filter(start -> start == 505_000)
                .keyBy(String.class, _ -> "key")
                .<Item, String>joinTemporal(
                    "join",
                    graph
                        .readFrom("versions", versions, EventTime.ofLogTime())
                        .keyBy(String.class, _ -> "key"),
                    String.class,
                    (_, version, output) ->
                        output.emit("key/" + (version.timestamp() > 20_000 ? "last" : "old"))));
    expected.addLine("key/last", "", 0);
    resetTime();
    assertThat(queue.runUntil(60_000, expected::isComplete)).isTrue();
  }

  /** The key's misdated session ends at about 1,004 s, which the time reaches again later. */
  @Test
  void emitsASessionThatOverlapsOneFromBeforeTheReset() {
    startJob(
        time ->
            time > 2_000 && time < 6_000
                ? WRONG_TIME + time
                : time > 15_000 ? WRONG_TIME + time - 15_000 : time,
        (_, stream) ->
            stream
                .filter(
                    item ->
                        item.logTime() > 15_000
                            || (item.logTime() > 2_000 && item.logTime() < 3_000))
                .keyBy(String.class, _ -> "key")
                .window(Windows.session(Duration.ofSeconds(2)))
                .aggregate(Aggregation.count())
                .process(
                    "count", String.class, (_, count, context) -> context.emit("key/" + count)));
    List<Long> times = items.listEntries().stream().map(SimulatedSource.Entry::logTime).toList();
    expected.addLine(
        "key/" + times.stream().filter(time -> time > 2_000 && time < 3_000).count(), "", 0);
    expected.addLine("key/" + times.stream().filter(time -> time > 15_000).count(), "", 1);
    resetTime();
    assertThat(
            queue.runUntil(
                60_000, () -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED))
        .isTrue();
    expected.checkCompleteness();
  }

  /** The first checkpoint with the repair can commit while a task still loads its state. */
  @SeededTest(seedCount = 5)
  void keepsAResetAcrossARecoveryFromItsFirstCheckpoint(long seed) {
    queue.random.setSeed(seed);
    startJob(
        time -> time > 2_000 && time < 6_000 ? WRONG_TIME + time : time,
        (_, stream) ->
            stream
                .filter(item -> item.logTime() > 20_000)
                .keyBy(Long.class, Item::logTime)
                .process("timers", String.class, new WatermarkReporter()));
    items.listEntries().stream()
        .filter(entry -> entry.logTime() > 20_000)
        .forEach(_ -> expected.addLine("key/reset", "", 0));
    queue.runUntil(8_000, () -> false);
    CompletableFuture<?> stop = cluster.callLeader(leader -> leader.stopJob("job"));
    assertThat(queue.runUntil(60_000, stop::isDone)).isTrue();
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 10));
    resetTime();
    long baseId = history.getCommittedId();
    cluster.workerIds.forEach(id -> cluster.nodes.get(id).loadDelayMillis = 5_000);
    var _ = cluster.callLeader(leader -> leader.updateJob("job", spec -> spec));
    assertThat(queue.runUntil(60_000, () -> history.getCommittedId() > baseId)).isTrue();
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 10));

    assertThat(queue.runUntil(60_000, expected::isComplete)).as(cluster::describeProgress).isTrue();
  }

  private void startJob(
      LongUnaryOperator clock, BiFunction<Graph, DataStream<Item>, DataStream<String>> path) {
    cluster =
        new SimulatedCluster(
            queue,
            directory,
            (_, commits, _) -> {
              history = commits;
              items =
                  new SimulatedSource<>(
                      queue,
                      commits,
                      Item.class,
                      1500,
                      DURATION_MILLIS,
                      time -> new Item(time, clock.applyAsLong(time)));
              versions =
                  new SimulatedSource<>(
                      queue,
                      commits,
                      Item.class,
                      1000,
                      DURATION_MILLIS,
                      time -> new Item(time, time));
              others =
                  new SimulatedSource<>(
                      queue,
                      commits,
                      Item.class,
                      1000,
                      DURATION_MILLIS,
                      time -> new Item(time, time + 500_000));
              var sink = new SimulatedSink(queue, commits, expected, () -> {});
              return new CheckedJob() {
                @Override
                public void buildGraph(Graph graph, Parameters parameters) {
                  SourceStream<Item> stream =
                      graph.readFrom(
                          "items",
                          items,
                          EventTime.withBoundedDisorder(Item::timestamp, Duration.ofMillis(100))
                              .withoutJumpConfirmation());
                  stream.getRejects().discard();
                  path.apply(graph, stream).writeTo("sink", sink);
                }
              };
            });
    queue.runUntil(600, () -> false);
    var _ = cluster.callLeader(leader -> leader.submitJob(RescueScenario.createSpec(3)));
  }

  private void resetTime() {
    queue.runUntil(60_000, () -> queue.getMillis() > RESET_MILLIS);
    var repair = new Repair(0, Repair.Action.RESET_TIME, "items", null, null, (long) RESET_MILLIS);
    CompletableFuture<?> result = cluster.callLeader(leader -> leader.repairJob("job", repair));
    assertThat(queue.runUntil(4_000, result::isDone)).as(cluster::describeProgress).isTrue();
    result.join();
  }
}
