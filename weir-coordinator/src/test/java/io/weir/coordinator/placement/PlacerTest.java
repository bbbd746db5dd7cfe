package io.weir.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.Fixtures;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.NodeAddress;
import java.util.Collection;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PlacerTest {
  private static final JobPlan PLAN = Fixtures.createPlan(12, 12);
  private final Placement original = Placer.placeTasks(PLAN, Fixtures.createAddresses(4), null);

  @Test
  void movesOnlyTasksOfRemovedWorker() {
    Placement next = Placer.placeTasks(PLAN, Fixtures.createAddresses(3), original);
    assertThat(countMovedTasks(next)).isEqualTo(3);
    assertThat(countTasksByWorker(next)).containsExactly(4L, 4L, 4L);
  }

  @Test
  void movesOnlySurplusTasksToAddedWorkers() {
    Placement next = Placer.rebalanceTasks(PLAN, Fixtures.createAddresses(6), PLAN, original);
    assertThat(countMovedTasks(next)).isEqualTo(4);
    assertThat(countTasksByWorker(next)).containsExactly(2L, 2L, 2L, 2L, 2L, 2L);
  }

  @Test
  void keepsSplitKeyRangesOnTheirWorker() {
    Placement next =
        Placer.rebalanceTasks(
            Fixtures.createPlan(24, 24, 1), Fixtures.createAddresses(4), PLAN, original);
    for (int task = 0; task < 24; task++) {
      assertThat(getWorker(next, task)).isEqualTo(getWorker(original, task / 2));
    }
  }

  private long countMovedTasks(Placement next) {
    return IntStream.range(0, 12)
        .filter(task -> !getWorker(next, task).equals(getWorker(original, task)))
        .count();
  }

  private static Collection<Long> countTasksByWorker(Placement placement) {
    return placement.workerIndexes().getFirst().stream()
        .collect(Collectors.groupingBy(index -> index, Collectors.counting()))
        .values();
  }

  private static NodeAddress getWorker(Placement placement, int task) {
    return placement.workers().get(placement.getWorkerIndex(0, task));
  }
}
