package io.weir.coordinator.leader;

import io.weir.api.connector.DestinationIdentity;
import io.weir.protocol.job.DestinationEntry;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import java.util.stream.Stream;

/** A sink of a job that starts from a savepoint. */
record RestoredSink(String sinkId, String destination, DestinationIdentity identity) {
  static Stream<RestoredSink> listSinks(JobPlan plan) {
    return plan.operators().stream()
        .filter(OperatorDescription.Sink.class::isInstance)
        .map(OperatorDescription.Sink.class::cast)
        .map(
            sink ->
                new RestoredSink(
                    sink.id(), sink.destination(), DestinationEntry.readIdentity(plan, sink.id())));
  }

  /** Sinks that name no destination may have the same one. */
  boolean mayShareDestination(String otherJobId, RestoredSink other) {
    return sinkId.equals(other.sinkId)
        && destination.equals(other.destination)
        && identity.mayHoldOutputOf(otherJobId, other.identity.serverId());
  }
}
