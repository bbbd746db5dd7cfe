package io.weir.runtime.plan;

import static io.weir.runtime.upgrade.StateDeclaration.ANY_OPERATOR;
import static io.weir.runtime.upgrade.StateDeclaration.DROPPED_LAYOUT;
import static io.weir.runtime.upgrade.StateDeclaration.REORDER_BUFFER;
import static io.weir.runtime.upgrade.StateDeclaration.SETTING_PREFIX;
import static io.weir.runtime.upgrade.StateDeclaration.STATE_PREFIX;
import static io.weir.runtime.upgrade.StateRules.findSchema;
import static java.util.Objects.requireNonNull;

import io.weir.api.graph.Input;
import io.weir.api.graph.Key;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.state.ListSpec;
import io.weir.api.state.MapSpec;
import io.weir.api.state.StateSpec;
import io.weir.api.state.ValueSpec;
import io.weir.codec.Codecs;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.runtime.record.VersionedCodec;
import io.weir.runtime.upgrade.StateDeclaration;
import io.weir.runtime.upgrade.StateRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists the stored types of a vertex. */
public final class StateCatalog {
  private StateCatalog() {}

  /** Returns the schema name of the records that {@code node} receives on {@code port}. */
  public static String getInputName(Node node, int port) {
    return node.name() + "/input-" + port;
  }

  /** Returns the schema name and table name of a declared state. */
  public static String getStateName(StateSpec spec) {
    return STATE_PREFIX + spec.name();
  }

  /** Returns the type that travels on the edges into {@code port} of a keyed operator. */
  public static Class<?> getInputType(Node node, int port) {
    return node.operation() instanceof Operation.AggregateWindows<?, ?, ?> windows
        ? windows.aggregation().type()
        : getInput(node, port).type();
  }

  /** Returns the key of {@code port} of a keyed operator. */
  public static Key<?, ?> getKey(Node node, int port) {
    return requireNonNull(getInput(node, port).key());
  }

  /** Returns the codec of the schema {@code name} of {@code vertex}. */
  public static <T> VersionedCodec<T> createCodec(
      JobPlan.Vertex vertex, String name, Class<T> type) {
    JobPlan.StateSchema schema = findSchema(vertex.states(), name);
    if (schema == null || !schema.valueSchemas().getLast().equals(Codecs.getSchema(type))) {
      throw new IllegalArgumentException(
          "operator " + vertex.id() + " did not declare " + name + " with type=" + type.getName());
    }
    return new VersionedCodec<>(type, schema.valueSchemas());
  }

  /** Returns the table names of the declared states that an update has dropped. */
  public static List<String> listDroppedStates(JobPlan.Vertex vertex) {
    return vertex.states().stream()
        .filter(
            schema ->
                schema.layout().equals(DROPPED_LAYOUT) && schema.name().startsWith(STATE_PREFIX))
        .map(JobPlan.StateSchema::name)
        .toList();
  }

  /** Refuses a state that the operator does not declare, or declares with another layout. */
  public static void checkDeclared(JobPlan.Vertex vertex, StateSpec spec) {
    StateDeclaration entry = describeState(spec);
    JobPlan.StateSchema schema = findSchema(vertex.states(), entry.name());
    if (schema == null || !schema.layout().equals(entry.layout())) {
      throw new IllegalArgumentException(
          "operator " + vertex.id() + " did not declare " + entry.name() + " as " + entry.layout());
    }
  }

  /**
   * Returns the schemas of a keyed vertex that has received no record. They fix its key type and
   * its declared state, but not its windows or its input type.
   */
  public static List<JobPlan.StateSchema> createBootstrapSchemas(
      PhysicalGraph graph, PhysicalGraph.Vertex vertex) {
    StateDeclaration input = describeInput(vertex.head(), 0, ANY_OPERATOR);
    return Stream.concat(
            Stream.of(new JobPlan.StateSchema(input.name(), input.layout(), List.of())),
            new StateRules(null, new UpdateRefusals(Map.of()))
                .continueSchemas(vertex.head().name(), listDeclarations(graph, vertex, 1)).stream()
                    .filter(
                        schema ->
                            schema.name().startsWith(STATE_PREFIX)
                                || schema.name().startsWith(SETTING_PREFIX)))
        .toList();
  }

