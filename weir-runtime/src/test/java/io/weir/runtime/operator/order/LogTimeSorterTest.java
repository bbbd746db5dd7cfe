package io.weir.runtime.operator.order;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.ResultPath;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LogTimeSorterTest {
  private static final int JOIN_INDEX = 5;

  private final OperatorContext context =
      TestTasks.createContext(
          new RestoredState(List.of(), false),
          TestRecords.createStorage(),
          TestTasks.createStub(Scheduler.class, Map.of()),
          1 << 20);
  private final List<Long> timestamps = new ArrayList<>();

  private final class RecordingOperator implements Operator {
    @Override
    public void processRecords(int port, RecordCursor cursor) {
      while (cursor.advance()) {
        timestamps.add(context.record().timestamp);
      }
    }

    @Override
    public long getOutputTime() {
      return Times.UNKNOWN;
    }

    @Override
    public void writeSnapshot(SnapshotWriter snapshot) {}
  }

  @Test
  void comparesOnlyThePathsThatStartAtAnAggregation() {
    var sorter =
        new LogTimeSorter(
            context,
            new RecordingOperator(),
            TimeResets.NONE,
            new LogTimeSorter.Options(false, false, false, false, false, true));

    // Two tasks of a join number the restored records 0 and 1, which had no paths.
    addRecord(sorter, 0, ResultPath.EMPTY.createChild(JOIN_INDEX, 900));
    addRecord(sorter, 1, ResultPath.EMPTY.createChild(JOIN_INDEX, 3));
    addRecord(sorter, 3, createWindowPath(8).createChild(JOIN_INDEX, 4));
    addRecord(sorter, 2, createWindowPath(7).createChild(JOIN_INDEX, 901));
    sorter.advanceTime(0, Times.END);
    while (sorter.runPendingWork()) {}

    assertThat(timestamps).containsExactly(0L, 1L, 2L, 3L);
  }

  /** Such log times follow a rewind, and a refuted jump in a checkpoint of release 0.3.0. */
  @Test
  void keepsTheOffsetOrderOfAKeyWhoseLogTimesDecrease() {
    var sorter =
        new LogTimeSorter(
            context,
            new RecordingOperator(),
            TimeResets.NONE,
            new LogTimeSorter.Options(false, true, false, false, false, false));

    addSourceRecord(sorter, 0, "key", 900);
    addSourceRecord(sorter, 1, "other", 800);
    addSourceRecord(sorter, 2, "key", 20);
    sorter.advanceTime(0, 21);
    while (sorter.runPendingWork()) {}

    assertThat(timestamps).containsExactly(0L, 2L);
  }

  /** The record's timestamp is its {@code offset}. */
  private void addSourceRecord(LogTimeSorter sorter, long offset, String key, long logTime) {
    context.record().setDerived(offset, logTime);
    context.record().origin = Origins.createOrigin(1, 0);
    context.record().offset = offset;
    var bytes = new ByteWriter();
    Records.finishRecord(
        bytes, Records.startRecord(bytes, context.record(), key.getBytes(UTF_8), 0, key.length()));
    processRecord(sorter, bytes);
  }

  private static ResultPath createWindowPath(long sequenceNumber) {
    return ResultPath.EMPTY.createChild(ResultPath.AGGREGATION_INDEX, sequenceNumber);
  }

  private void addRecord(LogTimeSorter sorter, long timestamp, ResultPath path) {
    context.record().setDerived(timestamp, 10);
    var bytes = new ByteWriter();
    int start = Records.startRecord(bytes, context.record(), new byte[0], 0, 0);
    path.writeTo(bytes);
    Records.finishRecord(bytes, start);
    Records.markResultPath(bytes.getArray(), start);
    processRecord(sorter, bytes);
  }

  private void processRecord(LogTimeSorter sorter, ByteWriter bytes) {
    var cursor = new RecordCursor(context.record());
    cursor.wrapRange(bytes.getArray(), 0, bytes.getPosition());
    sorter.processRecords(0, cursor);
  }
}
