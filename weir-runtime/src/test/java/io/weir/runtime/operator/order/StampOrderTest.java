package io.weir.runtime.operator.order;

import static io.weir.runtime.operator.order.TestRecords.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the order by stamp, and its restores from checkpoints that another plan wrote. */
final class StampOrderTest {
  private final List<Integer> output = new ArrayList<>();
  private Stamp frontier = Stamp.NONE;
  private OperatorContext context = createContext(new RestoredState(List.of(), false));
  private Operator operator = createOperator(false);

  /** Reads records as a sink does. */
  private record RecordingOperator(List<Integer> output, boolean bare) implements Operator {
    @Override
    public void processRecords(int port, RecordCursor cursor) {
      output.add(
          (!bare && cursor.advance() ? cursor.getValue() : cursor.readBareRecord()).readInt());
    }

    @Override
    public long getOutputTime() {
      return Times.UNKNOWN;
    }

    @Override
    public void writeSnapshot(SnapshotWriter snapshot) {}
  }

  @RepeatedTest(30)
  void sortsStablyAcrossSpillsAndRestores(RepetitionInfo repetition) {
    var random = new Random(repetition.getCurrentRepetition());
    var ticks = new long[2000];
    long minTick = 0;
    for (int index = 0; index < ticks.length; index++) {
      ticks[index] = minTick + random.nextInt(40);
      processRecord(index, new Stamp(1, ticks[index]));
      if (random.nextInt(50) == 0) {
        minTick += random.nextInt(20);
        frontier = new Stamp(1, minTick);
        operator.runPendingWork();
      }
      if (random.nextInt(20) == 0) {
        restoreContext();
        operator = createOperator(false);
      }
    }
    finishRound();
    assertThat(output)
        .isEqualTo(
            IntStream.range(0, ticks.length)
                .boxed()
                .sorted(Comparator.comparingLong(index -> ticks[index]))
                .toList());
    assertThat(operator.getBufferedBytes()).isZero();
  }

