package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition without timestamps stops holding the watermark, and makes no correct record late. */
@Tag("simulation")
final class IdlePartitionTest {
  record Row(long time) {}

  private static final String UNION_FILE = "other.csv";
  private static final long HOUR = 3_600_000;
  private static final long HEARTBEAT = Long.MIN_VALUE;
  private static final long MARKER = Long.MIN_VALUE + 1;
  private static final long UNREADABLE = Long.MIN_VALUE + 2;

  @TempDir private Path directory;
  private final EventQueue queue = new EventQueue(1);
  private final List<List<Long>> partitions = new ArrayList<>();
  private final TreeSet<Long> closedStarts = new TreeSet<>();
  private final Map<Integer, Integer> readOffsets = new TreeMap<>();
  private final TreeSet<String> rejects = new TreeSet<>();
  private SimulatedCluster cluster;
  private boolean sequential;
  private boolean confirmsJumps = true;
  private boolean busy;
  private boolean feedsJoin;
  private long clockOffsetMillis;
  private Duration idleTimeout = Duration.ofSeconds(2);

  @ParameterizedTest
  @ValueSource(longs = {HEARTBEAT, MARKER})
  void ignoresEntriesWithoutATime(long entry) {
    startJob(2, 1);
    for (int round = 0; round < 60; round++) {
      partitions.get(0).add(queue.getMillis());
      partitions.get(1).add(entry);
      runFor(100);
    }
    assertThat(closedStarts).isNotEmpty();
  }

  @Test
  void detectsIdlenessWhileAnotherPartitionHasABacklog() {
    busy = true;
    startJob(2, 1);
    for (int round = 0; round < 70; round++) {
      partitions.get(0).add(queue.getMillis());
      runFor(100);
    }
    assertThat(closedStarts).isNotEmpty();
  }

