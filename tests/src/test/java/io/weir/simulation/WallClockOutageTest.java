package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.AsyncOptions;
import io.weir.api.DataStream;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.ValueSpec;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.store.MemoryStore;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reports the partitions of a log that are silent for 3 s. An alarm that a test does not expect is
 * a violation. With an odd seed, the timers have a region of their own, which shares the source.
 */
@Tag("simulation")
final class WallClockOutageTest {
  private static final int TIMEOUT_MILLIS = 3000;
  private static final int MAX_RECONNECT_MILLIS = 30_000;
  private static final ValueSpec<Long> DEADLINE = new ValueSpec<>("deadline", Long.class);

  @TempDir Path directory;
  private EventQueue queue;
  private ScriptedLog log;
  private SimulatedCluster cluster;
  private ExpectedOutput alarms;
  private Consumer<Graph> graphSettings = _ -> {};

  /** If false, a deadline derives from its item's timestamp. */
  private boolean readsClock;

  /** If true, one call at a time precedes the function, and few items fill a channel. */
  private boolean hasSlowService;

  private int callMillis = 1;
  private int timeoutMillis = TIMEOUT_MILLIS;
  private String leaderEpoch = "";

  record PaddedItem(Item item, String padding) {}

  @SeededTest(seedCount = 4)
  void raisesAnAlarmSoonAfterABlackoutOfOnePartitionOrOfAll(long seed) {
    startJob(seed);
    alarms.addLine("1/silent", "1", 0);
    writeItems(1, TIMEOUT_MILLIS + 1500);
    assertThat(alarms.isComplete()).isTrue();

    alarms.addLine("0/silent", "0", 0);
    writeItems(0, TIMEOUT_MILLIS + 1500);
    assertThat(alarms.isComplete()).isTrue();
  }

  @SeededTest(seedCount = 4)
  void waitsForTheProducersAfterAnOutageOfTheLog(long seed) {
    startJob(seed);
    log.reachable = false;
    writeItems(0, 20_000);
    log.reachable = true;
    writeItems(0, 15_000);

    requireOnlyAlarmOfPartition1();
  }

  /** The producers wait for the former leader until their request timeout of 30 s. */
  @SeededTest(seedCount = 2)
  void waitsForTheProducersAfterTheFailoverOfASilentBroker(long seed) {
    startJob(seed);
    log.reachable = false;
    writeItems(0, 7000);
    log.reachable = true;
    writeItems(0, 24_000);
    assertThat(findStallCause()).contains("wall-clock timers wait for producers");

    requireOnlyAlarmOfPartition1();
    assertThat(findStallCause()).isNull();
  }

  @SeededTest(seedCount = 4)
  void namesThePartitionWhoseIncompleteRecordHoldsTheTimers(long seed) {
    startJob(seed);
    log.knowsEndOffsets = seed >= 2;
    log.incompletePartition = 1;
    writeItems(1, 8000);
    assertThat(findStallCause()).isNull();
    writeItems(1, 6000);
    assertThat(findStallCause())
        .contains("wall-clock timers wait for the records of partition=1 from offset=");

    log.incompletePartition = -1;
    log.appendItem(1);
    requireOnlyAlarmOfPartition1();
    assertThat(findStallCause()).isNull();
  }

  @SeededTest(seedCount = 2)
  void raisesAnAlarmWhileTheJobKeepsRestarting(long seed) {
    startJob(seed);
    alarms.addLine("1/silent", "1", 0);
    for (int count = 0; count < 3; count++) {
      cluster.workerIds.forEach(id -> cluster.restartNode(id, 6000));
      writeItems(1, 25_000);
    }

    assertThat(alarms.isComplete()).isTrue();
  }

  @SeededTest(seedCount = 2)
  void delaysAnAlarmByTheReconnectTimeAfterAShortOutage(long seed) {
    startJob(seed);
    log.reachable = false;
    writeItems(0, 2000);
    log.reachable = true;
    writeItems(1, MAX_RECONNECT_MILLIS - 500);
    alarms.addLine("1/silent", "1", 0);
    writeItems(1, 2000);

    assertThat(alarms.isComplete()).isTrue();
  }

  /** Failovers follow each other before the producers have returned. */
  @SeededTest(seedCount = 16)
  void raisesNoAlarmIfProducersReturnWithinTheReconnectTime(long seed) {
    leaderEpoch = "0";
    startJob(seed);
    Random random = queue.random;
    switch ((int) (seed / 2 % 4)) {
      case 0 -> log.errorCount++;
      case 1 -> log.leaderEpoch += "'";
      case 2 -> {
        log.reachable = false;
        writeItems(0, 1500 + random.nextInt(8000));
        log.reachable = true;
      }
      default -> {
        cluster.workerIds.forEach(id -> cluster.restartNode(id, 100 + random.nextInt(1000)));
        log.leaderEpoch += "'";
      }
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      writeItems(0, random.nextInt(MAX_RECONNECT_MILLIS - 1000));
      log.leaderEpoch += "'";
    }
    writeItems(0, MAX_RECONNECT_MILLIS - 500 - random.nextInt(10_000));

    requireOnlyAlarmOfPartition1();
  }

