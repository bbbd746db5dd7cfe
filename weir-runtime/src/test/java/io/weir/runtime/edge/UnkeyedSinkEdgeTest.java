package io.weir.runtime.edge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnkeyedSinkEdgeTest {
  @Test
  void spreadsTheTasksOfAWorkerOverItsShards() {
    assertThat(selectShards(List.of(0, 1, 0, 1, 0), List.of(1, 0, 1, 0)))
        .containsExactly(1, 0, 3, 2, 1);
  }

  @Test
  void spreadsTheTasksOfAWorkerWithoutShardsOverAllShards() {
    assertThat(selectShards(List.of(2, 2, 2), List.of(0, 1))).containsExactly(0, 1, 0);
  }

  private static int[] selectShards(List<Integer> taskWorkers, List<Integer> shardWorkers) {
    return IntStream.range(0, taskWorkers.size())
        .map(taskIndex -> UnkeyedSinkEdge.selectLocalShard(taskWorkers, taskIndex, shardWorkers))
        .toArray();
  }
}
