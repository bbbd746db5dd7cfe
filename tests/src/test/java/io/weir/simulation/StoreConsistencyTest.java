package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.protocol.job.StoreLayout;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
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
}
