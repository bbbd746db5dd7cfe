package io.weir.runtime.task;

import static java.util.Objects.requireNonNull;

import io.weir.api.OutputTag;
import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.JobPlan;
import io.weir.runtime.edge.KeyedEdge;
import io.weir.runtime.edge.OutputEdge;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.LoadingOperator;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.OutputCapture;
import io.weir.runtime.operator.RecordEncoder;
import io.weir.runtime.operator.RestoredStamps;
import io.weir.runtime.operator.Stages;
import io.weir.runtime.operator.async.AsyncOperator;
import io.weir.runtime.operator.join.IntervalJoinOperator;
import io.weir.runtime.operator.join.TemporalJoinOperator;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.operator.keyed.ProcessOperator;
import io.weir.runtime.operator.keyed.VersionPositions;
import io.weir.runtime.operator.order.ClockStamper;
import io.weir.runtime.operator.order.InputStamper;
import io.weir.runtime.operator.order.ResultSequencer;
import io.weir.runtime.operator.order.Stamper;
import io.weir.runtime.operator.sink.SinkOperator;
import io.weir.runtime.operator.source.BacklogLimits;
import io.weir.runtime.operator.source.BufferWaits;
import io.weir.runtime.operator.source.GapAnnouncements;
import io.weir.runtime.operator.source.SourceOperator;
import io.weir.runtime.operator.source.SourceSetup;
import io.weir.runtime.operator.source.WallClockObserver;
import io.weir.runtime.operator.window.WindowOperators;
import io.weir.runtime.plan.GraphChecks;
import io.weir.runtime.plan.IncompleteWindows;
import io.weir.runtime.plan.JoinBypasses;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.SourceRules;
import io.weir.runtime.plan.VersionOrder;
import io.weir.runtime.plan.WaitingBuffers;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.keyed.KeyedStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a task's operators and output edges from its vertex, and connects them by direct calls.
 */
final class OperatorChain {
  private final TaskSetup setup;
  private final InputGate gate;
  private final PhysicalGraph.Vertex vertex;

  /**
   * The vertex's first operator, and after a source possibly a broadcast join. The last one takes
   * the input edges.
   */
  final List<Operator> operators = new ArrayList<>();

  final Map<Integer, OutputEdge> outputEdges = new TreeMap<>();
  @Nullable SourceOperator source;
  @Nullable SinkOperator sink;
  @Nullable KeyedStore store;

  /** Null unless the chain has a temporal join whose waiting records delay others. */
  @Nullable JoinWaitReporter joinWaitReporter;

  /** Null unless the chain has one of the {@link WaitingBuffers}. */
  final @Nullable WaitLimit waitLimit;

  /** Applies only to a source. */
  final LeadLimit leadLimit;

  private final Emitter.Targets headTargets;
  private final @Nullable Stamper stamper;
  private final ResultSequencer sequencer;
  private final InputOrdering ordering;
  private @Nullable VersionPositions versionPositions;
  private @Nullable WallClockObserver wallClock;
  private @Nullable TemporalJoinOperator temporalJoin;

  /** The last checkpoint whose announced gaps {@link #temporalJoin} has taken. */
  private long acknowledgedId;

  /** By the join's name and the producer's operator count, the edge that carries all versions. */
  private final Map<List<Object>, Consumer<Object>> versionInputs = new HashMap<>();

  OperatorChain(TaskSetup setup, InputGate gate) {
    this.setup = setup;
    this.gate = gate;
    this.vertex = setup.graph().getVertices().get(setup.vertexIndex());
    this.store = setup.store();
    ordering = new InputOrdering(setup, gate);
    List<WaitingBuffers.Buffer> buffers = WaitingBuffers.listBuffers(setup.graph());
    leadLimit = new LeadLimit(vertex.head().name(), buffers);
    waitLimit =
        buffers.stream()
            .filter(
                buffer ->
                    vertex.nodes().stream().anyMatch(node -> node.index() == buffer.node().index()))
            .map(buffer -> new WaitLimit(setup.context(), buffer, this::getWaitingBytes))
            .findFirst()
            .orElse(null);
    stamper = createStamper();
    sequencer = new ResultSequencer(setup.context());
    Emitter.Targets targets = createTargets(vertex.head(), 1);
    if (VersionOrder.needsSequenceNumbers(setup.graph(), vertex.head())) {
      targets = targets.wrapConsumers(sequencer::wrapConsumer);
    }
    headTargets = stamper == null ? targets : stamper.wrapTargets(targets);
    boolean loading = store == null && setup.context().vertex().kind() == JobPlan.VertexKind.KEYED;
    operators.addFirst(loading ? new LoadingOperator() : createHeadOperator());
    if (source != null && operators.getLast() instanceof TemporalJoinOperator join) {
      source.setFusedOperator(join, JoinBypasses.hasBypass(setup.graph(), setup.vertexIndex()));
    }
  }

