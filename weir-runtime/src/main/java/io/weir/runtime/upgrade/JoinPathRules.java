package io.weir.runtime.upgrade;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.update.InputGraph;
import io.weir.protocol.update.InputGraph.Connection;
import io.weir.protocol.update.UpdateCheck;
import io.weir.protocol.update.UpdateRefusals;
import java.util.HashMap;
import java.util.Map;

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
  private final UpdateRefusals refusals;

  private JoinPathRules(InputGraph previous, InputGraph graph, UpdateRefusals refusals) {
    this.previous = previous;
    this.refusals = refusals;
    this.graph = graph;
  }

  public static void checkConsumers(JobPlan previous, InputGraph graph, UpdateRefusals refusals) {
    var rules = new JoinPathRules(InputGraph.readFrom(previous), graph, refusals);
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
      // The records of a removed operator are part of its dropped state.
      if (!previous.retainingIds().contains(retainingId)
          || !graph.inputsById().containsKey(retainingId)) {
        continue;
      }
      Map<String, Long> oldOutputs = countByOutput(oldPaths, retainingId);
      Map<String, Long> newOutputs = countByOutput(newPaths, retainingId);
      if (selectPathsFrom(previous, oldPaths, retainingId)
          .equals(selectPathsFrom(graph, newPaths, retainingId))) {
        continue;
      }
      Map<Connection, Long> oldBypasses = previous.countBypasses(id, port, retainingId, previous);
      Map<Connection, Long> newBypasses = graph.countBypasses(id, port, retainingId, previous);
      // With another filter function, an existing bypass can replace the last path.
      if ((newOutputs.isEmpty() && !newBypasses.isEmpty())
          || (hasHigherCount(oldOutputs, newOutputs) && hasHigherCount(newBypasses, oldBypasses))) {
        addFailure(id, retainingId, true);
      }
      if (hasHigherCount(newOutputs, oldOutputs) && hasHigherCount(oldBypasses, newBypasses)) {
        addFailure(id, retainingId, false);
      }
      // A changed path can have gained or lost the filter that complements a bypass.
      long addedCount = sumCounts(newBypasses) - sumCounts(oldBypasses);
      if (oldOutputs.equals(newOutputs) && addedCount != 0) {
        addFailure(id, retainingId, addedCount > 0);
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

  private static <K> boolean hasHigherCount(Map<K, Long> counts, Map<K, Long> otherCounts) {
    return counts.entrySet().stream()
        .anyMatch(entry -> entry.getValue() > otherCounts.getOrDefault(entry.getKey(), 0L));
  }

  private void addFailure(String id, String retainingId, boolean missesRecords) {
    boolean isJoin = previous.isTemporalJoin(retainingId);
    refusals.addFailure(
        UpdateCheck.MOVED_INPUT,
        id,
        "operator %s would %s the records that wait in %s %s, if any do: keep its input"
            .formatted(
                id, missesRecords ? "miss" : "repeat", isJoin ? "join" : "operator", retainingId));
  }
}