  @Test
  void releasesUnstampedRecordsFirstInOffsetOrder() {
    operator =
        new OrderedOperator(
            context, new RecordingOperator(output, false), _ -> 0, OrderedOperator.Rules.DEFAULT);
    processRecord(2, null);
    restoreContext();
    operator = createOperator(false);
    processRecord(3, new Stamp(1, 0));
    processRecord(1, Stamp.NONE);
    processRecord(0, null);
    assertThat(operator.prepareSnapshot()).isFalse();
    assertThat(output).isEmpty();
    finishRound();
    assertThat(output).containsExactly(0, 1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spillsForAChannelThatIsAheadOnlyIfItAwaitsLogTime(boolean awaitsLogTime) {
    operator =
        OrderedOperator.orderByStamp(
            context,
            new RecordingOperator(output, false),
            () -> frontier,
            null,
            false,
            new OrderedOperator.Rules(TimeResets.NONE, true, awaitsLogTime, records -> records));
    frontier = new Stamp(1, 0);
    var channelFrontier = new Frontier();
    channelFrontier.setStamp(new Stamp(1, 1));
    IntStream.range(0, 500).forEach(index -> processRecord(499 - index, new Stamp(1, 500 - index)));

    assertThat(operator.acceptsChannel(channelFrontier)).isEqualTo(awaitsLogTime);
    channelFrontier.setStamp(frontier);
    assertThat(operator.acceptsChannel(channelFrontier)).isTrue();
    finishRound();
    assertThat(output).isEqualTo(IntStream.range(0, 500).boxed().toList());
  }

  @Test
  void releasesEachBlobAfterAFailedRead() {
    var referenceCount = new AtomicInteger();
    InvocationHandler createBlob =
        (_, _, _) -> {
          referenceCount.incrementAndGet();
          return TestTasks.createStub(
              Blob.class,
              Map.of(
                  "readBytes",
                  (InvocationHandler)
                      (_, _, _) -> {
                        throw new IllegalStateException("injected");
                      },
                  "releaseBlob",
                  (InvocationHandler) (_, _, _) -> referenceCount.decrementAndGet()));
        };
    context =
        TestTasks.createContext(
            new RestoredState(List.of(), false),
            TestTasks.createStub(JobStorage.class, Map.of("createBlob", createBlob)),
            TestTasks.createStub(Scheduler.class, Map.of()),
            2 * CHUNK_BYTES);
    operator = createOperator(false);
    IntStream.range(0, 100).forEach(index -> processRecord(index, new Stamp(1, index)));

    assertThatThrownBy(this::finishRound).hasMessage("injected");
    operator.close();

    assertThat(referenceCount).hasValue(0);
  }

  @Test
  void forwardsBareRecordsAheadOfStampedOnes() {
    operator = createOperator(true);
    processRecord(1, new Stamp(1, 0));
    processBareRecord(0);
    finishRound();
    assertThat(output).containsExactly(0, 1);
  }

  @Test
  void releasesHeldRecordsOnceNoOrderIsNeeded() {
    processRecord(0, null);
    processRecord(1, new Stamp(1, 0));
    restoreContext();
    operator =
        OrderedOperator.releaseRestoredRecords(
            context, new RecordingOperator(output, true), true, OrderedOperator.Rules.DEFAULT);
    finishRound();
    assertThat(output).containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 500})
  void releasesRestoredRecordsBeforeABareRecord(int heldCount) {
    IntStream.range(0, heldCount).forEach(index -> processRecord(index, new Stamp(1, index)));
    restoreContext();
    operator =
        OrderedOperator.releaseRestoredRecords(
            context, new RecordingOperator(output, true), true, OrderedOperator.Rules.DEFAULT);

    processBareRecord(heldCount);
    finishRound();

    assertThat(output).hasSize(heldCount + 1).isSorted();
  }

  @Test
  void pausesChannelsThatAreAheadUntilTheNextSnapshot() {
    var ahead = new Frontier();
    ahead.setStamp(new Stamp(1, 100));
    IntStream.range(0, 100).forEach(index -> processRecord(index, new Stamp(1, index)));
    assertThat(operator.acceptsChannel(ahead)).isFalse();
    assertThat(operator.acceptsChannel(new Frontier())).isTrue();
    operator.writeSnapshot(new SnapshotWriter(1, context.storage()));
    assertThat(operator.acceptsChannel(ahead)).isTrue();
  }

  private Operator createOperator(boolean bare) {
    return OrderedOperator.orderByStamp(
        context,
        new RecordingOperator(output, bare),
        () -> frontier,
        null,
        bare,
        OrderedOperator.Rules.DEFAULT);
  }

  private void restoreContext() {
    var snapshot = new SnapshotWriter(1, context.storage());
    operator.writeSnapshot(snapshot);
    context = createContext(new RestoredState(List.of(snapshot.finishSnapshot(0, 0, null)), false));
  }

  private void finishRound() {
    frontier = new Stamp(2, 0);
    while (operator.prepareSnapshot()) {
      assertThat(operator.runPendingWork()).isTrue();
    }
  }

  /** Passes a record whose offset and value are {@code index}. */
  private void processRecord(int index, @Nullable Stamp stamp) {
    var record = new CurrentRecord(0);
    record.origin = 0;
    record.offset = index;
    var bytes = new ByteWriter();
    int start = Records.startRecord(bytes, record, new byte[0], 0, 0);
    bytes.writeInt(index);
    if (stamp == null) {
      Records.finishRecord(bytes, start);
    } else {
      Records.finishStampedRecord(bytes, start, stamp);
    }
    processBytes(bytes);
  }

  private void processBareRecord(int value) {
    var bytes = new ByteWriter();
    int start = Records.startBareRecord(bytes);
    bytes.writeInt(value);
    Records.finishRecord(bytes, start);
    processBytes(bytes);
  }

  private void processBytes(ByteWriter bytes) {
    while (!operator.acceptsInput(0)) {
      assertThat(operator.runPendingWork()).isTrue();
    }
    var cursor = new RecordCursor(context.record());
    cursor.wrapRange(bytes.getArray(), 0, bytes.getPosition());
    operator.processRecords(0, cursor);
  }

  private static OperatorContext createContext(RestoredState restored) {
    return TestTasks.createContext(
        restored,
        TestRecords.createStorage(),
        TestTasks.createStub(Scheduler.class, Map.of()),
        2 * CHUNK_BYTES);
  }
}