  /** Returns a lower bound on the timestamps of the further calls of the input operator. */
  long getOutputWatermark() {
    return Times.subtractMillis(
        operators.getLast().getOutputTime(), setup.graph().getOutputLateness(vertex.head()));
  }

  boolean isLoading() {
    return operators.getFirst() instanceof LoadingOperator;
  }

  /** Restores the keyed operator of a chain that {@link #isLoading}. */
  void finishLoading(KeyedStore loaded) {
    store = loaded;
    operators.set(0, createHeadOperator());
  }

  boolean hasNewClockMark() {
    return wallClock != null && wallClock.hasNewMark();
  }

  String getHeadName() {
    return vertex.head().name();
  }

  /** Calls {@link Stamper#finishRound}. */
  void finishRound(long checkpointId) {
    if (stamper != null) {
      stamper.finishRound(checkpointId);
    }
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    outputEdges.values().forEach(edge -> edge.writeSnapshot(snapshot));
    operators.forEach(operator -> operator.writeSnapshot(snapshot));
    if (stamper != null && !isLoading()) {
      stamper.writeSnapshot(snapshot);
    }
  }

  /** Takes the gaps in the trigger of {@code checkpointId}. */
  void applyAnnouncements(long checkpointId, GapAnnouncements announcements) {
    if (temporalJoin != null && !announcements.gaps().isEmpty()) {
      temporalJoin.addGaps(announcements.gaps());
      acknowledgedId = checkpointId;
    }
    if (source != null) {
      source.applyAnnouncements(checkpointId, announcements);
    }
  }

  /** Returns the task's part of a checkpoint's limits. Call it once for each checkpoint. */
  BacklogLimits reportLimits() {
    BufferWaits waits = waitLimit == null ? BufferWaits.NONE : waitLimit.reportWaits();
    BacklogLimits limits =
        source == null
            ? BacklogLimits.NONE.withWaits(waits)
            : source
                .reportBacklogLimit()
                .withWaits(waits.mergeWith(leadLimit.reportTime(source.findMinLogTime())));
    // A task that is loading may become a join.
    return limits.withAnnouncements(
        new GapAnnouncements(
            source == null ? List.of() : source.listAnnouncedGaps(),
            temporalJoin != null || isLoading() ? acknowledgedId : Long.MAX_VALUE));
  }

  private long getWaitingBytes() {
    return operators.getLast().getWaitingBytes();
  }

  private @Nullable Stamper createStamper() {
    Node head = vertex.head();
    if (!setup.graph().emitsStamps(head)) {
      return null;
    }
    // The consumers of a sorted function need its stamps only to break ties of the log time.
    if (!setup.graph().receivesStamps(head)
        || (ordering.sortsByLogTime && PhysicalGraph.isStatefulProcess(head))) {
      return new ClockStamper(setup.context(), PhysicalGraph.isStatefulProcess(head));
    }
    return PhysicalGraph.isStatefulProcess(head)
        ? new InputStamper(
            setup.context(), setup.graph().getInputProperties(head, 0).statefulDepth() + 1)
        : null;
  }

  private Operator createHeadOperator() {
    Operator operator = createOperator(vertex.head(), headTargets);
    if (stamper != null) {
      stamper.restoreSnapshot();
    }
    return ordering.wrapOperator(operator, waitLimit != null);
  }

  @SuppressWarnings("unchecked")
  private Operator createOperator(Node node, Emitter.Targets targets) {
    OperatorContext context = setup.context();
    return switch (IncompleteWindows.guardOperation(node, setup.getPlan(), context.record())) {
      case Operation.Read<?> read -> {
        source = createSource(node, (Operation.Read<Object>) read, targets);
        wallClock = setup.graph().needsClockMarks(node) ? source.observeWallClock() : null;
        yield source;
      }
      case Operation.Write<?> write -> {
        sink = new SinkOperator(context, write.sink(), setup.graph().needsReordering(node));
        yield sink;
      }
      case Operation.ProcessKeys<?, ?, ?> process ->
          new ProcessOperator(
              createKeyedSetup(node, targets),
              (Operation.ProcessKeys<Object, Object, Object>) process,
              versionPositions,
              ordering.sortsByLogTime,
              this::computeInputFrontier);
      case Operation.MapAsync<?, ?> map ->
          new AsyncOperator(
              createKeyedSetup(node, targets),
              (Operation.MapAsync<Object, Object>) map,
              RestoredStamps.selectJoinRule(context.deployment(), setup.graph(), node));
      case Operation.AggregateWindows<?, ?, ?> aggregate ->
          WindowOperators.createAggregator(
              createKeyedSetup(node, targets),
              (Operation.AggregateWindows<Object, Object, Object>) aggregate,
              selectCapturableEdges());
      case Operation.GroupWindows<?, ?, ?, ?> group ->
          WindowOperators.createCoGroup(
              createKeyedSetup(node, targets),
              (Operation.GroupWindows<Object, Object, Object, Object>) group);
      case Operation.JoinWindows<?, ?, ?> join ->
          WindowOperators.createJoin(
              createKeyedSetup(node, targets),
              (Operation.JoinWindows<Object, Object, Object>) join);
      case Operation.IntervalJoin<?, ?, ?> join ->
          new IntervalJoinOperator(
              createKeyedSetup(node, targets),
              (Operation.IntervalJoin<Object, Object, Object>) join);
      case Operation.TemporalJoin<?, ?, ?> _ -> createJoin(node, targets);
      case Operation.Stateless _ ->
          throw new IllegalStateException("stateless operator " + node.name() + " heads a vertex");
    };
  }

