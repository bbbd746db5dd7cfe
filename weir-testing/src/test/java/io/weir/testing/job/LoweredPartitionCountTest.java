package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.weir.api.Job;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Savepoint;
import io.weir.store.MemoryStore;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Restores a plan that an earlier release made while a bounded source lacked a partition. */
final class LoweredPartitionCountTest {
  private static final Map<String, Integer> PARTITION_COUNTS = Map.of("input", 3);
  private static final Job JOB =
      (graph, _) ->
          graph
              .readFrom("input", new InputLog(3).createSource(String.class, null, true))
              .writeTo("output", new JobTestDriverTest.UnreachableSink());

  @Test
  void restoresTheOriginalCount() throws IOException {
    checkRestore(3);
  }

  @Test
  @ExpectedFailure(
      value = "earlier-release-lowered-partition-count",
      message = "has grown from partitionCount=2 to partitionCount=3")
  void countsNoPartitionWithAStoredPositionAsAdded() throws IOException {
    checkRestore(2);
  }

  private static void checkRestore(int plannedCount) throws IOException {
    var store = new MemoryStore(() -> {});
    try (var driver = new JobTestDriver(JOB, Map.of(), PARTITION_COUNTS)) {
      driver.pipeInputAt("input", 2, 1000, "value");
      driver.stopWithSavepoint(store);
    }
    StateUpdateTest.removeRetentionEntries(store);
    Savepoint savepoint = Savepoint.readFrom(store);
    var source =
        new JobPlan.Vertex(
            "input", JobPlan.VertexKind.SOURCE, 1, plannedCount, List.of(), List.of());
    store.deleteObjects(List.of(Savepoint.JOB_ID));
    savepoint
        .withPlan(savepoint.plan().keepPartitionCounts(new JobPlan(List.of(source), List.of(), 0)))
        .writeTo(store);
    assertThatCode(
            () -> new JobTestDriver(JOB, Map.of(), PARTITION_COUNTS, store, JOB, Map.of()).close())
        .doesNotThrowAnyException();
  }
}
