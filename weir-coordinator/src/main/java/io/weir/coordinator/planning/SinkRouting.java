package io.weir.coordinator.planning;

import static io.weir.protocol.job.SinkEncoding.usesFirstShard;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobPlan.Routing;
import io.weir.protocol.job.Retention;
import io.weir.protocol.job.SinkEncoding;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares how two plans route records to their sinks' shards. Another routing moves keys to a
 * shard that could overtake their unpublished records.
 */
public final class SinkRouting {
  private SinkRouting() {}

  /**
   * Returns why the sink {@code sinkId} of {@code plan} cannot start while it has records from
   * {@code earlier}, and what to do, or null.
   */
  public static @Nullable String findConflict(JobPlan plan, JobPlan earlier, String sinkId) {
    List<String> hash = Retention.listValues(plan, sinkId, SinkEncoding.HASH);
    List<String> missingFields =
        Retention.listValues(plan, sinkId, SinkEncoding.MISSING_FIELDS).stream()
            .filter(Retention.listValues(earlier, sinkId, SinkEncoding.FIELDS)::contains)
            .toList();
    if (!missingFields.isEmpty()) {
      return "its destination lacks %s: add them, or rename them back, until the job has published its output. Then stop the job, change the destination and resume it with the update"
          .formatted(missingFields);
    }
    List<String> changedTypes =
        Retention.listValues(earlier, sinkId, SinkEncoding.UNTAGGED_TYPES).stream()
            .filter(
                type ->
                    !Retention.listValues(plan, sinkId, SinkEncoding.FIELD_TYPES).contains(type))
            .toList();
    if (!changedTypes.isEmpty()) {
      return "the fields %s change, and rows of release 0.1.0 or 0.2.0 would be read under the new types: repeat that change once the job has published its output"
          .formatted(changedTypes);
    }
    if (usesFirstShard(plan, sinkId) != usesFirstShard(earlier, sinkId)) {
      return "its destination has changed whether it may consider different keys equal, as through a trigger or a key column's type, so keys would move to other shards: undo that change until the job has published its output";
    }
    return SinkEncoding.changesHash(hash, earlier, sinkId)
        ? "its key changes from %s to %s, so keys would move to other shards: repeat that change once the job has published its output"
            .formatted(Retention.listValues(earlier, sinkId, SinkEncoding.HASH), hash)
        : null;
  }

  /** Returns the sinks of both plans that use only their first shard in {@code plan} alone. */
  public static List<String> listSinksLimitedIn(JobPlan plan, JobPlan other) {
    return other.vertices().stream()
        .filter(vertex -> vertex.kind() == JobPlan.VertexKind.SINK)
        .map(JobPlan.Vertex::id)
        .filter(id -> usesFirstShard(plan, id) && !usesFirstShard(other, id))
        .toList();
  }

  /**
   * Returns {@code plan} with the routing of {@code earlier}, which may still hold records, as far
   * as that is safe. The first shard alone always keeps the order.
   *
   * @param statePlan {@code earlier} with its descriptions
   */
  static JobPlan keepRouting(JobPlan plan, JobPlan earlier, @Nullable JobPlan statePlan) {
    JobPlan limited = replaceRouting(plan, listSinksLimitedIn(earlier, plan), Routing.FIRST_SHARD);
    List<String> sinkIds = listSinksLimitedIn(limited, earlier);
    if (sinkIds.isEmpty() || earlier.isDescribed() || statePlan == null) {
      return limited;
    }
    // A job of format version 1 has always used all shards, and could otherwise never be repaired.
    // Its plan stays in that format, so ReleaseUpgrade changes the routing once the job runs.
    JobPlan sharded = replaceRouting(limited, sinkIds, Routing.SHARDED);
    if (!sharded.operators().equals(statePlan.operators())
        || !sharded.hasSameTasks(statePlan)
        || !listStates(sharded).equals(listStates(statePlan))) {
      return limited;
    }
    List<JobPlan.Vertex> vertices =
        IntStream.range(0, plan.vertices().size())
            .mapToObj(
                index -> {
                  JobPlan.Vertex vertex = plan.vertices().get(index);
                  return new JobPlan.Vertex(
                      vertex.id(),
                      vertex.kind(),
                      vertex.parallelism(),
                      vertex.partitionCount(),
                      vertex.operatorNames(),
                      earlier.vertices().get(index).states());
                })
            .toList();
    return new JobPlan(
        vertices, sharded.edges(), plan.checkpointIntervalMillis(), List.of(), plan.inputRules());
  }

  private static List<List<JobPlan.StateSchema>> listStates(JobPlan plan) {
    return plan.vertices().stream().map(JobPlan.Vertex::states).toList();
  }

  public static JobPlan replaceRouting(JobPlan plan, List<String> sinkIds, Routing routing) {
    List<JobPlan.Edge> edges =
        plan.edges().stream()
            .map(
                edge -> {
                  JobPlan.Vertex target = plan.vertices().get(edge.targetVertex());
                  return target.kind() == JobPlan.VertexKind.SINK && sinkIds.contains(target.id())
                      ? new JobPlan.Edge(
                          edge.name(),
                          edge.sourceVertex(),
                          edge.targetVertex(),
                          routing,
                          edge.transport(),
                          edge.scope())
                      : edge;
                })
            .toList();
    return new JobPlan(
        plan.vertices(),
        edges,
        plan.checkpointIntervalMillis(),
        plan.operators(),
        plan.inputRules());
  }
}
