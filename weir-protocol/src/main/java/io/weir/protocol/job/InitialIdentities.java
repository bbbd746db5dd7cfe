package io.weir.protocol.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.connector.Source;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The {@link Retention} entry with which an attempt without a checkpoint detects a changed log. */
public final class InitialIdentities {
  private static final String NAME = "initial-identities";
  private static final String LOG_DIGESTS = "initial-log-digests";

  private InitialIdentities() {}

  /** A source that {@code previous} has keeps its entry, or stays without one. */
  public static JobPlan.Vertex addIdentities(
      JobPlan.Vertex vertex, Source<?> source, @Nullable JobPlan previous) throws IOException {
    if (previous != null && previous.findVertex(vertex.id()) >= 0) {
      return addEntries(
          vertex,
          Retention.listValues(previous, vertex.id(), LOG_DIGESTS),
          Retention.listValues(previous, vertex.id(), NAME));
    }
    Map<String, String> identities = source.fetchInitialIdentities();
    return addEntries(
        vertex,
        identities.keySet().stream().map(InitialIdentities::computeDigest).toList(),
        List.copyOf(identities.values()));
  }

  /**
   * Returns {@code plan} with the identities that {@code deployed} has for the same logs of the
   * same sources. A deployed plan without a checkpoint is no previous plan of {@link
   * #addIdentities}.
   */
  public static JobPlan keepIdentities(JobPlan plan, JobPlan deployed) {
    return plan.withVertices(
        plan.vertices().stream().map(vertex -> keepIdentities(vertex, deployed)).toList());
  }

  private static JobPlan.Vertex keepIdentities(JobPlan.Vertex vertex, JobPlan deployed) {
    int index = deployed.findVertex(vertex.id());
    Map<String, String> identities = readIdentitiesByDigest(vertex);
    if (index < 0 || identities.isEmpty()) {
      return vertex;
    }
    identities.replaceAll(readIdentitiesByDigest(deployed.vertices().get(index))::getOrDefault);
    JobPlan.StateSchema entry = Retention.createEntry(NAME, List.copyOf(identities.values()));
    return vertex.withStates(
        vertex.states().stream()
            .map(state -> Retention.isEntry(state) && state.name().equals(NAME) ? entry : state)
            .toList());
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

  /** Returns true unless the plans name different logs for partition 0 of a source. */
  static boolean hasSameLog(JobPlan plan, JobPlan other, String sourceId) {
    return Retention.listValues(plan, sourceId, LOG_DIGESTS).stream()
        .findFirst()
        .equals(Retention.listValues(other, sourceId, LOG_DIGESTS).stream().findFirst());
  }

  private static JobPlan.Vertex addEntries(
      JobPlan.Vertex vertex, List<String> digests, List<String> identities) {
    if (identities.isEmpty()) {
      return vertex;
    }
    var states = new ArrayList<>(vertex.states());
    states.add(Retention.createEntry(NAME, identities));
    states.add(Retention.createEntry(LOG_DIGESTS, digests));
    return vertex.withStates(states);
  }

  private static Map<String, String> readIdentitiesByDigest(JobPlan.Vertex vertex) {
    var result = new LinkedHashMap<String, String>();
    List<String> digests = Retention.findValues(vertex, LOG_DIGESTS);
    List<String> identities = Retention.findValues(vertex, NAME);
    if (digests != null && identities != null) {
      for (int partition = 0; partition < digests.size(); partition++) {
        result.put(digests.get(partition), identities.get(partition));
      }
    }
    return result;
  }

  /** A plan has an entry for each file, so a path would be too long. */
  private static String computeDigest(String logName) {
    return Long.toHexString(
        UUID.nameUUIDFromBytes(logName.getBytes(UTF_8)).getLeastSignificantBits());
  }
}
