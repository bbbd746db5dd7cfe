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
          states.addAll(listEntries(node));
        }
      }
      vertices.add(planned.withStates(states));
      if (previous != null) {
        new FunctionRules(previous, refusals).checkVertex(vertices.getLast());
      }
    }
    return plan.withVertices(vertices);
  }

  private static List<JobPlan.StateSchema> listEntries(Node node) {
    var entries = new ArrayList<JobPlan.StateSchema>();
    // The other operators use their keys only to spread records over their tasks.
    boolean hasKeyedState =
        PhysicalGraph.isStatefulProcess(node)
            || node.operation() instanceof Operation.Combining
            || node.operation() instanceof Operation.TemporalJoin;
    for (int port = 0; port < PhysicalGraph.countPorts(node); port++) {
      KeyFingerprint fingerprint =
          hasKeyedState
              ? KeyFingerprint.computeFingerprint(
                  StateCatalog.getInput(node, port).type(), StateCatalog.getKey(node, port))
              : KeyFingerprint.UNKNOWN;
      entries.add(
          Retention.createEntry(
              Retention.KEY_FUNCTION_PREFIX + StateCatalog.getInputName(node, port),
              fingerprint.formatValues()));
    }
    if (node.operation() instanceof Operation.ProcessKeys<?, ?, ?> process
        && PhysicalGraph.handlesTimers(process.function())) {
      entries.add(Retention.createEntry(Retention.EVENT_TIME_TIMERS, List.of()));
    }
    return entries;
  }
}
