package io.weir.runtime.plan;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Retention;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.runtime.upgrade.FunctionRules;
import io.weir.runtime.upgrade.KeyFingerprint;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the {@link Retention} entries that describe a graph's key functions and timers. */
final class FunctionCatalog {
  private FunctionCatalog() {}

  /** Adds the entries to {@code plan}, and checks them against those of {@code previous}. */
  static JobPlan addEntries(
      PhysicalGraph graph, JobPlan plan, @Nullable JobPlan previous, UpdateRefusals refusals) {
    var vertices = new ArrayList<JobPlan.Vertex>();
    for (int index = 0; index < plan.vertices().size(); index++) {
      JobPlan.Vertex planned = plan.vertices().get(index);
      var states = new ArrayList<>(planned.states());
      for (Node node : graph.getVertices().get(index).nodes()) {
        if (!node.inputs().isEmpty() && node.inputs().getFirst().key() != null) {
          states.addAll(listEntries(node, previous));
        }
      }
      vertices.add(planned.withStates(states));
      if (previous != null) {
        new FunctionRules(previous, refusals).checkVertex(vertices.getLast());
      }
    }
    return plan.withVertices(vertices);
  }

  private static List<JobPlan.StateSchema> listEntries(Node node, @Nullable JobPlan previous) {
    var entries = new ArrayList<JobPlan.StateSchema>();
    for (int port = 0; port < PhysicalGraph.countPorts(node); port++) {
      String name = Retention.KEY_FUNCTION_PREFIX + StateCatalog.getInputName(node, port);
      entries.add(
          Retention.createEntry(
              name,
              storesByKey(node, port)
                  ? KeyFingerprint.describeFunction(
                      StateCatalog.getInput(node, port).type(),
                      StateCatalog.getKey(node, port),
                      findPreviousValues(previous, name))
                  : List.of()));
    }
    if (node.operation() instanceof Operation.ProcessKeys<?, ?, ?> process
        && PhysicalGraph.handlesTimers(process.function())) {
      entries.add(Retention.createEntry(Retention.EVENT_TIME_TIMERS, List.of()));
    }
    return entries;
  }

  private static List<String> findPreviousValues(@Nullable JobPlan previous, String name) {
    return Stream.ofNullable(previous)
        .flatMap(plan -> plan.vertices().stream())
        .map(vertex -> Retention.findValues(vertex, name))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(List.of());
  }

  /** The other keys only spread records over tasks, or look up the versions of a temporal join. */
  private static boolean storesByKey(Node node, int port) {
    return PhysicalGraph.isStatefulProcess(node)
        || node.operation() instanceof Operation.Combining
        || (node.operation() instanceof Operation.TemporalJoin && port == 1);
  }
}
