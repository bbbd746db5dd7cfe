package io.weir.runtime.plan;

import static java.util.Objects.requireNonNull;

import io.weir.api.Job;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.graph.Input;
import io.weir.api.graph.LogicalGraph;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.RegionRole;
import io.weir.runtime.record.Origins;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** A logical graph fused into vertices and edges. Its indexes are those of the {@link JobPlan}. */
public final class PhysicalGraph {
  /**
   * The operators of one task.
   *
   * @param head the source, keyed operator or sink
   * @param nodes all operators, each after its inputs
   */
  public record Vertex(Node head, List<Node> nodes) {}

  /**
   * One input of an operator in another vertex.
   *
   * @param properties those of the stream before the shuffle
   */
  public record Edge(
      String name,
      int sourceVertex,
      int targetVertex,
      Node consumer,
      Input input,
      StreamProperties properties) {}

  /** Consumes a side output in a region that lacks its consumer. */
  public static final Operation DISCARD = new Operation.Filter<>(_ -> false);

  private final LogicalGraph logical;
  private final Supplier<List<PhysicalGraph>> regionGraphs;
  private final List<Vertex> vertices = new ArrayList<>();
  private final List<Edge> edges = new ArrayList<>();
  private final List<Node> headByNode = new ArrayList<>();
  private final List<StreamProperties> propertiesByNode = new ArrayList<>();
  private final Map<String, Integer> vertexIndexById = new HashMap<>();
  private final Map<Integer, String> sourceIdByCode = new HashMap<>();
  private final BitSet frontierConsumers = new BitSet();
  private final BitSet stampConsumers = new BitSet();
  private final BitSet stampProducers = new BitSet();
  private final BitSet keyedSinkAncestors = new BitSet();
  private final BitSet wallClockAncestors = new BitSet();

  /** Builds the job's undivided graph. An invalid one causes an IllegalArgumentException. */
  public PhysicalGraph(Job job, Map<String, String> parameters) {
    this(job, parameters, RegionRole.UNDIVIDED.name());
  }

  /** Builds the graph of one region of the job. */
  public PhysicalGraph(Job job, Map<String, String> parameters, String regionName) {
    this(new RegionSplitter(job, parameters), regionName);
  }

  private PhysicalGraph(RegionSplitter splitter, String regionName) {
    boolean undivided = regionName.equals(RegionRole.UNDIVIDED.name());
    logical = undivided ? splitter.getUndividedGraph() : splitter.extractRegion(regionName);
    regionGraphs =
        () ->
            undivided
                ? List.of(this)
                : splitter.listRegionNames().stream()
                    .map(name -> name.equals(regionName) ? this : new PhysicalGraph(splitter, name))
                    .toList();
    for (Node node : logical.nodes()) {
      headByNode.add(isFused(node, 0) ? getHead(getProducer(node)) : node);
      propertiesByNode.add(deriveProperties(node));
    }
    logical.nodes().forEach(node -> addVertex(getHead(node), new HashSet<>()));
    logical.nodes().forEach(this::addEdges);
    logical.nodes().reversed().forEach(this::markKeyedSinkAncestors);
    logical.nodes().reversed().forEach(this::markWallClockAncestors);
    logical.nodes().reversed().forEach(this::markStampConsumers);
    logical.nodes().reversed().forEach(this::markFrontierConsumers);
  }

  public LogicalGraph getLogicalGraph() {
    return logical;
  }

  /** Returns the graphs of all regions of the job, this one included. */
  public List<PhysicalGraph> listRegionGraphs() {
    return regionGraphs.get();
  }

  public List<Vertex> getVertices() {
    return vertices;
  }

  public List<Edge> getEdges() {
    return edges;
  }

  /** Returns the name of the source with {@code sourceCode}. */
  public String getSourceId(int sourceCode) {
    return sourceIdByCode.getOrDefault(sourceCode, "(removed source)");
  }

  /**
   * Returns the properties of all that {@code node} receives on {@code port}, before any shuffle.
   */
  public StreamProperties getInputProperties(Node node, int port) {
    return node.inputs().stream()
        .filter(input -> input.port() == port)
        .map(this::getProperties)
        .reduce(StreamProperties::mergeWith)
        .orElseThrow();
  }

  /** Returns how far the timestamps of the operator's results can be behind their log time. */
  public long getOutputLateness(Node node) {
    return propertiesByNode.get(node.index()).latenessMillis();
  }

  /** Checks that this is the graph that {@code plan} was made from. */
  public void checkMatches(JobPlan plan) {
    List<String> names = edges.stream().map(Edge::name).toList();
    List<String> plannedNames = plan.edges().stream().map(JobPlan.Edge::name).toList();
    if (!names.equals(plannedNames) || vertices.size() != plan.vertices().size()) {
      throw new IllegalStateException(
          "buildGraph is not deterministic: it built the edges "
              + names
              + " instead of "
              + plannedNames);
    }
  }

