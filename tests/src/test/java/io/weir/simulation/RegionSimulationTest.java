package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs jobs with regions under random faults and operations. */
@Tag("simulation")
final class RegionSimulationTest {
  private static final int TIMEOUT_MILLIS = 300_000;

  @TempDir Path directory;

  @SeededTest(seedCount = 80)
  void keepsPromisesUnderFaults(long seed) {
    new Simulation(seed, directory, RegionJob::new).runSimulation();
  }

  @SeededTest(seedCount = 30)
  void keepsPromisesWhileZonesAreLost(long seed) {
    Simulation.runWithZoneLosses(seed, directory);
  }

  /**
   * A coordinator wakes, wins an election and handles a proposal whose objects are collected. The
   * root is silent, and the previous leader's last commits are only in the checkpoint log.
   */
  @Test
  void recoversUnloggedCommitsAfterADelayedProposal() {
    Simulation.runWithZoneLosses(1_020_940, directory);
  }

  @SeededTest(seedCount = 30)
  void movesSinksWhileTheTimesOfSourcesLagTheirOffsets(long seed) {
    runUpdates(seed, RegionJob::createWithDelayedCounts);
  }

  @SeededTest(seedCount = 30)
  void rejectsTheSameRecordsInAllRegionsAfterTheLatenessRises(long seed) {
    runUpdates(seed, RegionJob::createWithChangingLateness);
  }

  @SeededTest(seedCount = 20)
  void movesStatefulFunctionsWhileRecordsWaitInTheirJoin(long seed) {
    runUpdates(seed, RegionJob::createWithCounters);
  }

  @SeededTest(seedCount = 15)
  void keepsTheOrderBehindAJoinUnderFaults(long seed) {
    new Simulation(seed, directory, RegionJob::createWithCounters).runSimulation();
  }

  @SeededTest(seedCount = 30)
  void keepsPromisesUnderFalseSuspicionsAndFailedPreparations(long seed) {
    new Simulation(seed, directory, RegionJob::createWithCounters).runWithMoves();
  }

  @Test
  void drawsAFaultAtEachStepOfAMoveAndAFailoverFromALiveWorker() {
    var missingSteps = new ArrayList<>(FaultSchedule.MOVE_STEPS);
    boolean replacedLiveWorker = false;
    for (long seed = 0; seed < 300 && !(missingSteps.isEmpty() && replacedLiveWorker); seed++) {
      var simulation = new Simulation(seed, directory, RegionJob::createWithCounters);
      simulation.runWithMoves();
      missingSteps.removeIf(step -> simulation.describeFaults().contains(step.getSimpleName()));
      replacedLiveWorker |= simulation.hasReplacedLiveWorker();
    }
    assertThat(missingSteps).isEmpty();
    assertThat(replacedLiveWorker).isTrue();
  }

  @SeededTest(seedCount = 30)
  void keepsPromisesDuringARollingUpgrade(long seed) {
    new Simulation(seed, directory, RegionJob::createWithCounters).runWithRollingUpgrade();
  }

  private void runUpdates(long seed, CheckedJob.Factory jobFactory) {
    var queue = new EventQueue(seed);
    var cluster = new SimulatedCluster(queue, directory, jobFactory);
    var faults = new FaultSchedule(queue, cluster);
    queue.runUntil(600, () -> false);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), 3);
    assertThat(
            queue.runUntil(
                TIMEOUT_MILLIS, cluster.callLeader(leader -> leader.submitJob(spec))::isDone))
        .isTrue();
    BooleanSupplier finished = () -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED;
    for (int index = 0; index < 6 && !queue.runUntil(500, finished); index++) {
      var update = cluster.callLeader(leader -> leader.updateJob("job", faults::drawRelease));
      assertThat(queue.runUntil(TIMEOUT_MILLIS, update::isDone)).isTrue();
      if (index == 0) {
        assertThat(update).isCompleted();
      }
    }
    assertThat(queue.runUntil(TIMEOUT_MILLIS, finished)).as(cluster::describeProgress).isTrue();
    cluster.job.checkCompleteness();
  }

  @SeededTest(seedCount = 6)
  void updatesAFailingJobOnlyWithConsentToUnequalOffsets(long seed) {
    var queue = new EventQueue(seed);
    SimulatedCluster cluster = startJob(queue);
    cluster.jobFailuresUntilMillis = Long.MAX_VALUE;
    queue.runUntil(1000, () -> false);

    assertThat(updateJob(queue, cluster, Map.of("fix", "1")).exceptionNow())
        .hasMessageContaining("--allow-unequal-offsets");
    assertThat(
            updateJob(
                queue,
                cluster,
                Map.of("fix", "1", RuntimeParameters.ALLOW_UNEQUAL_OFFSETS, "true")))
        .isCompleted();
    cluster.jobFailuresUntilMillis = 0;

    assertThat(cluster.listRecords())
        .allMatch(region -> region.deployment().job().parameters().containsKey("fix"));
    assertThat(queue.runUntil(60_000, cluster.job::isFullyPublished)).isTrue();
  }

  @SeededTest(seedCount = 6)
  void resumesReadingIfTheMajorityIsLostDuringACut(long seed) {
    // A stop ends with the cut's last commit, a fence for each region, and the record.
    int entryCount = countEntriesUntilStop(seed) - 4;
    var queue = new EventQueue(seed);
    SimulatedCluster cluster = startJob(queue);
    var _ = cluster.callLeader(leader -> leader.stopJob("job"));
    queue.runUntil(10_000, () -> cluster.entryCount == entryCount);

    cluster.raft.loseMajority();
    long majorityLossMillis = queue.getMillis();

    assertThat(queue.runUntil(15_000, () -> cluster.job.isFullyRead(majorityLossMillis))).isTrue();
  }

  private int countEntriesUntilStop(long seed) {
    var queue = new EventQueue(seed);
    SimulatedCluster cluster = startJob(queue);
    assertThat(queue.runUntil(10_000, cluster.callLeader(leader -> leader.stopJob("job"))::isDone))
        .isTrue();
    return cluster.entryCount;
  }

  private SimulatedCluster startJob(EventQueue queue) {
    var cluster =
        new SimulatedCluster(
            queue,
            directory,
            (events, commits, sinkFaults) ->
                new RegionJob(events, commits, sinkFaults).separateJoinedSink());
    queue.runUntil(600, () -> false);
    var _ =
        cluster.callLeader(
            leader -> leader.submitJob(new JobSpec("", 0, "job", "", Map.of(), List.of(), 2)));
    queue.runUntil(1000, () -> false);
    return cluster;
  }

  private static CompletableFuture<?> updateJob(
      EventQueue queue, SimulatedCluster cluster, Map<String, String> parameters) {
    CompletableFuture<?> result =
        cluster.callLeader(
            leader -> leader.updateJob("job", spec -> spec.withParameters(parameters)));
    assertThat(queue.runUntil(70_000, result::isDone)).isTrue();
    return result;
  }
}
