package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weir.api.store.ObjectContent;
import io.weir.coordinator.job.JobView;
import io.weir.state.checkpoint.CheckpointReferences;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** A running job replaces a manifest that is corrupt in the store. */
@Tag("simulation")
final class ManifestDamageTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 4)
  void rewritesTheManifestAndContinuesToCollect(long seed) throws IOException {
    var scenario = new RescueScenario(seed, directory);
    SimulatedStore store = scenario.cluster.store;
    scenario.advanceClock(3000);
    int attempt = scenario.getView().record().deployment().attempt();
    // The tasks never flush, so their first checkpoint has the manifests.
    String name = getReferences(scenario).listRequiredNames().first();
    store.putObject(name, ObjectContent.wrapBytes(new byte[store.readObject(name).length]));
    assertThatIOException().isThrownBy(getReferences(scenario)::listRequiredNames);

    scenario.advanceClock(6000);
    assertThatCode(getReferences(scenario)::listRequiredNames).doesNotThrowAnyException();
    assertThat(store.listObjects(name, "")).isEmpty();
    assertThat(scenario.getView().record().deployment().attempt()).isEqualTo(attempt);
    scenario.finishJob();
  }

  private static CheckpointReferences getReferences(RescueScenario scenario) {
    JobView view = scenario.getView();
    return new CheckpointReferences(
        scenario.cluster.store,
        view.record().getRegionId(),
        view.committedCheckpointId(),
        view.record().deployment().placement().countObjects());
  }
}
