package io.weir.simulation;

import static io.weir.protocol.job.RuntimeParameters.ALLOW_UNEQUAL_OFFSETS;
import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.StoreLayout;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Halts and ends jobs in which one region or one task is far behind. */
@Tag("simulation")
final class RegionHaltTest {
  private static final Map<String, String> REGIONS = Map.of(REGION_PARAMETER, "alerts");
  private static final Map<String, String> UNEQUAL_OFFSETS =
      Map.of(REGION_PARAMETER, "alerts", ALLOW_UNEQUAL_OFFSETS, "true");

  @TempDir Path directory;

  @SeededTest(seedCount = 3)
  void reachesACutWithAReaderThatCountsPartitionsInItsPolls(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.countsInPolls = true;
    scenario.submitJob(REGIONS);
    scenario.appendReadingsContinuously(20);
    for (int index = 0; index < 5; index++) {
      scenario.advanceClock(500);
      assertThat(scenario.updateJob(Map.of(REGION_PARAMETER, "alerts", "limit", "" + index)))
          .isCompleted();
    }
  }

  @SeededTest(seedCount = 6)
  void keepsARegionPublishingWhileAnUpdateWaitsForAnother(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(REGIONS);
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    // Without its store writes, the main region is at the same offsets and completes no checkpoint.
    scenario.delayCheckpoints(30_000);
    CompletableFuture<?> update =
        scenario.cluster.callLeader(
            leader ->
                leader.updateJob(
                    "job",
                    spec ->
                        seed % 2 == 0
                            ? spec.withParallelism(4)
                            : spec.withParameters(Map.of(REGION_PARAMETER, "alerts", "a", "1"))));
    scenario.advanceClock(2000);
    long startMillis = scenario.queue.getMillis();
    scenario.appendReading(0);
    scenario.checkReadings("alerts");

    assertThat(scenario.queue.getMillis() - startMillis).isLessThan(8000);
    scenario.waitUntil(update::isDone);
    assertThat(update).isCompleted();
    scenario.checkReadings("counted");
  }

  @SeededTest(seedCount = 6)
  void reachesAnotherCutAfterARegionHasLeftTheFirst(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.pausedRegionName = "main";
    scenario.submitJob(REGIONS);
    scenario.appendReading(0);
    scenario.checkReadings("alerts");
    scenario.advanceClock(5000);
    // At the cut, the main region waits for its publication, so the other one is released.
    scenario.cluster.nodes.values().forEach(node -> node.sinkDelayMillis = 4000);
    CompletableFuture<?> update =
        scenario.cluster.callLeader(
            leader ->
                leader.updateJob(
                    "job",
                    spec -> spec.withParameters(Map.of(REGION_PARAMETER, "alerts", "a", "1"))));
    scenario.advanceClock(1000);
    scenario.pausedRegionName = "";
    scenario.waitUntil(update::isDone);

    assertThat(update).isCompleted();
    scenario.cluster.nodes.values().forEach(node -> node.sinkDelayMillis = 0);
    scenario.appendReading(0);
    scenario.checkReadings("alerts");
    scenario.checkReadings("counted");
  }

  @SeededTest(seedCount = 4)
  void releasesARegionAgainIfAnotherBecomesSlowAgain(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(REGIONS);
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    scenario.delayCheckpoints(5000);
    CompletableFuture<?> update =
        scenario.cluster.callLeader(
            leader ->
                leader.updateJob(
                    "job",
                    spec -> spec.withParameters(Map.of(REGION_PARAMETER, "alerts", "a", "1"))));
    scenario.advanceClock(4900);
    String prefix = StoreLayout.getCheckpointPrefix(scenario.cluster.getLastRecord().getRegionId());
    var proposed = new AtomicBoolean();
    // The leader lists the main region's aligned checkpoint before its commit.
    scenario.cluster.store.listingErrorFilter =
        listed -> {
          proposed.compareAndSet(false, listed.startsWith(prefix));
          return false;
        };
    assertThat(scenario.queue.runUntil(5000, proposed::get)).isTrue();
    scenario.delayCheckpoints(40_000);
    scenario.advanceClock(2000);
    long startMillis = scenario.queue.getMillis();

    scenario.appendReading(0);
    scenario.checkReadings("alerts");

    assertThat(scenario.queue.getMillis() - startMillis).isLessThan(20_000);
    scenario.waitUntil(update::isDone);
    assertThat(update).isCompleted();
    scenario.checkReadings("counted");
  }

  @SeededTest(seedCount = 3)
  void updatesAJobThatHangsFromItsLastCheckpoint(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(Map.of());
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    scenario.delayCheckpoints(Integer.MAX_VALUE);
    scenario.appendReading(0);
    scenario.advanceClock(5000);

    assertThat(scenario.updateJob(Map.of("fix", "1"))).isCompleted();
    scenario.checkReadings("counted");
  }

