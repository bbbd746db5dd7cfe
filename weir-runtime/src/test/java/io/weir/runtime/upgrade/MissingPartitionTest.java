package io.weir.runtime.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.update.UpdateRefusals;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Plans a bounded source while one of its files is missing. */
final class MissingPartitionTest {
  @Test
  void countsNoRestoredFileAsAdded() {
    JobPlan submitted = createPlan(null, "a", "b", "c");
    JobPlan resumed = createPlan(submitted, "a", "b");
    assertThat(createPlan(resumed, "a", "b", "c")).isEqualTo(submitted);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createPlan(resumed, "a", "b", "c", "d"))
        .withMessageContaining("from partitionCount=3 to partitionCount=4");
  }

  private static JobPlan createPlan(@Nullable JobPlan previous, String... names) {
    var refusals = new UpdateRefusals(Map.of());
    var partitions = new BoundedPartitions(previous, refusals);
    int count = partitions.planPartitions("input", names.length, List.of(names));
    refusals.throwIfRefused();
    var vertex =
        new JobPlan.Vertex("input", JobPlan.VertexKind.SOURCE, 1, count, List.of(), List.of());
    var source = new OperatorDescription.Source("input", false, 0, true, "");
    return new JobPlan(List.of(vertex), List.of(), 0)
        .withOperators(List.of(partitions.addDigest(source)));
  }
}
