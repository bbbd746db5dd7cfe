package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.Savepoint;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Cancels, stops, saves and updates a job that keeps failing, or whose sink is unavailable. */
@Tag("simulation")
final class JobRescueTest {
  @TempDir Path directory;
  private final MemoryStore savepoint = new MemoryStore(() -> {});

  @SeededTest(seedCount = 8)
  void publishesAcknowledgedRecordsBeforeItCancels(long seed) {
    var scenario = new RescueScenario(seed, directory);
    scenario.startSinkOutage();
    if (seed % 2 == 0) {
      scenario.startFailing();
    }
    scenario.sinkAvailable = true;

    assertThat(cancelJob(scenario, false)).isTrue();
    assertThat(scenario.cluster.getLastRecord().state()).isEqualTo(RegionRecord.State.CANCELLED);
    assertThat(scenario.countUnpublishedLines(scenario.unreliableOutput))
        .as("unpublished lines, of which a failing job may have some in its channels")
        .isEqualTo(
            scenario.operatorThrows ? scenario.countUnpublishedLines(scenario.healthyOutput) : 0);
  }

  @SeededTest(seedCount = 4)
  void cancelsWithUnpublishedOutputOnlyIfAllowed(long seed) {
    var scenario = new RescueScenario(seed, directory);
    scenario.startSinkOutage();
    if (seed % 2 == 0) {
      scenario.startFailing();
    }
    if (seed % 4 < 2) {
      scenario.callLeader(leader -> leader.stopJob("job"));
    }

    assertThatThrownBy(() -> cancelJob(scenario, false))
        .hasMessageContaining("--allow-dropped-output");
    assertThat(scenario.getView().record().isActive()).isTrue();
    scenario.waitUntil(() -> cancelJob(scenario, true));
    assertThat(scenario.cluster.getLastRecord().state()).isEqualTo(RegionRecord.State.CANCELLED);
  }

  @SeededTest(seedCount = 2)
  void keepsHealthySinkCurrentDuringOperations(long seed) {
    var scenario = new RescueScenario(seed, directory);
    assertThat(scenario.getView().stallCause()).isNull();
    scenario.startSinkOutage();
    assertThat(scenario.getView().stallCause()).contains("unreliable", "injected outage");

    assertThat(runWithoutDelay(scenario, leader -> leader.createSavepoint("job", savepoint)))
        .isCompleted();
    assertThat(runWithoutDelay(scenario, leader -> leader.cancelJob("job", false)).exceptionNow())
        .hasMessageContainingAll("unreliable", "injected outage");
    assertThat(
            runWithoutDelay(
                scenario, leader -> leader.updateJob("job", spec -> spec.withParallelism(2))))
        .isCompleted();

    scenario.sinkAvailable = true;
    scenario.advanceClock(3000);
    assertThat(scenario.getView().stallCause()).isNull();
    scenario.finishJob();
  }

  @SeededTest(seedCount = 2)
  void removesSinkWithUnpublishedOutputOnlyIfAllowed(long seed) {
    var scenario = new RescueScenario(seed, directory);
    scenario.startSinkOutage();
    if (seed % 2 == 0) {
      scenario.callLeader(leader -> leader.stopJob("job"));
    }
    var parameters =
        new HashMap<>(
            Map.of(
                RescueScenario.SINGLE_SINK_PARAMETER,
                "",
                RuntimeParameters.ALLOW_DROPPED_STATE,
                "unreliable"));
    Runnable removal =
        () ->
            scenario.callLeader(
                leader -> leader.updateJob("job", spec -> spec.withParameters(parameters)));

    assertThatThrownBy(removal::run)
        .hasMessageContainingAll("unreliable", "--allow-dropped-output");
    parameters.put(RuntimeParameters.ALLOW_DROPPED_OUTPUT, "true");
    removal.run();
    scenario.cluster.job.outputs.remove(scenario.unreliableOutput);
    scenario.finishJob();
  }

  @SeededTest(seedCount = 6)
  void resumesExactlyAfterStopWithoutProgress(long seed) {
    RescueScenario scenario = stopWithoutProgress(seed);

    scenario.callLeader(leader -> leader.updateJob("job", spec -> spec));
    scenario.finishJob();
  }

  @SeededTest(seedCount = 6)
  void continuesExactlyFromSavepointWithoutProgress(long seed) {
    RescueScenario scenario = stopWithoutProgress(seed);
    Savepoint saved = scenario.callLeader(leader -> leader.createSavepoint("job", savepoint));
    scenario.waitUntil(() -> cancelJob(scenario, true));

    if (saved.channels() != null) {
      assertThatThrownBy(() -> restoreJob(scenario, 2))
          .hasMessageContaining("records in its channels");
    }
    restoreJob(scenario, saved.channels() == null ? 2 : 0);
    scenario.finishJob();
  }

