package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks from where the leader takes the code that wrote a state, while records wait in a join. */
@Tag("simulation")
final class PreviousCodeTest {
  @TempDir Path directory;

  /** While true, the graph builds only with the parameter "rebuilt". */
  private boolean needsRebuild;

  @Test
  void updatesAJobWhoseStoredJarNoLongerBuildsOnlyWithThePreviousCode() {
    UpdateScenario scenario = startJob(Map.of(), true);
    scenario.callLeader(leader -> leader.stopJob("job")).join();
    needsRebuild = true;
    var rebuilt = new PreviousCode("", Map.of("rebuilt", "true"));

    assertThat(updateJob(scenario, rebuilt.parameters(), null).exceptionNow())
        .hasMessageContainingAll("NoClassDefFoundError", "--previous-jar");
    assertThat(
            updateJob(scenario, Map.of("rebuilt", "true", "moved", "true"), rebuilt).exceptionNow())
        .hasMessageContaining("--allow-dropped-state=rows:input");
    assertThat(updateJob(scenario, rebuilt.parameters(), rebuilt)).isCompleted();
    checkRows(scenario);
  }

  @Test
  void takesNoCodeFromAJobThatWasUpdatedAfterItsSavepoint() throws IOException {
    UpdateScenario scenario = startJob(Map.of(), true);
    MemoryStore store = saveJob(scenario);
    Savepoint saved = Savepoint.readFrom(store);
    JobPlan plan = saved.plan().withOperators(List.of());
    saved
        .withPlan(
            plan.withVertices(plan.vertices().stream().map(Retention::removeEntries).toList()))
        .writeTo(store);
    // An earlier release saw no change in this plan.
    scenario.cluster.planning.omitsDescriptions = true;
    scenario.updateJob(Map.of("moved", "true", "weir.allow-dropped-state", "rows:input")).join();
    scenario.cluster.planning.omitsDescriptions = false;
    scenario.advanceClock(2000);
    scenario.callLeader(leader -> leader.stopJob("job")).join();
    scenario.callLeader(leader -> leader.cancelJob("job", false)).join();

    assertThat(restoreJob(scenario, store, Map.of("moved", "true")).exceptionNow())
        .hasMessageContaining("--previous-jar");
  }

  @Test
  void failsInADeploymentThatAnEarlierReleasePlannedWithoutThePreviousCode() throws IOException {
    UpdateScenario scenario = startJob(Map.of(), true);
    scenario.callLeader(leader -> leader.stopJob("job")).join();
    Deployment.Base undescribed = scenario.cluster.getLastRecord().deployment().base();
    scenario.failingRegionName = "main";
    scenario.updateJob(Map.of()).join();
    RegionRecord record = scenario.cluster.getLastRecord();
    List.copyOf(scenario.cluster.nodes.keySet())
        .forEach(id -> scenario.cluster.restartNode(id, 100));
    Deployment planned = record.deployment();
    new JobStore(scenario.cluster.store)
        .putRecord(
            record
                .withVersion(record.version() + 1)
                .withDeployment(
                    new Deployment(
                        planned.job(),
                        planned.attempt() + 1,
                        planned.plan(),
                        planned.placement(),
                        undescribed)));
    scenario.cluster.expectedErrors.add("--previous-jar");

    scenario.failingRegionName = "";

    scenario.advanceClock(20_000);

    assertThat(scenario.cluster.getLastRecord().errors())
        .anyMatch(failure -> failure.error().message().contains("--previous-jar"));
    assertThat(updateJob(scenario, Map.of(), null).exceptionNow())
        .hasMessageContaining("--previous-jar");
    assertThat(updateJob(scenario, Map.of(), new PreviousCode("", Map.of()))).isCompleted();
    checkRows(scenario);
  }

  @Test
  void restoresABypassedJoinOnlyWithTheCodeOfItsSavepoint() {
    UpdateScenario scenario = startJob(Map.of("split", "0"), false);
    MemoryStore store = saveJob(scenario);
    scenario.callLeader(leader -> leader.cancelJob("job", false)).join();

    assertThat(restoreJob(scenario, store, Map.of("split", "1")).exceptionNow())
        .hasMessageContainingAll("that wrote it", "--allow-partial-results=join:code");
    assertThat(
            restoreJob(scenario, store, Map.of("split", "0", "weir.allow-partial-results", "true"))
                .exceptionNow())
        .hasMessageContaining("--allow-partial-results=true is none of the operator ids");
    assertThat(restoreJob(scenario, store, Map.of("split", "0"))).isCompleted();
    checkRows(scenario);
  }

