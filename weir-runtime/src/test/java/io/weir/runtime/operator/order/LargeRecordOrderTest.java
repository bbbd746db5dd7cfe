package io.weir.runtime.operator.order;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large records keep their order by stamp, and wait on local disk. */
final class LargeRecordOrderTest {
  private static final int LARGE_BYTES = Records.LARGE_RECORD_BYTES + 1000;

  private final List<Integer> output = new ArrayList<>();
  private Stamp frontier = Stamp.NONE;
  private boolean consumerBlocked;
  private JobStorage storage;
  private OperatorContext context;
  private Operator operator;
  @TempDir Path directory;

  /** Takes one record in each call. */
  private final class Consumer implements Operator {
    @Override
    public boolean acceptsInput(int port) {
      return !consumerBlocked;
    }

    @Override
    public void processRecords(int port, RecordCursor cursor) {
      cursor.advance();
      output.add(cursor.getValue().readInt());
    }

    @Override
    public long getOutputTime() {
      return Times.UNKNOWN;
    }

    @Override
    public void writeSnapshot(SnapshotWriter snapshot) {}
  }

  @BeforeEach
  void openStorage() throws IOException {
    storage =
        new StateBackend(
                createStub(ObjectStore.class, Map.of()),
                directory,
                1 << 20,
                createStub(Scheduler.class, Map.of()))
            .openJob("job");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void sortsStablyAcrossSpillsAndRestores(int seed) {
    var random = new Random(seed);
    int memoryBytes = seed % 2 == 0 ? 100_000 : 5_000_000;
    createOperator(new RestoredState(List.of(), false), memoryBytes);
    var ticks = new long[200];
    long minTick = 0;
    for (int index = 0; index < ticks.length; index++) {
      ticks[index] = minTick + random.nextInt(4);
      processRecord(index, ticks[index], random.nextInt(15) == 0 ? LARGE_BYTES : 10);
      if (random.nextInt(10) == 0) {
        minTick += random.nextInt(3);
        frontier = new Stamp(1, minTick);
        consumerBlocked = random.nextBoolean();
        operator.runPendingWork();
      }
      if (random.nextInt(20) == 0) {
        var snapshot = new SnapshotWriter(1, storage);
        operator.writeSnapshot(snapshot);
        operator.close();
        createOperator(
            new RestoredState(List.of(snapshot.finishSnapshot(0, 0, null)), false), memoryBytes);
      }
    }
    releaseAllRecords();
    assertThat(output)
        .isEqualTo(
            IntStream.range(0, ticks.length)
                .boxed()
                .sorted(Comparator.comparingLong(index -> ticks[index]))
                .toList());
  }

  @Test
  void keepsAReleasedRecordOnDiskWhileItsConsumerIsBlocked() throws IOException {
    createOperator(new RestoredState(List.of(), false), 100_000);
    processRecord(0, 0, 10);
    processRecord(1, 1, LARGE_BYTES);
    frontier = new Stamp(2, 0);
    consumerBlocked = true;

    operator.runPendingWork();
    assertThat(measureFileBytes()).isGreaterThan(LARGE_BYTES);

    releaseAllRecords();
    assertThat(output).containsExactly(0, 1);
    assertThat(measureFileBytes()).isZero();
  }

  private void createOperator(RestoredState restored, int memoryBytes) {
    context =
        TestTasks.createContext(
            restored, storage, createStub(Scheduler.class, Map.of()), memoryBytes);
    operator =
        OrderedOperator.orderByStamp(
            context, new Consumer(), () -> frontier, null, false, OrderedOperator.Rules.DEFAULT);
  }

  private void releaseAllRecords() {
    frontier = new Stamp(2, 0);
    consumerBlocked = false;
    while (operator.prepareSnapshot()) {
      operator.runPendingWork();
    }
  }

  private void processRecord(int index, long tick, int paddingBytes) {
    consumerBlocked = false;
    while (!operator.acceptsInput(0)) {
      operator.runPendingWork();
    }
    var record = new CurrentRecord(0);
    record.origin = 0;
    record.offset = index;
    var bytes = new ByteWriter();
    int start = Records.startRecord(bytes, record, new byte[0], 0, 0);
    bytes.writeInt(index);
    bytes.writeBytes(new byte[paddingBytes]);
    Records.finishStampedRecord(bytes, start, new Stamp(1, tick));
    var cursor = new RecordCursor(context.record());
    cursor.wrapRange(bytes.getArray(), 0, bytes.getPosition());
    operator.processRecords(0, cursor);
  }

  private long measureFileBytes() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
