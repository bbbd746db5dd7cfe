package io.weir.runtime.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StoreReadLimitTest {
  private static final JobPlan PLAN = new JobPlan(List.of(), List.of(), 50);
  private static final Placement BASE = createPlacement(5, 1, List.of(0, 1, 2, 3, 4));

  @Test
  void givesHalfOfTheLimitToTheWorkerThatTakesOver() {
    assertThat(listShares(createPlacement(4, 1, List.of(0, 1, 2, 3, 1))))
        .containsExactly(100e6, 500e6, 100e6, 100e6);
  }

  @Test
  void dividesTheLimitEquallyAfterARestartOfAllWorkers() {
    assertThat(listShares(createPlacement(4, 2, List.of(0, 1, 2, 3, 1))))
        .containsExactly(200e6, 200e6, 200e6, 200e6);
  }

  @Test
  void dividesTheLimitAmongRegions() {
    assertThat(listShares(createPlacement(4, 1, List.of(0, 1, 2, 3, 1)), 4))
        .containsExactly(25e6, 125e6, 25e6, 25e6);
    assertThat(listShares(createPlacement(4, 2, List.of(0, 1, 2, 3, 1)), 4)).containsOnly(50e6);
  }

  @Test
  void refusesALimitOfZero() {
    assertThatThrownBy(() -> StoreReadLimit.parseLimit(createJob("0")))
        .hasMessageContaining("weir.store-read-megabytes-per-second");
  }

  private static List<Double> listShares(Placement placement) {
    return listShares(placement, 1);
  }

  private static List<Double> listShares(Placement placement, int regionCount) {
    var deployment =
        new Deployment(
            createJob("800"), 2, PLAN, placement, new Deployment.Base(1, PLAN, BASE, false));
    return IntStream.range(0, placement.workers().size())
        .mapToObj(
            index ->
                StoreReadLimit.computeRestoreShare(deployment, regionCount, index).bytesPerSecond())
        .toList();
  }

  private static JobSpec createJob(String megabytes) {
    return new JobSpec(
        "job",
        1,
        "job",
        "",
        Map.of("weir.store-read-megabytes-per-second", megabytes),
        List.of(),
        1);
  }

  private static Placement createPlacement(
      int workerCount, long incarnation, List<Integer> workerIndexes) {
    return new Placement(
        IntStream.range(0, workerCount)
            .mapToObj(index -> new NodeAddress("worker-" + index, incarnation, "host", Map.of()))
            .toList(),
        List.of(workerIndexes));
  }
}
