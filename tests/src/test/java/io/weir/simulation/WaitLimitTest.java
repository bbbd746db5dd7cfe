package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Windows;
import io.weir.coordinator.job.JobView;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fills the buffers of waiting records under a small {@code weir.max-waiting-bytes}. */
@Tag("simulation")
final class WaitLimitTest {
  private static final int MAX_BYTES = 512 * 1024;

  /** A task takes one more frame at its limit. */
  private static final int FRAME_BYTES = 16 * 1024;

  /** Their records are several times the limit. */
  private static final int ITEM_COUNT = 16_000;

  private static final int ITEMS_PER_MILLISECOND = 4;
  private static final String PAUSED = "The partitions that lead are paused";
  private static final String STOPPED = "stops at the value";
  private static final String PUBLISHED_ROWS = "the published rows";

  @TempDir Path directory;
  private UpdateScenario scenario;
  private long peakBytes;

  @SeededTest(seedCount = 3)
  void pausesThePartitionThatLeadsASilentOneInASorter(long seed) {
    submitJob(seed, (_, graph) -> countAsVersions(graph, graph.getReadings()));
    appendItems(scenario.readings, 0);

    checkWait("count", PAUSED);
    releaseReadings(0);
    checkIds(ITEM_COUNT);
  }

  @SeededTest(seedCount = 2)
  void letsSeveralPartitionsCatchUpWithOneThatLeadsThem(long seed) {
    submitJob(
        seed,
        (logs, graph) ->
            countAsVersions(
                graph, graph.getReadings().union(graph.readLog("leading", logs.versions))));
    scenario.versions.clockOffsetMillis = 1_000_000;
    appendItems(scenario.versions, 0);
    checkWait("count", PAUSED);

    scenario.readings.reachable = false;
    appendItems(scenario.readings, 0, 1);
    scenario.readings.reachable = true;
    releaseReadings(0);

    waitForRows(2 * ITEM_COUNT);
    assertThat(scenario.readColumn("counts", "id").stream().filter(id -> id % 2 == 0)).isSorted();
  }

  @SeededTest(seedCount = 2)
  void pausesThePartitionThatLeadsASilentOneInASelfJoin(long seed) {
    submitJob(seed, (logs, graph) -> joinOwnWindows(logs, graph, Duration.ZERO));
    appendItems(scenario.readings, 0);

    checkWait("join", PAUSED);
    releaseReadings(1000);
    checkIds(ITEM_COUNT);
  }

  @SeededTest(seedCount = 2)
  void pausesTheSourceOfAReorderBufferBehindAWaitingRecord(long seed) {
    submitJob(
        seed,
        (_, graph) -> {
          DataStream<Item> readings = graph.getReadings();
          graph.writeRows(
              graph
                  .joinItems(readings.filter(item -> item.id() == 0), false)
                  .union(readings.filter(item -> item.id() > 0))
                  .keyBy(Integer.class, _ -> 0)
                  .reduce("latest", (_, next) -> next),
              "counts",
              Item.class);
        });
    appendItems(scenario.readings, 0);

    checkWait("latest", PAUSED);
    releaseReadings(0);
    scenario.releaseAllReadings();
    checkIds(ITEM_COUNT);
  }

  @SeededTest(seedCount = 2)
  void stopsASelfJoinWhoseLatenessFillsItUntilTheLimitIsRaised(long seed) {
    submitJob(seed, (logs, graph) -> joinOwnWindows(logs, graph, Duration.ofMinutes(10)));
    appendItems(scenario.readings, 0, 1);
    releaseReadings(601_000);

    checkWait("join", STOPPED);
    assertThat(scenario.updateJob(Map.of())).isCompleted();
    waitForRows(2 * ITEM_COUNT);
    assertThat(scenario.readColumn("counts", "id")).hasSize(2 * ITEM_COUNT).doesNotHaveDuplicates();
  }

  /** The burst takes two thirds of the limit, and the leading source half. */
  @Test
  @ExpectedFailure(value = "wait-limit-blocks-progress", message = PUBLISHED_ROWS)
  void acceptsABurstBesideThePausedRecordsOfALeadingSource() {
    int burstCount = 5000;
    submitJob(
        0,
        (logs, graph) ->
            countAsVersions(
                graph,
                graph
                    .getReadings()
                    .keyBy(Integer.class, _ -> 0)
                    .window(Windows.tumbling(Duration.ofMillis(100)))
                    .reduce((first, _) -> first)
                    .<Item>process(
                        "burst",
                        Item.class,
                        (_, item, context) ->
                            IntStream.range(0, burstCount).forEach(_ -> context.emit(item)))
                    .union(graph.readLog("leading", logs.versions))));
    scenario.versions.clockOffsetMillis = 1_000_000;
    appendItems(scenario.versions, 0);
    checkWait("count", PAUSED);

    scenario.appendReading(0);
    releaseReadings(1000);
    scenario.advanceClock(20_000);

    assertThat(scenario.readRows("counts").size())
        .as(PUBLISHED_ROWS)
        .isGreaterThanOrEqualTo(burstCount);
  }

