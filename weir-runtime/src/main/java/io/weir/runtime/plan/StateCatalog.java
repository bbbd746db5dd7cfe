package io.weir.runtime.plan;

import static java.util.Objects.requireNonNull;

import io.weir.api.Parameters;
import io.weir.api.graph.Input;
import io.weir.api.graph.Key;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.io.Codec;
import io.weir.api.state.ListSpec;
import io.weir.api.state.MapSpec;
import io.weir.api.state.StateSpec;
import io.weir.api.state.ValueSpec;
import io.weir.codec.Codecs;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.runtime.record.VersionedCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the stored types of a vertex, and checks them against those of an earlier plan. */
public final class StateCatalog {
  private static final String STATE_PREFIX = "state/";
  private static final String ANY_OPERATOR = "any operator";

  /**
   * The layout of a dropped state. Its values may remain in the store, so its name stays reserved.
   */
  private static final String DROPPED_LAYOUT = "dropped";

  /**
   * One kind of stored value.
   *
   * @param layout what must not change in an upgrade
   */
  private record Entry(String name, String layout, Class<?> type) {}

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
  public static <T> Codec<T> createCodec(JobPlan.Vertex vertex, String name, Class<T> type) {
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
        .filter(schema -> isDropped(schema) && schema.name().startsWith(STATE_PREFIX))
        .map(JobPlan.StateSchema::name)
        .toList();
  }

  /** Refuses a state that the operator does not declare, or declares with another layout. */
  public static void checkDeclared(JobPlan.Vertex vertex, StateSpec spec) {
    Entry entry = describeState(spec);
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
    Entry input = describeInput(vertex.head(), 0, ANY_OPERATOR);
    return Stream.concat(
            Stream.of(new JobPlan.StateSchema(input.name(), input.layout(), List.of())),
            createSchemas(graph, vertex, 1, List.of()).stream()
                .filter(schema -> schema.name().startsWith(STATE_PREFIX)))
        .toList();
  }

  /** Returns the vertex's schemas, which extend the histories in {@code previous}. */
  static List<JobPlan.StateSchema> createSchemas(
      PhysicalGraph graph,
      PhysicalGraph.Vertex vertex,
      int parallelism,
      List<JobPlan.StateSchema> previous) {
    var schemas = new ArrayList<JobPlan.StateSchema>();
    for (Node node : vertex.nodes()) {
      for (Entry entry : listEntries(graph, node, parallelism)) {
        if (findSchema(schemas, entry.name()) != null) {
          throw new IllegalArgumentException(
              "operator " + node.name() + " declares " + entry.name() + " twice");
        }
        schemas.add(extendSchema(node, entry, findSchema(previous, entry.name())));
      }
    }
    for (JobPlan.StateSchema old : previous) {
      if (old.name().startsWith(STATE_PREFIX) && findSchema(schemas, old.name()) == null) {
        schemas.add(new JobPlan.StateSchema(old.name(), DROPPED_LAYOUT, old.valueSchemas()));
      }
    }
    return schemas;
  }

  /**
   * Refuses a plan that would lose state of {@code previous}, unless the job's parameters allow
   * that.
   */
  static void checkNothingDropped(
      JobPlan previous, List<JobPlan.Vertex> vertices, Map<String, String> parameters) {
    if (new Parameters(parameters)
        .getChoice(RuntimeParameters.ALLOW_DROPPED_STATE, "false", "true")
        .equals("true")) {
      return;
    }
    for (JobPlan.Vertex old : previous.vertices()) {
      List<JobPlan.StateSchema> current =
          vertices.stream()
              .filter(vertex -> vertex.id().equals(old.id()))
              .flatMap(vertex -> vertex.states().stream())
              .toList();
      for (JobPlan.StateSchema schema : old.states()) {
        JobPlan.StateSchema kept = findSchema(current, schema.name());
        if (!isDropped(schema) && (kept == null || isDropped(kept))) {
          throw new IllegalArgumentException(
              "the job would lose %s of operator %s: keep the id, or pass --allow-dropped-state"
                  .formatted(schema.name(), old.id()));
        }
      }
    }
  }

  private static List<Entry> listEntries(PhysicalGraph graph, Node node, int parallelism) {
    var entries = new ArrayList<Entry>();
    switch (node.operation()) {
      case Operation.Stateless _ -> {}
      case Operation.Read<?> _ -> entries.add(new Entry("offsets", "source", long.class));
      case Operation.Write<?> write ->
          entries.add(
              new Entry(
                  "output",
                  write.sink().getClass().getName() + " with shardCount=" + parallelism,
                  byte[].class));
      case Operation.ProcessKeys<?, ?, ?> process -> {
        entries.add(describeInput(node, 0, "process"));
        process.states().forEach(spec -> entries.add(describeState(spec)));
      }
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
      entries.add(new Entry("reorder-buffer", "records", byte[].class));
    }
    return entries;
  }

  private static List<Entry> describeInputs(Node node, String kind) {
    return IntStream.range(0, PhysicalGraph.countPorts(node))
        .mapToObj(port -> describeInput(node, port, kind))
        .toList();
  }

  private static Entry describeInput(Node node, int port, String kind) {
    return new Entry(
        getInputName(node, port),
        kind + " keyed by " + Codecs.getKeySchema(getKey(node, port).type()),
        getInputType(node, port));
  }

  private static Entry describeState(StateSpec spec) {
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
    return new Entry(
        getStateName(spec), timeToLive == null ? layout : "expiring " + layout, spec.valueType());
  }

  private static JobPlan.StateSchema extendSchema(
      Node node, Entry entry, JobPlan.@Nullable StateSchema previous) {
    String prefix = "cannot restore " + entry.name() + " of operator " + node.name() + ": ";
    if (previous != null && isDropped(previous)) {
      throw new IllegalArgumentException(
          prefix + "an earlier update dropped it, so choose another name");
    }
    if (previous != null && !matchesLayout(previous.layout(), entry.layout())) {
      throw new IllegalArgumentException(
          prefix + "it changed from " + previous.layout() + " to " + entry.layout());
    }
    var history = new ArrayList<>(previous == null ? List.of() : previous.valueSchemas());
    for (String storedSchema : history) {
      String incompatibility = Codecs.findIncompatibility(storedSchema, entry.type());
      if (incompatibility != null) {
        throw new IllegalArgumentException(prefix + incompatibility);
      }
    }
    String schema = Codecs.getSchema(entry.type());
    if (history.isEmpty() || !history.getLast().equals(schema)) {
      history.add(schema);
    }
    if (history.size() > VersionedCodec.MAX_SCHEMA_COUNT) {
      throw new IllegalArgumentException(
          prefix
              + "its type has changed more than "
              + (VersionedCodec.MAX_SCHEMA_COUNT - 1)
              + " times");
    }
    return new JobPlan.StateSchema(entry.name(), entry.layout(), history);
  }

  private static boolean isDropped(JobPlan.StateSchema schema) {
    return schema.layout().equals(DROPPED_LAYOUT);
  }

  private static boolean matchesLayout(String stored, String current) {
    return stored.startsWith(ANY_OPERATOR)
        ? current.endsWith(stored.substring(ANY_OPERATOR.length()))
        : current.equals(stored);
  }

  private static Input getInput(Node node, int port) {
    return node.inputs().stream().filter(input -> input.port() == port).findFirst().orElseThrow();
  }

  private static JobPlan.@Nullable StateSchema findSchema(
      List<JobPlan.StateSchema> schemas, String name) {
    return schemas.stream().filter(schema -> schema.name().equals(name)).findFirst().orElse(null);
  }
}
