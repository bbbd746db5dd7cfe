package io.weir.coordinator.leader;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Retention;
import io.weir.protocol.job.SinkEncoding;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A savepoint of 0.1.0 or 0.2.0 does not describe its sinks' key hashes, so a new record could
 * overtake one of its key that another shard holds. The first shard alone keeps the order under any
 * hash, and {@link SinkBuffers} moves the held records there.
 */
final class UnknownSinkHashes {
  private UnknownSinkHashes() {}

  /** Returns the sinks of a drained {@code base} whose hash only {@code plan} describes. */
  static List<String> listSinkIds(Deployment.Base base, JobPlan plan) {
    if (Retention.hasEntries(base.plan()) || base.unaligned() || base.unpublished()) {
      return List.of();
    }
    return base.plan().vertices().stream()
        .filter(vertex -> vertex.kind() == JobPlan.VertexKind.SINK && vertex.parallelism() > 1)
        .map(JobPlan.Vertex::id)
        .filter(id -> !Retention.listValues(plan, id, SinkEncoding.HASH).isEmpty())
        .toList();
  }

  /** Limits each such sink of {@code target} to its first shard if it holds records. Blocking. */
  static JobChange limitRouting(StateTransfer.Donor donor, JobChange target) throws IOException {
    var sinkIds = new ArrayList<String>();
    for (String id : listSinkIds(donor.base(), target.plan())) {
      if (donor.readVertex(id).hasBufferedInput()) {
        sinkIds.add(id);
      }
    }
    return new JobChange(
        target.spec(),
        SinkRouting.replaceRouting(target.plan(), sinkIds, JobPlan.Routing.FIRST_SHARD),
        target.statePlan());
  }
}
