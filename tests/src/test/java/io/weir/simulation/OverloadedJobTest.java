package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.weir.coordinator.leader.Leader;
import io.weir.store.MemoryStore;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Operates a job whose input is ten times its capacity. */
@Tag("simulation")
final class OverloadedJobTest {
  private static final int CALL_MILLIS = 100;

  /** After this time, a stop or a savepoint takes a checkpoint with records in its channels. */
  private static final int MAX_OPERATION_MILLIS = 20_000;

  @TempDir Path directory;

  @SeededTest(seedCount = 4)
  void savesUpdatesRescalesAndStopsAJobWithABacklog(long seed) {
    var scenario = new SlowFunctionScenario(seed, directory, 1);
    scenario.callMillis = CALL_MILLIS;
    scenario.appendReadings(3000);
    scenario.submitJob();
    startOverload(scenario);

    checkOperation(scenario, leader -> leader.createSavepoint("job", new MemoryStore(() -> {})));
    checkOperation(
        scenario, leader -> leader.updateJob("job", spec -> spec.withParameters(Map.of("a", "1"))));
    checkOperation(scenario, leader -> leader.updateJob("job", spec -> spec.withParallelism(3)));
    checkOperation(scenario, leader -> leader.stopJob("job"));
    // Only a stop with empty channels allows another parallelism.
    checkOperation(scenario, leader -> leader.updateJob("job", spec -> spec.withParallelism(2)));

    scenario.checkOutput();
  }

  @SeededTest(seedCount = 4)
  void rescalesAJobThatHasBecomeSlow(long seed) {
    var scenario = new SlowFunctionScenario(seed, directory, 1);
    scenario.submitJob();
    scenario.appendReadings(5000);
    scenario.job.waitUntil(() -> scenario.countResults() == 5000);

    scenario.callMillis = CALL_MILLIS;
    startOverload(scenario);
    scenario.job.advanceClock(60_000);
    checkOperation(scenario, leader -> leader.updateJob("job", spec -> spec.withParallelism(3)));

    scenario.checkOutput();
  }

  @SeededTest(seedCount = 4)
  void rescalesAJobWhoseTasksHaveLoadedTheirState(long seed) {
    var scenario = new SlowFunctionScenario(seed, directory, 1);
    scenario.callMillis = CALL_MILLIS;
    scenario.appendReadings(5000);
    scenario.submitJob();
    scenario.job.advanceClock(15_000);

    SimulatedCluster cluster = scenario.job.cluster;
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 100));
    scenario.job.advanceClock(100);
    cluster.workerIds.forEach(id -> cluster.nodes.get(id).loadDelayMillis = 3000);
    scenario.job.advanceClock(20_000);
    checkOperation(scenario, leader -> leader.updateJob("job", spec -> spec.withParallelism(3)));

    scenario.checkOutput();
  }

  @Test
  @ExpectedFailure(
      value = "overloaded-job-not-rescalable",
      message = "no checkpoint with empty channels")
  void rescalesAJobInWhichOneRecordCausesMinutesOfWork() {
    var scenario = new SlowFunctionScenario(0, directory, 4000);
    scenario.callMillis = CALL_MILLIS;
    scenario.submitJob();
    scenario.appendReadings(1);
    scenario.job.advanceClock(5000);

    assertThatCode(
            scenario.callLeader(leader -> leader.updateJob("job", spec -> spec.withParallelism(3)))
                ::join)
        .doesNotThrowAnyException();
  }

  private static void startOverload(SlowFunctionScenario scenario) {
    scenario.appendReadingsContinuously(10 * SlowFunctionScenario.PARALLELISM, CALL_MILLIS);
  }

  private static <T> void checkOperation(
      SlowFunctionScenario scenario, Function<Leader, CompletableFuture<T>> operation) {
    scenario.job.advanceClock(3000 + scenario.job.queue.random.nextInt(10_000));
    long startMillis = scenario.job.queue.getMillis();
    assertThat(scenario.callLeader(operation)).isCompleted();
    assertThat(scenario.job.queue.getMillis() - startMillis).isLessThan(MAX_OPERATION_MILLIS);
  }
}
