package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Repair;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After misdated records have advanced all watermarks, a reset makes later records exact again. */
@Tag("simulation")
final class TimeResetTest {
  private static final long WRONG_TIME = 4_000_000_000_000L;
  private static final long RESET_TIME = 12_000;
  private static final List<Windows> WINDOWS =
      List.of(
          Windows.tumbling(Duration.ofSeconds(1)),
          Windows.sliding(Duration.ofSeconds(2), Duration.ofSeconds(1)),
          Windows.session(Duration.ofSeconds(1)));

  record Item(long id, long timestamp) {
    /** Whether the other records are late depends on the moment of the reset. */
    boolean isChecked() {
      return timestamp < 3_000 || timestamp >= 30_000;
    }
  }

  @TempDir private Path directory;
  private EventQueue queue;
  private SimulatedCluster cluster;
  private ExpectedOutput expected;
  private SimulatedSource<Item> items;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void resumesWindowsAndJoins(long seed) {
    startJob(seed);
    resetTime("versions", null, RESET_TIME);
    resetTime("items", null, RESET_TIME);
    queue.runUntil((int) (38_000 - queue.getMillis()), () -> false);
    for (SimulatedSource.Entry<Item> entry : items.listEntries()) {
      long timestamp = entry.value().timestamp();
      if (entry.value().isChecked() && (timestamp < 33_000 || timestamp > 37_100)) {
        assertThat(listWindowLines(entry.value()))
            .allMatch(line -> expected.isPublished(line) == (timestamp < 33_000));
      }
    }
    assertThat(
            queue.runUntil(
                60_000, () -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED))
        .as(cluster::describeProgress)
        .isTrue();
    expected.checkCompleteness();
    assertThat(cluster.getLastRecord().errors()).isEmpty();
  }

  @Test
  void refusesAnUnknownPartitionAndATimeThatWouldRepeatResults() {
    startJob(1);
    assertThatThrownBy(() -> resetTime("items", 99, null)).hasMessageContaining("partition=99");
    assertThatThrownBy(() -> resetTime("items", null, WRONG_TIME - 1))
        .hasMessageContaining("has emitted its results");
  }

  @Test
  void countsNoRefusedRepairAsALostWorker() {
    startJob(1);
    for (int count = 0; count < 3; count++) {
      queue.runUntil(2_000, () -> false);
      assertThatThrownBy(() -> resetTime("items", 99, null)).hasMessageContaining("partition=99");
    }
    queue.runUntil(2_000, () -> false);

    var view =
        cluster.callLeader(leader -> CompletableFuture.completedFuture(leader.getJob("job")));
    assertThat(queue.runUntil(1_000, view::isDone)).isTrue();
    assertThat(((JobView) ((Optional<?>) view.join()).orElseThrow()).stallCause()).isNull();
  }

  private void startJob(long seed) {
    queue = new EventQueue(seed);
    expected = new ExpectedOutput(queue, "sink");
    cluster =
        new SimulatedCluster(
            queue, directory, (_, commits, _) -> createJob(commits, seed % 2 == 0));
    queue.runUntil(600, () -> false);
    var submission = cluster.callLeader(leader -> leader.submitJob(RescueScenario.createSpec(3)));
    assertThat(queue.runUntil(60_000, () -> submission.isDone() && queue.getMillis() > RESET_TIME))
        .isTrue();
  }

  private void resetTime(String sourceId, Integer partition, Long timeMillis) {
    var repair = new Repair(0, Repair.Action.RESET_TIME, sourceId, partition, null, timeMillis);
    CompletableFuture<?> result = cluster.callLeader(leader -> leader.repairJob("job", repair));
    assertThat(queue.runUntil(120_000, result::isDone)).as(cluster::describeProgress).isTrue();
    result.join();
    queue.runUntil(2_000, () -> false);
  }

  private CheckedJob createJob(CommitHistory commits, boolean broadcast) {
    items = createSource(commits, WRONG_TIME);
    SimulatedSource<Item> versions = createSource(commits, WRONG_TIME - 1);
    for (SimulatedSource.Entry<Item> entry : items.listEntries()) {
      Item item = entry.value();
      if (item.isChecked()) {
        listWindowLines(item).forEach(line -> expected.addLine(line, line, 0));
        String line = item.id() + "/joined/" + (item.timestamp() > RESET_TIME);
        expected.addLine(line, line, 0);
      }
    }
    var sink = new SimulatedSink(queue, commits, expected, () -> {});
    return new CheckedJob() {
      @Override
      public void buildGraph(Graph graph, Parameters parameters) {
        DataStream<Item> checked = readChecked(graph, "items", items);
        KeyedStream<Long, Item> left = checked.keyBy(Long.class, item -> item.id() % 2);
        KeyedStream<Long, Item> right =
            readChecked(graph, "versions", versions)
                .filter(item -> item.timestamp() == WRONG_TIME - 1)
                .keyBy(Long.class, item -> item.id() % 2);
        TemporalJoinFunction<Item, Item, String> function =
            (item, version, output) -> output.emit(item.id() + "/joined/" + (version != null));
        DataStream<String> lines =
            broadcast
                ? left.joinBroadcast("join", right, String.class, function)
                : left.joinTemporal("join", right, String.class, function);
        for (int index = 0; index < WINDOWS.size(); index++) {
          lines = lines.union(listWindows(checked, index));
        }
        lines.writeTo("sink", sink);
      }
    };
  }

  private SimulatedSource<Item> createSource(CommitHistory commits, long wrongTime) {
    var nextId = new AtomicLong();
    return new SimulatedSource<>(
        queue,
        commits,
        Item.class,
        1000,
        45_000,
        time ->
            new Item(nextId.getAndIncrement(), time > 4_000 && time < 7_000 ? wrongTime : time));
  }

  private static DataStream<Item> readChecked(
      Graph graph, String id, SimulatedSource<Item> source) {
    SourceStream<Item> stream =
        graph.readFrom(
            id,
            source,
            EventTime.withBoundedDisorder(Item::timestamp, Duration.ofMillis(100))
                .withoutJumpConfirmation());
    stream.getRejects().discard();
    return stream.filter(Item::isChecked);
  }

  private static DataStream<String> listWindows(DataStream<Item> stream, int index) {
    return stream
        .keyBy(Long.class, Item::id)
        .window(WINDOWS.get(index))
        .aggregate(Aggregation.count())
        .process(
            "window" + index,
            String.class,
            (window, _, context) ->
                context.emit("w" + context.getKey() + "/" + index + "/" + window.start()));
  }

  private static List<String> listWindowLines(Item item) {
    long start = item.timestamp() / 1000 * 1000;
    String key = "w" + item.id();
    return List.of(
        key + "/0/" + start,
        key + "/1/" + start,
        key + "/1/" + (start - 1000),
        key + "/2/" + item.timestamp());
  }
}
