package io.weir.runtime.operator.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.state.keyed.StateTable;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class PaneBatchTest {
  private static final int PANE_MILLIS = 100;

  private final CurrentRecord current = new CurrentRecord(0);
  private final RecordCursor cursor = new RecordCursor(current);
  private final PaneBatch batch = new PaneBatch(new PaneAssigner(PANE_MILLIS));

  @Test
  void visitsEachRecordOnceAndInOrderWithinItsPane() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed * 7919L);
      long[] timestamps =
          random
              .longs(random.nextInt(200), -50, 1 + random.nextInt(1 << random.nextInt(13)))
              .toArray();
      var expected = new HashMap<Long, List<Integer>>();
      for (int index = 0; index < timestamps.length; index++) {
        addIndex(expected, Math.floorDiv(timestamps[index], PANE_MILLIS) * PANE_MILLIS, index);
      }
      wrapRecords(timestamps);
      var actual = new HashMap<Long, List<Integer>>();
      while (cursor.hasNext()) {
        batch.peekRecords(cursor);
        while (batch.selectGroup()) {
          while (batch.entries.advance()) {
            int index = batch.entries.getValue().readInt();
            assertThat(batch.getTimestamp()).isEqualTo(timestamps[index]);
            addIndex(actual, batch.getPane(), index);
          }
        }
        batch.skipRecords(cursor);
      }
      assertThat(actual).as("seed=%d", seed).isEqualTo(expected);
    }
  }

  @Test
  void reportsAFailureAtTheOffsetOfTheCurrentEntry() {
    wrapRecords(0, 100, 0, 100, 0);
    batch.peekRecords(cursor);
    assertThat(batch.selectGroup()).isTrue();
    assertThat(batch.selectGroup()).isTrue();
    assertThat(batch.entries.advance()).isTrue();
    assertThat(batch.entries.advance()).isTrue();
    batch.skipToFailure(cursor);
    assertThat(current.offset).isEqualTo(3);
  }

  @Test
  void waitsForTheDownloadsOfALaterPane() {
    wrapRecords(0, 100, 0, 200, 100);
    batch.peekRecords(cursor);
    var requests = new ArrayList<String>();
    var table =
        (StateTable)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {StateTable.class},
                (_, _, arguments) -> {
                  requests.add("pane=" + arguments[0] + " count=" + arguments[2]);
                  return !arguments[0].equals(100L);
                });
    assertThat(batch.requestEntries(table)).isFalse();
    assertThat(requests).containsExactly("pane=0 count=2", "pane=100 count=2", "pane=200 count=1");
    assertThat(batch.selectGroup()).isTrue();
    assertThat(batch.getPane()).isZero();
  }

  private static void addIndex(Map<Long, List<Integer>> indexesByPane, long pane, int index) {
    indexesByPane.computeIfAbsent(pane, _ -> new ArrayList<>()).add(index);
  }

  /** A record's offset and value are its index. */
  private void wrapRecords(long... timestamps) {
    var output = new ByteWriter();
    var record = new CurrentRecord(0);
    for (int index = 0; index < timestamps.length; index++) {
      record.offset = index;
      record.timestamp = timestamps[index];
      int start = Records.startRecord(output, record, new byte[] {1}, 0, 1);
      output.writeInt(index);
      Records.finishRecord(output, start);
    }
    cursor.wrapRange(output.getArray(), 0, output.getPosition());
  }
}
