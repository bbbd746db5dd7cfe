package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.coordinator.job.JobView;
import io.weir.http.AlertRules;
import io.weir.http.status.ClusterMonitor;
import io.weir.http.status.JobSnapshot;
import io.weir.http.status.JobStatus;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Evaluates the manual's alert rules each second, on the metrics of a simulated cluster. */
@Tag("simulation")
final class AlertRuleSimulationTest {
  private static final String STALE_OUTPUT = "WeirOutputIsStale";
  private static final String STALE_EVENT_TIME = "WeirEventTimeIsStale";

  /** Exceeds the threshold and the duration of each rule. */
  private static final int LONG_SECONDS = 450;

  private static final int RECORD_INTERVAL_MILLIS = 1000;
  private static final long HOUR_MILLIS = 3_600_000;

  /**
   * The time stands still before offset 30, so the initial reporting interval explains that jump.
   */
  private static final LongUnaryOperator MISDATED_TIMES =
      offset -> offset == 30 ? HOUR_MILLIS : Math.max(29, offset) * RECORD_INTERVAL_MILLIS;

  @TempDir Path directory;
  private final EventQueue queue = new EventQueue(1);

  /** By partition, the time after which it has no record. */
  private final long[] inputEndMillis = {Long.MAX_VALUE, Long.MAX_VALUE};

  private SimulatedCluster cluster;
  private ClusterMonitor monitor = new ClusterMonitor(queue::getMillis);
  private AlertRules rules;
  private JobStatus status;
  private String sourceError = "";
  private MemoryStore.FaultInjector publicationFault = () -> {};
  private final Map<String, SinkProgress> progressBySinkId = new HashMap<>();
  private long publishedSequence;
  private long publicationMillis;
  private boolean usesWindows = true;
  private Supplier<CheckedJob> jobFactory = WindowJob::new;
  private boolean hasKeyedSink = true;
  private long publishedByteCount;
  private long versionLagMillis;
  private long reportedLag;

  /** By offset of "input", the offsets of the versions that it was joined with, or -1 for none. */
  private final Map<Long, Set<Long>> joinedVersions = new TreeMap<>();

  /** What lies between the input of a {@link JoinJob} and its sink. */
  enum JoinRoute {
    TEMPORAL,
    BROADCAST,
    STATEFUL_CONSUMER,
    DECLARED_REGION
  }

  /** {@code timeFunction} maps an offset of "input" to its timestamp. */
  private final class JoinJob extends CheckedJob {
    private final JoinRoute route;
    private final LongUnaryOperator timeFunction;

