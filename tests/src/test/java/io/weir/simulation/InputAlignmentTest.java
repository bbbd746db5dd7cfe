package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Source tasks pause while their records would wait for a backlog that is being read. */
@Tag("simulation")
final class InputAlignmentTest {
  private static final int RECORD_COUNT = 10_000;
  private static final int POLL_INTERVAL_MILLIS = 20;

  /** Enough for a fast partition, and far less than the slow one needs. */
  private static final int FAST_READ_MILLIS = 30_000;

  private final EventQueue queue = new EventQueue(1);
  private final Partition slow = new Partition(1);
  private final Partition fast = new Partition(10);
  private final Partition versions = new Partition(10);
  private final Partition unrelated = new Partition(10);

  private boolean windowed = true;
  private long logMillisPerRecord = 1000;

  @TempDir private Path directory;

  /** A backlog whose records are {@code logMillisPerRecord} apart. */
  private static final class Partition {
    int recordsPerPoll;
    long endOffset = RECORD_COUNT;
    long offset;

    Partition(int recordsPerPoll) {
      this.recordsPerPoll = recordsPerPoll;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsTheLeadWithoutSlowingTheSlowestPartition(boolean broadcast) {
    startJob(broadcast);
    for (int second = 0; second < FAST_READ_MILLIS / 1000; second++) {
      queue.runUntil(1000, () -> false);
      assertThat(fast.offset - slow.offset).isBetween(0L, 1000L);
      assertThat(versions.offset - slow.offset).isBetween(0L, 1000L);
    }
    assertThat(slow.offset).isGreaterThan(FAST_READ_MILLIS / POLL_INTERVAL_MILLIS * 9 / 10);
    assertThat(unrelated.offset).isEqualTo(RECORD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delaysNoOtherPartitionOfAJoinWithoutAWindow(boolean broadcast) {
    windowed = false;
    startJob(broadcast);
    queue.runUntil(FAST_READ_MILLIS, () -> false);
    assertThat(slow.offset).isLessThan(RECORD_COUNT / 2);
    assertThat(fast.offset).isEqualTo(RECORD_COUNT);
    assertThat(versions.offset).isEqualTo(RECORD_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsTheLeadOfVersionsOverTheFastestRecords(boolean broadcast) {
    windowed = false;
    fast.recordsPerPoll = 2;
    startJob(broadcast);
    for (int second = 0; second < FAST_READ_MILLIS / 1000; second++) {
      queue.runUntil(1000, () -> false);
      // The lead follows the checkpoint interval one checkpoint late, while that rises to 700 ms.
      assertThat(versions.offset - fast.offset).isBetween(-70L, 1000L);
    }
    assertThat(fast.offset).isGreaterThan(2 * FAST_READ_MILLIS / POLL_INTERVAL_MILLIS * 9 / 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsTheLeadOfRecordsOverTheirVersions(boolean broadcast) {
    windowed = false;
    versions.recordsPerPoll = 1;
    startJob(broadcast);
    for (int second = 0; second < FAST_READ_MILLIS / 1000; second++) {
      queue.runUntil(1000, () -> false);
      assertThat(fast.offset - versions.offset).isBetween(0L, 1000L);
    }
  }

  @Test
  void ignoresAPartitionWithoutUnreadRecords() {
    slow.endOffset = 100;
    startJob(false);
    queue.runUntil(FAST_READ_MILLIS, () -> false);
    assertThat(fast.offset).isEqualTo(RECORD_COUNT);
    assertThat(versions.offset).isEqualTo(RECORD_COUNT);
  }

  @Test
  void ignoresABacklogThatCannotBeRead() {
    startJob(false);
    queue.runUntil(5_000, () -> false);
    slow.recordsPerPoll = 0;
    queue.runUntil(FAST_READ_MILLIS, () -> false);
    assertThat(fast.offset).isEqualTo(RECORD_COUNT);
    assertThat(versions.offset).isEqualTo(RECORD_COUNT);
  }

  /** The checkpoint interval falls from 700 to 25 ms several times in this run. */
  @Test
  void pausesNeitherOfTwoEquallyFastBacklogs() {
    slow.endOffset = 100;
    startJob(false);
    queue.runUntil(6_000, () -> false);
    long startOffset = fast.offset;
    int durationMillis = 15_000;

    queue.runUntil(durationMillis, () -> false);

    assertThat(fast.offset - startOffset)
        .isGreaterThan(fast.recordsPerPoll * durationMillis / POLL_INTERVAL_MILLIS * 9L / 10);
  }

  /** The log time advances by 8 hours in a second, so any fixed lead would be too short. */
  @Test
  void pausesNoEquallyFastBacklogBeforeTheRatesAreMeasured() {
    logMillisPerRecord = 60_000;
    // A replay of old records has its longest checkpoint interval from the start.
    long ageMillis = 2 * RECORD_COUNT * logMillisPerRecord;
    queue.scheduleAfterMillis(ageMillis, () -> {});
    queue.runUntil(ageMillis, () -> false);
    slow.recordsPerPoll = fast.recordsPerPoll;
    startJob(false);
    int durationMillis = 5000;

    queue.runUntil(durationMillis, () -> false);

    long expectedOffset = fast.recordsPerPoll * durationMillis / POLL_INTERVAL_MILLIS;
    assertThat(List.of(slow.offset, fast.offset, versions.offset))
        .allSatisfy(offset -> assertThat(offset).isGreaterThan(expectedOffset * 95 / 100));
  }

  private void startJob(boolean broadcast) {
    var cluster =
        new SimulatedCluster(queue, directory, (_, commits, _) -> createJob(commits, broadcast));
    queue.runUntil(600, () -> false);
    var submission = cluster.callLeader(leader -> leader.submitJob(RescueScenario.createSpec(2)));
    assertThat(queue.runUntil(60_000, () -> submission.isDone() && slow.offset > 0)).isTrue();
  }

  private CheckedJob createJob(CommitHistory commits, boolean broadcast) {
    var sink = new SimulatedSink(queue, commits, new ExpectedOutput(queue, "sink"), () -> {});
    return new CheckedJob() {
      @Override
      public void buildGraph(Graph graph, Parameters parameters) {
        KeyedStream<Long, Long> left =
            graph
                .readFrom("left", createSource(slow, fast), EventTime.ofLogTime())
                .keyBy(Long.class, value -> value % 8);
        KeyedStream<Long, Long> right =
            graph
                .readFrom("right", createSource(versions), EventTime.ofLogTime())
                .keyBy(Long.class, value -> value % 8);
        DataStream<String> joined =
            broadcast
                ? left.<Long, String>joinBroadcast("join", right, String.class, (_, _, _) -> {})
                : left.<Long, String>joinTemporal("join", right, String.class, (_, _, _) -> {});
        (windowed ? addWindow(joined) : joined)
            .union(
                graph
                    .readFrom("unrelated", createSource(unrelated), EventTime.ofLogTime())
                    .filter(_ -> false)
                    .map(String.class, _ -> ""))
            .writeTo("sink", sink);
      }
    };
  }

  private static DataStream<String> addWindow(DataStream<String> input) {
    return input
        .keyBy(String.class, value -> value)
        .window(Windows.tumbling(Duration.ofMinutes(1)))
        .aggregate(String.class, (value, _) -> value, (first, _) -> first)
        .process("window", String.class, (_, _, _) -> {});
  }

  private Source<Long> createSource(Partition... partitions) {
    return new Source<>() {
      @Override
      public Class<Long> getRecordType() {
        return Long.class;
      }

      @Override
      public int fetchPartitionCount() {
        return partitions.length;
      }

      @Override
      public SourceReader<Long> createReader(ConnectorContext context, Runnable wakeUp) {
        return new Reader(partitions, wakeUp);
      }
    };
  }

  /** Reads one partition at its limited rate. */
  private final class Reader implements SourceReader<Long> {
    private final Partition[] partitions;
    private final Runnable wakeUp;
    private final SourceRecord record = new SourceRecord();
    private long nextPollMillis;

    Reader(Partition[] partitions, Runnable wakeUp) {
      this.partitions = partitions;
      this.wakeUp = wakeUp;
      record.array = new byte[1];
      record.valueLength = 1;
    }

    @Override
    public void addPartition(int index, long startOffset) {
      record.partition = index;
      partitions[index].offset = Math.max(0, startOffset);
    }

    @Override
    public boolean pollRecords(SourceOutput<Long> output) {
      if (queue.getMillis() >= nextPollMillis) {
        nextPollMillis = queue.getMillis() + POLL_INTERVAL_MILLIS;
        queue.scheduleAfterMillis(POLL_INTERVAL_MILLIS, wakeUp);
        Partition partition = partitions[record.partition];
        long endOffset = Math.min(partition.endOffset, partition.offset + partition.recordsPerPoll);
        for (boolean accepting = true; accepting && partition.offset < endOffset; ) {
          record.offset = partition.offset++;
          record.nextOffset = partition.offset;
          record.timestamp = logMillisPerRecord * record.offset;
          accepting = output.emitRecord(record, (_, _, _) -> record.offset);
        }
      }
      return false;
    }

    @Override
    public long getLag() {
      return partitions[record.partition].endOffset - partitions[record.partition].offset;
    }

    @Override
    public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {}

    @Override
    public void close() {}
  }
}
