package io.weir.protocol.job;

import io.weir.api.connector.DestinationIdentity;
import java.util.ArrayList;
import java.util.List;

/** The {@link Retention} entry with a sink's {@link DestinationIdentity}, in a restore's plan. */
public final class DestinationEntry {
  private static final String NAME = "destination-identity";

  private DestinationEntry() {}

  /** Adds no entry if the server is unknown. */
  public static JobPlan.Vertex addIdentity(JobPlan.Vertex sink, DestinationIdentity identity) {
    if (identity.serverId().isEmpty()) {
      return sink;
    }
    var values = new ArrayList<>(identity.jobIds());
    values.addFirst(identity.serverId());
    var states = new ArrayList<>(sink.states());
    states.add(Retention.createEntry(NAME, values));
    return sink.withStates(states);
  }

  public static DestinationIdentity readIdentity(JobPlan plan, String sinkId) {
    List<String> values = Retention.listValues(plan, sinkId, NAME);
    return values.isEmpty()
        ? DestinationIdentity.UNKNOWN
        : new DestinationIdentity(values.getFirst(), values.subList(1, values.size()));
  }
}
