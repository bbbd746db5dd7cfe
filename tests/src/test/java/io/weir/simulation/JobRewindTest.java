package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.Windows;
import io.weir.api.connector.StartPosition;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Starts and rewinds a job with a join, a window and two regions. */
@Tag("simulation")
final class JobRewindTest {
  private static final long WINDOW_MILLIS = 2000;
  private static final Map<String, String> PARAMETERS =
      Map.of(UpdateScenario.REGION_PARAMETER, "copies");
  private static final Map<String, String> DROP_STATE =
      Map.of(RuntimeParameters.ALLOW_DROPPED_STATE, "count,join");

  record WindowCount(long start, long count) {}

  @TempDir Path directory;
  private UpdateScenario scenario;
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

    scenario.submitJob(PARAMETERS);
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
    var preview = (PlannedJob) ((Optional<?>) rewindJob(startIndex, Map.of(), true).join()).get();
    assertThat(String.join("\n", preview.notices()))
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

  private void createScenario(long seed) {
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, builder) -> {
              DataStream<Item> joined = builder.joinReadings(seed % 3 == 0);
              builder.writeRows(joined, "copies", Item.class);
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
    scenario.submitJob(PARAMETERS);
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

  private CompletableFuture<?> rewindJob(
      int startIndex, Map<String, String> overrides, boolean dryRun) {
    var position = StartPosition.atTime(Instant.ofEpochMilli(items.get(startIndex).timestamp()));
    return scenario.callLeader(
        leader ->
            leader.rewindJob(
                "job", spec -> spec.withParameters(addParameters(overrides)), position, dryRun));
  }

  private static Map<String, String> addParameters(Map<String, String> overrides) {
    var parameters = new HashMap<>(PARAMETERS);
    parameters.putAll(overrides);
    return parameters;
  }
}
