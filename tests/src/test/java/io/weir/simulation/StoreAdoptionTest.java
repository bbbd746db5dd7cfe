package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectInfo;
import io.weir.coordinator.membership.ClusterIdentity;
import io.weir.coordinator.raft.LogWitness;
import io.weir.protocol.job.StoreLayout;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Adopts a store on which a replica of release 0.1.0 records its log positions. */
@Tag("simulation")
final class StoreAdoptionTest {
  @TempDir Path directory;

  /** Release 0.1.0 parses the names under the pin prefix likewise, before each deletion. */
  @Test
  void fencesTheCollectorOfTheFirstReleaseUntilTheJobEnds() throws Exception {
    var scenario = new RescueScenario(1, directory);
    SimulatedStore store = scenario.cluster.store;
    String jobId = scenario.getView().record().getRegionId();
    var adopted = new MemoryStore(() -> {});
    adopted.putIfAbsent(LogWitness.PREFIX + "a/0", new byte[0]);
    adopted.putIfAbsent("coordinator/jobs/" + jobId + "/" + StoreLayout.formatId(1), new byte[0]);
    ClusterIdentity.adoptStore(adopted, Set.of("a"), _ -> {});
    for (ObjectInfo object : adopted.listObjects("jobs/", "")) {
      store.putIfAbsent(object.name(), adopted.readObject(object.name()));
    }

    SimulatedCluster.COORDINATOR_IDS.forEach(id -> scenario.cluster.restartNode(id, 100));
    scenario.advanceClock(5000);
    String garbage =
        StoreLayout.getJobPrefix(jobId) + StoreLayout.getStateFilePrefix(1) + "unreferenced";
    store.putIfAbsent(garbage, new byte[0]);
    scenario.advanceClock(5000);

    assertThat(store.listObjects(garbage, "")).isEmpty();
    assertThat(store.listObjects(StoreLayout.getPinPrefix(jobId), ""))
        .singleElement()
        .satisfies(
            pin ->
                assertThatThrownBy(() -> StoreLayout.parseCheckpointId(pin.name()))
                    .isInstanceOf(NumberFormatException.class));
    scenario.finishJob();
    scenario.advanceClock(5000);
    assertThat(store.listObjects(StoreLayout.getPinPrefix(jobId), "")).isEmpty();
  }
}
