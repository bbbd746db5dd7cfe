package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Moves the position of a source with {@code ofLogTime()} to an earlier offset. */
@Tag("simulation")
final class RewindTest {
  private static final long WINDOW_MILLIS = 1000;
  private static final int ITEM_COUNT = 40;

  /** The id of the window. Without it, the job copies its items with their timestamps. */
  private static final String WINDOW_ID = "window-id";

  private static final Map<String, String> NEW_WINDOW =
      Map.of(
          WINDOW_ID,
          "second",
          RuntimeParameters.ALLOW_DROPPED_STATE,
          "first",
          RuntimeParameters.ALLOW_PARTIAL_RESULTS,
          "second");

  @TempDir Path directory;
  private final List<Item> items = new ArrayList<>();
  private EventQueue queue;
  private ScriptedLog log;
  private ExpectedOutput expected;
  private SimulatedCluster cluster;

  @SeededTest(seedCount = 4)
  void repeatsRecordsAtTheirOwnTimesInAJobWithoutState(long seed) {
    startJob(seed, Map.of());
    appendItems();
    expectCopies(items);
    waitUntil(expected::isComplete);
    int offset = queue.random.nextInt(ITEM_COUNT);

    expectCopies(items.subList(offset, ITEM_COUNT));
    setPosition(offset).join();
    waitUntil(expected::isComplete);
  }

  @SeededTest(seedCount = 4)
  void refusesToRepeatRecordsThatAWindowIncludes(long seed) {
    startCountingJob(seed);

    assertThat(setPosition(seed % 2 == 0 ? Repair.EARLIEST_OFFSET : ITEM_COUNT - 1))
        .failsWithin(Duration.ZERO)
        .withThrowableOfType(Exception.class)
        .withMessageContaining("the state of operators=[first] includes");
    int startIndex = items.size();
    appendItems();
    expectCounts("first", 0, findLastWindow(items.subList(0, startIndex)));
    waitUntil(expected::isComplete);
  }

  /** With an odd seed, the partition has an undecided time jump when the job stops. */
  @SeededTest(seedCount = 6)
  void computesAWindowWithANewIdAgain(long seed) {
    startCountingJob(seed);
    if (seed % 2 == 1) {
      log.clockOffsetMillis = Duration.ofDays(1).toMillis();
      log.appendItem(0);
      log.clockOffsetMillis = 0;
      runFor(1000);
    }
    waitUntil(cluster.callLeader(leader -> leader.stopJob("job"))::isDone);
    int offset = queue.random.nextInt(ITEM_COUNT / 2);
    setPosition(offset).join();
    // The remaining items may span too little time to confirm the first.
    appendItems();

    expectCounts("second", offset, Long.MIN_VALUE);
    updateJob(NEW_WINDOW);
    waitUntil(expected::isComplete);
    assertThat(cluster.getLastRecord().repairs())
        .noneMatch(entry -> entry.state() == RegionRecord.RepairState.REFUSED);
  }

  @SeededTest(seedCount = 2)
  void startsNoNewWindowWithoutItsRewindAndKeepsTheFormerState(long seed) {
    startCountingJob(seed);
    long openWindow = findLastWindow(items);
    waitUntil(cluster.callLeader(leader -> leader.stopJob("job"))::isDone);
    setPosition(10 * ITEM_COUNT).join();
    cluster.expectedErrors.add("the new operators=[second] do not start");

    updateJob(NEW_WINDOW);
    appendItems();
    runFor(2000);
    assertThat(cluster.getLastRecord().errors().getLast().error().message())
        .contains("the new operators=[second] do not start", "is out of range");

    expectCounts("first", 0, openWindow);
    updateJob(Map.of(WINDOW_ID, "first"));
    waitUntil(expected::isComplete);
    assertThat(cluster.getLastRecord().repairs().getLast().state())
        .isEqualTo(RegionRecord.RepairState.REFUSED);
  }

  @SeededTest(seedCount = 2)
  void givesNoRecordTheTimeOfAReplacedLog(long seed) {
    startCountingJob(seed);
    long openWindow = findLastWindow(items);
    log.replaceLog();
    log.clockOffsetMillis = -5 * WINDOW_MILLIS;
    expected.addLine("LATE/0", "", 0);
    log.appendItem(0);
    log.clockOffsetMillis = 0;

    setPosition(Repair.EARLIEST_OFFSET).join();
    appendItems();
    expectCounts("first", 0, openWindow);
    waitUntil(expected::isComplete);
  }

