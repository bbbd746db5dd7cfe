package io.weir.simulation;

import static io.weir.protocol.job.RuntimeParameters.ALLOW_DROPPED_STATE;
import static io.weir.protocol.job.RuntimeParameters.ALLOW_PARTIAL_RESULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Retention;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.update.PreviousCode;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the emission order of a count whose input an update has left without stamps. */
@Tag("simulation")
final class UnstampedRecordsUpdateTest {
  private static final Map<String, String> UPDATE = Map.of("updated", "true");
  private static final Map<String, String> LOOKUP_REMOVAL =
      Map.of("updated", "true", ALLOW_DROPPED_STATE, "lookup,lookups,versions");

  @TempDir Path directory;

  @SeededTest(seedCount = 8)
  void ordersTheResultsOfAFunctionAddedBehindAJoin(long seed) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) -> {
              DataStream<Item> joined = graph.joinReadings(seed % 4 == 0);
              graph.writeRows(joined, "joined", Item.class);
              if (graph.isEnabled("updated")) {
                graph.writeRows(
                    shuffleRows(graph.countItems(joined, "count")), "rows", Counted.class);
              }
            });
    scenario.submitJob(Map.of());
    appendReadings(scenario);
    checkUpdate(scenario, UPDATE);
  }

  @SeededTest(seedCount = 8)
  void ordersTheResultsOfAFunctionThatLosesItsSorter(long seed) {
    checkUpdate(startJobWithSorter(seed, false), LOOKUP_REMOVAL);
  }

  @SeededTest(seedCount = 8)
  void ordersThoseResultsAfterEarlierOnesThatWaitInAJoin(long seed) {
    checkUpdate(startJobWithSorter(seed, true), LOOKUP_REMOVAL);
  }

  @SeededTest(seedCount = 4)
  void refusesAKeyedSinkWhileResultsWaitInAJoinWithoutStamps(long seed) {
    UpdateScenario scenario = startJobWithoutStamps(seed);

    assertThat(scenario.updateJob(UPDATE).exceptionNow())
        .hasMessageContaining("wait in join join without their emission order");
    scenario.releaseAllReadings();
    scenario.advanceClock(5000);
    assertThat(scenario.updateJob(UPDATE)).isCompleted();

    appendReadings(scenario);
    scenario.releaseAllReadings();
    scenario.waitUntil(() -> scenario.readRows("rows").size() >= 10);
    assertThat(scenario.readColumn("rows", "count"))
        .containsExactly(11, 12, 13, 14, 15, 16, 17, 18, 19, 20);
  }

  @SeededTest(seedCount = 4)
  void refusesAKeyedSinkWhileResultsMayBeInTheChannelsOfAFailingJob(long seed) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) -> {
              graph.writeRows(graph.getReadings(), "copied", Item.class);
              boolean isCorrected = graph.isEnabled("corrected");
              DataStream<Counted> shuffled =
                  graph
                      .countItems(graph.getReadings(), "count")
                      .keyBy(Integer.class, Counted::id)
                      .process(
                          "shuffle",
                          Counted.class,
                          (row, context) -> {
                            if (row.count() > 10 && !isCorrected) {
                              throw new IllegalStateException("injected failure");
                            }
                            context.emit(row);
                          });
              if (graph.isEnabled("updated")) {
                graph.writeRows(shuffled, "rows", Counted.class);
              }
            });
    scenario.submitJob(Map.of());
    appendReadings(scenario);
    appendReadings(scenario);
    Map<String, String> correctionWithSink = Map.of("corrected", "true", "updated", "true");

    assertThat(scenario.updateJob(correctionWithSink))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContainingAll("in the channels to shuffle", "shuffle:order");
    assertThat(scenario.updateJob(Map.of("corrected", "true"))).isCompleted();
    scenario.checkReadings("copied");
    assertThat(scenario.updateJob(correctionWithSink)).isCompleted();

    appendReadings(scenario);
    scenario.waitUntil(() -> scenario.readRows("rows").size() >= 10);
    assertThat(scenario.readColumn("rows", "count"))
        .containsExactly(21, 22, 23, 24, 25, 26, 27, 28, 29, 30);
  }

  @Test
  void keepsOnlyTheOffsetOrderOfThoseResultsIfPartialResultsAreAllowed() {
    UpdateScenario scenario = startJobWithoutStamps(0);

    assertThat(scenario.updateJob(Map.of("updated", "true", ALLOW_PARTIAL_RESULTS, "join:order")))
        .isCompleted();

    scenario.releaseAllReadings();
    scenario.checkReadings("rows");
  }

  @Test
  void refusesThatSinkInASavepointOfAnEarlierRelease() throws IOException {
    UpdateScenario scenario = startJobWithoutStamps(0);
    var store = new MemoryStore(() -> {});
    scenario.callLeader(leader -> leader.stopJob("job")).join();
    scenario.callLeader(leader -> leader.createSavepoint("job", store)).join();
    scenario.callLeader(leader -> leader.cancelJob("job", false)).join();
    Savepoint savepoint = Savepoint.readFrom(store);
    JobPlan plan = savepoint.plan();
    savepoint
        .withPlan(
            plan.withVertices(plan.vertices().stream().map(Retention::removeEntries).toList()))
        .writeTo(store);

    var spec = new JobSpec("", 0, "job", "", UPDATE, List.of(), 0);
    var previousCode = new PreviousCode("", Map.of());
    assertThat(scenario.callLeader(leader -> leader.restoreJob(spec, store, null, previousCode)))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("without their emission order");
  }

  private UpdateScenario startJobWithoutStamps(long seed) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, graph) -> {
              graph.writeRows(graph.getReadings(), "copied", Item.class);
              DataStream<Counted> joined =
                  graph
                      .countItems(graph.getReadings(), "count")
                      .keyBy(Integer.class, Counted::id)
                      .<Item, Counted>joinTemporal(
                          "join",
                          graph.readLog("versions", self.versions).keyBy(Integer.class, Item::id),
                          Counted.class,
                          (row, _, output) -> output.emit(row));
              if (graph.isEnabled("updated")) {
                graph.writeRows(joined, "rows", Counted.class);
              }
            });
    scenario.submitJob(Map.of());
    appendReadings(scenario);
    return scenario;
  }

  private UpdateScenario startJobWithSorter(long seed, boolean joinsResults) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, graph) -> {
              DataStream<Counted> counts = graph.countItems(graph.getReadings(), "count");
              var keyedCounts = counts.keyBy(Integer.class, Counted::id);
              var versions =
                  graph.readLog("versions", self.versions).keyBy(Integer.class, Item::id);
              graph.writeRows(
                  joinsResults
                      ? keyedCounts.<Item, Counted>joinTemporal(
                          "join", versions, Counted.class, (row, _, output) -> output.emit(row))
                      : shuffleRows(counts),
                  "rows",
                  Counted.class);
              if (!graph.isEnabled("updated")) {
                graph.writeRows(
                    versions.joinTemporal("lookup", keyedCounts, Item.class, (_, _, _) -> {}),
                    "lookups",
                    Item.class);
              }
            });
    scenario.readings.addPartition();
    scenario.submitJob(Map.of());
    appendReadings(scenario);
    // The readings after this one wait in the sorter.
    scenario.appendReading(2);
    appendReadings(scenario);
    return scenario;
  }

  private static DataStream<Counted> shuffleRows(DataStream<Counted> rows) {
    return rows.keyBy(Integer.class, Counted::id)
        .process("shuffle", Counted.class, (row, context) -> context.emit(row));
  }

  private static void appendReadings(UpdateScenario scenario) {
    for (int index = 0; index < 10; index++) {
      scenario.appendReading(scenario.queue.random.nextInt(2));
    }
  }

  private static void checkUpdate(UpdateScenario scenario, Map<String, String> parameters) {
    assertThat(scenario.updateJob(parameters)).isCompleted();
    if (scenario.queue.random.nextBoolean()) {
      scenario.advanceClock(scenario.queue.random.nextInt(1000));
      scenario.cluster.workerIds.forEach(id -> scenario.cluster.restartNode(id, 100));
    }
    appendReadings(scenario);
    scenario.releaseAllReadings();
    scenario.checkReadings("rows");
    assertThat(scenario.readColumn("rows", "count")).isSorted();
  }
}
