package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Windows;
import io.weir.api.connector.StartPosition;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.update.RewindResult;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.StoreLayout;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Starts and rewinds a job with a join, a window and two regions. */
@Tag("simulation")
final class JobRewindTest {
  private static final long WINDOW_MILLIS = 2000;
  private static final Map<String, String> DROP_STATE =
      Map.of(RuntimeParameters.ALLOW_DROPPED_STATE, "count,join");

  record WindowCount(long start, long count) {}

  @TempDir Path directory;
  private UpdateScenario scenario;
  private final Map<String, String> parameters =
      new HashMap<>(Map.of(UpdateScenario.REGION_PARAMETER, "copies"));
  private final List<Item> items = new ArrayList<>();
  private final List<Integer> expectedIds = new ArrayList<>();
  private final List<WindowCount> expectedCounts = new ArrayList<>();

  @SeededTest(seedCount = 4)
  void startsAllRegionsAtOneResolutionOfTheLatestOffsets(long seed) {
    createScenario(seed);
    appendItems(9);
    scenario.readings.startPosition = StartPosition.latest();
    scenario.versions.startPosition = StartPosition.latest();
    scenario.readings.resolutionListener =
        () -> items.add(scenario.readings.appendItem(items.size() % 2));
    scenario.failingRegionName = seed % 2 == 0 ? "" : "main";
    scenario.cluster.expectedErrors.add("injected failure at the start");

    scenario.submitJob(parameters);
    appendItems(4);
    assertThat(updateJob(Map.of())).isCompleted();
    scenario.failingRegionName = "";
    appendItems(16);

    expectOutputFrom(9);
    checkOutput();
  }

  @SeededTest(seedCount = 6)
  void repeatsTheOutputFromATimeWithWholeWindows(long seed) {
    startJob(seed);
    int startIndex = 1 + scenario.queue.random.nextInt(10);
    assertThat(rewindJob(startIndex, Map.of(), false).exceptionNow())
        .hasMessageContaining("--allow-dropped-state=count,join");
    RewindResult preview = previewRewind(startIndex, Map.of());
    assertThat(preview.refusal()).contains("--allow-dropped-state=count,join");
    assertThat(previewRewind(startIndex, DROP_STATE).refusal()).isNull();
    assertThat(String.join("\n", preview.planned().notices()))
        .contains(
            (items.size() - startIndex) + " offsets before the end of its 2 partitions",
            "source versions reads each partition from its earliest offset",
            "sinks=[copies, counts]",
            "operators=[count, join] lose");
    checkOutput();
    // This item waits in the join, and is not published before the rewind.
    items.add(scenario.readings.appendItem(0));
    scenario.advanceClock(500);
    if (seed % 2 == 0) {
      assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    }
    expectedCounts.clear();
    expectedCounts.addAll(readCounts());

    assertThat(rewindJob(startIndex, DROP_STATE, false)).isCompleted();
    appendItems(8);

    expectOutputFrom(startIndex);
    checkOutput();
  }

  /** With an odd seed, the other region commits after the rewind. */
  @SeededTest(seedCount = 4)
  void keepsARewindThroughAnUpdateOfAFailingRegion(long seed) {
    startJob(seed);
    scenario.cluster.expectedErrors.add("injected failure at the start");
    scenario.failingRegionName = "main";
    scenario.pausedRegionName = seed % 2 == 0 ? UpdateScenario.REGION_NAME : "";
    assertThat(rewindJob(5, DROP_STATE, false)).isCompleted();
    scenario.advanceClock(3000);

    assertThat(updateJob(Map.of())).isCompleted();
    scenario.failingRegionName = "";
    scenario.pausedRegionName = "";
    appendItems(8);

    expectOutputFrom(5);
    checkOutput();
  }

