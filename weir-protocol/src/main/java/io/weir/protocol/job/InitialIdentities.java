package io.weir.protocol.job;

import io.weir.api.connector.Source;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Retention} entry with which an attempt without a checkpoint detects a changed log. */
public final class InitialIdentities {
  private static final String NAME = "initial-identities";

  private InitialIdentities() {}

  /** A source that {@code previous} has keeps its entry, or stays without one. */
  public static JobPlan.Vertex addIdentities(
      JobPlan.Vertex vertex, Source<?> source, @Nullable JobPlan previous) throws IOException {
    List<String> identities =
        previous != null && previous.findVertex(vertex.id()) >= 0
            ? Retention.listValues(previous, vertex.id(), NAME)
            : source.fetchInitialIdentities();
    if (identities.isEmpty()) {
      return vertex;
    }
    var states = new ArrayList<>(vertex.states());
    states.add(Retention.createEntry(NAME, identities));
    return vertex.withStates(states);
  }

  /**
   * Returns the log identity of {@code partition} at the source's first planning, "" if that is
   * unknown, or null if the partition was added later.
   */
  public static @Nullable String readIdentity(JobPlan.Vertex vertex, int partition) {
    List<String> identities = Retention.findValues(vertex, NAME);
    if (identities == null) {
      return partition < vertex.partitionCount() ? "" : null;
    }
    return partition < identities.size() ? identities.get(partition) : null;
  }
}
