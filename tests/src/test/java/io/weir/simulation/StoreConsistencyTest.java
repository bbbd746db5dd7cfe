package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.job.JobView;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.checkpoint.CheckpointReferences;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes that reach a copy of the store, or reach the store after a change of leader. */
@Tag("simulation")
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
    String pinPrefix = StoreLayout.getPinPrefix(cluster.getLastRecord().getRegionId());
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

  @Test
  void commitsNoCheckpointWhoseStateFilesAreOnlyInACopy() throws IOException {
    checkCommittedReferences(Map.of(), name -> name.contains("/files/"), false);
  }

  /** A write group's member writes its state files and stripes itself, and no checkpoint object. */
  @ParameterizedTest
  @CsvSource({
    ".*/files/.*, false",
    ".*/files/.*-c[0-9]+, true",
    ".*/checkpoints/.*-([4-9]|[0-9]{2}), true"
  })
  void commitsNoCheckpointOfAWriteGroupThatRefersToACopy(String nameRegex, boolean rollsBack)
      throws IOException {
    checkCommittedReferences(
        Map.of(RuntimeParameters.WRITE_GROUP_MIN_WORKERS, "1"),
        name -> name.matches(nameRegex),
        rollsBack);
  }

  /** A worker without a group writes its stripes and its object to one store. */
  private static boolean isOwnStripe(SimulatedCluster cluster, String name) {
    return cluster.listRecords().stream()
        .filter(record -> name.startsWith(StoreLayout.getCheckpointPrefix(record.getRegionId())))
        .map(record -> record.deployment().placement())
        .anyMatch(
            placement -> {
              List<Integer> indexes = placement.objectIndexes();
              int workerIndex =
                  Math.floorMod(
                      StoreLayout.parseLastNumber(name) - placement.countObjects(), indexes.size());
              return Collections.frequency(indexes, indexes.get(workerIndex)) == 1;
            });
  }

  private void checkCommittedReferences(
      Map<String, String> parameters, Predicate<String> copyFilter, boolean rollsBack)
      throws IOException {
    int hiddenCount = 0;
    for (int seed = 0; seed < 20; seed++) {
      var queue = new EventQueue(seed);
      var cluster = new SimulatedCluster(queue, directory.resolve("seed-" + seed), RegionJob::new);
      if (rollsBack) {
        cluster.store.stripeBytes = 256;
      }
      var hiddenNames = new HashSet<String>();
      cluster.store.writeListener =
          name -> {
            if (copyFilter.test(name) && !isOwnStripe(cluster, name)) {
              hiddenNames.add(name);
              cluster.store.hideObject(name);
            }
          };
      queue.runUntil(600, () -> false);
      var _ =
          cluster.callLeader(
              leader -> leader.submitJob(RescueScenario.createSpec(2).withParameters(parameters)));
      queue.runUntil(2500, () -> false);
      if (rollsBack) {
        cluster.restartNode(cluster.workerIds.getLast(), 100);
        queue.runUntil(1500, () -> false);
      }
      hiddenCount += hiddenNames.size();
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
                  region.record().getRegionId(),
                  region.committedCheckpointId(),
                  region.record().deployment().placement().countObjects());
          assertThat(references.listRequiredNames()).noneMatch(hiddenNames::contains);
        }
      }
    }
    assertThat(hiddenCount).isPositive();
  }
}
