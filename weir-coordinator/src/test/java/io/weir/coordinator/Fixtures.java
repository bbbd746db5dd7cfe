package io.weir.coordinator;

import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Small plans, deployments and records. */
public final class Fixtures {
  public static final String JOB_ID = "grid-7";

  private Fixtures() {}

  public static NodeAddress createAddress(int index) {
    return new NodeAddress("worker-" + index, 1, "host-" + index / 4, Map.of());
  }

  public static List<NodeAddress> createAddresses(int count) {
    return IntStream.range(0, count).mapToObj(Fixtures::createAddress).toList();
  }

  public static JobPlan createPlan(int... parallelisms) {
    return new JobPlan(
        IntStream.range(0, parallelisms.length)
            .mapToObj(
                index ->
                    new JobPlan.Vertex(
                        "vertex-" + index,
                        JobPlan.VertexKind.KEYED,
                        parallelisms[index],
                        0,
                        List.of(),
                        List.of()))
            .toList(),
        List.of(),
        50);
  }

  /** Returns an attempt with one task on each worker. */
  public static Deployment createDeployment(int attempt, int workerCount) {
    return new Deployment(
        new JobSpec(JOB_ID, 7, "grid", "jars/0", Map.of("name", "value"), List.of(), 0),
        attempt,
        createPlan(workerCount),
        new Placement(
            createAddresses(workerCount),
            List.of(IntStream.range(0, workerCount).boxed().toList())),
        null);
  }

  public static RegionRecord createRecord(long version, int attempt) {
    return new RegionRecord(
        version, RegionRecord.State.RUNNING, createDeployment(attempt, 2), List.of());
  }
}
