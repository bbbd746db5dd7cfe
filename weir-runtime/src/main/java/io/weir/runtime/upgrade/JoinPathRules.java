package io.weir.runtime.upgrade;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.OperatorDescription.Keyed;
import io.weir.protocol.job.OperatorDescription.Kind;
import io.weir.protocol.job.OperatorDescription.Sink;
import io.weir.protocol.job.RuntimeParameters;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that an update moves no consumer across a temporal join. The join's waiting records follow
 * the new edges, so that consumer would miss them or receive them twice.
 */
public final class JoinPathRules {
  private JoinPathRules() {}

  public static void checkConsumers(
      JobPlan previous, JobPlan plan, Map<String, String> parameters) {
    if (StateRules.isAllowed(parameters, RuntimeParameters.ALLOW_DROPPED_STATE)) {
      return;
    }
    for (OperatorDescription operator : plan.operators()) {
      if (operator instanceof Keyed join
          && join.kind() == Kind.TEMPORAL_JOIN
          && previous.findOperator(join.id()) instanceof Keyed old) {
        // A sink has only edges, which start at one vertex on both sides of a broadcast join.
        boolean hasOwnVertex = join.vertexId().equals(join.id()) && old.vertexId().equals(old.id());
        plan.operators().stream()
            .filter(
                consumer -> consumer instanceof Keyed || (consumer instanceof Sink && hasOwnVertex))
            .forEach(consumer -> checkConsumer(previous, plan, old, consumer.id()));
      }
    }
  }

  private static void checkConsumer(JobPlan previous, JobPlan plan, Keyed join, String id) {
    Set<String> oldIds = collectUpstreamIds(previous, id);
    Set<String> newIds = collectUpstreamIds(plan, id);
    if (oldIds.contains(join.id()) != newIds.contains(join.id())
        && join.ports().getFirst().upstreamIds().stream()
            .anyMatch(inputId -> oldIds.contains(inputId) && newIds.contains(inputId))) {
      throw new IllegalArgumentException(
          "cannot update operator %s, because it would %s the records that wait in join %s: keep its input, or pass --allow-dropped-state once the versions have passed all records"
              .formatted(id, oldIds.contains(join.id()) ? "miss" : "repeat", join.id()));
    }
  }

  private static Set<String> collectUpstreamIds(JobPlan plan, String id) {
    var ids = new HashSet<String>();
    if (plan.findOperator(id) instanceof Keyed keyed) {
      keyed.ports().forEach(port -> ids.addAll(port.upstreamIds()));
      return ids;
    }
    int vertexIndex = plan.findVertex(id);
    for (JobPlan.Edge edge : plan.edges()) {
      if (edge.targetVertex() == vertexIndex) {
        String producerId = plan.vertices().get(edge.sourceVertex()).id();
        ids.add(producerId);
        if (plan.findOperator(producerId) instanceof Keyed producer) {
          producer.ports().stream()
              .limit(producer.kind() == Kind.TEMPORAL_JOIN ? 1 : producer.ports().size())
              .forEach(port -> ids.addAll(port.upstreamIds()));
        }
      }
    }
    return ids;
  }
}
