package io.weir.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.health.WorkerLoad;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.NodeAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four workers with two threads each run one task of each of three vertices. */
final class TaskBalancerTest {
  /** At 1,000 ns per record, a task is 6% busy. */
  private static final int RECORD_RATE = 60_000;

  private static final List<NodeAddress> WORKERS =
      IntStream.range(0, 4)
          .mapToObj(
              index -> new NodeAddress("worker-" + index, 1, "host", "zone-" + index / 2, Map.of()))
          .toList();

  private final long[] bytesPerRecord = {100, 100, 100, 100};
  private final double[] cpuShares = {1, 1, 1, 1};

  @Test
  void vacatesASlowMachine() {
    TaskBalancer.Result result =
        balanceTasks((_, _) -> RECORD_RATE, (worker, _) -> worker == 2 ? 10_000 : 1000);
    assertThat(result.vacated()).containsExactly(WORKERS.get(2));
    assertThat(result.speedup()).isGreaterThan(3);
  }

  @Test
  void leavesATaskOnAWorkerThatOnlyWaitsForProcessors() {
    cpuShares[2] = 0.1;
    TaskBalancer.Result result =
        balanceTasks((_, _) -> RECORD_RATE, (worker, _) -> worker == 2 ? 10_000 : 1000);
    assertThat(result.relieved()).containsExactly(WORKERS.get(2));
    assertThat(result.vacated()).isEmpty();
  }

  @Test
  void spreadsHotTasksWithinTheirZoneWithoutBlamingTheWorker() {
    TaskBalancer.Result result =
        balanceTasks((worker, _) -> worker == 2 ? 9 * RECORD_RATE : RECORD_RATE, (_, _) -> 1000);
    assertThat(result.vacated()).isEmpty();
    assertThat(result.placement().workerIndexes().stream().map(tasks -> tasks.get(2)))
        .containsExactlyInAnyOrder(2, 2, 3);
  }

  @Test
  void blamesNoWorkerForLargerRecords() {
    bytesPerRecord[2] = 1000;
    assertThat(
            balanceTasks((_, _) -> RECORD_RATE, (worker, _) -> worker == 2 ? 10_000 : 1000)
                .vacated())
        .isEmpty();
  }

  @Test
  void predictsNoGainForOneExpensiveTask() {
    TaskBalancer.Result result =
        balanceTasks(
            (_, _) -> RECORD_RATE, (worker, vertex) -> worker == 2 && vertex == 1 ? 16_000 : 1000);
    assertThat(result.vacated()).isEmpty();
    assertThat(result.speedup()).isEqualTo(1);
  }

  @Test
  void movesNothingIfNoWorkerHasRoom() {
    TaskBalancer.Result result =
        balanceTasks((_, _) -> RECORD_RATE, (worker, _) -> worker == 2 ? 11_000 : 7000);
    assertThat(result.relieved()).isEmpty();
  }

  /** Both functions take a worker index and a vertex index. */
  private TaskBalancer.Result balanceTasks(
      IntBinaryOperator recordRates, IntBinaryOperator nanosPerRecord) {
    List<RegionLoad.Worker> workers =
        IntStream.range(0, WORKERS.size())
            .mapToObj(
                worker ->
                    new RegionLoad.Worker(
                        2,
                        new WorkerLoad.Usage(0, 0, cpuShares[worker]),
                        IntStream.range(0, 3)
                            .mapToObj(
                                vertex ->
                                    createTask(
                                        worker,
                                        vertex,
                                        recordRates.applyAsInt(worker, vertex),
                                        nanosPerRecord.applyAsInt(worker, vertex)))
                            .toList()))
            .toList();
    return new TaskBalancer(
            new Placement(WORKERS, Collections.nCopies(3, List.of(0, 1, 2, 3))),
            new RegionLoad(workers),
            WORKERS.stream()
                .map(worker -> new TaskBalancer.Target(worker, 2, WorkerLoad.Usage.IDLE))
                .toList())
        .balanceTasks();
  }

  private RegionLoad.Task createTask(
      int worker, int vertex, double recordRate, int nanosPerRecord) {
    return new RegionLoad.Task(
        vertex,
        worker,
        recordRate * nanosPerRecord / 1e9,
        0,
        recordRate,
        recordRate * (double) bytesPerRecord[worker],
        0,
        RegionLoad.Input.NONE);
  }
}
