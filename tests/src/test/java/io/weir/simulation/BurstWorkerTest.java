package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Placement;
import io.weir.simulation.WideCloseScenario.Shape;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The workers whose shards take the results of many others write their own checkpoint objects. */
@Tag("simulation")
final class BurstWorkerTest {
  @TempDir Path directory;

  /** Each shard has more than 3 MB of a close, so it writes stripes. The seed selects the fault. */
  @SeededTest(seedCount = 4)
  void writesTheShardsApartFromTheirGroupsAndRecoversDuringAClose(long seed) {
    try (var scenario =
        new WideCloseScenario(seed, directory, new Shape(2, 9, 2, 2, 2520, 2, 18_000))) {
      scenario.submitJob();
      long faultMillis = WideCloseJob.getDueMillis(0) + 200 + scenario.queue.random.nextInt(1000);
      scenario.waitUntil(() -> scenario.queue.getMillis() >= faultMillis);
      Deployment deployment = scenario.getDeployment();
      Placement placement = deployment.placement();
      assertThat(countGroupSizesOfShards(deployment)).containsExactly(1, 1);
      assertThat(placement.countObjects()).isEqualTo(4);

      int workerIndex =
          seed % 2 == 0
              ? placement.getWorkerIndex(deployment.plan().findVertex("windows"), 1)
              : scenario.queue.random.nextInt(placement.workers().size());
      scenario.nodes.get(placement.workers().get(workerIndex).id()).killNode();
      scenario.waitUntil(() -> scenario.job.findPublicationMillis(1) != null);

      assertThat(scenario.job.findPublicationMillis(0)).isNotNull();
      assertThat(countGroupSizesOfShards(scenario.getDeployment())).containsExactly(1, 1);
    }
  }

  @Test
  void keepsTheGroupsIfManyWorkersHaveShards() {
    try (var scenario = new WideCloseScenario(0, directory, new Shape(2, 8, 2, 8, 1120, 2, 0))) {
      scenario.submitJob();
      scenario.waitUntil(() -> scenario.getDeployment() != null);

      assertThat(scenario.getDeployment().placement().countObjects()).isEqualTo(2);
    }
  }

  private static List<Integer> countGroupSizesOfShards(Deployment deployment) {
    List<Integer> objectIndexes = deployment.placement().objectIndexes();
    return deployment
        .placement()
        .workerIndexes()
        .get(deployment.plan().findVertex("windows"))
        .stream()
        .map(workerIndex -> Collections.frequency(objectIndexes, objectIndexes.get(workerIndex)))
        .toList();
  }
}
