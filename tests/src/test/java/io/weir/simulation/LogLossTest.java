package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Checks that the reported commit never decreases when all replicas lose log entries (P6). */
@Tag("simulation")
final class LogLossTest {
  private static final int TIMEOUT_MILLIS = 60_000;

  @TempDir Path directory;
  private EventQueue queue;
  private SimulatedCluster cluster;

  @SeededTest(seedCount = 8)
  void keepsTheCommitOfAJobWithoutWorkers(long seed) {
    startJob(seed);
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 2 * TIMEOUT_MILLIS));
    checkCommitAfterLogLoss(waitForView(_ -> true));
  }

  @SeededTest(seedCount = 8)
  void keepsTheCommitOfAFinishedJob(long seed) {
    startJob(seed);
    checkCommitAfterLogLoss(
        waitForView(view -> view.record().state() == RegionRecord.State.FINISHED));
  }

  private void startJob(long seed) {
    queue = new EventQueue(seed);
    cluster = new SimulatedCluster(queue, directory, RandomJob::new);
    queue.runUntil(600, () -> false);
    CompletableFuture<?> submission =
        cluster.callLeader(
            leader -> leader.submitJob(new JobSpec("", 0, "job", "", Map.of(), List.of(), 2)));
    assertThat(queue.runUntil(TIMEOUT_MILLIS, submission::isDone)).isTrue();
    long firstId = waitForView(view -> view.committedCheckpointId() > 0).committedCheckpointId();
    waitForView(view -> view.committedCheckpointId() > firstId + 1);
  }

  private void checkCommitAfterLogLoss(JobView before) {
    SimulatedCluster.COORDINATOR_IDS.forEach(id -> cluster.restartNode(id, 10));
    cluster.raft.truncateLog();
    cluster.raft.loseMajority();
    queue.runUntil(100, () -> false);
    cluster.raft.electLeader();
    assertThat(waitForView(_ -> true).committedCheckpointId())
        .isGreaterThanOrEqualTo(before.committedCheckpointId());
  }

  private JobView waitForView(Predicate<JobView> condition) {
    long endMillis = queue.getMillis() + TIMEOUT_MILLIS;
    while (queue.getMillis() < endMillis) {
      CompletableFuture<?> response =
          cluster.callLeader(leader -> CompletableFuture.completedFuture(leader.getJob("job")));
      queue.runUntil(20, () -> false);
      if (response.getNow(null) instanceof Optional<?> result
          && result.orElse(null) instanceof JobView view
          && condition.test(view)) {
        return view;
      }
    }
    throw new AssertionError("no matching status: " + cluster.describeProgress());
  }
}
