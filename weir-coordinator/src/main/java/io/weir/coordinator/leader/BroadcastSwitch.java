package io.weir.coordinator.leader;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Retention;
import io.weir.state.checkpoint.CheckpointAssembler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A consumer that stops reordering because an update makes {@code joinId} a broadcast join. It
 * releases its buffer at once, which is right only if none of those records waits for an earlier
 * one in the join.
 */
record BroadcastSwitch(StateTransfer.Donor donor, String joinId, String consumerId) {
  static List<BroadcastSwitch> listSwitches(StateTransfer.Donor donor, JobPlan target) {
    JobPlan stored = donor.base().plan();
    var switches = new ArrayList<BroadcastSwitch>();
    for (JobPlan.Edge edge : target.edges()) {
      JobPlan.Vertex producer = target.vertices().get(edge.sourceVertex());
      JobPlan.Vertex consumer = target.vertices().get(edge.targetVertex());
      for (String id : producer.listOperatorIds()) {
        if (!id.equals(producer.id())
            && stored.findVertex(id) >= 0
            && stored.findVertex(consumer.id()) >= 0
            && Retention.findValues(consumer, Retention.REORDERED_INPUT) == null) {
          switches.add(new BroadcastSwitch(donor, id, consumer.id()));
        }
      }
    }
    return switches;
  }

  /** Blocking. */
  void checkBuffer() throws IOException {
    var reader = new CheckpointAssembler(donor.store(), donor.jobId(), 0);
    reader.addVertex(
        donor.store(), donor.jobId(), donor.base(), donor.base().plan().findVertex(consumerId));
    if (reader.hasBufferedRecords()) {
      throw new RefusalException(
          "operator %s holds records that follow one in join %s, and would overtake it behind a broadcast join: keep joinTemporal until the versions have passed that record, and then switch with job update"
              .formatted(consumerId, joinId));
    }
  }
}