  @SeededTest(seedCount = 2)
  void refusesToPassUnreadRecordsWithoutTheOption(long seed) {
    startJob(seed);
    scenario.pausedRegionName = "main";
    int readCount = items.size();
    appendItems(6);
    items.subList(readCount, items.size()).forEach(item -> expectedIds.add(item.id()));

    assertThat(previewRewind(readCount + 3, DROP_STATE).refusal()).contains("readings:forward");
    assertThat(rewindJob(readCount + 3, DROP_STATE, false).exceptionNow())
        .hasMessageContaining("--allow-partial-results=readings:forward");
    checkOutput();
    var overrides = new HashMap<>(DROP_STATE);
    overrides.put(RuntimeParameters.ALLOW_PARTIAL_RESULTS, "readings:forward");
    assertThat(rewindJob(readCount + 3, overrides, false)).isCompleted();
    scenario.pausedRegionName = "";
    appendItems(12);

    expectOutputFrom(readCount + 3);
    checkOutput();
  }

  @SeededTest(seedCount = 2)
  void predictsThatAStoppedJobWouldPassUnreadRecords(long seed) {
    startJob(seed);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    int readCount = items.size();
    appendItems(6);

    assertThat(previewRewind(readCount, DROP_STATE).refusal()).isNull();
    assertThat(previewRewind(readCount + 3, DROP_STATE).refusal()).contains("readings:forward");
  }

  @SeededTest(seedCount = 2)
  void refusesTheEarliestOffsetsOnceRetentionHasRemovedUnreadRecords(long seed) {
    startJob(seed);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    scenario.readings.expireItems(0);
    assertThat(previewEarliestRewind().refusal()).isNull();

    appendItems(2);
    scenario.readings.expireItems(0);

    assertThat(previewEarliestRewind().refusal()).contains("readings:forward");
  }

