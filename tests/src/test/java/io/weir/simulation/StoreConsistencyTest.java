package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.leader.JobView;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.checkpoint.CheckpointReferences;
import io.weir.store.MemoryStore;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes that reach a copy of the store, or reach the store after a change of leader. */
final class StoreConsistencyTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 3)
  void commitsNothingWhileTheLeadersStoreLacksCommittedObjects(long seed) {
    var scenario = new RescueScenario(seed, directory);
    SimulatedStore store = scenario.cluster.store;
    store.writeListener = store::hideObject;
    scenario.advanceClock(5000);
    long committedId = scenario.getView().committedCheckpointId();
    assertThat(scenario.getView().stallCause()).contains("a copy of the store");

    store.writeListener = _ -> {};
    scenario.advanceClock(5000);
    assertThat(scenario.getView().stallCause()).contains("lacks the object");
    assertThat(scenario.getView().committedCheckpointId()).isEqualTo(committedId);

    store.revealObjects();
    scenario.finishJob();
  }

  @SeededTest(seedCount = 4)
  void discardsAPinThatIsStoredAfterAnElection(long seed) throws IOException {
    var scenario = new RescueScenario(seed, directory);
    SimulatedCluster cluster = scenario.cluster;
    String pinPrefix = StoreLayout.getPinPrefix(cluster.getLastRecord().getJobId());
    cluster.store.writeListener =
        name -> {
          if (name.startsWith(pinPrefix)) {
            cluster.raft.electLeader();
          }
        };
    var savepoint = new MemoryStore(() -> {});
    assertThatThrownBy(
            () -> scenario.callLeader(leader -> leader.createSavepoint("job", savepoint)))
        .hasMessageFindingMatch("no longer leads|outcome of the append is unknown");
    scenario.advanceClock(3000);
    assertThat(savepoint.listObjects("", "")).isEmpty();
    assertThat(cluster.store.listObjects(pinPrefix, "")).isEmpty();
  }

  /** A write group's member writes its state files itself, and no checkpoint object. */
  @Test
  @ExpectedFailure("copied-bucket-in-write-group")
  void commitsNoCheckpointWhoseStateFilesAreOnlyInACopy() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      var queue = new EventQueue(seed);
      var cluster = new SimulatedCluster(queue, directory.resolve("seed-" + seed), RegionJob::new);
      var hiddenNames = new HashSet<String>();
      cluster.store.writeListener =
          name -> {
            if (name.contains("/files/")) {
              hiddenNames.add(name);
              cluster.store.hideObject(name);
            }
          };
      queue.runUntil(600, () -> false);
      var _ = cluster.callLeader(leader -> leader.submitJob(RescueScenario.createSpec(2)));
      queue.runUntil(2500, () -> false);
      var view = new AtomicReference<JobView>();
      var _ =
          cluster.callLeader(
              leader ->
                  CompletableFuture.completedFuture(
                      view.compareAndSet(null, leader.getJob("job"))));
      queue.runUntil(1000, () -> view.get() != null);
      for (JobView region : view.get().listRegions()) {
        if (region.record().isActive() && region.committedCheckpointId() > 0) {
          var references =
              new CheckpointReferences(
                  cluster.store,
                  region.record().getJobId(),
                  region.committedCheckpointId(),
                  region.record().deployment().placement().countObjects());
          assertThat(references.listRequiredNames()).noneMatch(hiddenNames::contains);
        }
      }
    }
  }
}
