package io.weir.protocol.job;

import io.weir.codec.DefaultFor;
import io.weir.protocol.net.TransportScope;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job's physical graph, without user code.
 *
 * @param vertices in topological order; a source with a broadcast join also has incoming edges
 * @param operators empty in a plan of format version 1, and in that of a built savepoint
 * @param inputRules null unless a release before 0.4.0 made the plan
 */
public record JobPlan(
    List<Vertex> vertices,
    List<Edge> edges,
    long checkpointIntervalMillis,
    List<OperatorDescription> operators,
    @Nullable InputRules inputRules) {
  @DefaultFor("inputRules")
  static final InputRules VERSION_1_INPUT_RULES = new InputRules(false, false);

  public JobPlan(List<Vertex> vertices, List<Edge> edges, long checkpointIntervalMillis) {
    this(vertices, edges, checkpointIntervalMillis, List.of(), null);
  }

  public JobPlan withOperators(List<OperatorDescription> descriptions) {
    return new JobPlan(vertices, edges, checkpointIntervalMillis, descriptions, inputRules);
  }

  public JobPlan withVertices(List<Vertex> replacement) {
    return new JobPlan(replacement, edges, checkpointIntervalMillis, operators, inputRules);
  }

  public JobPlan withInputRules(@Nullable InputRules rules) {
    return new JobPlan(vertices, edges, checkpointIntervalMillis, operators, rules);
  }

  /** Returns true if the plan's graph has not passed the checks of this release's planner. */
  public boolean isOfEarlierRelease() {
    return inputRules != null;
  }

  /** Returns true for a plan of 0.1.0, and for its successors up to release 0.3.0. */
  public boolean hasFirstReleaseRules() {
    return VERSION_1_INPUT_RULES.equals(inputRules);
  }

  public boolean isDescribed() {
    return !operators.isEmpty();
  }

  /** Returns true for the plan of a built savepoint, whose operators have read no input. */
  public boolean isBuilt() {
    return operators.isEmpty() && edges.isEmpty();
  }

  /** Returns true for a plan of 0.1.0 or 0.2.0, which no other graph can be checked against. */
  public boolean needsPreviousCode() {
    return !isBuilt() && !Retention.hasEntries(this);
  }

  public @Nullable OperatorDescription findOperator(String id) {
    return operators.stream().filter(operator -> operator.id().equals(id)).findFirst().orElse(null);
  }

  /**
   * Returns {@code described} if it is this plan with descriptions or {@link Retention} entries
   * added, or else this plan.
   */
  public JobPlan adoptDescriptions(@Nullable JobPlan described) {
    if (described == null) {
      return this;
    }
    JobPlan reduced =
        described.withVertices(described.vertices.stream().map(Retention::removeEntries).toList());
    return equals(reduced)
            || equals(reduced.withOperators(List.of()))
            || equals(Retention.removeFunctionEntries(described))
        ? described
        : this;
  }

  /** Returns the number of channels, each of which carries one marker per checkpoint. */
  public long countChannels() {
    return edges.stream()
        .mapToLong(
            edge ->
                (long) vertices.get(edge.sourceVertex()).parallelism()
                    * vertices.get(edge.targetVertex()).parallelism())
        .sum();
  }

  /**
   * Returns true if the plans differ at most in their stateless operators and checkpoint intervals,
   * so that either can restore any checkpoint of the other, with its channel state.
   */
  public boolean hasSameTasks(JobPlan other) {
    return edges.equals(other.edges)
        && vertices.size() == other.vertices.size()
        && IntStream.range(0, vertices.size())
            .allMatch(index -> vertices.get(index).hasSameTasks(other.vertices.get(index)));
  }

  /**
   * Returns true if this plan has the tasks of {@code earlier} and at most further sinks, so that
   * it can restore any checkpoint of {@code earlier}, with its channel state.
   */
  public boolean keepsChannelsOf(JobPlan earlier) {
    List<Vertex> kept =
        vertices.stream()
            .filter(vertex -> vertex.kind != VertexKind.SINK || earlier.findVertex(vertex.id) >= 0)
            .toList();
    List<Edge> keptEdges =
        edges.stream()
            .map(
                edge ->
                    new Edge(
                        edge.name,
                        kept.indexOf(vertices.get(edge.sourceVertex)),
                        kept.indexOf(vertices.get(edge.targetVertex)),
                        edge.routing,
                        edge.transport,
                        edge.scope))
            .filter(edge -> edge.targetVertex >= 0)
            .toList();
    return new JobPlan(kept, keptEdges, checkpointIntervalMillis).hasSameTasks(earlier)
        && Retention.keepsChunkHeaders(this, earlier);
  }

  /** Returns the ids of the operators that have state, each vertex's own before any other. */
  public Set<String> listOperatorIds() {
    var ids = new LinkedHashSet<String>();
    vertices.forEach(vertex -> ids.add(vertex.id));
    vertices.forEach(vertex -> ids.addAll(vertex.listOperatorIds()));
    return ids;
  }

  /** Returns the index of the first vertex with the state of {@code operatorId}, or -1. */
  public int findStateVertex(String operatorId) {
    return IntStream.range(0, vertices.size())
        .filter(index -> vertices.get(index).listOperatorIds().contains(operatorId))
        .findFirst()
        .orElse(-1);
  }

  /** Returns true if {@code operator}, which is in this plan, keeps anything of its records. */
  public boolean hasState(OperatorDescription.Keyed operator) {
    return operator.kind() != OperatorDescription.Kind.PROCESS
        || operator.usesEventTime()
        || vertices.get(findVertex(operator.id())).states.stream()
            .anyMatch(
                schema ->
                    schema.isDeclaredState()
                        || schema.name().equals(StateSchema.WALL_CLOCK_TIMERS));
  }

  /** Returns the index of the vertex {@code id}, or -1. */
  public int findVertex(String id) {
    return vertices.stream().map(Vertex::id).toList().indexOf(id);
  }

  /**
   * Returns this plan as it would be if no source or sink had gained partitions since {@code
   * earlier} was planned. A source discovers them while it runs.
   */
  public JobPlan keepPartitionCounts(JobPlan earlier) {
    return new JobPlan(
        vertices.stream().map(vertex -> vertex.keepPartitionCount(earlier)).toList(),
        edges,
        checkpointIntervalMillis,
        operators,
        inputRules);
  }

  /** What the first operator of a vertex is. */
  public enum VertexKind {
    SOURCE,
    KEYED,
    SINK
  }

  /** Which channel a record takes. Every edge connects all its source tasks to all its targets. */
  public enum Routing {
    KEYED,
    SHARDED,
    BROADCAST,
    /** To shard 0 of a sink whose destination may consider keys with different hashes equal. */
    FIRST_SHARD
  }

  /**
   * One stateful operator and the stateless operators fused behind it.
   *
   * @param id the stable id of the first operator
   * @param partitionCount that of a source or a sink at planning, otherwise 0
   */
  public record Vertex(
      String id,
      VertexKind kind,
      int parallelism,
      int partitionCount,
      List<String> operatorNames,
      List<StateSchema> states) {
    /** Returns {@code id}, and that of a broadcast join in this vertex. */
    public List<String> listOperatorIds() {
      return Stream.concat(
              Stream.of(id), states.stream().map(StateSchema::findJoinId).filter(Objects::nonNull))
          .distinct()
          .toList();
    }

    public Vertex withStates(List<StateSchema> replacement) {
      return new Vertex(id, kind, parallelism, partitionCount, operatorNames, replacement);
    }

    private boolean hasSameTasks(Vertex other) {
      return id.equals(other.id)
          && kind == other.kind
          && parallelism == other.parallelism
          && partitionCount == other.partitionCount
          && Retention.removeEntries(this).states.equals(Retention.removeEntries(other).states);
    }

    private Vertex keepPartitionCount(JobPlan earlier) {
      for (Vertex old : earlier.vertices) {
        if (old.id.equals(id) && old.partitionCount < partitionCount) {
          // A source has at most one task for each partition.
          int taskCount =
              kind == VertexKind.SOURCE ? Math.min(parallelism, old.partitionCount) : parallelism;
          return new Vertex(id, kind, taskCount, old.partitionCount, operatorNames, states);
        }
      }
      return this;
    }
  }

  /**
   * The channels from the tasks of one vertex to those of another.
   *
   * @param name {@code SOURCE_ID->TARGET_ID}
   * @param transport a transport name, or {@code auto}
   */
  public record Edge(
      String name,
      int sourceVertex,
      int targetVertex,
      Routing routing,
      String transport,
      TransportScope scope) {}

  /**
   * The stored form of one named state.
   *
   * @param layout what must stay equal in an upgrade, such as the kind of state and its key type
   * @param valueSchemas every value schema that has been used, oldest first
   */
  public record StateSchema(String name, String layout, List<String> valueSchemas) {
    /** Precedes the name of a state that a function declares. */
    public static final String STATE_PREFIX = "state/";

    /** The layout of a declared state that an update has removed. */
    public static final String DROPPED_LAYOUT = "dropped";

    /** The name of the entry of a function with wall-clock timers. */
    public static final String WALL_CLOCK_TIMERS = "wall-clock-timers";

    public boolean isDeclaredState() {
      return name.startsWith(STATE_PREFIX) && !layout.equals(DROPPED_LAYOUT);
    }

    /** Returns the id of the temporal join whose input this describes, or null. */
    public @Nullable String findJoinId() {
      return layout.startsWith("temporal join ") ? name.substring(0, name.indexOf('/')) : null;
    }

    /** Returns the id of the operator that has this state in the vertex {@code vertexId}. */
    public String getOwnerId(String vertexId) {
      return Objects.requireNonNullElse(findJoinId(), vertexId);
    }
  }
}