  private SourceOperator createSource(
      Node node, Operation.Read<Object> read, Emitter.Targets targets) {
    var rules = SourceRules.deriveRules(setup.graph(), node);
    List<KeyedEdge> deletionEdges =
        rules.deletionEdges().stream().map(index -> (KeyedEdge) outputEdges.get(index)).toList();
    return new SourceOperator(
        new SourceSetup(
            setup.context(),
            read,
            rules,
            targets,
            key -> deletionEdges.forEach(edge -> edge.writeDeletion(key))),
        GraphChecks.findRefusal(setup.graph(), setup.getPlan()).isEmpty());
  }

  /** Returns null unless only stateless operators and certain sinks follow the head. */
  private OutputCapture.@Nullable Edges selectCapturableEdges() {
    return stamper == null
            && vertex.nodes().stream()
                .skip(1)
                .allMatch(node -> node.operation() instanceof Operation.Stateless)
        ? OutputCapture.Edges.selectEdges(outputEdges.values())
        : null;
  }

  private KeyedSetup createKeyedSetup(Node node, Emitter.Targets targets) {
    return new KeyedSetup(
        setup.context(), node, listLateness(node), getStore(), targets, findRootDepth(node));
  }

  /** The results of a sorted function's timers must follow those that keep their input's path. */
  private OptionalInt findRootDepth(Node node) {
    if (!ordering.sortsByLogTime && !VersionOrder.needsResultPaths(setup.graph(), node)) {
      return OptionalInt.empty();
    }
    return OptionalInt.of(
        node.operation() instanceof Operation.Combining
            ? 0
            : setup.graph().getInputProperties(node, 0).statefulDepth() + 1);
  }

  private TemporalJoinOperator createJoin(Node node, Emitter.Targets targets) {
    var join =
        new TemporalJoinOperator(
            setup.context(),
            node,
            getLateness(node),
            setup.graph().getInputProperties(node, 1),
            getStore(),
            new Emitter(setup.context().record(), targets),
            RestoredStamps.selectJoinRule(setup.context().deployment(), setup.graph(), node),
            waitLimit == null);
    temporalJoin = join;
    if (hasOrderedOutput(node)) {
      joinWaitReporter =
          new JoinWaitReporter(node, join, setup.context().scheduler().getNanoTime());
    }
    return join;
  }

  /** A broadcast join keeps each partition's order itself. */
  private boolean hasOrderedOutput(Node join) {
    PhysicalGraph graph = setup.graph();
    return PhysicalGraph.isBroadcastJoin(join)
        || graph.getEdges().stream()
            .filter(edge -> edge.sourceVertex() == setup.vertexIndex())
            .anyMatch(edge -> graph.carriesFrontier(edge) || graph.awaitsStamps(edge));
  }

  /**
   * Builds what consumes the outputs of {@code producer}, whose records have passed the first
   * {@code operatorCount} operators.
   */
  private Emitter.Targets createTargets(Node producer, int operatorCount) {
    var consumers = new LinkedHashMap<Optional<OutputTag<?>>, List<Consumer<Object>>>();
    BiConsumer<Input, Supplier<Consumer<Object>>> connect =
        (input, factory) -> {
          if (input.output().node().index() == producer.index()) {
            consumers
                .computeIfAbsent(Optional.ofNullable(input.output().tag()), _ -> new ArrayList<>())
                .add(factory.get());
          }
        };
    for (Node node : vertex.nodes()) {
      if (PhysicalGraph.isFused(node, 0)) {
        connect.accept(node.inputs().getFirst(), () -> createFusedConsumer(node, operatorCount));
      }
    }
    List<PhysicalGraph.Edge> edges = setup.graph().getEdges();
    IntStream.range(0, edges.size())
        .forEach(
            index ->
                connect.accept(
                    edges.get(index).input(),
                    () ->
                        numberUnionBranch(
                            edges.get(index), createEdgeInput(index, operatorCount))));
    var sideOutputs = new HashMap<OutputTag<?>, Consumer<Object>>();
    consumers.forEach(
        (tag, list) ->
            tag.ifPresent(present -> sideOutputs.put(present, Stages.combineConsumers(list))));
    return numberResults(
        producer,
        new Emitter.Targets(
            producer.name(),
            Stages.combineConsumers(consumers.getOrDefault(Optional.empty(), List.of())),
            sideOutputs));
  }

