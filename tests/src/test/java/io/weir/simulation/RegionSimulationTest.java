package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;

/** Runs jobs with regions under random faults and operations. */
final class RegionSimulationTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 80)
  void keepsPromisesUnderFaults(long seed) {
    new Simulation(seed, directory, RegionJob::new).runSimulation();
  }

  @SeededTest(seedCount = 60)
  void keepsPromisesIfTheTimesOfSourcesLagTheirOffsets(long seed) {
    new Simulation(seed, directory, RegionJob::createWithDelayedCounts).runSimulation();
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

    assertThat(queue.runUntil(15_000, cluster.job::isFullyRead)).isTrue();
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
