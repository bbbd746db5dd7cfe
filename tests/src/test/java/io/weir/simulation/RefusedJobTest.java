package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.InputRules;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades a cluster whose job has relied on {@code weir.confirm-time-jumps=false}. The job's
 * region is behind, so it reaches no cut.
 */
@Tag("simulation")
final class RefusedJobTest {
  private static final Map<String, String> PARAMETERS =
      Map.of(UpdateScenario.REGION_PARAMETER, "copy");
  private static final Map<String, String> CORRECTED_PARAMETERS =
      Map.of(UpdateScenario.REGION_PARAMETER, "copy", "declares-rule", "true");
  private static final String ADVICE =
      "add .withoutJumpConfirmation() to the EventTime of source readings";
  private static final int STORED_READING_COUNT = 4;

  @TempDir Path directory;
  private UpdateScenario scenario;
  private boolean upgraded;

  @SeededTest(seedCount = 6)
  void stopsWithoutReadingAndContinuesAfterAnUpdate(long seed) {
    startJob(seed, new InputRules(false, true));
    upgradeCluster();

    waitForStop();
    assertThat(listBases()).noneMatch(base -> base.unaligned() || base.unpublished());
    assertThat(scenario.readRows("counts")).hasSize(STORED_READING_COUNT);
    assertThat(scenario.readRows("copy")).hasSize(STORED_READING_COUNT / 2);
    assertThat(scenario.updateJob(PARAMETERS).exceptionNow()).hasMessageContaining(ADVICE);
    restartCoordinators();
    scenario.advanceClock(5000);
    assertThat(getView().stallCause()).contains(ADVICE, "weir job update job --jar");

    continueJob();
  }

  /** The update can precede the leader's check, or meet the stop that follows it. */
  @SeededTest(seedCount = 12)
  void acceptsTheUpdateAtAnyTimeAfterTheUpgrade(long seed) {
    startJob(seed, new InputRules(false, true));
    upgradeCluster();
    scenario.advanceClock(scenario.queue.random.nextInt(3000));
    scenario.waitUntil(() -> !queryLeader(Leader::listWorkers).orElse(List.of()).isEmpty());

    continueJob();
  }

  @SeededTest(seedCount = 3)
  void publishesTheOutputOfAStoppedJobOnlyAtAResumption(long seed) {
    scenario = createScenario(seed, new InputRules(false, true));
    scenario.sinksAcceptClaims = false;
    scenario.submitJob(PARAMETERS);
    scenario.appendReading(0);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    scenario.sinksAcceptClaims = true;
    upgradeCluster();
    scenario.advanceClock(10_000);
    assertThat(getView().stallCause()).contains(ADVICE);
    assertThat(listBases()).allMatch(Deployment.Base::unpublished);

    assertThat(scenario.updateJob(PARAMETERS).exceptionNow()).hasMessageContaining(ADVICE);
    waitForStop();

    assertThat(listBases()).noneMatch(Deployment.Base::unpublished);
    assertThat(scenario.readRows("counts")).hasSize(1);
    continueJob();
  }

  @SeededTest(seedCount = 3)
  void keepsTheWaitingRecordsOfAJobThatReliedOnTheDefaultEventTime(long seed) {
    upgraded = false;
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (owner, builder) -> {
              var readings =
                  upgraded && !builder.isEnabled("declares-rule")
                      ? builder.graph.readFrom("readings", owner.readings)
                      : builder.readLog(
                          "readings",
                          owner.readings,
                          EventTime.<Item>ofLogTime().withoutJumpConfirmation());
              builder.writeRows(builder.joinItems(readings, false), "joined", Item.class);
            });
    scenario.readings.hasTimestamps = true;
    scenario.cluster.planning.earlierRules = new InputRules(true, true);
    scenario.submitJob(Map.of());
    scenario.appendReading(0);
    scenario.appendReading(1);
    upgradeCluster();
    scenario.releaseAllReadings();

    waitForStop();
    assertThat(getView().stallCause()).contains("source readings declares no EventTime");
    assertThat(scenario.updateJob(Map.of("declares-rule", "true"))).isCompleted();

    scenario.checkReadings("joined");
  }

  @SeededTest(seedCount = 2)
  void continuesAnAcceptedJobWithoutAnUpdate(long seed) {
    startJob(seed, new InputRules(true, true));
    upgradeCluster();

    checkOutput();
    assertThat(scenario.cluster.getLastRecord().deployment().plan().isOfEarlierRelease()).isTrue();
  }

  private UpdateScenario createScenario(long seed, InputRules rules) {
    upgraded = false;
    var created =
        new UpdateScenario(
            seed,
            directory.resolve("seed-" + seed),
            (owner, builder) -> {
              EventTime<Item> eventTime =
                  EventTime.withBoundedDisorder(Item::timestamp, Duration.ZERO);
              var readings =
                  builder.readLog(
                      "readings",
                      owner.readings,
                      !upgraded || builder.isEnabled("declares-rule")
                          ? eventTime.withoutJumpConfirmation()
                          : eventTime);
              builder.writeRows(
                  builder.countItems(readings, "count"), "counts", UpdateScenario.Counted.class);
              builder.writeRows(readings, "copy", Item.class);
            });
    created.cluster.planning.earlierRules = rules;
    return created;
  }

  private void startJob(long seed, InputRules rules) {
    scenario = createScenario(seed, rules);
    scenario.submitJob(PARAMETERS);
    for (int index = 0; index < STORED_READING_COUNT; index++) {
      scenario.pausedRegionName =
          index < STORED_READING_COUNT / 2 ? "" : UpdateScenario.REGION_NAME;
      scenario.appendReading(index % 2);
      scenario.advanceClock(1000);
    }
  }

  /** Input arrives while the cluster is down. */
  private void upgradeCluster() {
    restartCoordinators();
    scenario.cluster.workerIds.forEach(id -> scenario.cluster.restartNode(id, 2000));
    upgraded = true;
    scenario.cluster.planning.earlierRules = null;
    scenario.pausedRegionName = "";
    scenario.appendReading(0);
    scenario.appendReading(1);
  }

  private void restartCoordinators() {
    SimulatedCluster.COORDINATOR_IDS.forEach(id -> scenario.cluster.restartNode(id, 1000));
  }

  private void waitForStop() {
    scenario.waitUntil(
        () -> scenario.cluster.getLastRecord().state() == RegionRecord.State.STOPPED);
  }

  private void continueJob() {
    assertThat(scenario.updateJob(CORRECTED_PARAMETERS)).isCompleted();
    checkOutput();
  }

  private void checkOutput() {
    scenario.appendReading(1);
    scenario.checkReadings("counts");
    scenario.checkReadings("copy");
    assertThat(scenario.readColumn("counts", "count")).isSorted().doesNotHaveDuplicates();
    scenario.advanceClock(40_000);
    assertThat(getView().record().state()).isEqualTo(RegionRecord.State.RUNNING);
    assertThat(getView().stallCause()).isNull();
  }

  private List<Deployment.Base> listBases() {
    return getView().listRegions().stream()
        .map(region -> region.record().deployment().base())
        .toList();
  }

  private JobView getView() {
    return queryLeader(leader -> leader.getJob("job")).orElseThrow();
  }

  /** The result is empty without a leader. */
  @SuppressWarnings("unchecked")
  private <T> Optional<T> queryLeader(Function<Leader, T> query) {
    return (Optional<T>)
        scenario
            .callLeader(leader -> CompletableFuture.completedFuture(query.apply(leader)))
            .resultNow();
  }
}