  @Test
  void refusesAnUnknownOverrideUnlessTheLastRequestHadIt() {
    UpdateScenario scenario = startJob(Map.of("count", "true"), false);
    Map<String, String> removal = Map.of("weir.allow-dropped-state", "count,counted");

    assertThat(scenario.updateJob(removal)).isCompleted();
    scenario.advanceClock(2000);
    assertThat(scenario.updateJob(removal)).isCompleted();
    assertThat(scenario.updateJob(Map.of())).isCompleted();
    assertThat(scenario.updateJob(removal).exceptionNow())
        .hasMessageContaining("--allow-dropped-state=count is none of the operator ids");
    checkRows(scenario);
  }

  @Test
  void refusesOtherCodeWhileRecordsAreInTheChannelsOfABypassedFunction() {
    var scenario =
        new UpdateScenario(
            1,
            directory,
            (_, graph) -> {
              int remainder = graph.parameters.getInt("split", 0, 0);
              DataStream<Item> readings = graph.getReadings();
              DataStream<Item> rows =
                  readings
                      .keyBy(Integer.class, Item::id)
                      .reduce("last", (_, next) -> next)
                      .filter(item -> item.id() % 2 == remainder)
                      .union(readings.filter(item -> item.id() % 2 != remainder));
              graph.writeRows(rows, "rows", Item.class);
            });
    scenario.submitJob(Map.of());
    scenario.appendReading(0);
    assertThat(scenario.updateJob(Map.of("split", "1"))).isCompleted();
    scenario.appendReading(0);

    scenario.failingRegionName = "main";
    scenario.cluster.workerIds.forEach(id -> scenario.cluster.restartNode(id, 100));
    scenario.advanceClock(20_000);
    assertThat(scenario.updateJob(Map.of("split", "0")).exceptionNow())
        .hasMessageContaining("--allow-partial-results=last:code");
    scenario.failingRegionName = "";
    assertThat(scenario.updateJob(Map.of("split", "1"))).isCompleted();
    scenario.advanceClock(2000);
    scenario.checkReadings("rows");
  }

  private UpdateScenario startJob(Map<String, String> parameters, boolean omitsDescriptions) {
    var scenario = new UpdateScenario(1, directory, (_, graph) -> declareOperators(graph));
    scenario.cluster.planning.omitsDescriptions = omitsDescriptions;
    scenario.submitJob(parameters);
    scenario.cluster.planning.omitsDescriptions = false;
    scenario.appendReading(0);
    scenario.appendReading(0);
    return scenario;
  }

  private void declareOperators(UpdateScenario.Builder graph) {
    if (needsRebuild && !graph.isEnabled("rebuilt")) {
      throw new NoClassDefFoundError("RemovedInterface");
    }
    DataStream<Item> joined = graph.joinReadings(true);
    graph.writeRows(joined, "joined", Item.class);
    if (graph.isEnabled("count")) {
      graph.writeRows(graph.countItems(graph.getReadings(), "count"), "counted", Counted.class);
    }
    DataStream<Item> rows = graph.isEnabled("moved") ? graph.getReadings() : joined;
    int remainder = graph.parameters.getInt("split", -1, -1);
    if (remainder >= 0) {
      rows =
          joined
              .filter(item -> item.id() % 2 == remainder)
              .union(graph.getReadings().filter(item -> item.id() % 2 != remainder));
    }
    graph.writeRows(rows, "rows", Item.class);
  }

  private static MemoryStore saveJob(UpdateScenario scenario) {
    var store = new MemoryStore(() -> {});
    scenario.callLeader(leader -> leader.stopJob("job")).join();
    scenario.callLeader(leader -> leader.createSavepoint("job", store)).join();
    return store;
  }

  private static CompletableFuture<?> updateJob(
      UpdateScenario scenario,
      Map<String, String> parameters,
      @Nullable PreviousCode previousCode) {
    return scenario.callLeader(
        leader -> leader.updateJob("job", spec -> spec.withParameters(parameters), previousCode));
  }

  private static CompletableFuture<?> restoreJob(
      UpdateScenario scenario, MemoryStore store, Map<String, String> parameters) {
    var spec = new JobSpec("", 0, "job", "", parameters, List.of(), 0);
    return scenario.callLeader(leader -> leader.restoreJob(spec, store, null));
  }

  private static void checkRows(UpdateScenario scenario) {
    scenario.releaseAllReadings();
    scenario.checkReadings("rows");
  }
}
