package io.weir.runtime.plan;

import static java.util.Objects.requireNonNull;

import io.weir.api.Parameters;
import io.weir.api.RejectedRecord;
import io.weir.api.connector.Sink;
import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.graph.RegionDeclaration;
import io.weir.protocol.job.InitialIdentities;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.SinkEncoding;
import io.weir.protocol.net.TransportScope;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.runtime.record.Origins;
import io.weir.runtime.upgrade.BoundedPartitions;
import io.weir.runtime.upgrade.JoinPathRules;
import io.weir.runtime.upgrade.OperatorRules;
import io.weir.runtime.upgrade.SinkRules;
import io.weir.runtime.upgrade.StateRules;
import io.weir.runtime.upgrade.UnknownLateness;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a graph's parallelism, transports and checkpoint interval. It may block on the job's
 * sources.
 */
public final class Planner {
  /**
   * At most one side of a shuffle is wider, so that the channel count grows linearly with the
   * cluster.
   */
  private static final int NARROW_PARALLELISM = 64;

  /** Every channel carries a marker per checkpoint, so the narrow side shrinks to fit this many. */
  private static final int EDGE_CHANNEL_BUDGET = 16_384;

  private static final int RECEIVERS_PER_BROADCAST_TASK = 16;
  private static final int MIN_NARROW_PARALLELISM = 16;
  private static final int MAX_PARALLELISM = 16_384;
  private static final long DEFAULT_INTERVAL_MILLIS = 25;

  private final PhysicalGraph graph;
  private final JobSpec job;
  private final @Nullable JobPlan previousPlan;
  private final UpdateRefusals refusals;
  private final StateRules stateRules;
  private final BoundedPartitions boundedPartitions;
  private final Set<String> unavailableSinkIds = new HashSet<>();

  public Planner(PhysicalGraph graph, JobSpec job, @Nullable JobPlan previousPlan) {
    this.graph = graph;
    this.job = job;
    this.previousPlan = previousPlan;
    this.refusals = new UpdateRefusals(job.parameters());
    this.boundedPartitions = new BoundedPartitions(previousPlan, refusals);
    this.stateRules = new StateRules(previousPlan, refusals);
  }

  /**
   * Plans for a cluster with {@code threadCount} event-loop threads. {@code prepareTransport} takes
   * an edge name and a transport name.
   */
  public JobPlan createPlan(
      int threadCount, BiFunction<String, String, TransportScope> prepareTransport)
      throws IOException {
    JobPlan plan =
        new StartPlanner(graph, job.parameters(), previousPlan, refusals)
            .addStarts(planGraph(threadCount, prepareTransport));
    refusals.throwIfRefused();
    return identifyLogs(plan);
  }

  /** Plans for tasks that never run. It resolves no start, which can read much of a log. */
  public JobPlan createWarmUpPlan() throws IOException {
    return identifyLogs(planGraph(1, (_, _) -> TransportScope.CLUSTER));
  }

  private JobPlan planGraph(
      int threadCount, BiFunction<String, String, TransportScope> prepareTransport)
      throws IOException {
    var _ = RuntimeParameters.readMillisBySource(job.parameters(), RuntimeParameters.MAX_SKEW);
    var _ = RuntimeParameters.readMaxWaitingBytes(job.parameters());
    var _ = RuntimeParameters.readMaxReconnectMillis(job.parameters());
    var _ = StoreReadLimit.parseLimit(job);
    List<PhysicalGraph> regions = graph.listRegionGraphs();
    GraphChecks.checkRegions(regions, previousPlan);
    List<OperatorDescription> jobOperators =
        regions.stream()
            .flatMap(region -> OperatorDescriptions.describeOperators(region).stream())
            .distinct()
            .toList();
    UnknownLateness.checkDeclarations(job.parameters(), jobOperators, previousPlan);
    var operators = new ArrayList<>(OperatorDescriptions.describeOperators(graph));
    OperatorRules.continueOperators(
            jobOperators, listUntimedSources(regions), previousPlan, refusals)
        .stream()
        .filter(operator -> !jobOperators.contains(operator))
        .forEach(operators::add);
    var vertices = new JobPlan.Vertex[graph.getVertices().size()];
    int defaultParallelism = job.parallelism() > 0 ? job.parallelism() : threadCount;
    for (boolean sinks : List.of(false, true)) {
      for (int index = vertices.length - 1; index >= 0; index--) {
        if (isSink(index) == sinks) {
          vertices[index] = planVertex(index, defaultParallelism, vertices);
        }
      }
    }
    operators.replaceAll(boundedPartitions::addDigest);
    stateRules.checkNothingDropped(List.of(vertices), jobOperators);
    var transports = TransportChoice.createForJob(job, regions);
    var edges = new ArrayList<JobPlan.Edge>();
    for (PhysicalGraph.Edge edge : graph.getEdges()) {
      String transport = transports.chooseTransport(edge);
      edges.add(
          new JobPlan.Edge(
              edge.name(),
              edge.sourceVertex(),
              edge.targetVertex(),
              planRouting(edge),
              transport,
              prepareTransport.apply(edge.name(), transport)));
    }
    Duration interval = graph.getLogicalGraph().checkpointInterval();
    long intervalMillis = interval != null ? interval.toMillis() : DEFAULT_INTERVAL_MILLIS;
    var plan = new JobPlan(List.of(vertices), edges, intervalMillis).withOperators(operators);
    plan = RetentionCatalog.addEntries(graph, plan, previousPlan, refusals);
    if (previousPlan != null) {
      JoinPathRules.checkConsumers(previousPlan, InputCatalog.describeInputs(regions), refusals);
    }
    return plan;
  }

