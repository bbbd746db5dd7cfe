package io.weir.runtime.upgrade;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.OperatorDescription.Keyed;
import io.weir.protocol.job.OperatorDescription.Kind;
import io.weir.protocol.job.OperatorDescription.Sink;
import io.weir.protocol.job.Retention;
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
        // The edges of a sink start at one vertex on both sides of a broadcast join.
        boolean hasOwnVertex = join.vertexId().equals(join.id()) && old.vertexId().equals(old.id());
        for (OperatorDescription consumer : plan.operators()) {
          if (consumer instanceof Sink && !hasOwnVertex) {
            checkPathCounts(previous, plan, old, consumer.id());
          } else if (consumer instanceof Sink || consumer instanceof Keyed) {
            checkConsumer(previous, plan, old, consumer.id());
          }
        }
      }
    }
  }

  private static void checkConsumer(JobPlan previous, JobPlan plan, Keyed join, String id) {
    Set<String> oldIds = collectUpstreamIds(previous, id);
    Set<String> newIds = collectUpstreamIds(plan, id);
    if (oldIds.contains(join.id()) != newIds.contains(join.id())
        && join.ports().getFirst().upstreamIds().stream()
            .anyMatch(inputId -> oldIds.contains(inputId) && newIds.contains(inputId))) {
      throw createRefusal(id, join, oldIds.contains(join.id()));
    }
  }

  /** A path that is added or removed, unlike one that moves, also changes its inputs' counts. */
  private static void checkPathCounts(JobPlan previous, JobPlan plan, Keyed join, String sinkId) {
    int joinChange =
        Long.signum(
            getPathCount(plan, join.id(), sinkId) - getPathCount(previous, join.id(), sinkId));
    for (String inputId : join.ports().getFirst().upstreamIds()) {
      long oldCount = getPathCount(previous, inputId, sinkId);
      long newCount = getPathCount(plan, inputId, sinkId);
      if (joinChange != 0
          && oldCount > 0
          && newCount > 0
          && Long.signum(newCount - oldCount) != joinChange) {
        throw createRefusal(sinkId, join, joinChange < 0);
      }
    }
  }

  private static long getPathCount(JobPlan plan, String operatorId, String sinkId) {
    for (String value : Retention.listValues(plan, sinkId, Retention.PATH_COUNTS)) {
      int separatorIndex = value.lastIndexOf('=');
      if (value.substring(0, separatorIndex).equals(operatorId)) {
        return Long.parseLong(value.substring(separatorIndex + 1));
      }
    }
    return 0;
  }

  private static IllegalArgumentException createRefusal(
      String id, Keyed join, boolean missesRecords) {
    return new IllegalArgumentException(
        "cannot update operator %s, because it would %s the records that wait in join %s: keep its input, or pass --allow-dropped-state once the versions have passed all records"
            .formatted(id, missesRecords ? "miss" : "repeat", join.id()));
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
