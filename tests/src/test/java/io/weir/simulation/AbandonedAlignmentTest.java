package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.store.MemoryStore;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Ends operations on a job whose channels hold minutes of work, from a single reading. */
@Tag("simulation")
final class AbandonedAlignmentTest {
  private static final int COPY_COUNT = 8000;
  private static final int MAX_PAUSE_MILLIS = 15_000;

  @TempDir Path directory;

  @SeededTest(seedCount = 6)
  void commitsAfterARefusedRescale(long seed) {
    SlowFunctionScenario scenario = startScenario(seed);

    assertThat(
            scenario.callLeader(leader -> leader.updateJob("job", spec -> spec.withParallelism(3))))
        .isCompletedExceptionally();

    checkCommits(scenario);
  }

  @SeededTest(seedCount = 6)
  void commitsAfterASavepointOfTheLastCheckpoint(long seed) {
    SlowFunctionScenario scenario = startScenario(seed);

    assertThat(
            scenario.callLeader(leader -> leader.createSavepoint("job", new MemoryStore(() -> {}))))
        .isCompleted();

    checkCommits(scenario);
  }

  @SeededTest(seedCount = 6)
  void commitsAfterTheLeaderOfARequestHasEnded(long seed) {
    SlowFunctionScenario scenario = startScenario(seed);
    var _ = scenario.job.cluster.callLeader(leader -> leader.stopJob("job"));
    scenario.job.advanceClock(1000 + scenario.job.queue.random.nextInt(10_000));

    scenario.job.cluster.restartNode(scenario.job.cluster.raft.getLeaderId(), 1000);
    scenario.job.cluster.raft.electLeader();
    scenario.job.advanceClock(2000);

    checkCommits(scenario);
  }

  private SlowFunctionScenario startScenario(long seed) {
    var scenario = new SlowFunctionScenario(seed, directory, COPY_COUNT);
    scenario.callMillis = 50;
    scenario.submitJob();
    scenario.appendReadings(1);
    scenario.job.advanceClock(5000);
    return scenario;
  }

  /** Also restores the checkpoints that follow, in which the channels are not empty. */
  private static void checkCommits(SlowFunctionScenario scenario) {
    for (int round = 0; round < 2; round++) {
      long committedId = scenario.fetchCommittedId();
      scenario.job.advanceClock(MAX_PAUSE_MILLIS);
      assertThat(scenario.fetchCommittedId()).isGreaterThan(committedId);
    }
    assertThat(scenario.countResults()).isLessThan(COPY_COUNT);
    scenario.job.cluster.restartNode("worker-1", 100);
    scenario.checkOutput();
  }
}