  private static List<String> listUntimedSources(List<PhysicalGraph> regions) {
    return regions.stream()
        .flatMap(region -> region.getLogicalGraph().nodes().stream())
        .filter(
            node ->
                node.operation() instanceof Operation.Read<?> read
                    && !read.source().hasTimestamps())
        .map(Node::name)
        .toList();
  }

  private JobPlan identifyLogs(JobPlan plan) throws IOException {
    var vertices = new ArrayList<>(plan.vertices());
    for (int index = 0; index < vertices.size(); index++) {
      if (graph.getVertices().get(index).head().operation() instanceof Operation.Read<?> read) {
        vertices.set(
            index,
            InitialIdentities.addIdentities(vertices.get(index), read.source(), previousPlan));
      }
    }
    return plan.withVertices(vertices);
  }

  /** Plans a sink after its producers, and any other vertex after the operators that it feeds. */
  private JobPlan.Vertex planVertex(int index, int defaultParallelism, JobPlan.Vertex[] vertices)
      throws IOException {
    PhysicalGraph.Vertex vertex = graph.getVertices().get(index);
    String id = vertex.head().name();
    int targetParallelism =
        graph.getEdges().stream()
            .filter(edge -> edge.sourceVertex() == index)
            .mapToInt(
                edge ->
                    edge.consumer().operation() instanceof Operation.Write<?> write
                        ? write.sink().getShardCount()
                        : vertices[edge.targetVertex()].parallelism())
            .max()
            .orElse(1);
    int parallelism =
        graph
            .getLogicalGraph()
            .parallelismById()
            .getOrDefault(
                id,
                Math.min(
                    Math.min(defaultParallelism, limitParallelism(targetParallelism)),
                    limitBroadcastSource(index, vertices)));
    parallelism = Math.min(parallelism, getRegionLimit());
    JobPlan.VertexKind kind = JobPlan.VertexKind.KEYED;
    int partitionCount = 0;
    if (vertex.head().operation() instanceof Operation.Read<?> read) {
      kind = JobPlan.VertexKind.SOURCE;
      partitionCount = read.source().fetchPartitionCount();
      if (read.source().isBounded()) {
        partitionCount =
            boundedPartitions.planPartitions(
                id, partitionCount, read.source().fetchPartitionNames());
      }
      checkRange(id, "partitionCount", partitionCount, Origins.MAX_PARTITION_COUNT);
      parallelism = Math.min(parallelism, partitionCount);
    } else if (vertex.head().operation() instanceof Operation.Write<?> write) {
      kind = JobPlan.VertexKind.SINK;
      // Refuses a record type that the sink cannot encode, before a task fails on it.
      var _ = write.sink().createEncoder();
      partitionCount = planSinkPartitions(id, write.sink());
      int defaultShardCount =
          findPreviousVertex(id)
              .map(JobPlan.Vertex::parallelism)
              .orElse(
                  Math.min(
                      ShardCounts.computeDefaultCount(
                          graph, index, partitionCount, vertices, getFixedParallelism()),
                      ShardCounts.computeRegionLimit(getRegionLimit())));
      parallelism = write.sink().withDefaultShardCount(defaultShardCount).getShardCount();
    }
    checkRange(id, "parallelism", parallelism, MAX_PARALLELISM);
    List<String> names = vertex.nodes().stream().map(Node::name).toList();
    return new JobPlan.Vertex(
        id,
        kind,
        parallelism,
        partitionCount,
        names,
        stateRules.continueSchemas(id, StateCatalog.listDeclarations(graph, vertex, parallelism)));
  }

  /** Consumers see no order between a key's records in its former partition and in its new one. */
  private int planSinkPartitions(String id, Sink<?> sink) throws IOException {
    boolean repartitions =
        new Parameters(job.parameters())
            .getChoice(RuntimeParameters.REPARTITION_SINKS, "false", "true")
            .equals("true");
    int currentCount;
    try {
      currentCount = sink.fetchPartitionCount();
    } catch (IOException exception) {
      JobPlan.Vertex kept =
          findPreviousVertex(id)
              .filter(_ -> job.parameters().containsKey(RuntimeParameters.UNCHANGED_SINKS))
              .filter(_ -> !repartitions)
              .filter(previous -> SinkRules.keepsSink(previous, sink, requireNonNull(previousPlan)))
              .orElseThrow(() -> exception);
      unavailableSinkIds.add(id);
      return kept.partitionCount();
    }
    String previousDestination =
        previousPlan != null
                && previousPlan.findOperator(id) instanceof OperatorDescription.Sink previous
            ? previous.destination()
            : job.parameters().get(RuntimeParameters.SAVED_DESTINATION_PREFIX + id);
    if (repartitions
        || (previousDestination != null && !previousDestination.equals(sink.getDestination()))) {
      return currentCount;
    }
    return findPreviousVertex(id)
        .filter(vertex -> vertex.kind() == JobPlan.VertexKind.SINK && vertex.partitionCount() > 0)
        .map(vertex -> Math.min(vertex.partitionCount(), currentCount))
        .orElse(currentCount);
  }