  @SeededTest(seedCount = 4)
  void refusesToPassTheRecordsThatTheSourceHoldsAtATimeJump(long seed) {
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, builder) -> {
              var time = EventTime.withBoundedDisorder(Item::timestamp, Duration.ZERO);
              DataStream<Item> readings = builder.readLog("readings", self.readings, time);
              builder.writeRows(readings, "copies", Item.class);
              builder.writeRows(builder.joinItems(readings, seed % 2 == 0), "joined", Item.class);
            });
    scenario.submitJob(parameters);
    appendItems(40);
    scenario.readings.clockOffsetMillis = 3_600_000;
    items.add(scenario.appendReading(0));
    if (seed >= 2) {
      assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    }
    var overrides = Map.of(RuntimeParameters.ALLOW_DROPPED_STATE, "join");
    assertThat(scenario.readColumn("copies", "id")).hasSize(40);

    assertThat(previewRewind(40, overrides).refusal()).isNull();
    assertThat(rewindJob(41, overrides, false).exceptionNow())
        .hasMessageContaining("readings:forward");
  }

  /** The standby of the small region has prepared the plan that the rewind replaces. */
  @SeededTest(seedCount = 6)
  void keepsARewindThroughTheFailoverToAStandby(long seed) {
    if (seed % 2 == 0) {
      parameters.put(RuntimeParameters.CHECKPOINT_LOG, SimulatedLogTransport.NAME);
    }
    createScenario(seed);
    IntStream.range(0, 6).forEach(_ -> scenario.cluster.addWorker());
    scenario.advanceClock(600);
    runJob();
    assertThat(getSideRegion().standbys()).isNotEmpty();

    assertThat(rewindJob(items.size() - 5, DROP_STATE, false)).isCompleted();
    expectedCounts.clear();
    expectedCounts.addAll(readCounts());
    int startIndex = items.size() - 5;
    scenario.advanceClock(seed < 3 ? 0 : 3000);
    scenario.cluster.restartNode(
        getSideRegion().record().deployment().placement().workers().getFirst().id(), 5000);
    appendItems(16);

    expectOutputFrom(startIndex);
    checkOutput();
  }

  @SeededTest(seedCount = 2)
  void refusesARewindWithAPendingRepair(long seed) {
    startJob(seed);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    var repair = new Repair(0, Repair.Action.SET_POSITION, "versions", 0, 1L, null);
    assertThat(scenario.callLeader(leader -> leader.repairJob("job", repair))).isCompleted();

    assertThat(rewindJob(5, DROP_STATE, true).exceptionNow())
        .hasMessageContaining("pending repair");
    assertThat(rewindJob(5, DROP_STATE, false).exceptionNow())
        .hasMessageContaining("pending repair");
    assertThat(updateJob(Map.of())).isCompleted();
    scenario.advanceClock(3000);
    assertThat(rewindJob(5, DROP_STATE, false)).isCompleted();
    appendItems(8);

    expectOutputFrom(5);
    checkOutput();
  }

  @SeededTest(seedCount = 2)
  void predictsTheRefusalsOfAJobThatFailsAtItsStart(long seed) throws IOException {
    startJob(seed);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    int readCount = items.size();
    appendItems(6);
    scenario.cluster.expectedErrors.add("injected failure at the start");
    scenario.failingRegionName = "main";
    assertThat(updateJob(Map.of())).isCompleted();
    scenario.advanceClock(1000);
    assertThat(previewRewind(readCount, DROP_STATE).refusal()).isNull();
    assertThat(previewRewind(readCount + 3, DROP_STATE).refusal()).contains("readings:forward");

    var repair = new Repair(0, Repair.Action.SET_POSITION, "versions", 0, 1L, null);
    assertThat(scenario.callLeader(leader -> leader.repairJob("job", repair))).isCompleted();
    for (boolean dryRun : List.of(true, false)) {
      assertThat(rewindJob(5, DROP_STATE, dryRun).exceptionNow())
          .hasMessageContaining("pending repair");
    }
    scenario.advanceClock(1000);
    String regionId = getSideRegion().record().getRegionId();
    assertThat(StoreLayout.listPins(scenario.cluster.store, regionId)).isEmpty();
  }

  @SeededTest(seedCount = 4)
  void rewindsAJobThatHasNotCommittedSinceItsSavepoint(long seed) {
    startJob(seed);
    var savepoint = new MemoryStore(() -> {});
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    assertThat(scenario.callLeader(leader -> leader.createSavepoint("job", savepoint)))
        .isCompleted();
    assertThat(scenario.callLeader(leader -> leader.cancelJob("job", true))).isCompleted();
    scenario.advanceClock(1000);
    scenario.cluster.expectedErrors.add("injected failure at the start");
    scenario.failingRegionName = seed % 2 == 0 ? "main" : UpdateScenario.REGION_NAME;
    var spec = new JobSpec("", 0, "job", "", parameters, List.of(), 2);
    assertThat(scenario.callLeader(leader -> leader.restoreJob(spec, savepoint, null)))
        .isCompleted();
    scenario.advanceClock(1000);

    assertThat(rewindJob(5, DROP_STATE, false)).isCompleted();
    scenario.advanceClock(1000);
    assertThat(
            scenario
                .callLeader(leader -> leader.createSavepoint("job", new MemoryStore(() -> {})))
                .exceptionNow())
        .isInstanceOf(RefusalException.class);
    scenario.failingRegionName = "";
    appendItems(8);

    expectOutputFrom(5);
    checkOutput();
  }

  @SeededTest(seedCount = 2)
  void refusesAWindowThatIsAddedBeforeTheFirstCheckpointOfAStart(long seed) {
    parameters.put("counts", "false");
    parameters.remove(UpdateScenario.REGION_PARAMETER);
    createScenario(seed);
    appendItems(9);
    scenario.readings.startPosition = StartPosition.latest();
    scenario.failingRegionName = "main";
    scenario.cluster.expectedErrors.add("injected failure at the start");
    scenario.submitJob(parameters);
    appendItems(1);

    assertThat(updateJob(Map.of("counts", "true")).exceptionNow())
        .hasMessageContaining("--allow-partial-results=count");
    assertThat(
            updateJob(Map.of("counts", "true", RuntimeParameters.ALLOW_PARTIAL_RESULTS, "count")))
        .isCompleted();
  }

  @SeededTest(seedCount = 2)
  void refusesAJoinThatTakesVersionsFromAStartBeforeItsFirstCheckpoint(long seed) {
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, builder) -> {
              builder.writeRows(builder.getReadings(), "copies", Item.class);
              if (builder.isEnabled("joins")) {
                builder.writeRows(
                    builder
                        .readLog("lookups", self.versions)
                        .keyBy(Integer.class, Item::id)
                        .<Item, Item>joinTemporal(
                            "join",
                            builder.getReadings().keyBy(Integer.class, Item::id),
                            Item.class,
                            (item, _, output) -> output.emit(item)),
                    "joined",
                    Item.class);
              }
            });
    parameters.clear();
    scenario.submitJob(parameters);
    appendItems(8);
    scenario.cluster.expectedErrors.add("injected failure at the start");
    scenario.failingRegionName = "main";
    assertThat(rewindJob(5, Map.of(), false)).isCompleted();
    scenario.advanceClock(3000);

    assertThat(updateJob(Map.of("joins", "true")).exceptionNow())
        .hasMessageContaining("--allow-partial-results=join:versions");
  }

  /** The job fails in a backlog, so its last checkpoint can have records in its channels. */
  @SeededTest(seedCount = 6)
  void losesNoRecordInFlightAtARewindToTheCommittedOffset(long seed) {
    int itemCount = 40_000;
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, builder) -> {
              int failingId = builder.isEnabled("fails") ? itemCount * 3 / 4 : -1;
              builder.writeRows(
                  builder
                      .getReadings()
                      .keyBy(Integer.class, Item::id)
                      .<Item>process(
                          "pass",
                          Item.class,
                          (item, context) -> {
                            if (item.id() == failingId) {
                              throw new IllegalStateException("injected failure");
                            }
                            context.emit(item);
                          }),
                  "copies",
                  Item.class);
            });
    parameters.clear();
    for (int index = 0; index < itemCount; index++) {
      scenario.readings.clockOffsetMillis++;
      items.add(scenario.readings.appendItem(0));
    }
    scenario.submitJob(Map.of("fails", "true"));
    scenario.advanceClock(10_000);

    String predictedRefusal = previewRewind((int) scenario.acknowledgedOffset, Map.of()).refusal();
    CompletableFuture<?> rewind = rewindJob((int) scenario.acknowledgedOffset, Map.of(), false);
    assertThat(predictedRefusal != null).isEqualTo(rewind.isCompletedExceptionally());
    if (rewind.isCompletedExceptionally()) {
      assertThat(rewind.exceptionNow()).hasMessage(predictedRefusal);
      assertThat(rewind.exceptionNow()).hasMessageContaining("readings:in-flight");
      assertThat(updateJob(Map.of())).isCompleted();
    }

    scenario.advanceClock(20_000);
    assertThat(new TreeSet<>(scenario.readColumn("copies", "id")).size()).isEqualTo(itemCount);
  }

  @SeededTest(seedCount = 2)
  void keepsTheRestartBackoffOfAFailingJobInAPreview(long seed) {
    startJob(seed);
    scenario.cluster.expectedErrors.add("injected failure at the start");
    scenario.failingRegionName = "main";
    assertThat(updateJob(Map.of())).isCompleted();
    int firstAttempt = scenario.cluster.getLastRecord().deployment().attempt();
    scenario.waitUntil(
        () -> scenario.cluster.getLastRecord().deployment().attempt() >= firstAttempt + 5);
    // The backoff after this attempt's failure exceeds the remaining duration of the test.
    scenario.advanceClock(1000);
    int failedAttempt = scenario.cluster.getLastRecord().deployment().attempt();

    assertThat(previewRewind(5, DROP_STATE).refusal()).isNull();
    scenario.advanceClock(1000);

    assertThat(scenario.cluster.getLastRecord().deployment().attempt()).isEqualTo(failedAttempt);
  }

  private JobView getSideRegion() {
    var job =
        (Optional<?>)
            scenario
                .callLeader(leader -> CompletableFuture.completedFuture(leader.getJob("job")))
                .join();
    return ((JobView) job.orElseThrow()).regions().getLast();
  }

  private void createScenario(long seed) {
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, builder) -> {
              DataStream<Item> joined = builder.joinReadings(seed % 3 == 0);
              builder.writeRows(joined, "copies", Item.class);
              if (builder.parameters.getString("counts", "true").equals("false")) {
                return;
              }
              builder.writeRows(
                  joined
                      .keyBy(Integer.class, _ -> 0)
                      .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
                      .aggregate(Aggregation.count())
                      .<WindowCount>process(
                          "count",
                          WindowCount.class,
                          (window, count, context) ->
                              context.emit(new WindowCount(window.start(), count))),
                  "counts",
                  WindowCount.class);
            });
  }

  private void startJob(long seed) {
    createScenario(seed);
    runJob();
  }

  private void runJob() {
    scenario.submitJob(parameters);
    appendItems(24);
    expectOutputFrom(0);
    checkOutput();
  }

  /** Appends to the two partitions in turn, and then releases the items from the join. */
  private void appendItems(int itemCount) {
    for (int index = 0; index < itemCount; index++) {
      items.add(scenario.appendReading(items.size() % 2));
    }
    scenario.releaseAllReadings();
  }

  /** Adds the items from {@code startIndex}, and the closed windows that have no earlier one. */
  private void expectOutputFrom(int startIndex) {
    items.stream().skip(startIndex).forEach(item -> expectedIds.add(item.id()));
    long skippedTime = startIndex == 0 ? -1 : items.get(startIndex - 1).timestamp();
    long watermark = items.get(items.size() - 2).timestamp();
    items.stream()
        .collect(
            Collectors.groupingBy(
                item -> item.timestamp() / WINDOW_MILLIS * WINDOW_MILLIS,
                TreeMap::new,
                Collectors.counting()))
        .forEach(
            (start, count) -> {
              if (start > skippedTime && start + WINDOW_MILLIS <= watermark) {
                expectedCounts.add(new WindowCount(start, count));
              }
            });
  }

  private void checkOutput() {
    scenario.waitUntil(
        () ->
            scenario.readColumn("copies", "id").size() >= expectedIds.size()
                && readCounts().size() >= expectedCounts.size());
    scenario.advanceClock(1000);
    assertThat(scenario.readColumn("copies", "id"))
        .containsExactlyInAnyOrderElementsOf(expectedIds);
    assertThat(readCounts()).isNotEmpty().containsExactlyInAnyOrderElementsOf(expectedCounts);
  }

  private List<WindowCount> readCounts() {
    return scenario.readRows("counts").stream()
        .map(
            row ->
                new WindowCount(Long.parseLong(row.get("start")), Long.parseLong(row.get("count"))))
        .toList();
  }

  private CompletableFuture<?> updateJob(Map<String, String> overrides) {
    return scenario.updateJob(addParameters(overrides));
  }

  private RewindResult previewRewind(int startIndex, Map<String, String> overrides) {
    return (RewindResult) ((Optional<?>) rewindJob(startIndex, overrides, true).join()).get();
  }

  private RewindResult previewEarliestRewind() {
    CompletableFuture<?> result =
        scenario.callLeader(
            leader ->
                leader.rewindJob(
                    "job",
                    spec -> spec.withParameters(addParameters(DROP_STATE)),
                    StartPosition.earliest(),
                    true));
    return (RewindResult) ((Optional<?>) result.join()).get();
  }

  private CompletableFuture<?> rewindJob(
      int startIndex, Map<String, String> overrides, boolean dryRun) {
    long startMillis =
        startIndex == items.size()
            ? items.getLast().timestamp() + 1
            : items.get(startIndex).timestamp();
    var position = StartPosition.atTime(Instant.ofEpochMilli(startMillis));
    return scenario.callLeader(
        leader ->
            leader.rewindJob(
                "job", spec -> spec.withParameters(addParameters(overrides)), position, dryRun));
  }

  private Map<String, String> addParameters(Map<String, String> overrides) {
    var merged = new HashMap<>(parameters);
    merged.putAll(overrides);
    return merged;
  }
}