  /** Returns true if the operator needs offset order, and its channels alone do not keep it. */
  public boolean needsReordering(Node node) {
    return requestsOffsetOrder(node) && getInputProperties(node, 0).needsReordering();
  }

  /**
   * Like {@link #needsReordering}, but includes each stateful function on the way to a keyed sink.
   * Plans do not list that buffer, so an update may remove it.
   */
  public boolean needsOffsetOrder(Node node) {
    return needsReordering(node)
        || (isStatefulProcess(node)
            && keyedSinkAncestors.get(node.index())
            && getInputProperties(node, 0).needsReordering());
  }

  /** Returns true if the operator takes its input in stamp order, which implies offset order. */
  public boolean needsStampOrder(Node node) {
    return receivesStamps(node) && dependsOnOrder(node);
  }

  /** Returns true if the records of the operator's port 0 have stamps. */
  public boolean receivesStamps(Node node) {
    return stampConsumers.get(node.index());
  }

  public boolean emitsStamps(Node node) {
    return stampProducers.get(node.index());
  }

  public boolean carriesStamps(Edge edge) {
    return edge.input().port() == 0 && receivesStamps(edge.consumer());
  }

  /**
   * Returns true if the consumer waits for the stamp frontier of {@code edge}. The last consumer of
   * stamps waits only for the offsets of an edge without updates, so that a record in a temporal
   * join on that branch delays no other partition.
   */
  public boolean awaitsStamps(Edge edge) {
    return carriesStamps(edge)
        && (emitsStamps(edge.consumer())
            || needsClockMarks(edge.consumer())
            || edge.properties().updates() != StreamProperties.Updates.NONE);
  }

  /**
   * Returns true if the operator's reorder buffer waits for the offsets of its input's frontier.
   */
  public boolean awaitsOffsets(Node node) {
    return needsStampOrder(node)
        ? edges.stream()
            .anyMatch(edge -> edge.consumer().index() == node.index() && !awaitsStamps(edge))
        : needsOffsetOrder(node);
  }

  /** Returns true if {@code node}, or an operator that its records reach, has wall-clock timers. */
  public boolean needsClockMarks(Node node) {
    return wallClockAncestors.get(node.index());
  }

  /** Returns true for a function with timers of either kind. */
  public static boolean hasTimers(Node node) {
    return hasWallClockTimers(node)
        || (node.operation() instanceof Operation.ProcessKeys<?, ?, ?> process
            && handlesTimers(process.function()));
  }

  public static boolean hasWallClockTimers(Node node) {
    return node.operation() instanceof Operation.ProcessKeys<?, ?, ?> process
        && overridesHandler(process.function(), "handleWallClockTimer");
  }

  public static boolean isStatefulProcess(Node node) {
    return node.operation() instanceof Operation.ProcessKeys<?, ?, ?> process
        && (!process.states().isEmpty() || hasTimers(node));
  }

  /** Returns true if a reorder buffer depends on the frontier of {@code edge}. */
  public boolean carriesFrontier(Edge edge) {
    return edge.input().port() == 0
        && frontierConsumers.get(edge.consumer().index())
        && !edge.properties().sourceCodes().isEmpty();
  }

  /** Returns true if {@code node} receives {@code port} by a direct call instead of an edge. */
  public static boolean isFused(Node node, int port) {
    return node.operation() instanceof Operation.Stateless || (isBroadcastJoin(node) && port == 0);
  }

  /**
   * Returns true if records can wait in {@code node} with their positions and stamps, also while
   * all channels are empty.
   */
  public static boolean delaysRecords(Node node) {
    return node.operation() instanceof Operation.TemporalJoin
        || node.operation() instanceof Operation.MapAsync;
  }

  public static boolean isBroadcastJoin(Node node) {
    return node.operation() instanceof Operation.TemporalJoin<?, ?, ?> join && join.broadcast();
  }

  /** Returns 2 for an operator of two streams, and 1 for any other operator with input. */
  public static int countPorts(Node node) {
    return node.inputs().getLast().port() + 1;
  }

  /** Returns the operator that feeds the first input of {@code node}. */
  public static Node getProducer(Node node) {
    return node.inputs().getFirst().output().node();
  }

  private Node getHead(Node node) {
    return headByNode.get(node.index());
  }

  private StreamProperties getProperties(Input input) {
    return propertiesByNode.get(input.output().node().index());
  }

  private StreamProperties deriveProperties(Node node) {
    if (node.operation() instanceof Operation.Read<?> read) {
      return new StreamProperties(
          read.eventTime().latenessMillis(),
          Set.of(registerSource(node.name())),
          StreamProperties.Order.SINGLE_TASK,
          StreamProperties.Updates.NONE,
          0);
    }
    if (node.operation() instanceof Operation.Combining) {
      return StreamProperties.AGGREGATED;
    }
    StreamProperties input = getInputProperties(node, 0);
    if (isStatefulProcess(node)) {
      return input.addStatefulProcess();
    }
    return isFused(node, 0) ? input : input.shuffle();
  }