  @SeededTest(seedCount = 3)
  void endsEachCopyOfASourceWhereTheFirstHasEnded(long seed) {
    UpdateScenario scenario = startBoundedJob(seed);
    scenario.readings.appendItem(0);
    scenario.pausedRegionName = "";

    scenario.waitUntil(
        () -> scenario.cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
    scenario.checkReadings("alerts");
    scenario.checkReadings("counted");
  }

  @SeededTest(seedCount = 3)
  void resetsATimeOnlyAtEqualOffsetsAfterAnUpdateWithUnequalOffsets(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(REGIONS);
    assertThat(scenario.updateJob(UNEQUAL_OFFSETS)).isCompleted();
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    scenario.pausedRegionName = "main";
    appendMisdatedReading(scenario);

    assertThat(resetTime(scenario)).isCompletedExceptionally();

    scenario.pausedRegionName = "";
    assertThat(resetTime(scenario)).isCompleted();
    scenario.appendReading(0);
    scenario.checkReadings("alerts");
    scenario.checkReadings("counted");
  }

  @SeededTest(seedCount = 2)
  void readsOnUntilACopyThatSkippedARecordHasTheSameLogTime(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(REGIONS);
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    scenario.pausedRegionName = "main";
    scenario.appendReading(0);
    scenario.checkReadings("alerts");
    var repair = new Repair(0, Repair.Action.SKIP_RECORD, "readings", 0, 1L, null);
    assertThat(scenario.callLeader(leader -> leader.repairJob("job", repair))).isCompleted();
    scenario.pausedRegionName = "";
    var parameters = Map.of(REGION_PARAMETER, "alerts", "limit", "1");
    assertThatThrownBy(scenario.updateJob(parameters)::join)
        .hasMessageContaining("unequal log times");
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    assertThat(scenario.updateJob(REGIONS)).isCompleted();

    CompletableFuture<?> update =
        scenario.cluster.callLeader(
            leader -> leader.updateJob("job", spec -> spec.withParameters(parameters)));
    scenario.advanceClock(10_000);
    assertThat(update).isNotDone();
    scenario.appendReading(0);
    scenario.waitUntil(update::isDone);

    assertThat(update).isCompleted();
    scenario.checkReadings("alerts");
    scenario.waitUntil(() -> scenario.readRows("counted").size() > 1);
    assertThat(scenario.readColumn("counted", "id")).containsExactly(0, 2);
  }

  @SeededTest(seedCount = 2)
  void resetsATimeThatOnlyOneCopyHasReached(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.submitJob(REGIONS);
    scenario.appendReading(0);
    scenario.checkReadings("counted");
    scenario.pausedRegionName = "main";
    appendMisdatedReading(scenario);
    var repair = new Repair(0, Repair.Action.SKIP_RECORD, "readings", 0, 1L, null);
    assertThat(scenario.callLeader(leader -> leader.repairJob("job", repair))).isCompleted();
    scenario.pausedRegionName = "";

    assertThat(resetTime(scenario)).isCompleted();

    scenario.appendReading(0);
    scenario.checkReadings("alerts");
    scenario.waitUntil(() -> scenario.readRows("counted").size() > 1);
    assertThat(scenario.readColumn("counted", "id")).containsExactly(0, 2);
  }

  @SeededTest(seedCount = 3)
  void finishesWithUnequalEndsOnlyWithConsent(long seed) {
    checkUnequalEnds(seed, REGIONS);
  }

  @SeededTest(seedCount = 3)
  void acceptsNoUnequalEndsThatAriseAfterTheOption(long seed) {
    checkUnequalEnds(seed, UNEQUAL_OFFSETS);
  }

  private void checkUnequalEnds(long seed, Map<String, String> initialParameters) {
    UpdateScenario scenario = createScenario(seed);
    scenario.bounded = true;
    scenario.submitJob(initialParameters);
    scenario.appendReading(0);
    scenario.cluster.raft.loseMajority();
    scenario.pausedRegionName = "main";
    scenario.advanceClock(500);
    scenario.inputEnded = true;
    scenario.advanceClock(500);
    scenario.appendReading(0);
    scenario.pausedRegionName = "";
    scenario.advanceClock(500);
    scenario.cluster.raft.electLeader();
    scenario.checkReadings("counted");
    scenario.advanceClock(5000);

    assertThat(scenario.cluster.getLastRecord().state()).isEqualTo(RegionRecord.State.RUNNING);
    CompletableFuture<?> cause =
        scenario.callLeader(
            leader -> CompletableFuture.completedFuture(leader.getJob("job").stallCause()));
    assertThat(((Optional<?>) cause.join()).orElseThrow()).asString().contains("grew while");
    assertThat(scenario.updateJob(UNEQUAL_OFFSETS)).isCompleted();
    scenario.waitUntil(
        () -> scenario.cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
  }

  @SeededTest(seedCount = 1)
  void refusesAGraphWhoseConstructionThrowsAnError(long seed) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) -> {
              if (graph.isEnabled("defect")) {
                throw new AssertionError("unknown mode");
              }
              graph.writeRows(graph.getReadings(), "alerts", Item.class);
            });
    scenario.submitJob(Map.of());

    assertThat(scenario.updateJob(Map.of("defect", "true")).exceptionNow())
        .hasMessageContaining("unknown mode");
  }

  private static void appendMisdatedReading(UpdateScenario scenario) {
    scenario.readings.clockOffsetMillis = 86_400_000;
    scenario.appendReading(0);
    scenario.readings.clockOffsetMillis = 0;
    scenario.checkReadings("alerts");
  }

  private static CompletableFuture<?> resetTime(UpdateScenario scenario) {
    var repair =
        new Repair(0, Repair.Action.RESET_TIME, "readings", null, null, scenario.queue.getMillis());
    return scenario.callLeader(leader -> leader.repairJob("job", repair));
  }

  /** Returns a job whose declared region has finished, while the other has read nothing. */
  private UpdateScenario startBoundedJob(long seed) {
    UpdateScenario scenario = createScenario(seed);
    scenario.bounded = true;
    scenario.pausedRegionName = "main";
    scenario.appendReading(0);
    scenario.appendReading(1);
    scenario.inputEnded = true;
    scenario.submitJob(REGIONS);
    scenario.checkReadings("alerts");
    scenario.advanceClock(2000);
    return scenario;
  }

  private UpdateScenario createScenario(long seed) {
    return new UpdateScenario(
        seed,
        directory,
        (_, graph) -> {
          graph.writeRows(graph.getReadings(), "alerts", Item.class);
          graph.writeRows(graph.countItems(graph.getReadings(), "count"), "counted", Counted.class);
        });
  }
}
