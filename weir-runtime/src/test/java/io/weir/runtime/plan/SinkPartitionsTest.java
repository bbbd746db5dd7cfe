package io.weir.runtime.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Job;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.Sink;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.net.TransportScope;
import io.weir.runtime.TestTasks;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The destination had 4 partitions at the job's submission. */
final class SinkPartitionsTest {
  @ParameterizedTest
  @CsvSource({"6, false, 4", "6, true, 6", "2, false, 2"})
  void keepsThePartitionOfEachKeyAtAnUpdate(
      int currentCount, boolean repartitions, int expectedCount) throws IOException {
    Map<String, String> parameters =
        repartitions ? Map.of("weir.repartition-sinks", "true") : Map.of();

    JobPlan plan = createPlan(currentCount, parameters, createPlan(4, Map.of(), null));

    assertThat(plan.vertices().get(plan.findVertex("sink")).partitionCount())
        .isEqualTo(expectedCount);
  }

  @SuppressWarnings("unchecked")
  private static JobPlan createPlan(
      int partitionCount, Map<String, String> parameters, JobPlan previous) throws IOException {
    Sink<String> sink =
        TestTasks.createStub(
            Sink.class,
            Map.of(
                "getShardCount",
                1,
                "fetchPartitionCount",
                partitionCount,
                "createChunkBuilder",
                ChunkBuilder.createConcatenating(new byte[0])));
    Job job =
        (graph, _) -> graph.readFrom("source", TestTasks.createSource()).writeTo("sink", sink);
    var spec = new JobSpec("id", 1, "job", "", parameters, List.of(), 1);
    return new Planner(new PhysicalGraph(job, parameters), spec, previous)
        .createPlan(1, (_, _) -> TransportScope.CLUSTER);
  }
}
