package io.weir.coordinator.update;

import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Retention;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A consumer of the broadcast join {@code joinId} that stops reordering, because an update makes
 * that join a broadcast join, or removes a shuffle or a second path before the consumer. It
 * releases its buffer at once, which is right only if none of those records waits for an earlier
 * one in the join.
 */
record BroadcastSwitch(SourceCheckpoint checkpoint, String joinId, String consumerId) {
  static List<BroadcastSwitch> listSwitches(SourceCheckpoint checkpoint, JobPlan target) {
    JobPlan stored = checkpoint.base().plan();
    var switches = new ArrayList<BroadcastSwitch>();
    for (JobPlan.Edge edge : target.edges()) {
      JobPlan.Vertex producer = target.vertices().get(edge.sourceVertex());
      JobPlan.Vertex consumer = target.vertices().get(edge.targetVertex());
      for (String id : producer.listOperatorIds()) {
        if (!id.equals(producer.id())
            && readsJoin(consumer, producer)
            && stored.findStateVertex(id) >= 0
            && stored.findVertex(consumer.id()) >= 0
            && (stored.findVertex(id) >= 0 || hasReorderBuffer(stored, consumer.id()))
            && Retention.findValues(consumer, Retention.REORDERED_INPUT) == null) {
          switches.add(new BroadcastSwitch(checkpoint, id, consumer.id()));
        }
      }
    }
    return switches;
  }

  /** Blocking. */
  void checkBuffer() throws IOException {
    if (!checkpoint.readVertex(consumerId).hasBufferedRecords()) {
      return;
    }
    if (checkpoint.base().plan().findVertex(joinId) >= 0) {
      throw new RefusalException(
          "operator %s holds records that follow one in join %s, and would overtake it behind a broadcast join: keep joinTemporal until the versions have passed that record, and then switch with job update"
              .formatted(consumerId, joinId));
    }
    if (checkpoint.readVertex(joinId).hasBlobs(0)) {
      throw new RefusalException(
          "operator %s holds records that would overtake those in join %s without its reorder buffer: keep a keyed function between the two until the versions have passed those records, and then remove it with job update"
              .formatted(consumerId, joinId));
    }
  }

  /** An edge from the vertex of a broadcast join can also start before that join. */
  private static boolean readsJoin(JobPlan.Vertex consumer, JobPlan.Vertex producer) {
    List<String> inputs = Retention.findValues(consumer, Retention.INPUTS_PREFIX + consumer.id());
    return inputs == null
        || producer.listOperatorIds().stream()
            .filter(id -> !id.equals(producer.id()))
            .anyMatch(id -> inputs.stream().anyMatch(input -> input.startsWith(id + " ")));
  }

  /**
   * A plan of an earlier release has no {@link Retention} entry, and lists the buffer as a state.
   */
  private static boolean hasReorderBuffer(JobPlan plan, String vertexId) {
    JobPlan.Vertex vertex = plan.vertices().get(plan.findVertex(vertexId));
    return Retention.findValues(vertex, Retention.REORDERED_INPUT) != null
        || vertex.states().stream()
            .anyMatch(
                state -> state.name().equals("reorder-buffer") && state.layout().equals("records"));
  }
}
