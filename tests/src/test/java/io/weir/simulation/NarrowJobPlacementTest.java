package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Jobs that have fewer tasks, without their sinks' shards, than the cluster has workers. */
@Tag("simulation")
final class NarrowJobPlacementTest {
  private static final Map<String, String> SINK = Map.of(ScriptedWorker.SHARD_COUNT_PARAMETER, "8");

  private final ScriptedCluster cluster = new ScriptedCluster(0);

  @Test
  void givesEachJobOneOfTheIdlestWorkersAndReplacesALostOne() {
    addWorkers(4);
    List<String> names = submitNarrowJobs(8);
    assertThat(names).allSatisfy(name -> assertThat(listWorkers(name)).hasSize(1));
    assertThat(listTaskCounts()).containsOnly(2);

    cluster.addWorker();
    cluster.advanceClock(60_000);
    assertThat(names).allMatch(name -> getDeployment(name).attempt() == 1);

    cluster.nodes.get("worker-0").killNode();
    cluster.advanceClock(60_000);
    assertThat(listTaskCounts().subList(1, 5)).containsOnly(2);
    assertThat(names.stream().map(name -> getDeployment(name).attempt()))
        .containsExactlyInAnyOrder(1, 1, 1, 1, 1, 1, 2, 2);
  }

  @Test
  void keepsOffTheWorkerOfAnotherJobsSmallRegion() {
    addWorkers(4);
    submitJob("regions", 3, Map.of(ScriptedWorker.REGION_PARAMETER, "2"));
    submitNarrowJobs(6);

    assertThat(listTaskCounts()).containsExactlyInAnyOrder(3, 3, 3, 2);
  }

  @Test
  void spreadsAJobOverTheZones() {
    IntStream.range(0, 9).forEach(index -> cluster.addWorker("host-" + index, "zone-" + index / 3));
    cluster.advanceClock(1000);
    submitJob("job", 3, SINK);

    assertThat(listWorkers("job"))
        .extracting(NodeAddress::zone)
        .containsExactlyInAnyOrder("zone-0", "zone-1", "zone-2");
  }

  @Test
  void addsWorkersWhoseHeapsTheShardsNeed() {
    addWorkers(6);
    cluster.workers.forEach(worker -> worker.heapBytes = 28L << 20);
    cluster.advanceClock(1000);
    submitJob("job", 1, SINK);
    cluster.advanceClock(60_000);

    assertThat(listWorkers("job")).hasSize(3);
    assertThat(getDeployment("job").attempt()).isEqualTo(1);
  }

  private void addWorkers(int count) {
    IntStream.range(0, count).forEach(_ -> cluster.addWorker());
    cluster.advanceClock(1000);
  }

  private List<String> submitNarrowJobs(int count) {
    List<String> names = IntStream.range(0, count).mapToObj(index -> "job-" + index).toList();
    names.forEach(name -> submitJob(name, 1, SINK));
    return names;
  }

  private void submitJob(String name, int parallelism, Map<String, String> parameters) {
    cluster.callLeader(
        leader ->
            leader.submitJob(
                ScriptedCluster.createSpec(name, parameters).withParallelism(parallelism)));
    cluster.advanceClock(500);
  }

  private List<Integer> listTaskCounts() {
    return cluster.workers.stream().map(ScriptedWorker::getTaskCount).toList();
  }

  private List<NodeAddress> listWorkers(String name) {
    return getDeployment(name).placement().workers();
  }

  private Deployment getDeployment(String name) {
    return cluster.getJob(name).record().deployment();
  }
}