  @Test
  void confirmsNoJumpAheadOfTheIdleTime() {
    startJob(1, 1);
    // The pause raises the jump limit to 5 minutes.
    LongStream.range(0, 40)
        .forEach(index -> partitions.get(0).add(index < 20 ? index - HOUR : 1000 * (index - 40)));
    partitions.get(0).add(305_000L);
    runFor(15_000);
    long time = queue.getMillis();
    partitions.get(0).add(time);
    runFor(5_000);
    assertThat(closedStarts).contains(time / 1000 * 1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void followsLaterSequentialPartitionsAndNotTheClock(int parallelism) {
    sequential = true;
    startJob(2, parallelism);
    for (int day = 0; day < 4; day++) {
      if (day == partitions.size()) {
        partitions.add(new ArrayList<>());
      }
      for (int hour = 0; hour < 24; hour++) {
        partitions.get(day).add((24 * (day - 10) + hour) * HOUR);
      }
      runFor(5_000);
    }
    assertThat(closedStarts).hasSize(4 * 24 - 1);
  }

  @Test
  void ignoresAWorkerClockThatIsAhead() {
    startJob(1, 1);
    assertAcceptsPunctualRecord(cluster.workerIds);
  }

  @Test
  void ignoresACoordinatorClockThatIsAhead() {
    startJob(1, 1);
    assertAcceptsPunctualRecord(SimulatedCluster.COORDINATOR_IDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void confirmsNoMisdatedLastRecordOfASequentialPartition(int parallelism) {
    sequential = true;
    startJob(2, parallelism);
    LongStream.range(-240, -216).forEach(hour -> partitions.get(0).add(hour * HOUR));
    partitions.get(0).add(-48 * HOUR);
    runFor(8_000);
    for (long day = -9; day < -3; day++) {
      LongStream.range(24 * day, 24 * day + 24)
          .forEach(hour -> partitions.getLast().add(hour * HOUR));
      runFor(5_000);
      partitions.add(new ArrayList<>());
    }
    assertThat(closedStarts).hasSize(7 * 24 - 1);
  }

  @Test
  void confirmsNoMisdatedLastRecordWhenTheClockReachesIt() {
    sequential = true;
    startJob(2, 1);
    LongStream.range(-72, -48).forEach(hour -> partitions.get(0).add(hour * HOUR));
    partitions.get(0).add(330_000L);
    LongStream.range(0, 7).forEach(_ -> runFor(50_000));
    LongStream.range(-48, -24).forEach(hour -> partitions.get(1).add(hour * HOUR));
    runFor(8_000);
    assertThat(closedStarts).hasSize(2 * 24 - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void followsSingleRecordsOfSequentialPartitionsWithoutConfirmation(int parallelism) {
    confirmsJumps = false;
    sequential = true;
    startJob(2, parallelism);
    for (int day = 0; day < 6; day++) {
      if (day == partitions.size()) {
        partitions.add(new ArrayList<>());
      }
      partitions.get(day).add(24 * (day - 10) * HOUR);
      runFor(5_000);
    }
    assertThat(closedStarts).hasSize(5);
  }

  /** The rows of each export have one timestamp. Two exports exist at the submission. */
  @ParameterizedTest
  @CsvSource({"1, 4", "1, 20", "2, 4", "2, 20"})
  void confirmsTheFirstTimeOfAnIdleSequentialPartition(int parallelism, int rowCount) {
    sequential = true;
    startJob(2, parallelism);
    for (int quarter = 0; quarter < 5; quarter++) {
      if (quarter == partitions.size()) {
        partitions.add(new ArrayList<>());
      }
      partitions.get(quarter).addAll(Collections.nCopies(rowCount, (quarter - 10) * HOUR / 4));
      runFor(quarter == 0 ? 0 : 8_000);
    }
    assertThat(closedStarts).hasSize(4);
  }

  @Test
  void confirmsAJumpToThePresentOnlyByItsSuccessors() {
    sequential = true;
    startJob(1, 1);
    partitions
        .get(0)
        .addAll(List.of(-48 * HOUR, -48 * HOUR, -48 * HOUR, -47 * HOUR, queue.getMillis()));
    runFor(5_000);
    assertThat(closedStarts).hasSize(1);
    for (int index = 0; index < 3; index++) {
      partitions.get(0).add(queue.getMillis());
      runFor(100);
    }
    assertThat(closedStarts).contains(-47 * HOUR);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 12", "2, 0", "2, 12"})
  void confirmsNoMisdatedLastRecordByARefutedJump(int parallelism, int precedingCount) {
    startSequentialJob(parallelism);
    appendHours(1, -216, -216 + precedingCount, -24);
    appendHours(1, -216 + precedingCount, -192);
    appendHours(2, -192, -168, -48);
    appendHours(3, -168, -144);
    assertThat(closedStarts).hasSize(4 * 24 - 1);
  }

  @ParameterizedTest
  @CsvSource({"1, -24, -48", "1, -48, -24", "2, -24, -48", "2, -48, -24"})
  void confirmsNoMisdatedLastRecordByAnother(int parallelism, long firstHour, long secondHour) {
    startSequentialJob(parallelism);
    appendHours(1, -216, -192, firstHour);
    appendHours(2, -192, -168, secondHour);
    restartJob(0);
    appendHours(3, -168, -144);
    assertThat(closedStarts).hasSize(4 * 24 - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void confirmsNoMisdatedLastRecordByAnEarlierPartition(int parallelism) {
    startSequentialJob(parallelism);
    appendHours(1, -24, -23);
    appendHours(2, -216, -192, -48);
    appendHours(3, -192, -168);
    assertThat(closedStarts).hasSize(3 * 24 - 1);
  }

  @Test
  void confirmsNoMisdatedLastRecordAfterAnUpdateAddsTheTimeout() {
    idleTimeout = Duration.ZERO;
    sequential = true;
    startJob(2, 1);
    for (int day = 0; day < 2; day++) {
      for (long minute = 0; minute < 1440; minute++) {
        partitions.get(day).add((day - 10) * HOUR * 24 + minute * 60_000);
      }
      partitions.get(day).add((day - 2) * HOUR * 24);
    }
    runFor(8_000);
    idleTimeout = Duration.ofSeconds(2);
    restartJob(0);
    appendHours(2, -192, -168);
    assertThat(closedStarts).hasSize(2 * 1440 + 24 - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void confirmsNoMisdatedLastRecordByAMisdatedFirstRecord(int parallelism) {
    startSequentialJob(parallelism);
    appendHours(1, -216, -192, -48);
    appendHours(2, -47, -46);
    appendHours(2, -192, -168);
    assertThat(closedStarts).hasSize(3 * 24 - 1);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void confirmsNoMisdatedFirstRecordAtTheSubmission(int parallelism, boolean restarts) {
    startBacklogJob(2, parallelism);
    partitions.get(1).add(192 * HOUR);
    appendHours(0, 24, 48);
    if (restarts) {
      restartJob(0);
    }
    appendHours(1, 48, 72);
    assertThat(closedStarts).hasSize(2 * 24 - 1);
  }

  @Test
  void confirmsNoMisdatedFirstRecordOfTheOnlyPartition() {
    startBacklogJob(1, 1);
    appendHours(0, 192, 193);
    appendHours(0, 24, 48);
    assertThat(closedStarts).hasSize(24 - 1);
  }

  @Test
  void reportsTheOnlyRecordOfASourceUntilItsSuccessorsCloseAUnionsWindows() throws IOException {
    startUnionJob(1, 192 * HOUR);
    assertThat(closedStarts).isEmpty();
    assertThat(
            cluster.workerIds.stream()
                .flatMap(id -> cluster.getReports(id).stream())
                .flatMap(report -> report.tasks().stream())
                .flatMap(task -> task.partitions().stream()))
        .anyMatch(partition -> partition.jumpTime() == 192 * HOUR);
    appendHours(0, 192, 193, 192, 216);
    assertThat(closedStarts).containsExactly(24 * HOUR);
  }

  @Test
  void confirmsNoOnlyRecordThatIsMisdatedIntoTheLastHour() {
    startBacklogJob(1, 1);
    partitions.getFirst().add(240 * HOUR - 600_000);
    runFor(8_000);
    appendHours(0, 24, 48);
    assertThat(closedStarts).hasSize(24 - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void confirmsNoRecentFirstRecordAheadOfAnotherPartition(int parallelism) {
    startBacklogJob(2, parallelism);
    partitions.get(1).add(240 * HOUR - 600_000);
    appendHours(0, 24, 48);
    appendHours(1, 48, 72);
    assertThat(closedStarts).hasSize(2 * 24 - 1);
  }

  @Test
  void confirmsNoMisdatedFirstRecordByAnother() {
    startSequentialJob(1);
    appendHours(1, -100, -99);
    appendHours(2, -50, -49);
    appendHours(2, -216, -192);
    assertThat(closedStarts).hasSize(2 * 24 - 1);
  }

  @Test
  void confirmsNoMisdatedFirstRecordBeforeAJoin() {
    feedsJoin = true;
    confirmsNoMisdatedFirstRecordAtTheSubmission(1, false);
    assertThat(rejects).containsExactly("0:FUTURE");
  }

  @Test
  void confirmsNoMisdatedLastRecordThatHasTheTimeOfARestart() {
    startSequentialJob(1);
    partitions.get(0).add(queue.getMillis() + 330_000);
    runFor(500);
    restartJob(6);
    appendHours(1, -216, -192);
    assertThat(closedStarts).hasSize(2 * 24 - 1);
  }

  @Test
  void followsTheClockOnceASequentialPartitionIsLive() {
    sequential = true;
    startJob(2, 2);
    long time = 0;
    for (int round = 0; round < 3; round++) {
      time = queue.getMillis();
      partitions.get(1).add(time);
      runFor(500);
    }
    runFor(8_000);
    assertThat(closedStarts).contains(time / 1000 * 1000);
  }

  /** Each export has the rows since the previous one, and is written in up to 4 steps. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void acceptsAllRowsOfExportsThatAreWrittenInSteps(int seed) {
    var random = new Random(seed);
    sequential = true;
    startJob(1, 1 + seed % 2);
    long time = queue.getMillis() - 20_000;
    for (int index = 0; index < 4; index++) {
      long exportTime = queue.getMillis();
      for (int stepCount = random.nextInt(1, 5); stepCount > 0; stepCount--) {
        long endTime = stepCount == 1 ? exportTime : random.nextLong(time, exportTime + 1);
        for (; time + 100 <= endTime; time += 100) {
          partitions.getLast().add(time);
        }
        runFor(random.nextInt(100, 4_000));
      }
      runFor(10_000);
      partitions.add(new ArrayList<>());
    }
    assertThat(closedStarts).contains(time / 1000 * 1000 - 2_000);
  }

  @Test
  void stopsFollowingTheClockAtALaterSequentialPartition() {
    followsTheClockOnceASequentialPartitionIsLive();
    for (int index = 0; index < 2; index++) {
      long startTime = queue.getMillis();
      partitions.add(new ArrayList<>());
      runFor(10_000);
      LongStream.range(0, 100).forEach(row -> partitions.getLast().add(startTime + 100 * row));
      runFor(5_000);
      assertThat(closedStarts).contains(startTime / 1000 * 1000 + 8_000);
    }
  }

  @Test
  void pausesNoTaskForABacklogThatIsNotRead() {
    idleTimeout = Duration.ZERO;
    startJob(3, 2);
    partitions.get(2).addAll(List.of(-HOUR, 1 - HOUR, UNREADABLE));
    for (int round = 0; round < 100; round++) {
      partitions.get(0).add(queue.getMillis());
      partitions.get(1).add(queue.getMillis());
      runFor(100);
    }
    assertThat(readOffsets).containsEntry(1, 100);
  }

  private void assertAcceptsPunctualRecord(List<String> skewedNodeIds) {
    skewedNodeIds.forEach(id -> cluster.nodes.get(id).clockOffsetMillis = HOUR);
    runFor(15_000);
    long time = queue.getMillis();
    partitions.get(0).add(time);
    runFor(5_000);
    assertThat(closedStarts).contains(time / 1000 * 1000);
  }

  private EventTime<Long> createEventTime() {
    EventTime<Long> eventTime = EventTime.withBoundedDisorder(time -> time, Duration.ZERO);
    eventTime = confirmsJumps ? eventTime : eventTime.withoutJumpConfirmation();
    return idleTimeout.isZero() ? eventTime : eventTime.withIdleTimeout(idleTimeout);
  }

  private void startSequentialJob(int parallelism) {
    sequential = true;
    startJob(2, parallelism);
    appendHours(0, -240, -216);
  }

  /** Submits the job at hour 240. */
  private void startBacklogJob(int partitionCount, int parallelism) {
    sequential = true;
    clockOffsetMillis = 240 * HOUR;
    startJob(partitionCount, parallelism);
  }

  /** Unites a source of one record at {@code time} with a bounded one of a record at hour 24. */
  private void startUnionJob(int parallelism, long time) throws IOException {
    Files.writeString(directory.resolve(UNION_FILE), "time\n" + 24 * HOUR + "\n");
    startBacklogJob(1, parallelism);
    partitions.getFirst().add(time);
    runFor(8_000);
  }

  /** Appends a record per hour and then {@code lastHours}, and waits for the idle timeout. */
  private void appendHours(int partition, long startHour, long endHour, long... lastHours) {
    if (partition == partitions.size()) {
      partitions.add(new ArrayList<>());
    }
    LongStream.concat(LongStream.range(startHour, endHour), LongStream.of(lastHours))
        .forEach(hour -> partitions.get(partition).add(hour * HOUR));
    runFor(8_000);
  }

  private void restartJob(int stopMinutes) {
    var stop = cluster.callLeader(leader -> leader.stopJob("job"));
    queue.runUntil(60_000, stop::isDone);
    assertThat(stop).isCompleted();
    LongStream.range(0, 2L * stopMinutes).forEach(_ -> runFor(30_000));
    var resumption = cluster.callLeader(leader -> leader.updateJob("job", spec -> spec));
    runFor(8_000);
    assertThat(resumption).isCompleted();
  }

  private void runFor(long millis) {
    long endMillis = queue.getMillis() + millis;
    queue.scheduleAfterMillis(millis, () -> {});
    queue.runUntil(60_000, () -> queue.getMillis() >= endMillis);
  }

  /** Without a join, nothing consumes the rejects, so a late record fails the job and the test. */
  private void startJob(int partitionCount, int parallelism) {
    LongStream.range(0, partitionCount).forEach(_ -> partitions.add(new ArrayList<>()));
    cluster =
        new SimulatedCluster(
            queue,
            directory,
            (_, commits, _) ->
                new CheckedJob() {
                  final SimulatedSink sink =
                      new SimulatedSink(
                          queue, commits, new ExpectedOutput(queue, "sink"), () -> {});

                  @Override
                  public void buildGraph(Graph graph, Parameters parameters) {
                    SourceStream<Long> input =
                        graph.readFrom("input", new Log(), createEventTime());
                    DataStream<Long> times = input;
                    Path unionFile = directory.resolve(UNION_FILE);
                    if (Files.exists(unionFile)) {
                      var rows =
                          graph.readFrom(
                              "other",
                              FileSource.readOnce(unionFile, FileFormat.ofCsv(Row.class)),
                              EventTime.withBoundedDisorder(Row::time, Duration.ZERO));
                      times = times.union(rows.map(Long.class, Row::time));
                    }
                    if (feedsJoin) {
                      input
                          .getRejects()
                          .filter(reject -> rejects.add(reject.offset() + ":" + reject.reason()))
                          .discard();
                      var keyed = times.keyBy(Long.class, time -> time);
                      keyed
                          .<Long, Long>joinTemporal("join", keyed, Long.class, (_, _, _) -> {})
                          .discard();
                    }
                    times
                        .windowAll(Windows.tumbling(Duration.ofSeconds(1)))
                        .aggregate(Aggregation.count())
                        .<String>process(
                            "count",
                            String.class,
                            (window, _, _) -> closedStarts.add(window.start()))
                        .writeTo("sink", sink);
                  }
                });
    cluster.nodes.values().forEach(node -> node.clockOffsetMillis = clockOffsetMillis);
    runFor(600);
    var submission =
        cluster.callLeader(leader -> leader.submitJob(RescueScenario.createSpec(parallelism)));
    assertThat(queue.runUntil(60_000, submission::isDone)).isTrue();
    runFor(500);
  }

  private final class Log implements Source<Long> {
    @Override
    public Class<Long> getRecordType() {
      return Long.class;
    }

    @Override
    public boolean hasSequentialPartitions() {
      return sequential;
    }

    @Override
    public int fetchPartitionCount() {
      return partitions.size();
    }

    @Override
    public SourceReader<Long> createReader(ConnectorContext context, Runnable wakeUp) {
      return new Reader(wakeUp);
    }
  }

  private final class Reader implements SourceReader<Long> {
    private final Runnable wakeUp;
    private final List<Integer> ownPartitions = new ArrayList<>();

    Reader(Runnable wakeUp) {
      this.wakeUp = wakeUp;
      scheduleWakeUp();
    }

    @Override
    public void addPartition(int partition, long startOffset) {
      ownPartitions.add(partition);
      readOffsets.put(partition, (int) Math.max(0, startOffset));
    }

    @Override
    public CompletableFuture<Long> fetchEndOffset(int partition) {
      return CompletableFuture.completedFuture((long) partitions.get(partition).size());
    }

    @Override
    public CompletableFuture<Integer> fetchPartitionCount() {
      return CompletableFuture.completedFuture(partitions.size());
    }

    @Override
    public boolean hasUnreadRecords(int partition) {
      return readOffsets.get(partition) < partitions.get(partition).size();
    }

    @Override
    public boolean pollRecords(SourceOutput<Long> output) {
      output.updatePartitionCount(partitions.size());
      for (int partition : ownPartitions) {
        while (hasUnreadRecords(partition)
            && partitions.get(partition).get(readOffsets.get(partition)) != UNREADABLE) {
          var record = new SourceRecord();
          record.partition = partition;
          record.nextOffset = readOffsets.merge(partition, 1, Integer::sum);
          record.offset = record.nextOffset - 1;
          long entry = partitions.get(partition).get((int) record.offset);
          record.array = new byte[1];
          record.valueLength = entry == HEARTBEAT ? -1 : 1;
          if (entry == MARKER) {
            output.advanceOffset(partition, record.nextOffset);
          } else if (!output.emitRecord(record, (_, _, _) -> entry)) {
            return true;
          }
        }
      }
      return busy;
    }

    @Override
    public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {}

    @Override
    public void close() {}

    private void scheduleWakeUp() {
      queue.scheduleAfterMillis(
          20,
          () -> {
            wakeUp.run();
            scheduleWakeUp();
          });
    }
  }
}