  /** Returns what the operators of {@code vertex} store. */
  static List<StateDeclaration> listDeclarations(
      PhysicalGraph graph, PhysicalGraph.Vertex vertex, int parallelism) {
    var declarationsByName = new LinkedHashMap<String, StateDeclaration>();
    for (Node node : vertex.nodes()) {
      for (StateDeclaration entry : listEntries(graph, node, parallelism)) {
        if (declarationsByName.put(entry.name(), entry) != null) {
          throw new IllegalArgumentException(
              "operator " + node.name() + " declares " + entry.name() + " twice");
        }
      }
    }
    return List.copyOf(declarationsByName.values());
  }

  private static List<StateDeclaration> listEntries(
      PhysicalGraph graph, Node node, int parallelism) {
    var entries = new ArrayList<StateDeclaration>();
    switch (node.operation()) {
      case Operation.Stateless _ -> {}
      case Operation.Read<?> _ ->
          entries.add(new StateDeclaration("offsets", "source", long.class));
      case Operation.Write<?> write ->
          entries.add(
              new StateDeclaration(
                  "output",
                  write.sink().getClass().getName() + " with shardCount=" + parallelism,
                  byte[].class));
      case Operation.ProcessKeys<?, ?, ?> process -> {
        entries.add(describeInput(node, 0, "process").withoutRetention());
        process.states().forEach(spec -> entries.add(describeState(spec)));
        if (PhysicalGraph.hasWallClockTimers(node)) {
          entries.add(
              new StateDeclaration(JobPlan.StateSchema.WALL_CLOCK_TIMERS, "timers", long.class));
        }
      }
      case Operation.MapAsync<?, ?> _ -> entries.add(describeInput(node, 0, "pending calls"));
      case Operation.AggregateWindows<?, ?, ?> windows -> {
        entries.add(describeInput(node, 0, windows.windows().toString()));
        windows.states().forEach(spec -> entries.add(describeState(spec)));
      }
      case Operation.GroupWindows<?, ?, ?, ?> group -> {
        entries.addAll(describeInputs(node, "records in " + group.windows()));
        group.states().forEach(spec -> entries.add(describeState(spec)));
      }
      case Operation.JoinWindows<?, ?, ?> join ->
          entries.addAll(describeInputs(node, "join in " + join.windows()));
      case Operation.IntervalJoin<?, ?, ?> join ->
          entries.addAll(
              describeInputs(
                  node,
                  "interval join from %d to %d ms"
                      .formatted(join.lowerMillis(), join.upperMillis())));
      case Operation.TemporalJoin<?, ?, ?> _ ->
          entries.addAll(describeInputs(node, "temporal join"));
    }
    if (graph.needsReordering(node)) {
      entries.add(new StateDeclaration(REORDER_BUFFER, "records", byte[].class));
    }
    graph
        .getLogicalGraph()
        .stateSettingsById()
        .getOrDefault(node.name(), Map.of())
        .forEach(
            (name, value) ->
                entries.add(
                    new StateDeclaration(SETTING_PREFIX + name, "value=" + value, String.class)));
    return entries;
  }

  private static List<StateDeclaration> describeInputs(Node node, String kind) {
    return IntStream.range(0, PhysicalGraph.countPorts(node))
        .mapToObj(port -> describeInput(node, port, kind))
        .toList();
  }

  private static StateDeclaration describeInput(Node node, int port, String kind) {
    return new StateDeclaration(
        getInputName(node, port),
        kind + " keyed by " + Codecs.getKeySchema(getKey(node, port).type()),
        getInputType(node, port));
  }

  private static StateDeclaration describeState(StateSpec spec) {
    String layout =
        switch (spec) {
          case ValueSpec<?> _ -> "value";
          case ListSpec<?> list -> "list with maxLength=" + list.maxLength();
          case MapSpec<?, ?> map -> "map keyed by " + Codecs.getKeySchema(map.keyType());
        };
    Duration timeToLive = spec.timeToLive();
    if (timeToLive != null && timeToLive.toMillis() < 1) {
      throw new IllegalArgumentException(
          "timeToLive=" + timeToLive + " of state " + spec.name() + " is below 1 ms");
    }
    return new StateDeclaration(
        getStateName(spec), timeToLive == null ? layout : "expiring " + layout, spec.valueType());
  }

  static Input getInput(Node node, int port) {
    return node.inputs().stream().filter(input -> input.port() == port).findFirst().orElseThrow();
  }
}
