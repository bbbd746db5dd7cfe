package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.checkpoint.PinnedCheckpoints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Store faults that affect only some objects. */
@Tag("simulation")
final class PartialStoreFaultTest {
  @TempDir Path directory;

  @Test
  void finishesIfAWorkersWriteLimitIsBelowTheProbeSize() {
    finishWithWriteLimit(8 * 1024);
  }

  @Test
  void finishesIfAWorkersWriteLimitIsAboveTheProbeSize() {
    finishWithWriteLimit(20 * 1024);
  }

  @SeededTest(seedCount = 3)
  void blamesNoWorkerIfTheStoreRefusesASizeFromAll(long seed) {
    var scenario = new RescueScenario(seed, directory);
    var nodes = scenario.cluster.nodes.values();
    nodes.forEach(node -> node.maxObjectBytes = 20 * 1024);
    scenario.stateValueBytes = 24 * 1024;
    scenario.advanceClock(120_000);
    assertThat(scenario.measureHealthyDelayMillis()).isGreaterThan(100_000);

    nodes.forEach(node -> node.maxObjectBytes = Long.MAX_VALUE);
    scenario.finishJob();

    assertThat(scenario.getView().record().errors()).isEmpty();
  }

  @Test
  void collectsWhatIsNewerThanAnEarlierReleasesUnreadableSavepoint() throws IOException {
    var scenario = new RescueScenario(0, directory);
    var store = scenario.cluster.store;
    String jobId = scenario.getView().record().deployment().job().id();
    store.putObject("first/" + PinnedCheckpoints.OBJECT_NAME, ObjectContent.wrapBytes(new byte[8]));
    // A reference of release 0.2.0 has no checkpoint id.
    store.putObject(
        "savepoint-references/" + StoreLayout.getJobPrefix(jobId) + "first%2F." + new UUID(0, 0),
        ObjectContent.wrapBytes(new byte[0]));
    scenario.advanceClock(2000);
    String prefix = StoreLayout.getCheckpointPrefix(jobId);
    ObjectInfo laterCheckpoint = store.listObjects(prefix, "").getLast();

    scenario.advanceClock(20_000);

    assertThat(store.listObjects(laterCheckpoint.name(), "")).isEmpty();
  }

  private void finishWithWriteLimit(int maxObjectBytes) {
    var scenario = new RescueScenario(0, directory);
    String rootId = scenario.getView().record().deployment().placement().workers().getFirst().id();
    scenario.cluster.nodes.get(rootId).maxObjectBytes = maxObjectBytes;
    scenario.stateValueBytes = 24 * 1024;
    scenario.finishJob();
  }
}