  @SeededTest(seedCount = 6)
  void publishesTheOutputOfAStoppedJobBeforeItCancels(long seed) {
    RescueScenario scenario = stopWithoutProgress(seed);
    scenario.callLeader(leader -> leader.createSavepoint("job", savepoint));
    long healthyCount = scenario.countUnpublishedLines(scenario.healthyOutput);

    assertThat(cancelJob(scenario, false)).isTrue();

    assertThat(scenario.cluster.getLastRecord().state()).isEqualTo(RegionRecord.State.CANCELLED);
    assertThat(scenario.countUnpublishedLines(scenario.unreliableOutput)).isEqualTo(healthyCount);
    restoreJob(scenario, 0);
    scenario.finishJob();
  }

  @SeededTest(seedCount = 6)
  void staysStoppedAfterACancellationThatIsRefusedOrInterrupted(long seed) {
    RescueScenario scenario = stopWithoutProgress(1 + seed * 3);
    SimulatedCluster cluster = scenario.cluster;
    long checkpointId = cluster.getLastRecord().deployment().base().checkpointId();
    scenario.sinkAvailable = false;

    if (seed % 3 == 0) {
      assertThatThrownBy(() -> cancelJob(scenario, false))
          .hasMessageContainingAll("injected outage", "--allow-dropped-output");
    } else {
      var _ = cluster.callLeader(leader -> leader.cancelJob("job", false));
      scenario.advanceClock(scenario.queue.random.nextInt(2000));
      (seed % 3 == 1 ? SimulatedCluster.COORDINATOR_IDS : cluster.workerIds)
          .forEach(id -> cluster.restartNode(id, 100));
    }
    scenario.advanceClock(20_000);

    assertThat(cluster.getLastRecord().state()).isEqualTo(RegionRecord.State.STOPPED);
    assertThat(cluster.getLastRecord().deployment().base().checkpointId()).isEqualTo(checkpointId);
    scenario.sinkAvailable = true;
    scenario.callLeader(leader -> leader.updateJob("job", spec -> spec));
    scenario.finishJob();
  }

  @SeededTest(seedCount = 3)
  void savesLastCommittedCheckpointOfFailingJob(long seed) {
    var scenario = new RescueScenario(seed, directory);
    scenario.startFailing();
    long committedId = scenario.getView().committedCheckpointId();

    Savepoint saved = scenario.callLeader(leader -> leader.createSavepoint("job", savepoint));

    assertThat(saved.checkpointId()).isGreaterThanOrEqualTo(committedId);
    assertThat(saved.jobStopped()).isFalse();
    scenario.waitUntil(
        () -> String.valueOf(scenario.getView().stallCause()).contains("injected defect"));
  }

  /** Stops a job whose sink, operator or both fail, and then removes the causes. */
  private RescueScenario stopWithoutProgress(long seed) {
    var scenario = new RescueScenario(seed, directory);
    if (seed % 3 != 0) {
      scenario.startSinkOutage();
    }
    if (seed % 3 != 1) {
      scenario.startFailing();
    }
    RegionRecord stopped = scenario.callLeader(leader -> leader.stopJob("job"));
    assertThat(stopped.state()).isEqualTo(RegionRecord.State.STOPPED);
    assertThat(stopped.deployment().base().unpublished()).isEqualTo(!scenario.sinkAvailable);
    scenario.advanceClock(2000);
    scenario.sinkAvailable = true;
    scenario.operatorThrows = false;
    return scenario;
  }

  private void restoreJob(RescueScenario scenario, int parallelism) {
    scenario.callLeader(
        leader -> leader.restoreJob(RescueScenario.createSpec(parallelism), savepoint, null));
  }

  private static boolean cancelJob(RescueScenario scenario, boolean allowDroppedOutput) {
    return scenario.callLeader(leader -> leader.cancelJob("job", allowDroppedOutput));
  }

  /** Runs {@code operation} to its end, and checks the healthy sink's delay meanwhile. */
  private static <T> CompletableFuture<?> runWithoutDelay(
      RescueScenario scenario, Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<?> result = scenario.cluster.callLeader(operation);
    scenario.waitUntil(
        () -> {
          assertThat(scenario.measureHealthyDelayMillis()).isLessThan(1500);
          return result.isDone();
        });
    return result;
  }
}
