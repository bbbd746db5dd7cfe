package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.net.NodeAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Removes workers from random jobs, and checks that all other tasks roll back in place. */
@Tag("simulation")
final class InPlaceRecoveryTest {
  private static final int TIMEOUT_MILLIS = 300_000;

  @TempDir Path directory;
  private EventQueue queue;
  private SimulatedCluster cluster;

  @SeededTest(seedCount = 30)
  void reloadsOnlyTheTasksOfKilledWorkers(long seed) {
    startJob(seed);
    while (getDeployment().placement().workers().size() > 1 && !cluster.job.isFullyRead()) {
      Deployment before = getDeployment();
      List<NodeAddress> workers = before.placement().workers();
      cluster.nodes.get(workers.get(queue.random.nextInt(workers.size())).id()).killNode();
      checkNextAttempt(before);
      queue.runUntil(queue.random.nextInt(400), () -> false);
    }
    finishJob();
  }

  /** The old attempt is healthy, and would take further checkpoints during the transition. */
  @SeededTest(seedCount = 30)
  void reloadsOnlyTheTasksOfADrainedWorker(long seed) {
    startJob(seed);
    Deployment before = getDeployment();
    if (before.placement().workers().size() > 1) {
      Set<String> ids = Set.of(before.placement().workers().getLast().id());
      var _ =
          cluster.callLeader(
              leader -> CompletableFuture.completedFuture(leader.setDrained(ids, true)));
      checkNextAttempt(before);
    }
    finishJob();
  }

  private void startJob(long seed) {
    queue = new EventQueue(seed);
    cluster = new SimulatedCluster(queue, directory, RandomJob::new);
    queue.runUntil(600, () -> false);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), 3);
    waitUntil(cluster.callLeader(leader -> leader.submitJob(spec))::isDone);
    queue.runUntil(800, () -> false);
  }

  private void finishJob() {
    waitUntil(() -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
    cluster.job.checkCompleteness();
  }

  private void checkNextAttempt(Deployment before) {
    List<NodeAddress> workers = before.placement().workers();
    waitUntil(() -> getDeployment().attempt() > before.attempt());
    Deployment after = getDeployment();
    for (NodeAddress survivor : after.placement().workers()) {
      waitUntil(() -> isRunning(survivor, after.attempt()));
    }
    for (NodeAddress survivor : after.placement().workers()) {
      int index = workers.indexOf(survivor);
      long previousTaskCount =
          before.placement().workerIndexes().stream()
              .flatMap(List::stream)
              .filter(workerIndex -> workerIndex == index)
              .count();
      assertThat(cluster.getReports(survivor.id()).getFirst().rolledBackTaskCount())
          .as("tasks of %s in attempt=%d", survivor.id(), after.attempt())
          .isEqualTo(after.base() == null ? 0 : previousTaskCount);
    }
  }

  private boolean isRunning(NodeAddress worker, int attempt) {
    return cluster.getReports(worker.id()).stream()
        .filter(report -> report.attempt() == attempt)
        .anyMatch(AttemptReport::running);
  }

  private Deployment getDeployment() {
    return cluster.getLastRecord().deployment();
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(queue.runUntil(TIMEOUT_MILLIS, condition)).as(cluster::describeProgress).isTrue();
  }
}
