package io.weir.runtime.operator.order;

import static io.weir.runtime.operator.order.TestRecords.CHUNK_BYTES;
import static io.weir.runtime.operator.order.TestRecords.ORIGIN_COUNT;
import static io.weir.runtime.operator.order.TestRecords.RECORDS_PER_ORIGIN;
import static io.weir.runtime.operator.order.TestRecords.assertOffsetOrder;
import static io.weir.runtime.operator.order.TestRecords.createArrivals;
import static io.weir.runtime.operator.order.TestRecords.createStorage;
import static io.weir.runtime.operator.order.TestRecords.decodeRecords;
import static io.weir.runtime.operator.order.TestRecords.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.net.TransportScope;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.operator.order.TestRecords.Input;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks what a reorder buffer that has spilled releases before the last snapshot of an attempt.
 */
final class OrderedOperatorTest {
  private final ByteWriter output = new ByteWriter();
  private final long[] frontier = new long[ORIGIN_COUNT];
  private OperatorContext context = createContext(new RestoredState(List.of(), false));
  private OrderedOperator operator =
      new OrderedOperator(
          context,
          new RecordingOperator(),
          origin -> frontier[origin],
          OrderedOperator.Rules.DEFAULT);

  private final class RecordingOperator implements Operator {
    @Override
    public void processRecords(int port, RecordCursor cursor) {
      for (int start = cursor.getPosition(); cursor.advance(); start = cursor.getPosition()) {
        Records.copyRecord(cursor.getArray(), start, output);
      }
    }

    @Override
    public long getOutputTime() {
      return Times.UNKNOWN;
    }