  @SeededTest(seedCount = 8)
  void waitsForTheProducersIfTheWorkersRestartAtTheEndOfAShortOutage(long seed) {
    leaderEpoch = "0";
    startJob(seed);
    log.reachable = false;
    writeItems(0, 1800 + queue.random.nextInt(1500));
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 100 + queue.random.nextInt(400)));
    log.reachable = true;
    writeItems(0, MAX_RECONNECT_MILLIS - 500 - queue.random.nextInt(10_000));

    requireOnlyAlarmOfPartition1();
  }

  @Test
  @ExpectedFailure(value = "false-silence-alarm-after-unobserved-outage", message = "[false alarm]")
  void waitsForTheProducersAfterAShortOutageWhileTheWorkersAreDown() {
    leaderEpoch = "0";
    startJob(0);
    alarms.addLine("0/silent", "0", 0);
    alarms.addLine("1/silent", "1", 0);
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 1000));
    log.reachable = false;
    writeItems(0, 1000);
    log.reachable = true;
    writeItems(0, MAX_RECONNECT_MILLIS - 5000);

    assertThat(alarms.isPublished("0/silent")).as("false alarm").isFalse();
  }

  @SeededTest(seedCount = 4)
  void delaysAnAlarmBrieflyAfterTheRecoveryOfAQuietJob(long seed) {
    leaderEpoch = "0";
    timeoutMillis = 25_000;
    startJob(seed);
    // The checkpoint interval of a job without output grows with the attempt's age.
    writeItems(2, 40_000 + queue.random.nextInt(30_000));
    writeItems(0, 20_000);
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 500));
    alarms.addLine("0/silent", "0", 0);
    alarms.addLine("1/silent", "1", 0);
    writeItems(0, 10_000);

    assertThat(alarms.isComplete()).isTrue();
  }

  /** Partition 2 stays empty, and the source stays a minute behind partition 0. */
  @SeededTest(seedCount = 2)
  void raisesAnAlarmUnderConstantBackpressure(long seed) {
    leaderEpoch = "0";
    graphSettings = graph -> graph.setParallelism("input", 1);
    hasSlowService = true;
    startJob(2 * seed);
    log.addPartition();
    writeItems(2, 1000);
    callMillis = 2000;
    IntStream.range(0, 30).forEach(_ -> log.appendItem(0));
    alarms.addLine("1/silent", "1", 0);
    for (int count = 0; count < 38; count++) {
      log.appendItem(0);
      writeItems(0, callMillis);
    }

    assertThat(alarms.isComplete()).isTrue();
  }

  @SeededTest(seedCount = 4)
  void waitsForTheProducersAfterAnOutageOfTheLogAndAllWorkers(long seed) {
    startJob(seed);
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 20_000));
    writeItems(0, 35_000);

    requireOnlyAlarmOfPartition1();
  }

  @SeededTest(seedCount = 4)
  void readsTheBacklogOfARecoveryFirst(long seed) {
    startJob(seed);
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 20_000));
    writeItems(2, 25_000);

    requireOnlyAlarmOfPartition1();
  }

  @SeededTest(seedCount = 4)
  void ignoresTheClocksOfWorkersThatStepAhead(long seed) {
    startJob(seed);
    cluster.workerIds.forEach(id -> cluster.nodes.get(id).clockOffsetMillis = 3_600_000);
    writeItems(0, TIMEOUT_MILLIS / 2);
    cluster.workerIds.forEach(id -> cluster.nodes.get(id).clockOffsetMillis = 0);

    requireOnlyAlarmOfPartition1();
  }

  /** The source's worker and the leader are ahead of the function's worker. */
  @SeededTest(seedCount = 4)
  void keepsTheTimeoutOfAFunctionWhoseClockIsBehind(long seed) {
    readsClock = true;
    graphSettings =
        graph -> {
          graph.setParallelism("input", 1);
          graph.setParallelism("detect", 8);
        };
    startJob(2 * seed);
    Placement placement = cluster.getLastRecord().deployment().placement();
    String sourceWorkerId = placement.workers().get(placement.getWorkerIndex(0, 0)).id();
    cluster.workerIds.stream()
        .filter(id -> !id.equals(sourceWorkerId))
        .forEach(id -> cluster.nodes.get(id).clockOffsetMillis = -2 * TIMEOUT_MILLIS);
    writeItems(2, 4 * TIMEOUT_MILLIS);
    log.reachable = false;
    writeItems(0, 10_000);
    log.reachable = true;

    requireOnlyAlarmOfPartition1();
  }

  /** Such an edge sends its frontier only with markers. */
  @SeededTest(seedCount = 2)
  void raisesAnAlarmBehindAnEdgeWithMoreThan64Channels(long seed) {
    graphSettings = graph -> graph.setParallelism("detect", 70);
    startJob(seed);
    alarms.addLine("0/silent", "0", 0);
    alarms.addLine("1/silent", "1", 0);
    writeItems(0, TIMEOUT_MILLIS + 1500);

    assertThat(alarms.isComplete()).isTrue();
  }

  @SeededTest(seedCount = 4)
  void coversAnAddedPartition(long seed) {
    startJob(seed);
    log.addPartition();
    writeItems(3, 2 * TIMEOUT_MILLIS);
    alarms.addLine("2/silent", "2", 0);
    writeItems(2, 2 * TIMEOUT_MILLIS);

    assertThat(alarms.isComplete()).isTrue();
  }

  /** Both partitions first continue, so that an alarm of the preceding fault is unexpected. */
  private void requireOnlyAlarmOfPartition1() {
    writeItems(2, 40_000);
    alarms.addLine("1/silent", "1", 0);
    writeItems(1, 2 * TIMEOUT_MILLIS);
    assertThat(alarms.isComplete()).as(cluster::describeProgress).isTrue();
  }

  private String findStallCause() {
    var cause = new AtomicReference<String>();
    CompletableFuture<?> request =
        cluster.callLeader(
            leader -> {
              cause.set(leader.getJob("job").stallCause());
              return CompletableFuture.completedFuture(true);
            });
    assertThat(queue.runUntil(100, request::isDone)).isTrue();
    return cause.get();
  }

  private void startJob(long seed) {
    queue = new EventQueue(seed);
    log = new ScriptedLog(queue);
    log.leaderEpoch = leaderEpoch;
    log.addPartition();
    log.addPartition();
    alarms = new ExpectedOutput(queue, "alarms");
    cluster =
        new SimulatedCluster(
            queue, directory, (_, commits, faults) -> new AlarmJob(commits, faults, seed % 2 == 1));
    writeItems(2, 600);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), 1 + queue.random.nextInt(3));
    var _ = cluster.callLeader(leader -> leader.submitJob(spec));
    writeItems(2, 2 * TIMEOUT_MILLIS);
  }

  /** Appends to the first {@code partitionCount} partitions, ten times a second. */
  private void writeItems(int partitionCount, int durationMillis) {
    for (int count = durationMillis / 100; count > 0; count--) {
      IntStream.range(0, partitionCount).forEach(log::appendItem);
      queue.scheduleAfterMillis(100, () -> {});
      queue.runUntil(100, () -> false);
    }
  }

  private final class AlarmJob extends CheckedJob {
    private final SimulatedSink alarmSink;
    private final SimulatedSink otherSink;
    private final boolean hasRegions;

    AlarmJob(CommitHistory commits, MemoryStore.FaultInjector faults, boolean hasRegions) {
      this.hasRegions = hasRegions;
      alarmSink = new SimulatedSink(queue, commits, alarms, faults);
      otherSink = new SimulatedSink(queue, commits, new ExpectedOutput(queue, "other"), faults);
    }

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      addOperators(graph, alarmSink, otherSink);
    }

    @Override
    Job selectRegion(JobSpec spec) {
      return (graph, _) ->
          addOperators(graph, alarmSink.selectRegion(spec), otherSink.selectRegion(spec));
    }

    private void addOperators(Graph graph, SimulatedSink alarmTarget, SimulatedSink otherTarget) {
      DataStream<Item> items = graph.readFrom("input", log);
      (hasSlowService ? addSlowService(items) : items)
          .keyBy(Integer.class, Item::partition)
          .process("detect", String.class, new Detector(), DEADLINE)
          .writeTo("alarms", alarmTarget);
      items.<String>flatMap(String.class, (_, _) -> {}).writeTo("other", otherTarget);
      graphSettings.accept(graph);
      if (hasRegions) {
        graph.addRegion("fast", "alarms");
      }
    }
  }

  private DataStream<Item> addSlowService(DataStream<Item> items) {
    return items
        .map(PaddedItem.class, item -> new PaddedItem(item, "x".repeat(20_000)))
        .keyBy(Integer.class, padded -> padded.item().partition())
        .mapAsync(
            "call",
            Item.class,
            (padded, _) -> {
              var result = new CompletableFuture<Item>();
              queue.scheduleAfterMillis(callMillis, () -> result.complete(padded.item()));
              return result;
            },
            AsyncOptions.of(1, Duration.ofSeconds(10)));
  }

  private final class Detector implements ProcessFunction<Integer, Item, String> {
    @Override
    public void processRecord(Item item, ProcessContext<Integer, String> context) {
      long deadlineMillis =
          (readsClock ? context.getWallClockTime() : item.timestamp()) + timeoutMillis;
      context.deleteWallClockTimer(context.getState(DEADLINE).getOrDefault(deadlineMillis));
      context.registerWallClockTimer(deadlineMillis);
      context.getState(DEADLINE).set(deadlineMillis);
    }

    @Override
    public void handleWallClockTimer(long epochMillis, ProcessContext<Integer, String> context) {
      context.emit(context.getKey() + "/silent");
    }
  }
}
