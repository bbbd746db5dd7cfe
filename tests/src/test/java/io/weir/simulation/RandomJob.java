package io.weir.simulation;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.runtime.plan.OrderCheck;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.simulation.Flow.Event;
import io.weir.simulation.Flow.Row;
import io.weir.store.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A job with a seeded graph and input, whose sources and sinks check the promises. */
final class RandomJob extends CheckedJob {
  /**
   * Selects a release from 0 to 3. They have the same output, but other state types and vertex
   * indexes.
   */
  static final String RELEASE_PARAMETER = "release";

  static final int DURATION_MILLIS = 6000;
  private static final int LATENESS_MILLIS = 300;
  private static final int MAX_DRAW_COUNT = 50;

  /** The operators that a graph can have. Each set includes the previous ones. */
  private enum OperatorSet {
    BASIC,
    DERIVED_VERSIONS,
    ORDER_MARKS
  }

  private final EventQueue queue;
  private final Random random;
  private final CommitHistory commits;
  private final MemoryStore.FaultInjector sinkFaults;
  private final List<Flow> flows = new ArrayList<>();
  private final Set<Flow> consumedFlows = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<Consumer<Flow.Builder>> sinkDeclarations = new ArrayList<>();
  private final List<String> sinkDescriptions = new ArrayList<>();
  private final int intervalMillis;
  private final boolean derivesVersions;
  private final Map<Flow, Long> latenessByFlow = new IdentityHashMap<>();
  private final OrderMarks marks;
  private final boolean hasAsyncMaps;
  private boolean hasBroadcastJoin;
  private boolean hasSeveralValidOutputs;

  RandomJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector sinkFaults) {
    this(queue, commits, sinkFaults, OperatorSet.BASIC, false);
  }

  private RandomJob(
      EventQueue queue,
      CommitHistory commits,
      MemoryStore.FaultInjector sinkFaults,
      OperatorSet operatorSet,
      boolean hasAsyncMaps) {
    this.hasAsyncMaps = hasAsyncMaps;
    derivesVersions = operatorSet != OperatorSet.BASIC;
    marks = new OrderMarks(queue);
    this.queue = queue;
    this.random = queue.random;
    this.commits = commits;
    this.sinkFaults = sinkFaults;
    intervalMillis = 20 + random.nextInt(300);
    for (int count = 1 + random.nextInt(3) / 2; count > 0; count--) {
      addFlow(createSource(flows.size()), LATENESS_MILLIS);
    }
    if (operatorSet == OperatorSet.ORDER_MARKS) {
      addOperators(random.nextInt(3));
      if (random.nextBoolean()) {
        addFlow(marks.addIntervalJoin(flows.size(), consumeFlow(), consumeFlow()), 0);
      }
      addOperators(random.nextInt(3));
      if (random.nextInt(3) == 0) {
        addTimers(flows.size(), consumeFlow());
      }
      if (random.nextInt(4) > 0) {
        Flow input = consumeFlow();
        addFlow(
            marks.addShuffledFlatMap(flows.size(), input, random.nextInt(4) == 0),
            latenessByFlow.get(input));
      }
      addOperators(random.nextInt(3));
    } else {
      addOperators(random.nextInt(7));
    }
    if (derivesVersions) {
      addDerivedJoin(flows.size(), consumeFlow());
    }
    if (hasAsyncMaps) {
      addAsyncMap(consumeFlow());
    }
    flows.stream()
        .filter(flow -> !consumedFlows.contains(flow) || random.nextInt(4) == 0)
        .forEach(this::addSink);
  }

  /** Returns a job whose joins take their versions from stateful functions of any flow. */
  static RandomJob createWithDerivedVersions(
      EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector sinkFaults) {
    return drawAcceptedJob(
        () -> new RandomJob(queue, commits, sinkFaults, OperatorSet.DERIVED_VERSIONS, false));
  }

  /** Returns a job that can also have an interval join and a shuffled {@code flatMap}. */
  static RandomJob createWithOrderMarks(
      EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector sinkFaults) {
    return drawAcceptedJob(
        () -> new RandomJob(queue, commits, sinkFaults, OperatorSet.ORDER_MARKS, false));
  }

  /** Returns a job of any other kind, with asynchronous maps between its operators. */
  static RandomJob createWithAsyncMaps(
      EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector sinkFaults) {
    OperatorSet operatorSet =
        OperatorSet.values()[queue.random.nextInt(OperatorSet.values().length)];
    return drawAcceptedJob(() -> new RandomJob(queue, commits, sinkFaults, operatorSet, true));
  }

  /** Each graph is refused for its order, or must match the batch computation. */
  private static RandomJob drawAcceptedJob(Supplier<RandomJob> jobs) {
    return Stream.generate(jobs)
        .limit(MAX_DRAW_COUNT)
        .filter(RandomJob::passesOrderCheck)
        .filter(job -> !job.hasSeveralValidOutputs)
        .findFirst()
        .orElseThrow();
  }

  private boolean passesOrderCheck() {
    var graph = new PhysicalGraph(this, Map.of());
    try {
      OrderCheck.checkGraph(graph);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  boolean derivesVersions() {
    return derivesVersions;
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    graph.setCheckpointInterval(Duration.ofMillis(intervalMillis));
    int release = parameters.getInt(RELEASE_PARAMETER, 0, 0);
    var builder =
        new Flow.Builder(
            graph,
            release,
            JobChange.valueOf(parameters.getString(JobChange.PARAMETER, "NONE")),
            new IdentityHashMap<>());
    (release < 2 ? sinkDeclarations : sinkDeclarations.reversed())
        .forEach(declaration -> declaration.accept(builder));
  }

  @Override
  public String toString() {
    return sinkDescriptions.toString();
  }

  private void addFlow(Flow flow, long latenessMillis) {
    flows.add(flow);
    latenessByFlow.put(flow, latenessMillis);
  }

  private void addOperators(int count) {
    for (int index = 0; index < count; index++) {
      addOperator(flows.size());
      if (hasAsyncMaps && random.nextBoolean()) {
        addAsyncMap(consumeFlow());
      }
    }
  }

  private void addAsyncMap(Flow input) {
    addFlow(SimulatedService.addAsyncMap(flows.size(), input, queue), latenessByFlow.get(input));
  }

  private void addOperator(int id) {
    Flow input = consumeFlow();
    long latenessMillis = latenessByFlow.get(input);
    switch (random.nextInt(8)) {
      case 0 -> addFlow(Operators.addFlatMap(input), latenessMillis);
      case 1 -> {
        Flow other = consumeFlow();
        addFlow(
            Operators.addUnion(input, other), Math.max(latenessMillis, latenessByFlow.get(other)));
      }
      case 2, 3 -> {
        if (derivesVersions && random.nextBoolean()) {
          addDerivedJoin(id, input);
        } else {
          addFlow(createJoin(id, input), latenessMillis);
        }
      }
      case 4, 5 -> addFlow(Operators.addWindow(id, input, 200 + random.nextInt(1500)), 0);
      case 6 -> addTimers(id, input);
      default -> addFlow(Operators.addOrderedProcess(id, input), latenessMillis);
    }
  }

  private void addTimers(int id, Flow input) {
    long latenessMillis = latenessByFlow.get(input);
    addFlow(Operators.addTimers(id, input).addToLogTimes(latenessMillis), latenessMillis);
  }

  private void addDerivedJoin(int id, Flow input) {
    Flow changes = consumeFlow();
    var versions =
        new DerivedVersions(id, changes, latenessByFlow.get(changes), random.nextBoolean(), marks);
    hasSeveralValidOutputs |= versions.dependsOnTieOrder(input);
    addFlow(versions.getPassedEvents(), latenessByFlow.get(changes));
    consumedFlows.add(versions.getPassedEvents());
    addFlow(Operators.addJoin(id, input, versions), latenessByFlow.get(input));
  }

  private Flow consumeFlow() {
    Flow flow = random.nextBoolean() ? flows.getLast() : flows.get(random.nextInt(flows.size()));
    consumedFlows.add(flow);
    return flow;
  }

  private Flow createJoin(int id, Flow input) {
    var versions =
        new SimulatedSource<>(
            queue,
            commits,
            Operators.Version.class,
            1 + random.nextInt(100),
            DURATION_MILLIS,
            _ -> new Operators.Version(random.nextInt(Operators.GROUP_COUNT), random.nextInt(10)));
    addSource(versions);
    boolean broadcast = input.fused() && !hasBroadcastJoin && random.nextInt(3) == 0;
    hasBroadcastJoin |= broadcast;
    return Operators.addJoin(id, input, versions, broadcast);
  }

  /** In some sources, a first time waits for further records or for the end of the input. */
  private void addSource(SimulatedSource<?> source) {
    if (source.listEntries().size() % 5 == 0) {
      source.requireFirstTimeConfirmation();
    }
    sources.add(source);
  }

  /** Some records are late, and some are far larger than a channel's credit. */
  private Flow createSource(int id) {
    SimulatedSource<Event> source =
        Event.createSource(
            queue, commits, id, 1100, logTime -> logTime + 100 - random.nextInt(450), 100);
    addSource(source);
    boolean publishesRejects = random.nextBoolean();
    var rejects = new ExpectedOutput(queue, "rejects" + id);
    SimulatedSink rejectSink = publishesRejects ? createSink(rejects) : null;
    var latePositions = new HashSet<String>();
    var rows = new ArrayList<Row>();
    for (SimulatedSource.Entry<Event> entry : source.listEntries()) {
      if (entry.value().timestamp() < entry.logTime() - LATENESS_MILLIS) {
        latePositions.add(entry.partition() + "/" + entry.offset());
        rejects.addLine(
            entry.partition() + "/" + entry.offset(), "" + entry.partition(), entry.offset());
      } else {
        rows.add(new Row(entry.value(), entry.partition(), entry.offset(), entry.logTime()));
      }
    }
    return new Flow(
        "source" + id,
        builder -> {
          // The lateness decides which records precede a timer.
          boolean raisesLateness =
              builder.change() == JobChange.LATENESS && !publishesRejects && !derivesVersions;
          SourceStream<Event> stream =
              builder
                  .graph()
                  .readFrom(
                      "source" + id,
                      source,
                      EventTime.withinLogTime(
                              Event::timestamp,
                              Duration.ofMillis(
                                  raisesLateness ? 10 * LATENESS_MILLIS : LATENESS_MILLIS),
                              Duration.ofSeconds(1))
                          .withVersionsAtLogTime());
          if (publishesRejects) {
            stream
                .getRejects()
                .map(String.class, reject -> reject.partition() + "/" + reject.offset())
                .writeTo("rejects" + id, rejectSink);
          } else {
            stream.getRejects().discard();
          }
          if (builder.change() == JobChange.NEW_SOURCE && feedsEventTimeOperator("source" + id)) {
            return stream.union(
                builder.graph().readFrom("copy" + id, source, EventTime.ofLogTime()));
          }
          return raisesLateness ? removeRecords(stream, latePositions) : stream;
        },
        rows,
        true,
        true);
  }

  private boolean feedsEventTimeOperator(String sourceId) {
    return flows.stream()
        .anyMatch(flow -> flow.description().matches("(window|timers|join).*" + sourceId + ".*"));
  }

  private static DataStream<Event> removeRecords(DataStream<Event> stream, Set<String> positions) {
    return stream.<Event>flatMap(
        Event.class,
        (event, output) -> {
          if (!positions.contains(output.getPartition() + "/" + output.getOffset())) {
            output.emit(event);
          }
        });
  }

  private void addSink(Flow flow) {
    String sinkId = "sink" + sinkDeclarations.size();
    var expected = new ExpectedOutput(queue, sinkId);
    for (Row row : flow.rows()) {
      Event event = row.event();
      long position = row.offset() < 0 && flow.singlePath() ? event.timestamp() : row.offset();
      expected.addLine(
          formatLine(event, row.partition(), row.offset()),
          event.key() + "/" + event.origin() + "/" + row.partition(),
          position);
    }
    SimulatedSink sink = createSink(expected);
    sinkDescriptions.add(sinkId + "=" + flow.description());
    sinkDeclarations.add(
        builder ->
            builder
                .getStream(flow)
                .<String>flatMap(
                    String.class,
                    (event, output) ->
                        output.emit(
                            formatLine(event, output.getPartition(), output.getOffset())
                                + OrderMarks.formatPairPosition(event)))
                .writeTo(sinkId, sink));
  }

  private SimulatedSink createSink(ExpectedOutput expected) {
    outputs.add(expected);
    return new SimulatedSink(queue, commits, expected, sinkFaults);
  }

  static String formatLine(Event event, int partition, long offset) {
    return event.key()
        + "/"
        + event.origin()
        + "/"
        + partition
        + " "
        + offset
        + " "
        + event.timestamp()
        + " "
        + event.amount()
        + " "
        + event.padding().length();
  }
}
