package io.weir.simulation;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.simulation.Flow.Event;
import io.weir.simulation.Flow.Row;
import io.weir.store.MemoryStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;

/**
 * Sums each key's records by the period in which they enter the log, and emits a sum with the
 * wall-clock timer at its period's end. A timer that overtakes a record gives a wrong sum. The
 * sources end only once all sums are published.
 */
final class WallClockJob extends CheckedJob {
  private static final ValueSpec<Long> SUM = new ValueSpec<>("sum", Long.class);

  private final EventQueue queue;
  private final CommitHistory commits;
  private final ExpectedOutput expected;
  private final SimulatedSink sink;
  private final int intervalMillis;
  private final int periodMillis;
  private Flow flow;

  WallClockJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector sinkFaults) {
    this.queue = queue;
    this.commits = commits;
    Random random = queue.random;
    intervalMillis = 20 + random.nextInt(300);
    periodMillis = 50 + random.nextInt(1500);
    expected = new ExpectedOutput(queue, "sums");
    outputs.add(expected);
    if (random.nextInt(3) == 0) {
      expected.ignoreOrder();
    }
    sink = new SimulatedSink(queue, commits, expected, sinkFaults);
    flow = createSource(0);
    for (int id = random.nextInt(4); id > 0; id--) {
      flow = addOperator(id, flow);
    }
    var sums = new HashMap<List<Object>, Long>();
    for (Row row : flow.rows()) {
      Event event = row.event();
      sums.merge(List.of(event.key(), findPeriodEnd(event)), event.amount(), Long::sum);
    }
    sums.forEach(
        (key, sum) ->
            expected.addLine(
                formatLine((String) key.getFirst(), (Long) key.getLast(), sum),
                (String) key.getFirst(),
                (Long) key.getLast()));
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    graph.setCheckpointInterval(Duration.ofMillis(intervalMillis));
    DataStream<Event> events =
        new Flow.Builder(graph, 0, JobChange.NONE, new IdentityHashMap<>()).getStream(flow);
    events
        .keyBy(String.class, Event::key)
        .process("sum", String.class, new PeriodSums(), SUM)
        .writeTo("sums", sink);
  }

  @Override
  public String toString() {
    return flow.description();
  }

  private Flow addOperator(int id, Flow input) {
    return switch (queue.random.nextInt(5)) {
      case 0 -> Operators.addFlatMap(input);
      case 1 -> Operators.addUnion(input, queue.random.nextBoolean() ? input : createSource(id));
      case 2 -> Operators.addOrderedProcess(id, input);
      case 3 -> SimulatedService.addAsyncMap(id, input, queue);
      default -> {
        var versions =
            new SimulatedSource<>(
                queue,
                commits,
                Operators.Version.class,
                1 + queue.random.nextInt(100),
                RandomJob.DURATION_MILLIS,
                _ ->
                    new Operators.Version(
                        queue.random.nextInt(Operators.GROUP_COUNT), queue.random.nextInt(10)));
        sources.add(versions);
        yield Operators.addJoin(id, input, versions, input.fused() && queue.random.nextBoolean());
      }
    };
  }

  private Flow createSource(int id) {
    SimulatedSource<Event> source =
        Event.createSource(queue, commits, id, 1100, logTime -> logTime, 100);
    source.keepOpenUntil(expected::isComplete);
    sources.add(source);
    return new Flow(
        "source" + id,
        builder ->
            builder
                .graph()
                .readFrom(
                    "source" + id, source, EventTime.<Event>ofLogTime().withoutJumpConfirmation()),
        source.listEntries().stream()
            .map(
                entry -> new Row(entry.value(), entry.partition(), entry.offset(), entry.logTime()))
            .toList(),
        true,
        true);
  }

  private long findPeriodEnd(Event event) {
    return event.timestamp() / periodMillis * periodMillis + periodMillis - 1;
  }

  private static String formatLine(String key, long periodEnd, long sum) {
    return key + "/" + periodEnd + " " + sum;
  }

  private final class PeriodSums implements ProcessFunction<String, Event, String> {
    @Override
    public void processRecord(Event event, ProcessContext<String, String> context) {
      ValueState<Long> sum = context.getState(SUM, findPeriodEnd(event));
      sum.set(sum.getOrDefault(0L) + event.amount());
      context.registerWallClockTimer(findPeriodEnd(event));
    }

    @Override
    public void handleWallClockTimer(long epochMillis, ProcessContext<String, String> context) {
      if (epochMillis > queue.getMillis()) {
        queue.reportViolation("the timer with epochMillis=" + epochMillis + " fires early");
      }
      ValueState<Long> sum = context.getState(SUM, epochMillis);
      context.emit(formatLine(context.getKey(), epochMillis, sum.get()));
      sum.clear();
    }
  }
}
