package io.weir.runtime.upgrade;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.runtime.upgrade.InputGraph.Connection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that an update moves no consumer across an operator that retains records, such as a
 * temporal join. These follow the new edges, so that consumer would miss them or receive them
 * twice.
 *
 * <p>A bypass is a path to the consumer that branches off before the retaining operator. A consumer
 * moves if it exchanges a path from one of that operator's outputs for a bypass, or the reverse.
 */
public final class JoinPathRules {
  private final InputGraph previous;
  private final InputGraph graph;

  private JoinPathRules(InputGraph previous, InputGraph graph) {
    this.previous = previous;
    this.graph = graph;
  }

  public static void checkConsumers(
      JobPlan previous, InputGraph graph, Map<String, String> parameters) {
    if (StateRules.isAllowed(parameters, RuntimeParameters.ALLOW_DROPPED_STATE)) {
      return;
    }
    var rules = new JoinPathRules(new StoredInputs(previous, graph).readGraph(), graph);
    graph
        .inputsById()
        .forEach(
            (id, inputs) ->
                inputs.stream()
                    .map(Connection::port)
                    .distinct()
                    .forEach(port -> rules.checkConsumer(id, port)));
  }

  private void checkConsumer(String id, int port) {
    Map<Connection, Long> oldPaths = previous.countPaths(id, port, null);
    Map<Connection, Long> newPaths = graph.countPaths(id, port, null);
    for (String retainingId : previous.inputsById().keySet()) {
      if (!previous.retainingIds().contains(retainingId)) {
        continue;
      }
      Map<String, Long> oldOutputs = countByOutput(oldPaths, retainingId);
      Map<String, Long> newOutputs = countByOutput(newPaths, retainingId);
      if (selectPathsFrom(previous, oldPaths, retainingId)
          .equals(selectPathsFrom(graph, newPaths, retainingId))) {
        continue;
      }
      Map<Connection, Long> oldBypasses = countBypasses(previous, id, port, retainingId);
      Map<Connection, Long> newBypasses = countBypasses(graph, id, port, retainingId);
      // With another filter function, an existing bypass can replace the last path.
      if ((newOutputs.isEmpty() && !newBypasses.isEmpty())
          || (hasHigherCount(oldOutputs, newOutputs) && hasHigherCount(newBypasses, oldBypasses))) {
        throw createRefusal(id, retainingId, true);
      }
      if (hasHigherCount(newOutputs, oldOutputs) && hasHigherCount(oldBypasses, newBypasses)) {
        throw createRefusal(id, retainingId, false);
      }
      // A changed path can have gained or lost the filter that complements a bypass.
      long addedCount = sumCounts(newBypasses) - sumCounts(oldBypasses);
      if (oldOutputs.equals(newOutputs) && addedCount != 0) {
        throw createRefusal(id, retainingId, addedCount > 0);
      }
    }
  }

  /** Returns those of {@code paths} that start at {@code producerId} or behind it. */
  private static Map<Connection, Long> selectPathsFrom(
      InputGraph inputs, Map<Connection, Long> paths, String producerId) {
    var selected = new HashMap<>(paths);
    selected
        .keySet()
        .removeIf(
            connection ->
                !connection.producerId().equals(producerId)
                    && countByOutput(
                            inputs.countPaths(connection.producerId(), 0, null), producerId)
                        .isEmpty()
                    && countByOutput(
                            inputs.countPaths(connection.producerId(), 1, null), producerId)
                        .isEmpty());
    return selected;
  }

  private static long sumCounts(Map<Connection, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  private static Map<String, Long> countByOutput(Map<Connection, Long> paths, String producerId) {
    var counts = new HashMap<String, Long>();
    paths.forEach(
        (connection, count) -> {
          if (connection.producerId().equals(producerId)) {
            counts.merge(connection.output(), count, Long::sum);
          }
        });
    return counts;
  }

  /** Returns the number of bypasses in {@code inputs}, by their first connection. */
  private Map<Connection, Long> countBypasses(
      InputGraph inputs, String id, int port, String retainingId) {
    var passed = new HashSet<>(previous.countPaths(retainingId, 0, null).keySet());
    passed.addAll(previous.countPaths(retainingId, 1, null).keySet());
    Map<Connection, Long> counts = inputs.countPaths(id, port, retainingId);
    counts.keySet().removeIf(connection -> !startsBypass(connection, id, passed));
    return counts;
  }

  /**
   * A keyed operator can emit one record to several outputs, whereas a source either accepts or
   * rejects it.
   *
   * @param passed the connections on which the retained records have arrived
   */
  private boolean startsBypass(Connection connection, String consumerId, Set<Connection> passed) {
    boolean fromSource = previous.listInputs(connection.producerId()).isEmpty();
    return passed.stream()
            .anyMatch(
                other ->
                    other.producerId().equals(connection.producerId())
                        && (!fromSource || other.output().equals(connection.output())))
        && (connection.consumerId().equals(consumerId)
            || passed.stream()
                .noneMatch(other -> other.producerId().equals(connection.consumerId())));
  }

  private static <K> boolean hasHigherCount(Map<K, Long> counts, Map<K, Long> otherCounts) {
    return counts.entrySet().stream()
        .anyMatch(entry -> entry.getValue() > otherCounts.getOrDefault(entry.getKey(), 0L));
  }

  private IllegalArgumentException createRefusal(
      String id, String retainingId, boolean missesRecords) {
    boolean isJoin = previous.listInputs(retainingId).getLast().port() == InputGraph.VERSION_PORT;
    return new IllegalArgumentException(
        "cannot update operator %s, because it would %s the records that wait in %s %s: keep its input, or pass --allow-dropped-state %s"
            .formatted(
                id,
                missesRecords ? "miss" : "repeat",
                isJoin ? "join" : "operator",
                retainingId,
                isJoin ? "once the versions have passed all records" : "to accept that"));
  }
}
