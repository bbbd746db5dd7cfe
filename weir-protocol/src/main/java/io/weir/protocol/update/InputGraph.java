package io.weir.protocol.update;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Retention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The connections between the sources, keyed operators and sinks of all regions of a job.
 *
 * @param inputsById the inputs of each keyed operator and sink
 * @param retainingIds the operators in which records can wait while all channels are empty
 */
public record InputGraph(Map<String, List<Connection>> inputsById, Set<String> retainingIds) {
  /** The port of a temporal join's versions, which the join does not pass on. */
  public static final int VERSION_PORT = -1;

  /**
   * One input of an operator. No component contains a space.
   *
   * @param output identifies a side output of the producer, or is empty
   * @param statelessPath identifies the stateless operators between the producer and the consumer
   */
  public record Connection(
      String producerId, String output, String statelessPath, String consumerId, int port) {
    static Connection parseText(String consumerId, String text) {
      String[] fields = text.split(" ", -1);
      return new Connection(
          fields[0], fields[1], fields[2], consumerId, Integer.parseInt(fields[3]));
    }

    String formatText() {
      return String.join(" ", producerId, output, statelessPath, Integer.toString(port));
    }
  }

  /** Returns the graph that the {@link Retention} entries of {@code plan} describe. */
  public static InputGraph readFrom(JobPlan plan) {
    var inputsById = new LinkedHashMap<String, List<Connection>>();
    var retainingIds = new HashSet<String>();
    for (JobPlan.Vertex vertex : plan.vertices()) {
      for (String id : vertex.listOperatorIds()) {
        List<String> values = Retention.findValues(vertex, Retention.INPUTS_PREFIX + id);
        if (values != null) {
          inputsById.put(id, values.stream().map(text -> Connection.parseText(id, text)).toList());
        }
        if (Retention.findValues(vertex, Retention.WAITING_RECORDS_PREFIX + id) != null) {
          retainingIds.add(id);
        }
      }
    }
    return new InputGraph(inputsById, retainingIds);
  }

  /** Returns the {@link Retention} entries of the operator {@code id}. */
  public List<JobPlan.StateSchema> createEntries(String id) {
    var entries = new ArrayList<JobPlan.StateSchema>();
    if (inputsById.containsKey(id)) {
      entries.add(
          Retention.createEntry(
              Retention.INPUTS_PREFIX + id,
              listInputs(id).stream().map(Connection::formatText).toList()));
    }
    if (retainingIds.contains(id)) {
      entries.add(Retention.createEntry(Retention.WAITING_RECORDS_PREFIX + id, List.of()));
    }
    return entries;
  }

  public List<Connection> listInputs(String id) {
    return inputsById.getOrDefault(id, List.of());
  }

  public boolean isTemporalJoin(String id) {
    return listInputs(id).stream().anyMatch(input -> input.port() == VERSION_PORT);
  }

  /** Returns true if a port of {@code consumerId} has paths both through and around an operator. */
  public boolean mergesBypass(String consumerId, String retainingId) {
    return listInputs(consumerId).stream()
        .map(Connection::port)
        .distinct()
        .anyMatch(
            port ->
                countPaths(consumerId, port, null).keySet().stream()
                        .anyMatch(connection -> connection.producerId().equals(retainingId))
                    && !countBypasses(consumerId, port, retainingId, this).isEmpty());
  }

  /**
   * Returns the number of paths to {@code port} of {@code consumerId} that branch off before {@code
   * retainingId}, by their first connection.
   *
   * @param origin the graph in which the retained records have arrived
   */
  public Map<Connection, Long> countBypasses(
      String consumerId, int port, String retainingId, InputGraph origin) {
    var passed = new HashSet<>(origin.countPaths(retainingId, 0, null).keySet());
    passed.addAll(origin.countPaths(retainingId, 1, null).keySet());
    Map<Connection, Long> counts = countPaths(consumerId, port, retainingId);
    counts.keySet().removeIf(connection -> !origin.startsBypass(connection, consumerId, passed));
    return counts;
  }

  /**
   * Returns the number of paths to {@code port} of {@code consumerId} that start with each
   * connection, without those that pass {@code excludedId}.
   */
  public Map<Connection, Long> countPaths(
      String consumerId, int port, @Nullable String excludedId) {
    var counts = new HashMap<Connection, Long>();
    Map<String, Long> countsById = Map.of(consumerId, 1L);
    for (int depth = 0; depth < inputsById.size() && !countsById.isEmpty(); depth++) {
      var producerCounts = new HashMap<String, Long>();
      for (var entry : countsById.entrySet()) {
        for (Connection input : listInputs(entry.getKey())) {
          if ((depth == 0 ? input.port() == port : input.port() != VERSION_PORT)
              && !input.producerId().equals(excludedId)) {
            counts.merge(input, entry.getValue(), Long::sum);
            producerCounts.merge(input.producerId(), entry.getValue(), Long::sum);
          }
        }
      }
      countsById = producerCounts;
    }
    return counts;
  }

  /**
   * A keyed operator can emit one record to several outputs, whereas a source either accepts or
   * rejects it.
   *
   * @param passed the connections on which the retained records have arrived
   */
  private boolean startsBypass(Connection connection, String consumerId, Set<Connection> passed) {
    boolean fromSource = listInputs(connection.producerId()).isEmpty();
    return passed.stream()
            .anyMatch(
                other ->
                    other.producerId().equals(connection.producerId())
                        && (!fromSource || other.output().equals(connection.output())))
        && (connection.consumerId().equals(consumerId)
            || passed.stream()
                .noneMatch(other -> other.producerId().equals(connection.consumerId())));
  }
}