    JoinJob(JoinRoute route, LongUnaryOperator timeFunction) {
      this.route = route;
      this.timeFunction = timeFunction;
    }

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      EventTime<Long> eventTime =
          EventTime.withBoundedDisorder(timeFunction::applyAsLong, Duration.ofSeconds(1));
      var input = graph.readFrom("input", new ClockSource(), eventTime);
      var keyed = input.keyBy(Long.class, offset -> offset % 2);
      var versions =
          graph
              .readFrom("versions", new ClockSource(versionLagMillis), EventTime.ofLogTime())
              .keyBy(Long.class, offset -> offset % 2);
      TemporalJoinFunction<Long, Long, Long> function =
          (offset, version, output) -> {
            joinedVersions
                .computeIfAbsent(offset, _ -> new TreeSet<>())
                .add(version == null ? -1 : version);
            output.emit(offset);
          };
      DataStream<Long> results =
          route == JoinRoute.BROADCAST
              ? keyed.joinBroadcast("join", versions, Long.class, function)
              : keyed.joinTemporal("join", versions, Long.class, function);
      if (route == JoinRoute.STATEFUL_CONSUMER) {
        results = results.keyBy(Long.class, offset -> offset % 3).reduce("sum", Long::sum);
      }
      results.writeTo("output", new DiscardingSink());
      if (route == JoinRoute.DECLARED_REGION) {
        input.filter(_ -> false).writeTo("other", new DiscardingSink());
        var _ = graph.addRegion("joined", "output");
      }
    }
  }

  private final class WindowJob extends CheckedJob {
    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      var keyed =
          graph
              .readFrom("input", new ClockSource(), EventTime.ofLogTime())
              .keyBy(Long.class, time -> time % 2);
      if (!usesWindows) {
        keyed
            .<Long>process("copy", Long.class, (time, context) -> context.emit(time))
            .writeTo("output", new DiscardingSink());
        return;
      }
      keyed
          .window(Windows.tumbling(Duration.ofSeconds(5)))
          .aggregate(Aggregation.count())
          .process("windows", Long.class, (window, _, context) -> context.emit(window.end()))
          .writeTo("output", new DiscardingSink());
    }
  }

  private final class ClockSource implements Source<Long> {
    private final long lagMillis;

    ClockSource() {
      this(0);
    }

    /** Each partition ends {@code lagMillis} before its {@code inputEndMillis}. */
    ClockSource(long lagMillis) {
      this.lagMillis = lagMillis;
    }

    @Override
    public Class<Long> getRecordType() {
      return Long.class;
    }

    @Override
    public boolean isBounded() {
      return false;
    }

    @Override
    public int fetchPartitionCount() {
      return inputEndMillis.length;
    }

    @Override
    public SourceReader<Long> createReader(ConnectorContext context, Runnable wakeUp) {
      return new ClockReader(wakeUp, lagMillis);
    }
  }

  private final class ClockReader implements SourceReader<Long> {
    private final Map<Integer, Long> offsets = new TreeMap<>();
    private final Runnable wakeUp;
    private final long lagMillis;
    private long wakeUpMillis;

    ClockReader(Runnable wakeUp, long lagMillis) {
      this.lagMillis = lagMillis;
      this.wakeUp = wakeUp;
    }

    @Override
    public void addPartition(int partition, long startOffset) {
      offsets.put(partition, Math.max(0, startOffset));
    }

    @Override
    public boolean pollRecords(SourceOutput<Long> output) {
      for (Map.Entry<Integer, Long> position : offsets.entrySet()) {
        var record = new SourceRecord();
        record.partition = position.getKey();
        record.offset = position.getValue();
        record.nextOffset = record.offset + 1;
        record.timestamp = record.nextOffset * RECORD_INTERVAL_MILLIS;
        record.array = new byte[1];
        record.valueLength = 1;
        if (sourceError.isEmpty()
            && record.timestamp
                <= Math.min(queue.getMillis(), inputEndMillis[record.partition] - lagMillis)
            && !output.shouldDeferRecord(record.partition, record.timestamp)) {
          position.setValue(record.nextOffset);
          var _ = output.emitRecord(record, (_, _, _) -> record.offset);
          return true;
        }
      }
      if (wakeUpMillis <= queue.getMillis()) {
        wakeUpMillis = queue.getMillis() + RECORD_INTERVAL_MILLIS;
        queue.scheduleAfterMillis(RECORD_INTERVAL_MILLIS, wakeUp);
      }
      return false;
    }

    @Override
    public long getLag() {
      return reportedLag;
    }

    @Override
    public String getStallCause() {
      return sourceError;
    }

    @Override
    public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {}

    @Override
    public void close() {}
  }

  private final class DiscardingSink implements Sink<Long> {
    @Override
    public boolean isKeyed() {
      return hasKeyedSink;
    }

    @Override
    public int getShardCount() {
      return 1;
    }

    @Override
    public SinkEncoder<Long> createEncoder() {
      return (_, output) -> {
        output.writeByte(0);
        return 0;
      };
    }

    @Override
    public int fetchPartitionCount() {
      return 1;
    }

    @Override
    public ChunkBuilder createChunkBuilder(int partitionCount) {
      return ChunkBuilder.createConcatenating(new byte[0]);
    }

    @Override
    public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
        throws IOException {
      long openedSequence =
          claim.resolveSequence(progressBySinkId.get(context.operatorId()), _ -> null);
      var claimed =
          new SinkProgress(
              context.jobSequence(), context.attempt(), openedSequence, claim.createMetadata());
      progressBySinkId.put(context.operatorId(), claimed);
      return new SinkWriter() {
        @Override
        public long getPublishedSequence() {
          return openedSequence;
        }

        @Override
        public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
          publicationFault.injectFault();
          publishedSequence = lastSequence;
          publicationMillis = queue.getMillis();
          progressBySinkId.put(context.operatorId(), claimed.withSequence(lastSequence));
          publishedByteCount += chunks.stream().mapToLong(chunk -> chunk.length).sum();
        }

        @Override
        public void close() {}
      };
    }
  }

  @Test
  void staysQuietForAHealthyJobWithOneRestartedWorker() throws IOException {
    startJob();
    observeJob(LONG_SECONDS);
    cluster.restartNode(
        cluster.getLastRecord().deployment().placement().workers().getFirst().id(), 3000);
    long sequence = publishedSequence;

    observeJob(60);

    assertThat(status.attempt()).isGreaterThan(1);
    assertThat(publishedSequence).isGreaterThan(sequence);
    assertThat(rules.getFiredNames()).isEmpty();
  }

  @Test
  void staysQuietForAnIdleJob() throws IOException {
    inputEndMillis[0] = 10_000;
    inputEndMillis[1] = 12_000;
    startJob();
    observeJob(LONG_SECONDS);
    assertThat(status.watermarkLagMillis()).isGreaterThan(400_000);
    assertThat(status.outputAgeMillis()).isGreaterThan(400_000);
    assertThat(rules.getFiredNames()).isEmpty();
  }

  @Test
  void firesForASourceWhoseBrokerIsDead() throws IOException {
    startJob();
    sourceError = "the broker refuses connections";
    observeJob(30);
    assertStalled(sourceError);
    assertThat(status.sourceLag()).isNull();
  }

  @Test
  void firesForASinkWhoseBrokerIsDead() throws IOException {
    startJob();
    publicationFault =
        () -> {
          throw new IOException("the broker refuses connections");
        };
    observeJob(30);
    assertStalled("the broker refuses connections");
  }

  @Test
  void firesForARefusingSink() throws IOException {
    startJob();
    publicationFault =
        () -> {
          throw new RecordRefusedException("injected refusal", null);
        };
    observeJob(60);
    assertThat(rules.getFiredNames())
        .containsExactlyInAnyOrder(STALE_OUTPUT, "WeirKeepsRestarting");
    assertThat(rules.getLastScrape()).contains("refuses a committed record");
  }

  @Test
  void firesForABlockedSink() throws IOException {
    startJob();
    var observed = new CompletableFuture<Void>();
    publicationFault =
        () -> {
          // The simulation continues inside the call.
          observeJob(30);
          observed.complete(null);
        };
    queue.runUntil(60_000, observed::isDone);
    assertStalled("the sink has waited");
  }

  @Test
  void firesForAPartitionThatHasNeverHadARecord() throws IOException {
    inputEndMillis[1] = 0;
    startJob();
    observeJob(LONG_SECONDS);
    assertThat(rules.getFiredNames()).containsExactlyInAnyOrder(STALE_OUTPUT, STALE_EVENT_TIME);
    assertThat(status.stallCause()).contains("partition 1 of input", "it has had no record");
  }

  @Test
  void reportsNoStallForAnEmptyPartitionThatNoOperatorWaitsFor() throws IOException {
    inputEndMillis[1] = 0;
    usesWindows = false;
    startJob();
    long sequence = publishedSequence;
    observeJob(60);
    assertThat(publishedSequence).isGreaterThan(sequence);
    assertThat(status.stallCause()).isNull();
  }

  @ParameterizedTest
  @EnumSource(JoinRoute.class)
  void namesAMisdatedRecordThatBlocksOrderedOutputAndItsRepair(JoinRoute route) throws IOException {
    startJoinJob(route, MISDATED_TIMES);
    assertThat(status.stallCause())
        .contains(
            "operator join", "source=input partition=", "offset=30", "time=1970-01-01T01:00:00Z");
    assertThat(rules.getLastScrape())
        .contains("offset=30", "repair reset-time job", "--offset 30`");
    assertThat(rules.getFiredNames()).contains(STALE_OUTPUT);
    assertThat(publishedByteCount).isLessThanOrEqualTo(60);

    for (int count = 0; count < inputEndMillis.length; count++) {
      applyRepair(parsePrintedRepair());
    }
    assertThat(status.stallCause()).isNull();
    assertThat(publishedByteCount).isGreaterThan(110);
  }

  @ParameterizedTest
  @EnumSource(JoinRoute.class)
  void keepsTheVersionsOfRecordsThatArriveAfterTheRepairWasPrinted(JoinRoute route)
      throws IOException {
    versionLagMillis = 10 * RECORD_INTERVAL_MILLIS;
    startJoinJob(route, MISDATED_TIMES);
    for (int count = 0; count < inputEndMillis.length; count++) {
      Repair repair = parsePrintedRepair();
      appendRecords(400);
      applyRepair(repair);
    }
    appendRecords(20);

    assertThat(status.stallCause()).isNull();
    assertThat(joinedVersions.get(30L)).isNotEmpty().doesNotContain(-1L);
    for (long offset = 31; offset < 860; offset++) {
      assertThat(joinedVersions.get(offset)).as("offset=%d", offset).containsExactly(offset - 2);
    }
  }

  @Test
  void reportsNoStallForSparseRecordsBeforeADelayedOne() throws IOException {
    long intervalMillis = Duration.ofMinutes(15).toMillis();
    startJoinJob(
        JoinRoute.TEMPORAL,
        offset -> offset == 59 ? 55 * intervalMillis + 60_000 : offset * intervalMillis);
    assertThat(status.stallCause()).isNull();
  }

  @ParameterizedTest
  @EnumSource(JoinRoute.class)
  void reportsNoStallForCorrectRecordsFarAheadOfTheirVersions(JoinRoute route) throws IOException {
    // An outage follows offset 29, and offset 31 is a delayed record from before it.
    startJoinJob(
        route,
        offset ->
            Math.max(29, offset) * RECORD_INTERVAL_MILLIS
                + (offset < 30 || offset == 31 ? 0 : HOUR_MILLIS));
    assertThat(status.stallCause()).isNull();
    assertThat(rules.getFiredNames()).doesNotContain(STALE_OUTPUT);
  }

  @Test
  void reportsNoStallForAMisdatedRecordBeforeAnUnorderedSink() throws IOException {
    hasKeyedSink = false;
    startJoinJob(JoinRoute.TEMPORAL, MISDATED_TIMES);
    assertThat(publishedByteCount).isGreaterThan(110);
    assertThat(status.stallCause()).isNull();
  }

  @Test
  void firesForAPartitionThatFallsSilent() throws IOException {
    inputEndMillis[1] = 10_000;
    startJob();
    observeJob(LONG_SECONDS);
    assertThat(rules.getFiredNames()).containsExactly(STALE_EVENT_TIME);
  }

  @Test
  void firesForAJobThatIsStoppedAfterCrashesUntilAnOperatorStopsIt() throws IOException {
    startJob();
    for (int count = 0; count < 2; count++) {
      Deployment deployment = cluster.getLastRecord().deployment();
      String workerId = cluster.workerIds.get(count);
      CrashPolicyTest.sendReport(cluster.nodes.get(workerId), deployment, false);
      observeJob(1);
      cluster.restartNode(workerId, 2000);
      observeJob(8);
    }
    observeJob(30);
    assertThat(status.state()).isEqualTo(JobStatus.State.STOPPED);
    assertStalled("it keeps ending workers");

    var _ = cluster.callLeader(leader -> leader.stopJob("job"));
    observeJob(5);
    rules = new AlertRules();
    observeJob(LONG_SECONDS);
    assertThat(rules.getFiredNames()).isEmpty();
  }

  @Test
  void firesForALostMajority() throws IOException {
    startJob();
    cluster.raft.loseMajority();
    observeJob(40);
    assertThat(rules.getFiredNames()).containsExactly("WeirHasNoLeader");
  }

  @Test
  void reportsNoFreshFiguresOfPausedWorkersAfterAnElection() throws IOException {
    startJob();
    cluster.workerIds.forEach(
        id ->
            cluster.nodes.get(id).pausedUntilNanos =
                queue.getNanos() + Duration.ofMinutes(5).toNanos());
    observeJob(30);
    cluster.raft.electLeader();
    monitor = new ClusterMonitor(queue::getMillis);
    status = null;

    while (status == null) {
      observeJob(1);
    }

    assertThat(status.commitAgeMillis()).isNull();
    assertThat(status.reporting()).isFalse();
    assertThat(status.recordsPerSecond()).isZero();
    assertThat(status.sourceLag()).isNull();
  }

  /** A paused broker looks like an idle one until a request times out. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void measuresTheOutputAgeFromTheLastPublication(int seed) throws IOException {
    var random = new Random(seed);
    usesWindows = random.nextBoolean();
    startJob();
    for (int step = 0; step < 12; step++) {
      switch (random.nextInt(5)) {
        case 0 -> Arrays.fill(inputEndMillis, Math.min(inputEndMillis[0], queue.getMillis()));
        case 1 -> sourceError = "a request has timed out";
        case 2 ->
            publicationFault =
                () -> {
                  throw new IOException("the broker refuses connections");
                };
        case 3 -> {
          cluster.raft.electLeader();
          monitor = new ClusterMonitor(queue::getMillis);
        }
        default -> {
          Arrays.fill(inputEndMillis, Long.MAX_VALUE);
          sourceError = "";
          publicationFault = () -> {};
        }
      }
      observeJob(random.nextInt(8, 20));
      // The status is that of the last second's start, from reports of the second before.
      long ageMillis = queue.getMillis() - publicationMillis;
      if (ageMillis > 4000) {
        assertThat(status.outputAgeMillis())
            .as("step=%d", step)
            .isBetween(ageMillis - 3500, ageMillis);
      }
      if (status.stallCause() != null) {
        assertThat(status.outputDelayMillis()).isEqualTo(status.outputAgeMillis());
      }
    }
  }

  @Test
  void reportsTheOutputAgeOfAStoppedJobAndNoneAfterAnElection() throws IOException {
    usesWindows = false;
    startJob();
    var _ = cluster.callLeader(leader -> leader.stopJob("job"));
    observeJob(35);
    assertThat(status.outputAgeMillis()).isBetween(32_000L, 37_000L);

    monitor.markInterruption();
    observeJob(1);
    assertThat(status.outputAgeMillis()).isNull();
  }

  @Test
  void firesForABacklogWithoutAStall() throws IOException {
    usesWindows = false;
    startJob();
    reportedLag = 1000;
    Arrays.fill(inputEndMillis, queue.getMillis());
    observeJob(90);
    assertThat(status.stallCause()).isNull();
    assertThat(status.outputDelayMillis()).isBetween(87_000L, 91_000L);
    assertThat(rules.getFiredNames()).containsExactly(STALE_OUTPUT);
  }

  private void assertStalled(String expectedCause) {
    assertThat(status.stallCause()).contains(expectedCause);
    assertThat(rules.getLastScrape()).contains(expectedCause);
    assertThat(rules.getFiredNames()).containsExactly(STALE_OUTPUT);
  }

  /** Each partition has a backlog of 60 records, none of which is in the future. */
  private void startJoinJob(JoinRoute route, LongUnaryOperator timeFunction) throws IOException {
    Arrays.fill(inputEndMillis, 60 * RECORD_INTERVAL_MILLIS);
    queue.scheduleAfterMillis(2 * HOUR_MILLIS, () -> {});
    queue.runUntil(2 * HOUR_MILLIS, () -> false);
    jobFactory = () -> new JoinJob(route, timeFunction);
    startJob();
    observeJob(50);
  }

  private Repair parsePrintedRepair() {
    Matcher command =
        Pattern.compile(
                "`weir job repair reset-time job --operator (\\S+) --partition (\\d) --offset (\\d+)`")
            .matcher(String.valueOf(status.stallCause()));
    assertThat(command.find()).as(status.stallCause()).isTrue();
    return new Repair(
        0,
        Repair.Action.RESET_TIME,
        command.group(1),
        Integer.valueOf(command.group(2)),
        Long.valueOf(command.group(3)),
        null);
  }

  private void applyRepair(Repair repair) {
    CompletableFuture<?> result = cluster.callLeader(leader -> leader.repairJob("job", repair));
    observeJob(40);
    assertThat(result).isCompleted();
  }

  private void appendRecords(long recordCount) {
    Arrays.fill(inputEndMillis, inputEndMillis[0] + recordCount * RECORD_INTERVAL_MILLIS);
    observeJob(10);
  }

  private void startJob() throws IOException {
    rules = new AlertRules();
    cluster = new SimulatedCluster(queue, directory, (_, _, _) -> jobFactory.get());
    queue.runUntil(600, () -> false);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), 2);
    CompletableFuture<?> submission = cluster.callLeader(leader -> leader.submitJob(spec));
    queue.runUntil(10_000, submission::isDone);
    observeJob(10);
    assertThat(status.state()).isEqualTo(JobStatus.State.RUNNING);
  }

  private void observeJob(int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      var view = new CompletableFuture<JobView>();
      var _ =
          cluster.callLeader(
              leader -> CompletableFuture.completedFuture(view.complete(leader.getJob("job"))));
      queue.runUntil(1000, () -> false);
      Optional<JobSnapshot> job =
          Optional.ofNullable(view.getNow(null)).map(monitor::createSnapshot);
      job.ifPresent(snapshot -> status = snapshot.status());
      rules.evaluateRules(job.isPresent(), job.stream().toList(), queue.getMillis());
    }
  }
}
