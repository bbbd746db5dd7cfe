package io.weir.simulation;

import static io.weir.protocol.job.RuntimeParameters.ALLOW_DROPPED_STATE;
import static io.weir.protocol.job.RuntimeParameters.ALLOW_PARTIAL_RESULTS;
import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Retention;
import io.weir.protocol.job.Savepoint;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Updates jobs while records wait in a temporal join and in the reorder buffers behind it. */
@Tag("simulation")
final class RetainedRecordsUpdateTest {
  record Widened(int price, int id, long count) {}

  @TempDir Path directory;

  @SeededTest(seedCount = 12)
  void keepsTheOrderOfWaitingRecordsWhenSinksMove(long seed) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) -> {
              DataStream<Item> joined = graph.joinReadings(seed % 2 == 0);
              graph.writeRows(joined, "joined", Item.class);
              graph.writeRows(graph.countItems(joined, "count1"), "first", Counted.class);
              graph.writeRows(graph.countItems(joined, "count2"), "second", Counted.class);
            });
    List<String> regions = List.of("", "first", "second", "first,second", "joined", "joined,first");
    scenario.submitJob(Map.of(REGION_PARAMETER, regions.get(1 + (int) (seed % 5))));
    for (int round = 0; round < 3; round++) {
      fillBuffers(scenario);
      String next = regions.get(scenario.queue.random.nextInt(regions.size()));
      assertThat(scenario.updateJob(Map.of(REGION_PARAMETER, next))).isCompleted();
    }
    scenario.appendReading(0);
    scenario.appendReading(1);
    scenario.releaseAllReadings();
    List.of("joined", "first", "second").forEach(scenario::checkReadings);
  }

  @SeededTest(seedCount = 3)
  void combinesTheStampsOfMergedPathsOnlyWhileNoRecordWaits(long seed) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) -> {
              DataStream<Item> joined = graph.joinReadings(false);
              DataStream<Item> merged =
                  joined
                      .filter(item -> item.id() % 2 == 0)
                      .union(graph.getReadings().filter(item -> item.id() % 2 == 1));
              graph.writeRows(joined, "joined", Item.class);
              graph.writeRows(graph.countItems(merged, "count1"), "first", Counted.class);
              graph.writeRows(graph.countItems(merged, "count2"), "second", Counted.class);
            });
    scenario.submitJob(Map.of(REGION_PARAMETER, "first,second"));
    IntStream.range(0, 4).forEach(_ -> scenario.appendReading(0));
    // The regions are parameters, and so count as code.
    assertThat(scenario.updateJob(Map.of()).exceptionNow())
        .hasMessageContaining("--allow-partial-results=join:code");
    Map<String, String> oneRegion = Map.of(ALLOW_PARTIAL_RESULTS, "join:code");
    assertThat(scenario.updateJob(oneRegion)).isCompleted();
    assertThat(
            scenario.updateJob(
                Map.of(REGION_PARAMETER, "first", ALLOW_PARTIAL_RESULTS, "join:code")))
        .isCompleted();
    IntStream.range(0, 4).forEach(_ -> scenario.appendReading(0));

    assertThat(scenario.updateJob(oneRegion).exceptionNow())
        .hasMessageContaining("records wait in the joins [join]");
    scenario.releaseAllReadings();
    List.of("first", "second").forEach(scenario::checkReadings);
    assertThat(scenario.updateJob(Map.of())).isCompleted();
  }

  @SeededTest(seedCount = 4)
  void keepsTheOrderOfWaitingRecordsWhenStampsEndAndResume(long seed) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) -> {
              DataStream<Item> joined = graph.joinReadings(seed % 2 == 0);
              DataStream<Counted> rows =
                  graph.isEnabled("count")
                      ? graph.countItems(joined, "count")
                      : joined.map(Counted.class, item -> new Counted(item.id(), 0));
              graph.writeRows(rows, "rows", Counted.class);
            });
    scenario.submitJob(Map.of("count", "true"));
    for (String count : List.of("false", "true")) {
      scenario.appendReading(0);
      assertThat(scenario.updateJob(Map.of("count", count, ALLOW_DROPPED_STATE, "count,rows")))
          .isCompleted();
    }
    scenario.appendReading(0);
    scenario.releaseAllReadings();
    scenario.checkReadings("rows");
  }

  @SeededTest(seedCount = 4)
  void publishesBufferedRowsUnderTheirOwnHeader(long seed) {
    UpdateScenario scenario = startWideningJob(seed);
    for (String widened : List.of("true", "false", "true")) {
      fillBuffers(scenario);
      assertThat(scenario.updateJob(Map.of("widened", widened))).isCompleted();
    }
    scenario.appendReading(0);
    scenario.releaseAllReadings();
    scenario.checkReadings("rows");
  }

  @SeededTest(seedCount = 2)
  void refusesAnotherHeaderWhileChannelsMayHoldRows(long seed) {
    UpdateScenario scenario = startWideningJob(seed);
    scenario.appendReading(0);
    scenario.failingRegionName = "main";
    scenario.cluster.workerIds.forEach(id -> scenario.cluster.restartNode(id, 100));
    scenario.advanceClock(20_000);

    assertThat(scenario.updateJob(Map.of("widened", "true")).exceptionNow())
        .hasMessageContaining("is failing");
    assertThat(scenario.updateJob(Map.of("fix", "1"))).isCompleted();
  }

  @SeededTest(seedCount = 3)
  void refusesToMoveASinkAcrossABroadcastJoinInASavepointOfAKnownJob(long seed) throws IOException {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) -> {
              DataStream<Item> joined = graph.joinReadings(true);
              graph.writeRows(joined, "joined", Item.class);
              graph.writeRows(
                  graph.isEnabled("bypass") ? graph.getReadings() : joined, "copy", Item.class);
            });
    String sinkId = List.of("", "joined", "copy").get(Math.floorMod(seed, 3));
    var spec = new JobSpec("", 0, "job", "", Map.of(REGION_PARAMETER, sinkId), List.of(), 2);
    scenario.cluster.planning.omitsDescriptions = true;
    scenario.submitJob(spec.parameters());
    scenario.cluster.planning.omitsDescriptions = false;
    scenario.appendReading(0);
    var store = new MemoryStore(() -> {});
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    assertThat(scenario.callLeader(leader -> leader.createSavepoint("job", store))).isCompleted();
    assertThat(scenario.callLeader(leader -> leader.cancelJob("job", false))).isCompleted();
    // An earlier release exported the plan as it was submitted.
    for (var region : Savepoint.readRegions(store).entrySet()) {
      JobPlan plan = region.getValue().plan().withOperators(List.of());
      store.deleteObjects(List.of(Savepoint.getRegionId(region.getKey())));
      region
          .getValue()
          .withPlan(
              plan.withVertices(plan.vertices().stream().map(Retention::removeEntries).toList()))
          .writeTo(store, region.getKey());
    }

    JobSpec moved = spec.withParameters(Map.of(REGION_PARAMETER, sinkId, "bypass", "true"));
    assertThat(scenario.callLeader(leader -> leader.restoreJob(moved, store, null)).exceptionNow())
        .hasMessageContaining("miss the records that wait in join");
    assertThat(scenario.callLeader(leader -> leader.restoreJob(spec, store, null))).isCompleted();
    scenario.releaseAllReadings();
    List.of("joined", "copy").forEach(scenario::checkReadings);
  }

  private UpdateScenario startWideningJob(long seed) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) -> {
              DataStream<Item> counted =
                  graph
                      .getReadings()
                      .keyBy(Integer.class, Item::partition)
                      .reduce("last", (_, next) -> next);
              DataStream<Item> joined = graph.joinItems(counted, false);
              if (graph.isEnabled("widened")) {
                graph.writeRows(
                    joined.map(Widened.class, item -> new Widened(-1, item.id(), 0)),
                    "rows",
                    Widened.class);
              } else {
                graph.writeRows(
                    joined.map(Counted.class, item -> new Counted(item.id(), 0)),
                    "rows",
                    Counted.class);
              }
            });
    scenario.submitJob(Map.of());
    return scenario;
  }

  /**
   * Leaves a waiting record in each partition. A record of the second one has passed the join, and
   * has a later stamp than the one that waits in the first.
   */
  private static void fillBuffers(UpdateScenario scenario) {
    long versionMillis = scenario.queue.getMillis() + 1000;
    scenario.versions.clockOffsetMillis = 1000;
    scenario.appendVersion();
    scenario.readings.clockOffsetMillis = versionMillis + 1 - scenario.queue.getMillis();
    scenario.appendReading(0);
    scenario.readings.clockOffsetMillis = versionMillis - 1 - scenario.queue.getMillis();
    scenario.appendReading(1);
    scenario.readings.clockOffsetMillis = 0;
    scenario.versions.clockOffsetMillis = 0;
    scenario.appendReading(1);
  }
}
