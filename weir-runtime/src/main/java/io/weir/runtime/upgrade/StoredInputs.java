package io.weir.runtime.upgrade;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription.Keyed;
import io.weir.protocol.job.Retention;
import io.weir.runtime.upgrade.InputGraph.Connection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Reads the {@link InputGraph} of a stored plan. A plan of an earlier release has only the edges
 * between its vertices. What these leave open is assumed to be as in the plan's successor.
 */
final class StoredInputs {
  private final JobPlan plan;
  private final InputGraph successor;

  StoredInputs(JobPlan plan, InputGraph successor) {
    this.plan = plan;
    this.successor = successor;
  }

  InputGraph readGraph() {
    var inputsById = new LinkedHashMap<String, List<Connection>>();
    var retainingIds = new HashSet<String>();
    for (JobPlan.Vertex vertex : plan.vertices()) {
      for (String id : vertex.listOperatorIds()) {
        List<String> values = Retention.findValues(vertex, Retention.INPUTS_PREFIX + id);
        if (values != null) {
          inputsById.put(id, values.stream().map(text -> Connection.parseText(id, text)).toList());
          if (Retention.findValues(vertex, Retention.WAITING_RECORDS_PREFIX + id) != null) {
            retainingIds.add(id);
          }
        } else if (!listEdges(id).isEmpty()) {
          inputsById.put(id, inferInputs(vertex, id));
          if (successor.retainingIds().contains(id) || sendsVersions(vertex)) {
            retainingIds.add(id);
          }
        }
      }
    }
    return new InputGraph(inputsById, retainingIds);
  }

  /** Returns the edges into the operator {@code id}, without their copies in other regions. */
  private List<JobPlan.Edge> listEdges(String id) {
    var edgesByName = new LinkedHashMap<String, JobPlan.Edge>();
    plan.edges().stream()
        .filter(edge -> (edge.name() + "#").contains("->" + id + "#"))
        .forEach(edge -> edgesByName.putIfAbsent(edge.name(), edge));
    return List.copyOf(edgesByName.values());
  }

  /** Such an operator may sort its input, even if its successor does not. */
  private boolean sendsVersions(JobPlan.Vertex vertex) {
    int vertexIndex = plan.findVertex(vertex.id());
    return plan.edges().stream()
        .anyMatch(
            edge ->
                edge.sourceVertex() == vertexIndex && inferPort(edge) == InputGraph.VERSION_PORT);
  }

  private List<Connection> inferInputs(JobPlan.Vertex vertex, String id) {
    var candidates = new ArrayList<>(successor.listInputs(id));
    var inputs = new ArrayList<Connection>();
    if (!id.equals(vertex.id())) {
      inputs.add(takeInput(candidates, List.of(vertex.id()), id, 0));
    }
    for (JobPlan.Edge edge : listEdges(id)) {
      inputs.add(takeInput(candidates, listPossibleProducers(edge, id), id, inferPort(edge)));
    }
    return inputs;
  }

  /** Removes and returns a candidate from one of {@code producerIds}, or creates a connection. */
  private static Connection takeInput(
      List<Connection> candidates, List<String> producerIds, String consumerId, int port) {
    Connection input =
        candidates.stream()
            .filter(candidate -> producerIds.contains(candidate.producerId()))
            .min(Comparator.comparing(candidate -> candidate.port() != port))
            .orElse(new Connection(producerIds.getLast(), "", "", consumerId, port));
    candidates.remove(input);
    return input;
  }

  /** The edges of a source and those of its broadcast join start at the same vertex. */
  private List<String> listPossibleProducers(JobPlan.Edge edge, String consumerId) {
    List<String> ids = plan.vertices().get(edge.sourceVertex()).listOperatorIds();
    if (ids.size() == 1) {
      return ids;
    }
    if (!(plan.findOperator(consumerId) instanceof Keyed consumer)) {
      return ids.stream()
          .filter(id -> id.equals(ids.getFirst()) || hasNewPath(id, consumerId))
          .toList();
    }
    List<String> upstreamIds =
        ids.stream()
            .filter(
                id ->
                    id.equals(ids.getFirst())
                        || consumer.ports().stream()
                            .anyMatch(port -> port.upstreamIds().contains(id)))
            .toList();
    return hasNewPath(upstreamIds.getLast(), consumerId)
        ? upstreamIds
        : List.of(upstreamIds.getLast());
  }

  private boolean hasNewPath(String producerId, String consumerId) {
    return successor.listInputs(consumerId).stream()
        .flatMap(input -> successor.countPaths(consumerId, input.port(), null).keySet().stream())
        .anyMatch(connection -> connection.producerId().equals(producerId));
  }

  /** The edges into a vertex are ordered by their ports. */
  private int inferPort(JobPlan.Edge edge) {
    JobPlan.Vertex target = plan.vertices().get(edge.targetVertex());
    if (edge.routing() == JobPlan.Routing.BROADCAST) {
      return InputGraph.VERSION_PORT;
    }
    JobPlan.StateSchema secondInput =
        StateRules.findSchema(target.states(), target.id() + "/input-1");
    String producerId = plan.vertices().get(edge.sourceVertex()).id();
    boolean usesLastPort =
        edge.name().equals(listEdges(target.id()).getLast().name())
            || (plan.findOperator(target.id()) instanceof Keyed keyed
                && !keyed.ports().getFirst().upstreamIds().contains(producerId));
    if (secondInput == null || !usesLastPort) {
      return 0;
    }
    return secondInput.findJoinId() == null ? 1 : InputGraph.VERSION_PORT;
  }
}
