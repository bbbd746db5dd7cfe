package io.weir.runtime.plan;

import io.weir.api.Windows;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Retention;
import io.weir.protocol.update.InputGraph;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.runtime.upgrade.RetentionRules;
import io.weir.runtime.upgrade.SinkRules;
import io.weir.runtime.upgrade.StateDeclaration;
import io.weir.runtime.upgrade.StateRules;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the {@link Retention} entries of a plan from its graph. */
public final class RetentionCatalog {
  private final PhysicalGraph graph;
  private final JobPlan plan;
  private final @Nullable JobPlan previous;
  private final RetentionRules rules;
  private final List<String> stampValues;
  private final Set<String> sortedIds;
  private final InputGraph inputs;

  private RetentionCatalog(
      PhysicalGraph graph, JobPlan plan, @Nullable JobPlan previous, RetentionRules rules) {
    this.graph = graph;
    this.plan = plan;
    this.previous = previous;
    this.rules = rules;
    sortedIds = VersionOrder.findSortedOperators(graph);
    inputs = InputCatalog.describeInputs(List.of(graph));
    stampValues = hasMergedPaths() ? List.of(Retention.MERGED_PATHS) : List.of();
  }

  /** Adds the entries to {@code plan}, and checks them against those of {@code previous}. */
  public static JobPlan addEntries(
      PhysicalGraph graph, JobPlan plan, @Nullable JobPlan previous, UpdateRefusals refusals) {
    var catalog =
        new RetentionCatalog(graph, plan, previous, new RetentionRules(previous, refusals));
    JobPlan described =
        plan.withVertices(plan.vertices().stream().map(catalog::describeVertex).toList());
    return FunctionCatalog.addEntries(graph, described, previous, refusals);
  }

  private JobPlan.Vertex describeVertex(JobPlan.Vertex planned) {
    PhysicalGraph.Vertex vertex =
        graph.getVertices().stream()
            .filter(candidate -> candidate.head().name().equals(planned.id()))
            .findFirst()
            .orElseThrow();
    var states = new ArrayList<>(planned.states());
    for (StateDeclaration declaration :
        StateCatalog.listDeclarations(graph, vertex, planned.parallelism())) {
      JobPlan.StateSchema schema = StateRules.findSchema(planned.states(), declaration.name());
      List<String> defaults =
          schema == null ? List.of() : rules.continueDefaults(planned.id(), declaration, schema);
      if (!defaults.isEmpty()) {
        states.add(Retention.createEntry(Retention.DEFAULTS_PREFIX + declaration.name(), defaults));
      }
    }
    Node head = vertex.head();
    if (head.operation() instanceof Operation.Read<?> read) {
      boolean holdsRecords = SourceRules.deriveRules(graph, head).holdsJumpRecords();
      states.add(
          rules.continueHeldRecords(planned.id(), read.source().getRecordType(), holdsRecords));
    } else if (head.operation() instanceof Operation.Write<?> write) {
      states.add(
          rules.continueChunkHeaders(
              planned.id(), write.sink().createChunkBuilder(planned.partitionCount()).getHeader()));
      states.addAll(
          SinkRules.createEntries(
              planned, write.sink(), holdsJoinedRecords(graph, head), previous));
    } else if (IncompleteWindows.findWindows(head) instanceof Windows.Calendar calendar) {
      states.add(PlannedZoneRules.createEntry(calendar.zone()));
    }
    planned.listOperatorIds().forEach(id -> states.addAll(inputs.createEntries(id)));
    if (sortedIds.contains(planned.id())) {
      states.add(Retention.createEntry(Retention.SORTED_INPUT, List.of()));
    }
    if (graph.needsOffsetOrder(head) || graph.needsStampOrder(head)) {
      states.add(Retention.createEntry(Retention.REORDERED_INPUT, List.of()));
    }
    if (vertex.nodes().stream().anyMatch(graph::receivesStamps)) {
      states.add(Retention.createEntry(Retention.STAMPS, stampValues));
    } else if (delaysUpdates(head)) {
      states.add(Retention.createEntry(Retention.UNSTAMPED_RESULTS, List.of()));
    }
    return planned.withStates(states);
  }

  /**
   * A reorder buffer holds the records that follow one that waits in a temporal join or for a call.
   */
  static boolean holdsJoinedRecords(PhysicalGraph graph, Node sink) {
    return (graph.needsReordering(sink) || graph.needsStampOrder(sink))
        && graph.getVertices().stream()
            .flatMap(vertex -> vertex.nodes().stream())
            .anyMatch(PhysicalGraph::delaysRecords);
  }

  /** Unlike a join, which releases by log time, calls also reorder the results of a window. */
  private boolean delaysUpdates(Node node) {
    return switch (node.operation()) {
      case Operation.TemporalJoin<?, ?, ?> _ ->
          graph.getInputProperties(node, 0).statefulDepth() > 0;
      case Operation.MapAsync<?, ?> _ ->
          graph.getInputProperties(node, 0).updates() != StreamProperties.Updates.NONE;
      default -> false;
    };
  }

  private boolean hasMergedPaths() {
    Set<List<Integer>> consumersAndSources = new HashSet<>();
    return graph.getLogicalGraph().nodes().stream()
            .anyMatch(node -> PhysicalGraph.delaysRecords(node) && graph.receivesStamps(node))
        && graph.getEdges().stream()
            .filter(graph::carriesStamps)
            .flatMap(
                edge ->
                    edge.properties().sourceCodes().stream()
                        .map(code -> List.of(edge.consumer().index(), code)))
            .anyMatch(pair -> !consumersAndSources.add(pair));
  }
}