  @SeededTest(seedCount = 2)
  void keepsTheStateInAReplacedLog(long seed) {
    startCountingJob(seed);
    long openWindow = findLastWindow(items);
    log.replaceLog();

    setPosition(Repair.EARLIEST_OFFSET).join();
    appendItems();
    expectCounts("first", 0, openWindow);
    waitUntil(expected::isComplete);
  }

  @SeededTest(seedCount = 2)
  void continuesATruncatedLogOnlyWhereItDiverges(long seed) {
    startCountingJob(seed);
    log.truncatePartition(0, 30);

    assertThat(setPosition(29)).isCompletedExceptionally();
    assertThat(setPosition(30)).isCompleted();
  }

  private void startCountingJob(long seed) {
    startJob(seed, Map.of(WINDOW_ID, "first"));
    appendItems();
    expectCounts("first", 0, Long.MIN_VALUE);
    waitUntil(expected::isComplete);
    runFor(1000);
  }

  private void startJob(long seed, Map<String, String> parameters) {
    queue = new EventQueue(seed);
    log = new ScriptedLog(queue);
    log.hasTimestamps = true;
    log.addPartition();
    expected = new ExpectedOutput(queue, "sink");
    expected.ignoreOrder();
    cluster =
        new SimulatedCluster(
            queue,
            directory,
            (_, commits, faults) -> createJob(new SimulatedSink(queue, commits, expected, faults)));
    cluster.expectedErrors.add("RepairException");
    runFor(600);
    var spec = new JobSpec("", 0, "job", "", parameters, List.of(), 1 + queue.random.nextInt(3));
    waitUntil(cluster.callLeader(leader -> leader.submitJob(spec))::isDone);
    log.reachable = false;
  }

  private CheckedJob createJob(SimulatedSink sink) {
    return new CheckedJob() {
      @Override
      public void buildGraph(Graph graph, Parameters parameters) {
        SourceStream<Item> input = graph.readFrom("input", log, EventTime.ofLogTime());
        var keyed = input.keyBy(Integer.class, _ -> 0);
        String windowId = parameters.asMap().get(WINDOW_ID);
        DataStream<String> lines =
            windowId == null
                ? keyed.process(
                    "copy",
                    String.class,
                    (item, context) -> context.emit(item.id() + "/" + context.getTimestamp()))
                : keyed
                    .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
                    .aggregate(Aggregation.count())
                    .process(
                        windowId,
                        String.class,
                        (window, count, context) ->
                            context.emit(windowId + "/" + window.start() + "/" + count));
        DataStream<String> rejects =
            input.getRejects().map(String.class, reject -> reject.reason() + "/" + reject.offset());
        lines.union(rejects).writeTo("sink", sink);
      }
    };
  }

  /** The job reads the items once the caller waits for their output. */
  private void appendItems() {
    log.reachable = false;
    for (int index = 0; index < ITEM_COUNT; index++) {
      runFor(200);
      items.add(log.appendItem(0));
    }
    log.reachable = true;
  }

  private void expectCopies(List<Item> copied) {
    copied.forEach(item -> expected.addLine(item.id() + "/" + item.timestamp(), "", 0));
  }

  /** Expects the closed windows from {@code minStart} on, of the items from {@code startIndex}. */
  private void expectCounts(String windowId, int startIndex, long minStart) {
    long openWindow = findLastWindow(items);
    items.subList(startIndex, items.size()).stream()
        .map(RewindTest::computeWindowStart)
        .filter(start -> start >= minStart && start < openWindow)
        .collect(Collectors.groupingBy(start -> start, Collectors.counting()))
        .forEach((start, count) -> expected.addLine(windowId + "/" + start + "/" + count, "", 0));
  }

  private static long findLastWindow(List<Item> counted) {
    return computeWindowStart(counted.getLast());
  }

  private static long computeWindowStart(Item item) {
    return item.timestamp() - item.timestamp() % WINDOW_MILLIS;
  }

  private CompletableFuture<?> setPosition(long offset) {
    var repair = new Repair(0, Repair.Action.SET_POSITION, "input", 0, offset, null);
    CompletableFuture<?> result = cluster.callLeader(leader -> leader.repairJob("job", repair));
    waitUntil(result::isDone);
    return result;
  }

  private void updateJob(Map<String, String> parameters) {
    var update =
        cluster.callLeader(
            leader -> leader.updateJob("job", spec -> spec.withParameters(parameters)));
    waitUntil(update::isDone);
    update.join();
  }

  private void runFor(long millis) {
    long endMillis = queue.getMillis() + millis;
    queue.scheduleAfterMillis(millis, () -> {});
    waitUntil(() -> queue.getMillis() >= endMillis);
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(queue.runUntil(300_000, condition)).as(cluster::describeProgress).isTrue();
  }
}