    @Override
    public void writeSnapshot(SnapshotWriter snapshot) {}
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Origins.NONE})
  void holdsOnlyTheKeyOfAWaitingRecord(int laterOrigin) {
    processRecord(new Input(0, 0, (byte) 0, 0));
    for (int offset = 0; offset < 200; offset++) {
      processRecord(new Input(laterOrigin, offset, (byte) (offset % 2), 0));
    }
    frontier[1] = 200;

    assertThat(drainOperator()).hasSize(100).allMatch(input -> input.key() == 1);
  }

  @RepeatedTest(100)
  void releasesEveryRecordThatWaitsForNoOther(RepetitionInfo repetition) {
    var random = new Random(repetition.getCurrentRepetition());
    List<Input> arrivals = createArrivals(random);
    arrivals.forEach(this::processRecord);
    Arrays.fill(frontier, RECORDS_PER_ORIGIN);
    int slowOrigin = random.nextInt(ORIGIN_COUNT);
    frontier[slowOrigin] = 0;

    while (frontier[slowOrigin] < RECORDS_PER_ORIGIN) {
      frontier[slowOrigin] += random.nextInt(RECORDS_PER_ORIGIN / 2);
      Set<Byte> waitingKeys =
          arrivals.stream().filter(this::isWaiting).map(Input::key).collect(Collectors.toSet());
      Set<Input> released = Set.copyOf(drainOperator());
      assertThat(released).noneMatch(this::isWaiting);
      assertThat(arrivals)
          .filteredOn(
              input ->
                  input.origin() == slowOrigin
                      ? !isWaiting(input)
                      : !waitingKeys.contains(input.key()))
          .allMatch(released::contains);
    }

    assertThat(decodeRecords(output)).hasSameSizeAs(arrivals);
    assertOffsetOrder(decodeRecords(output));
    assertThat(operator.getBufferedBytes()).isZero();
  }

  /** The first path's records wait for the offsets, and the second's take several chunks. */
  @Test
  void keepsOffsetOrderWhileStampedRecordsMoveInChunks() {
    operator = createStampOperator();
    int recordCount = 12;
    for (int path = 0; path < 2; path++) {
      var frame = new ByteWriter();
      for (int offset = path; offset < recordCount; offset += 2) {
        int start = frame.getPosition();
        frame.writeBytes(encodeRecord(new Input(0, offset, (byte) 0, 0)));
        Records.finishStampedRecord(frame, start, new Stamp(1, offset));
      }
      var cursor = new RecordCursor(context.record());
      cursor.wrapRange(frame.getArray(), 0, frame.getPosition());
      operator.processRecords(0, cursor);
      frontier[0] = path == 0 ? 0 : recordCount;
      while (operator.runPendingWork()) {
        assertOffsetOrder(decodeRecords(output));
      }
    }

    assertThat(drainOperator()).hasSize(recordCount);
    assertOffsetOrder(decodeRecords(output));
  }

  /** The higher count exceeds the memory budget. */
  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void releasesWindowResultsBehindWaitingRecords(int waitingCount) {
    operator = createStampOperator();
    var expected = new ArrayList<Input>();
    for (int index = 0; index < waitingCount; index++) {
      processRecord(new Input(0, index, (byte) 0, 0), new Stamp(1, 2L * index));
      expected.add(new Input(Origins.NONE, 0, (byte) 0, index));
      processRecord(expected.getLast(), new Stamp(1, 2L * index + 1));
    }

    assertThat(drainOperator()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void keepsTheOrderOfATimerResultAndLaterWindowResults(int windowCount) {
    operator = createStampOperator();
    var expected = new ArrayList<Input>();
    for (int index = 0; index < 2 + windowCount; index++) {
      expected.add(new Input(index == 0 ? 0 : Origins.NONE, 0, (byte) 0, index));
      var stamp = new Stamp(1, index);
      processRecord(expected.getLast(), index < 2 ? stamp.createFirstChild(1) : stamp);
    }
    assertThat(drainOperator()).isEmpty();

    frontier[0] = 1;
    assertThat(drainOperator()).isEqualTo(expected);
  }

  @Test
  void keepsTheOrderOfARemovedFunctionsTimerResult() {
    var expected = List.of(new Input(0, 0, (byte) 0, 0), new Input(Origins.NONE, 0, (byte) 0, 1));
    expected.forEach(this::processRecord);
    var snapshot = new SnapshotWriter(1, context.storage());
    operator.writeSnapshot(snapshot);
    context = createContext(new RestoredState(List.of(snapshot.finishSnapshot(0, 0, null)), false));
    operator =
        new OrderedOperator(
            context,
            new RecordingOperator(),
            origin -> frontier[origin],
            new OrderedOperator.Rules(TimeResets.NONE, false, false, records -> records));
    assertThat(drainOperator()).isEmpty();
    frontier[0] = 1;
    assertThat(drainOperator()).isEqualTo(expected);

    var windowResult = new Input(Origins.NONE, 0, (byte) 0, 2);
    processRecord(new Input(0, 1, (byte) 0, 0));
    processRecord(windowResult);
    assertThat(drainOperator()).hasSize(3).endsWith(windowResult);
  }

  @Test
  void keepsTheOrderOfASortersRecordThatMovedToTheFirstShard() {
    var sorter =
        new LogTimeSorter(
            context,
            new RecordingOperator(),
            TimeResets.NONE,
            new LogTimeSorter.Options(false, false, false, false, true, false));
    byte[] bytes = encodeRecord(new Input(0, 0, (byte) 1, 0));
    var cursor = new RecordCursor(context.record());
    cursor.wrapRange(bytes, 0, bytes.length);
    sorter.processRecords(0, cursor);
    var snapshot = new SnapshotWriter(1, context.storage());
    sorter.writeSnapshot(snapshot);
    context =
        createFirstShardContext(
            new RestoredState(List.of(snapshot.finishSnapshot(0, 0, null)), false));
    operator =
        new OrderedOperator(
            context,
            new RecordingOperator(),
            origin -> frontier[origin],
            OrderedOperator.Rules.DEFAULT);
    processRecord(new Input(1, 0, (byte) 0, 1));
    frontier[1] = 1;
    assertThat(drainOperator()).isEmpty();

    frontier[0] = 1;
    assertThat(drainOperator()).extracting(Input::sequence).containsExactly(0, 1);
  }

  private OperatorContext createFirstShardContext(RestoredState restored) {
    Deployment deployment = context.deployment();
    var edge =
        new JobPlan.Edge(
            "edge",
            0,
            deployment.plan().findVertex(context.vertex().id()),
            JobPlan.Routing.FIRST_SHARD,
            "local",
            TransportScope.PROCESS);
    var plan = new JobPlan(deployment.plan().vertices(), List.of(edge), 0);
    return new OperatorContext(
        new Deployment(deployment.job(), 1, plan, deployment.placement(), null),
        context.vertex(),
        context.record(),
        context.signals(),
        restored,
        context.storage(),
        context.scheduler(),
        context.taskExecutor(),
        context.wakeUp(),
        context.memoryLimit(),
        context.leaderEpochMillis());
  }

  private static OperatorContext createContext(RestoredState restored) {
    return TestTasks.createContext(
        restored,
        createStorage(),
        TestTasks.createStub(Scheduler.class, Map.of()),
        2 * CHUNK_BYTES);
  }

  private OrderedOperator createStampOperator() {
    return OrderedOperator.orderByStamp(
        context,
        new RecordingOperator(),
        () -> new Stamp(2, 0),
        origin -> frontier[origin],
        false,
        OrderedOperator.Rules.DEFAULT);
  }

  private boolean isWaiting(Input input) {
    return input.offset() >= frontier[input.origin()];
  }

  private void processRecord(Input input) {
    processBytes(encodeRecord(input));
  }

  private void processRecord(Input input, Stamp stamp) {
    var record = new ByteWriter();
    record.writeBytes(encodeRecord(input));
    Records.finishStampedRecord(record, 0, stamp);
    processBytes(record.toByteArray());
  }

  private void processBytes(byte[] bytes) {
    var cursor = new RecordCursor(context.record());
    cursor.wrapRange(bytes, 0, bytes.length);
    operator.processRecords(0, cursor);
    operator.runPendingWork();
  }

  /** Takes a snapshot that requires empty channels, and returns all output so far. */
  private List<Input> drainOperator() {
    context.signals().setDraining(true);
    while (operator.prepareSnapshot()) {
      assertThat(operator.runPendingWork()).isTrue();
    }
    context.signals().setDraining(false);
    operator.writeSnapshot(new SnapshotWriter(1, context.storage()));
    return decodeRecords(output);
  }
}