  private int registerSource(String id) {
    int code = Origins.computeSourceCode(id);
    String otherId = sourceIdByCode.put(code, id);
    if (otherId != null) {
      throw new IllegalArgumentException(
          "the source ids " + otherId + " and " + id + " have the same hash: rename one");
    }
    return code;
  }

  /** Adds the vertex of {@code head} after those that feed it. */
  private void addVertex(Node head, Set<String> visitingIds) {
    if (vertexIndexById.containsKey(head.name())) {
      return;
    }
    if (!visitingIds.add(head.name())) {
      throw new IllegalArgumentException(
          "the versions of a broadcast join depend on its other input, source "
              + head.name()
              + ": use joinTemporal");
    }
    List<Node> members =
        logical.nodes().stream().filter(node -> getHead(node).index() == head.index()).toList();
    checkBroadcastJoins(head, members);
    for (Node member : members) {
      member.inputs().stream()
          .filter(input -> !isFused(member, input.port()))
          .forEach(input -> addVertex(getHead(input.output().node()), visitingIds));
    }
    vertexIndexById.put(head.name(), vertices.size());
    vertices.add(new Vertex(head, members));
  }

  private static void checkBroadcastJoins(Node head, List<Node> members) {
    List<Node> joins = members.stream().filter(PhysicalGraph::isBroadcastJoin).toList();
    for (Node join : joins) {
      boolean isUnion = join.inputs().stream().filter(input -> input.port() == 0).count() > 1;
      if (joins.size() > 1 || isUnion || !(head.operation() instanceof Operation.Read)) {
        throw new IllegalArgumentException(
            "broadcast join "
                + join.name()
                + " must be the only one of a single source, with only stateless operators between them: use joinTemporal");
      }
    }
  }

  private void addEdges(Node node) {
    for (Input input : node.inputs()) {
      if (!isFused(node, input.port())) {
        String sourceId = getHead(input.output().node()).name();
        String name = sourceId + "->" + node.name();
        long ordinal =
            1
                + edges.stream()
                    .filter(edge -> edge.name().equals(name) || edge.name().startsWith(name + "#"))
                    .count();
        edges.add(
            new Edge(
                ordinal == 1 ? name : name + "#" + ordinal,
                requireNonNull(vertexIndexById.get(sourceId)),
                requireNonNull(vertexIndexById.get(getHead(node).name())),
                node,
                input,
                getProperties(input)));
      }
    }
  }

  /** Returns true if {@code function} has event-time timers. */
  static boolean handlesTimers(ProcessFunction<?, ?, ?> function) {
    return overridesHandler(function, "handleTimer");
  }

  private static boolean overridesHandler(ProcessFunction<?, ?, ?> function, String methodName) {
    try {
      return function
              .getClass()
              .getMethod(methodName, long.class, ProcessContext.class)
              .getDeclaringClass()
          != ProcessFunction.class;
    } catch (NoSuchMethodException exception) {
      throw new LinkageError("ProcessFunction lacks " + methodName, exception);
    }
  }

  static boolean requestsOffsetOrder(Node node) {
    return (node.operation() instanceof Operation.Write<?> write && write.sink().isKeyed())
        || (node.operation() instanceof Operation.ProcessKeys<?, ?, ?> process
            && process.ordered());
  }

  static boolean dependsOnOrder(Node node) {
    return requestsOffsetOrder(node) || isStatefulProcess(node);
  }

  private void markKeyedSinkAncestors(Node node) {
    if (keyedSinkAncestors.get(node.index())
        || (node.operation() instanceof Operation.Write<?> write && write.sink().isKeyed())) {
      node.inputs().forEach(input -> keyedSinkAncestors.set(input.output().node().index()));
    }
  }

  private void markWallClockAncestors(Node node) {
    if (needsClockMarks(node) || hasWallClockTimers(node)) {
      wallClockAncestors.set(node.index());
      node.inputs().stream()
          .filter(input -> input.port() == 0)
          .forEach(input -> wallClockAncestors.set(input.output().node().index()));
    }
  }

  /** Stamps start at the nearest sources and combining operators. */
  private void markStampConsumers(Node node) {
    if (node.operation() instanceof Operation.Read
        || node.operation() instanceof Operation.Combining) {
      return;
    }
    if (emitsStamps(node)
        || needsClockMarks(node)
        || (dependsOnOrder(node)
            && getInputProperties(node, 0).updates() == StreamProperties.Updates.NEED_STAMPS)) {
      stampConsumers.set(node.index());
      node.inputs().stream()
          .filter(input -> input.port() == 0)
          .forEach(input -> stampProducers.set(input.output().node().index()));
    }
  }

  private void markFrontierConsumers(Node node) {
    if (awaitsOffsets(node) || frontierConsumers.get(node.index())) {
      frontierConsumers.set(node.index());
      node.inputs().stream()
          .filter(input -> input.port() == 0 && !getProperties(input).sourceCodes().isEmpty())
          .forEach(input -> frontierConsumers.set(input.output().node().index()));
    }
  }
}