  /** Returns {@link Integer#MAX_VALUE} if the parallelism follows the workers' threads. */
  private int getFixedParallelism() {
    return job.parallelism() == 0 || RuntimeParameters.readAutoParallelism(job.parameters())
        ? Integer.MAX_VALUE
        : job.parallelism();
  }

  private int getRegionLimit() {
    return graph.getLogicalGraph().regions().stream()
        .filter(region -> region.name().equals(job.region().name()))
        .mapToInt(RegionDeclaration::maxParallelism)
        .findFirst()
        .orElse(Integer.MAX_VALUE);
  }

  /** Returns the most tasks for a vertex that feeds one with {@code targetParallelism} tasks. */
  private int limitParallelism(int targetParallelism) {
    if (targetParallelism <= NARROW_PARALLELISM) {
      return Integer.MAX_VALUE;
    }
    return new Parameters(job.parameters())
        .getInt(
            RuntimeParameters.NARROW_PARALLELISM,
            Math.clamp(
                EDGE_CHANNEL_BUDGET / targetParallelism,
                MIN_NARROW_PARALLELISM,
                NARROW_PARALLELISM),
            1);
  }

  /**
   * Returns the most tasks for a source whose records only become the versions of broadcast joins.
   * Each task of such a join takes all of them, so further readers would only add fetches and
   * channels.
   */
  private int limitBroadcastSource(int index, JobPlan.Vertex[] vertices) {
    List<PhysicalGraph.Edge> edges =
        graph.getEdges().stream()
            .filter(edge -> edge.sourceVertex() == index)
            .filter(edge -> !carriesRejects(edge.input()))
            .toList();
    Node head = graph.getVertices().get(index).head();
    if (!(head.operation() instanceof Operation.Read)
        || edges.isEmpty()
        || !edges.stream().allMatch(edge -> PhysicalGraph.isBroadcastJoin(edge.consumer()))) {
      return Integer.MAX_VALUE;
    }
    int receiverCount =
        edges.stream().mapToInt(edge -> vertices[edge.targetVertex()].parallelism()).sum();
    // An update or a restore with records in its channels needs the stored task count.
    return Math.max(
        Math.ceilDiv(receiverCount, RECEIVERS_PER_BROADCAST_TASK),
        findPreviousVertex(head.name()).map(JobPlan.Vertex::parallelism).orElse(1));
  }

  private static boolean carriesRejects(Input input) {
    Node producer = input.output().node();
    return RejectedRecord.TAG.equals(input.output().tag())
        || (producer.operation() instanceof Operation.Stateless
            && producer.inputs().stream().allMatch(Planner::carriesRejects));
  }

  private Optional<JobPlan.Vertex> findPreviousVertex(String id) {
    return previousPlan == null
        ? Optional.empty()
        : previousPlan.vertices().stream().filter(vertex -> vertex.id().equals(id)).findFirst();
  }

  private boolean isSink(int index) {
    return graph.getVertices().get(index).head().operation() instanceof Operation.Write;
  }

  private JobPlan.Routing planRouting(PhysicalGraph.Edge edge) throws IOException {
    if (previousPlan != null && unavailableSinkIds.contains(edge.consumer().name())) {
      int sinkIndex = previousPlan.findVertex(edge.consumer().name());
      for (JobPlan.Edge previous : previousPlan.edges()) {
        if (previous.targetVertex() == sinkIndex) {
          return previous.routing();
        }
      }
    }
    if (edge.consumer().operation() instanceof Operation.Write<?> write) {
      // The records that the first shard holds lack their hashes, so they cannot move to others.
      boolean keepsFirstShard =
          previousPlan != null
              && SinkEncoding.usesFirstShard(previousPlan, edge.consumer().name())
              && RetentionCatalog.holdsJoinedRecords(graph, edge.consumer());
      return !keepsFirstShard && write.sink().fetchHashConsistency()
          ? JobPlan.Routing.SHARDED
          : JobPlan.Routing.FIRST_SHARD;
    }
    return PhysicalGraph.isBroadcastJoin(edge.consumer())
        ? JobPlan.Routing.BROADCAST
        : JobPlan.Routing.KEYED;
  }

  private static void checkRange(String id, String name, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException(
          "%s=%d of operator %s is not from 1 to %d".formatted(name, value, id, maximum));
    }
  }
}