  @Test
  @ExpectedFailure(value = "wait-limit-blocks-progress", message = PUBLISHED_ROWS)
  void continuesAfterRestartsDuringAPause() {
    submitJob(3, (_, graph) -> countAsVersions(graph, graph.getReadings()));
    appendItems(scenario.readings, 0);
    checkWait("count", PAUSED);

    for (int index = 0; index < 8; index++) {
      scenario.cluster.workerIds.forEach(id -> scenario.cluster.restartNode(id, 100));
      scenario.advanceClock(10_000);
    }
    releaseReadings(0);
    scenario.advanceClock(30_000);

    assertThat(scenario.readRows("counts").size())
        .as(PUBLISHED_ROWS)
        .isGreaterThanOrEqualTo(ITEM_COUNT);
  }

  @SeededTest(seedCount = 24)
  void finishesARandomGraphUnderFaults(long seed) {
    new Simulation(seed, directory, RandomJob::createWithDerivedVersions).runWithSmallWaitLimit();
  }

  private void submitJob(long seed, BiConsumer<UpdateScenario, UpdateScenario.Builder> operators) {
    scenario = new UpdateScenario(seed, directory, operators);
    scenario.submitJob(Map.of(RuntimeParameters.MAX_WAITING_BYTES, Integer.toString(MAX_BYTES)));
  }

  private void appendItems(ScriptedLog log, int... partitions) {
    for (int index = 1; index <= ITEM_COUNT; index++) {
      for (int partition : partitions) {
        log.appendItem(partition);
      }
      if (index % ITEMS_PER_MILLISECOND == 0) {
        scenario.advanceClock(1);
      }
    }
  }

  private void releaseReadings(long leadMillis) {
    scenario.readings.clockOffsetMillis = leadMillis;
    scenario.appendReading(0);
    scenario.appendReading(1);
  }

  /** Checks the cause, the bound, and that checkpoints still commit. */
  private void checkWait(String operatorName, String expectedState) {
    scenario.waitUntil(() -> Objects.toString(fetchView().stallCause()).contains(expectedState));
    long checkpointId = fetchView().committedCheckpointId();
    scenario.advanceClock(5000);

    JobView view = fetchView();
    assertThat(view.stallCause())
        .startsWith("operator " + operatorName)
        .contains(expectedState, "weir.max-waiting-bytes=" + MAX_BYTES);
    assertThat(view.committedCheckpointId()).isGreaterThan(checkpointId);
    assertThat(peakBytes).isBetween(MAX_BYTES / 2L, (long) MAX_BYTES + FRAME_BYTES);
  }

  private void checkIds(int count) {
    waitForRows(count);
    assertThat(scenario.readColumn("counts", "id").stream().filter(id -> id < count).toList())
        .isEqualTo(IntStream.range(0, count).boxed().toList());
  }

  private void waitForRows(int count) {
    scenario.waitUntil(() -> scenario.readRows("counts").size() >= count);
  }

  private JobView fetchView() {
    var views = new ArrayList<JobView>();
    assertThat(
            scenario.callLeader(
                leader -> CompletableFuture.completedFuture(views.add(leader.getJob("job")))))
        .isCompleted();
    JobView view = views.getLast();
    view.reports().stream()
        .filter(Objects::nonNull)
        .flatMap(report -> report.tasks().stream())
        .mapToLong(AttemptReport.TaskReport::bufferedBytes)
        .forEach(byteCount -> peakBytes = Math.max(peakBytes, byteCount));
    return view;
  }

  private static void countAsVersions(UpdateScenario.Builder graph, DataStream<Item> items) {
    DataStream<Counted> counts = graph.countItems(items, "count");
    graph.writeRows(counts, "counts", Counted.class);
    items
        .filter(_ -> false)
        .keyBy(Integer.class, _ -> 0)
        .<Counted, Item>joinTemporal(
            "join", counts.keyBy(Integer.class, _ -> 0), Item.class, (_, _, _) -> {})
        .discard();
  }

  private static void joinOwnWindows(
      UpdateScenario logs, UpdateScenario.Builder graph, Duration lateness) {
    var readings =
        graph
            .readLog(
                "readings",
                logs.readings,
                EventTime.withBoundedDisorder(Item::timestamp, lateness).withoutJumpConfirmation())
            .keyBy(Integer.class, _ -> 0);
    DataStream<Long> counts =
        readings
            .window(Windows.tumbling(Duration.ofMillis(100)))
            .aggregate(Long.class, (_, _) -> 1L, Long::sum)
            .process("window", Long.class, (_, count, context) -> context.emit(count));
    graph.writeRows(
        readings.<Long, Item>joinTemporal(
            "join",
            counts.keyBy(Integer.class, _ -> 0),
            Item.class,
            (item, _, output) -> output.emit(item)),
        "counts",
        Item.class);
  }
}
