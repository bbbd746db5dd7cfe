package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.net.Network;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Updates a job that fails at a rejected record. That usually precedes the requested checkpoint
 * with empty channels, without which a rescale must be refused.
 */
@Tag("simulation")
final class JobRepairTest {
  private static final String REJECTS_PARAMETER = "rejects";
  private static final long WINDOW_MILLIS = 3_600_000;
  private static final long LATE_ID = 1000;

  record Item(long id, long timestamp, String padding) {}

  private static final class LateRecordJob extends CheckedJob {
    private final SimulatedSource<Item> source;
    private final SimulatedSink sink;
    private final SimulatedSink countSink;
    private final SimulatedSink rejectSink;
    private final ExpectedOutput expectedRejects;

    LateRecordJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults) {
      var nextId = new AtomicLong();
      source =
          new SimulatedSource<>(
              queue,
              commits,
              Item.class,
              2000,
              4000,
              logTime -> {
                long id = nextId.getAndIncrement();
                return new Item(id, id == LATE_ID ? 0 : logTime, "x".repeat(2000));
              });
      var expected = new ExpectedOutput(queue, "sink");
      source.listEntries().stream()
          .filter(entry -> entry.value().id() != LATE_ID)
          .forEach(
              entry ->
                  expected.addLine(
                      formatItem(entry.value()),
                      entry.partition() + "/" + getKey(entry.value()),
                      entry.offset()));
      outputs.add(expected);
      sink = new SimulatedSink(queue, commits, expected, faults);
      var expectedCounts = new ExpectedOutput(queue, "counts");
      source.listEntries().stream()
          .map(entry -> entry.value())
          .filter(item -> item.id() != LATE_ID)
          .collect(
              Collectors.groupingBy(
                  item -> getParity(item) + "/" + item.timestamp() / WINDOW_MILLIS,
                  Collectors.counting()))
          .forEach((window, count) -> expectedCounts.addLine(window + "/" + count, window, 0));
      outputs.add(expectedCounts);
      countSink = new SimulatedSink(queue, commits, expectedCounts, faults);
      expectedRejects = new ExpectedOutput(queue, "rejects");
      expectedRejects.addLine("late/", "late", 0);
      rejectSink = new SimulatedSink(queue, commits, expectedRejects, faults);
    }

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      SourceStream<Item> items =
          graph.readFrom(
              "source0",
              source,
              EventTime.withinLogTime(Item::timestamp, Duration.ZERO, Duration.ZERO));
      // The added sink precedes the other vertices and edges, and so changes their indexes.
      switch (parameters.getString(REJECTS_PARAMETER, "")) {
        case "discard" -> items.getRejects().discard();
        case "sink" ->
            items.getRejects().map(String.class, _ -> "late/").writeTo("rejects", rejectSink);
        default -> {}
      }
      items
          .keyBy(Long.class, LateRecordJob::getParity)
          .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
          .aggregate(Aggregation.count())
          .<String>process(
              "count",
              String.class,
              (window, count, context) ->
                  context.emit(
                      context.getKey() + "/" + window.start() / WINDOW_MILLIS + "/" + count))
          .writeTo("counts", countSink);
      items
          .keyBy(Long.class, LateRecordJob::getKey)
          .process("format", String.class, (item, context) -> context.emit(formatItem(item)))
          .writeTo("sink", sink);
    }

    private static long getKey(Item item) {
      return item.id() % 16;
    }

    /** With two keys, checkpoints hold the combiner's accumulators. */
    private static long getParity(Item item) {
      return item.id() % 2;
    }

    private static String formatItem(Item item) {
      return getKey(item) + "/" + item.id();
    }
  }

  private static int repairCount;

  private final Set<Long> alignedCheckpointIds = new HashSet<>();
  private EventQueue queue;
  private SimulatedCluster cluster;

  @AfterAll
  static void checkRepairCoverage() {
    assertThat(repairCount)
        .as("runs that refused the rescale and accepted the repair")
        .isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 11, 25})
  void acceptsAStatelessOperatorAndRescalesOnlyIfAligned(long seed, @TempDir Path directory) {
    repairJob(seed, directory, "discard");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 11, 25})
  void acceptsASinkAndRescalesOnlyIfAligned(long seed, @TempDir Path directory) {
    repairJob(seed, directory, "sink");
    ((LateRecordJob) cluster.job).expectedRejects.checkCompleteness();
  }

  private void repairJob(long seed, Path directory, String rejects) {
    queue = new EventQueue(seed);
    cluster = new SimulatedCluster(queue, directory, LateRecordJob::new);
    cluster.expectedErrors.add("input record is late");
    queue.runUntil(600, () -> false);
    var _ =
        cluster.callLeader(
            leader -> leader.submitJob(new JobSpec("", 0, "job", "", Map.of(), List.of(), 3)));
    waitUntil(() -> cluster.getLastRecord() != null && cluster.getLastRecord().errors().size() > 1);
    assertThat(cluster.getLastRecord().errors().getLast().error().message())
        .contains("getRejects() to a sink");

    SimulatedCluster.COORDINATOR_IDS.forEach(
        id -> cluster.nodes.get(id).messageListener = this::recordAlignedProposal);
    CompletableFuture<?> rescale = updateJob(rejects, 4);
    if (rescale.state() == Future.State.SUCCESS) {
      Deployment rescaled = cluster.getLastRecord().deployment();
      assertThat(alignedCheckpointIds)
          .as("aligned checkpoints")
          .contains(rescaled.base().checkpointId());
      assertThat(rescaled.job().parallelism()).isEqualTo(4);
    } else {
      assertThat(rescale.exceptionNow()).hasMessageContaining("is failing");
      assertThat(cluster.getLastRecord().deployment().job().parallelism()).isEqualTo(3);
      assertThat(updateJob(rejects, 3)).isCompleted();
      repairCount++;
    }
    waitUntil(() -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
    cluster.job.checkCompleteness();
  }

  private void recordAlignedProposal(byte[] message) {
    if (message[0] == Network.COORDINATOR_PROTOCOL
        && ControlMessage.decodeMessage(message) instanceof ControlMessage.Proposal(var proposal)
        && proposal.aligned() != null) {
      alignedCheckpointIds.add(proposal.aligned().checkpointId());
    }
  }

  private CompletableFuture<?> updateJob(String rejects, int parallelism) {
    CompletableFuture<?> update =
        cluster.callLeader(
            leader ->
                leader.updateJob(
                    "job",
                    spec ->
                        new JobSpec(
                            spec.id(),
                            spec.sequence(),
                            spec.name(),
                            "",
                            Map.of(REJECTS_PARAMETER, rejects),
                            List.of(),
                            parallelism)));
    waitUntil(update::isDone);
    return update;
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(queue.runUntil(600_000, condition)).as(cluster::describeProgress).isTrue();
  }
}