  private Emitter.Targets numberResults(Node producer, Emitter.Targets targets) {
    if (!VersionOrder.needsResultPaths(setup.graph(), producer)) {
      return targets;
    }
    return switch (producer.operation()) {
      case Operation.FlatMap<?, ?> _ -> targets.wrapConsumers(sequencer::advancePaths);
      case Operation.Stateless _ -> targets;
      default -> targets.wrapConsumers(consumer -> sequencer.extendPaths(producer, consumer));
    };
  }

  /** A union of this task's streams gives its consumer several results of one record. */
  private Consumer<Object> numberUnionBranch(PhysicalGraph.Edge edge, Consumer<Object> input) {
    long branchCount =
        setup.graph().getEdges().stream()
            .filter(
                other ->
                    other.sourceVertex() == edge.sourceVertex()
                        && other.targetVertex() == edge.targetVertex()
                        && other.input().port() == edge.input().port())
            .count();
    return branchCount > 1
            && VersionOrder.needsResultPaths(setup.graph(), edge.input().output().node())
        ? sequencer.advancePaths(input)
        : input;
  }

  private Consumer<Object> createFusedConsumer(Node node, int operatorCount) {
    CurrentRecord record = setup.context().record();
    if (node.operation() instanceof Operation.Stateless stateless) {
      return Stages.createStage(stateless, record, createTargets(node, operatorCount));
    }
    TemporalJoinOperator join = createJoin(node, createTargets(node, operatorCount + 1));
    operators.add(join);
    return join.createFusedInput(
        new RecordEncoder(
            setup.context().vertex(),
            node,
            node.inputs().getFirst(),
            record,
            setup.graph().receivesStamps(node)));
  }

  private Consumer<Object> createEdgeInput(int edgeIndex, int operatorCount) {
    Consumer<Object> input = createOutputEdge(edgeIndex, operatorCount).getInput();
    PhysicalGraph.Edge edge = setup.graph().getEdges().get(edgeIndex);
    if (!VersionOrder.carriesVersions(edge)) {
      return input;
    }
    // Versions with one position replace each other in their order of arrival, which only one edge
    // keeps.
    versionInputs.putIfAbsent(List.of(edge.consumer().name(), operatorCount), input);
    input = requireNonNull(versionInputs.get(List.of(edge.consumer().name(), operatorCount)));
    if (!PhysicalGraph.isStatefulProcess(vertex.head())) {
      return input;
    }
    if (versionPositions == null) {
      versionPositions = new VersionPositions(setup.context().record());
    }
    return versionPositions.wrapEdge(input);
  }

  private OutputEdge createOutputEdge(int edgeIndex, int operatorCount) {
    boolean carriesVersions = VersionOrder.carriesVersions(setup.graph().getEdges().get(edgeIndex));
    OutputEdge edge =
        OutputEdge.createEdge(
            setup.createEdgeSetup(edgeIndex),
            new OutputEdge.ProgressSource() {
              @Override
              public long getTime() {
                long time = operators.get(operatorCount - 1).getOutputTime();
                return carriesVersions && versionPositions != null
                    ? versionPositions.getTime(time)
                    : time;
              }

              @Override
              public Frontier computeFrontier() {
                Frontier frontier = computeInputFrontier();
                if (stamper != null) {
                  stamper.updateFrontier(frontier);
                }
                if (wallClock != null) {
                  wallClock.markFrontier(frontier);
                }
                operators
                    .subList(1, operatorCount)
                    .forEach(operator -> operator.updateFrontier(frontier));
                return frontier;
              }
            });
    outputEdges.put(edgeIndex, edge);
    return edge;
  }

  /** Returns the frontier of the records that the first operator has not processed. */
  private Frontier computeInputFrontier() {
    Frontier frontier = gate.computeFrontier();
    operators.getFirst().updateFrontier(frontier);
    return frontier;
  }

  private long getLateness(Node node) {
    return setup.graph().getInputProperties(node, 0).latenessMillis();
  }

  private List<Long> listLateness(Node node) {
    return IntStream.range(0, PhysicalGraph.countPorts(node))
        .mapToObj(port -> setup.graph().getInputProperties(node, port).latenessMillis())
        .toList();
  }

  private KeyedStore getStore() {
    return requireNonNull(store);
  }
}
