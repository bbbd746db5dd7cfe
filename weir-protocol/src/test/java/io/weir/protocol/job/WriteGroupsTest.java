package io.weir.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WriteGroupsTest {
  @Test
  void groupsUpTo32WorkersOfOneHost() {
    Placement placement = assignObjects(66, 2, Map.of());
    assertThat(placement.countObjects()).isEqualTo(4);
    assertThat(placement.objectIndexes()).startsWith(0, 1, 0, 1).endsWith(0, 1, 2, 3);
    assertThat(placement.listTaskObjects()).containsExactly(List.of(0, 3));
  }

  @Test
  void formsNoGroupsBelowTheMinimumWorkerCount() {
    assertThat(assignObjects(4, 2, Map.of()).objectIndexes()).containsExactly(0, 1, 2, 3);
    assertThat(assignObjects(4, 2, Map.of("weir.write-group-min-workers", "4")).objectIndexes())
        .containsExactly(0, 1, 0, 1);
  }

  private static Placement assignObjects(
      int workerCount, int hostCount, Map<String, String> parameters) {
    List<NodeAddress> workers =
        IntStream.range(0, workerCount)
            .mapToObj(
                index ->
                    new NodeAddress("worker-" + index, 1, "host-" + index % hostCount, Map.of()))
            .toList();
    return WriteGroups.assignObjects(
        new Placement(workers, List.of(List.of(0, workerCount - 1))),
        new JobSpec("id", 1, "job", "", parameters, List.of(), 0),
        new JobPlan(List.of(), List.of(), 25));
  }
}
