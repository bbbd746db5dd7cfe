package io.weir.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobPlan.Routing;
import io.weir.protocol.job.JobPlan.VertexKind;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.TransportScope;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RegionChangeTest {
  private static final JobSpec SPEC = new JobSpec("job-1", 1, "job", "", Map.of(), List.of(), 1);

  @Test
  void publishesASinkOnlyBeforeItsKeysMoveToOtherShards() {
    assertThat(listSinksToPublish(Routing.SHARDED, Routing.FIRST_SHARD)).containsExactly("output");
    assertThat(listSinksToPublish(Routing.FIRST_SHARD, Routing.SHARDED)).containsExactly("output");
    assertThat(listSinksToPublish(Routing.SHARDED, Routing.SHARDED)).isEmpty();
    assertThat(listSinksToPublish(Routing.FIRST_SHARD, Routing.FIRST_SHARD)).isEmpty();
  }

  @Test
  void namesTheDestinationChangeThatUnpublishedOutputPrevents() {
    List<OperatorDescription> operators = List.of(new OperatorDescription.Sink("output", "", true));
    JobPlan earlier = createPlan(Routing.SHARDED).withOperators(operators);
    var change =
        new RegionChange(SPEC, createPlan(Routing.FIRST_SHARD).withOperators(operators), earlier);
    var base = new Deployment.Base(1, earlier, new Placement(List.of(), List.of()), false);

    assertThat(change.findDroppedOutput(base)).isNull();
    assertThat(change.findDroppedOutput(base.withUnpublished(true)))
        .contains("Sink output", "consider different keys equal");
  }

  private static List<String> listSinksToPublish(Routing earlierRouting, Routing routing) {
    JobPlan earlier = createPlan(earlierRouting);
    return new RegionChange(SPEC, createPlan(routing), earlier).listSinksToPublish(earlier);
  }

  private static JobPlan createPlan(Routing routing) {
    return new JobPlan(
        List.of(
            new JobPlan.Vertex("input", VertexKind.SOURCE, 1, 1, List.of("input"), List.of()),
            new JobPlan.Vertex("output", VertexKind.SINK, 4, 1, List.of("output"), List.of())),
        List.of(new JobPlan.Edge("input->output", 0, 1, routing, "auto", TransportScope.CLUSTER)),
        25);
  }
}
