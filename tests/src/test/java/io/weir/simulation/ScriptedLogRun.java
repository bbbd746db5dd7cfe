package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * A job that copies a {@link ScriptedLog} of two partitions through two shuffles. It has no
 * lateness, and a rejected record is a violation.
 */
final class ScriptedLogRun {
  /** So many rounds of {@link #appendToAll} confirm a partition's first time. */
  static final int CONFIRMING_COUNT = 510;

  final EventQueue queue;
  final ScriptedLog log;
  final SimulatedCluster cluster;

  /** The offset that a function last saw for each item id. */
  final Map<Integer, Long> observedOffsets = new TreeMap<>();

  /** The source task fails on the item with this id. */
  int poisonId = -1;

  private final ExpectedOutput expected;

  ScriptedLogRun(long seed, Path directory, UnaryOperator<EventTime<Item>> timeOptions) {
    this(seed, directory, timeOptions, items -> items);
  }

  /** {@code operators} follow the source, and must pass on every item. */
  ScriptedLogRun(
      long seed,
      Path directory,
      UnaryOperator<EventTime<Item>> timeOptions,
      UnaryOperator<DataStream<Item>> operators) {
    queue = new EventQueue(seed);
    log = new ScriptedLog(queue);
    log.addPartition();
    log.addPartition();
    expected = new ExpectedOutput(queue, "sink");
    EventTime<Item> time =
        timeOptions.apply(EventTime.withBoundedDisorder(Item::timestamp, Duration.ZERO));
    cluster =
        new SimulatedCluster(
            queue,
            directory,
            (_, commits, faults) ->
                createJob(time, operators, new SimulatedSink(queue, commits, expected, faults)));
    runFor(600);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), 1 + queue.random.nextInt(3));
    var _ = cluster.callLeader(leader -> leader.submitJob(spec));
    waitUntil(() -> cluster.getLastRecord() != null);
  }

  /** Appends an item that the sink must publish once, in the order of its partition. */
  Item appendExpected(int partition) {
    Item item = log.appendItem(partition);
    expected.addLine(formatLine(item), Integer.toString(partition), item.id());
    return item;
  }

  /** Appends {@code count} expected items to each partition, 10 ms apart. */
  void appendToAll(int count) {
    for (int index = 0; index < count; index++) {
      for (int partition = 0; partition < log.fetchPartitionCount(); partition++) {
        appendExpected(partition);
      }
      runFor(10);
    }
  }

  void runFor(long millis) {
    long endMillis = queue.getMillis() + millis;
    queue.scheduleAfterMillis(millis, () -> {});
    waitUntil(() -> queue.getMillis() >= endMillis);
  }

  void waitForOutput() {
    waitUntil(expected::isComplete);
  }

  void waitForItem(Item item) {
    waitUntil(() -> expected.isPublished(formatLine(item)));
  }

  /** Returns the message of the next failure. */
  String waitForFailure() {
    int attempt = cluster.getLastRecord().deployment().attempt();
    waitUntil(
        () ->
            cluster.getLastRecord().errors().stream()
                .anyMatch(failure -> failure.attempt() > attempt));
    return cluster.getLastRecord().errors().getLast().error().message();
  }

  /** Returns the outcome of a repair of the source. */
  CompletableFuture<?> repairSource(Repair.Action action, Integer partition, Long offset) {
    var repair = new Repair(0, action, "input", partition, offset, null);
    CompletableFuture<?> result = cluster.callLeader(leader -> leader.repairJob("job", repair));
    waitUntil(result::isDone);
    return result;
  }

  /** Returns the lowest watermark that a task has reported. */
  long getWatermark() {
    return cluster.workerIds.stream()
        .flatMap(id -> cluster.getReports(id).stream())
        .flatMap(report -> report.tasks().stream())
        .filter(task -> !task.partitions().isEmpty())
        .mapToLong(task -> task.watermark())
        .min()
        .orElse(Long.MIN_VALUE);
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(queue.runUntil(300_000, condition)).as(cluster::describeProgress).isTrue();
  }

  private CheckedJob createJob(
      EventTime<Item> time, UnaryOperator<DataStream<Item>> operators, SimulatedSink sink) {
    return new CheckedJob() {
      @Override
      public void buildGraph(Graph graph, Parameters parameters) {
        operators
            .apply(graph.readFrom("input", log, time))
            .map(Item.class, item -> checkItem(item))
            .keyBy(Integer.class, Item::id)
            .process(
                "observer",
                Item.class,
                (item, context) -> {
                  observedOffsets.put(item.id(), context.getOffset());
                  context.emit(item);
                })
            .map(String.class, ScriptedLogRun::formatLine)
            .writeTo("sink", sink);
      }
    };
  }

  Item checkItem(Item item) {
    if (item.id() == poisonId) {
      throw new IllegalStateException("injected failure on " + item);
    }
    return item;
  }

  private static String formatLine(Item item) {
    return item.partition() + "/" + item.id();
  }
}
