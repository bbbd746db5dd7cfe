package io.weir.runtime.operator.join;

import io.weir.api.function.JoinFunction;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.keyed.InputWatermarks;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.operator.window.PaneAssigner;
import io.weir.runtime.operator.window.PaneTable;
import io.weir.runtime.operator.window.RecordLists;
import io.weir.runtime.plan.UpstreamSources;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.keyed.StateTable;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A symmetric hash join: a record probes the other port's records and is then stored. Records lie
 * in panes of at least the interval's length, so a probe reads at most two lists, and expired
 * records are removed a pane at a time, without timers.
 */
public final class IntervalJoinOperator implements Operator {
  private static final int RECORDS_PER_CALL = 64;

  /** Limits the namespace count for a short interval. Part of the stored format. */
  private static final long MIN_PANE_MILLIS = 256;

  /** One port. A record matches the timestamps from {@code lowerMillis} after its own. */
  private record Side(RecordLists records, long lowerMillis, long upperMillis) {}

  private final KeyedSetup setup;
  private final CurrentRecord current;
  private final TaskSignals signals;
  private final JoinFunction<Object, Object, Object> function;
  private final Emitter output;
  private final InputWatermarks watermarks;
  private final List<Side> sides;
  private final long paneMillis;

  /** A record further ahead of its log time is misdated. Its element ends with that log time. */
  private final long maxSkewMillis;

  private final PaneAssigner storeAssigner;
  private final PaneAssigner probeAssigner;
  private final long[] hashes = new long[RECORDS_PER_CALL];
  private ByteWriter list = new ByteWriter();
  private final ByteReader listReader = new ByteReader();

  public IntervalJoinOperator(
      KeyedSetup setup, Operation.IntervalJoin<Object, Object, Object> join) {
    this.setup = setup;
    current = setup.context().record();
    signals = setup.context().signals();
    function = join.function();
    output = new Emitter(current, setup.targets());
    watermarks = new InputWatermarks(setup);
    paneMillis = Math.max(MIN_PANE_MILLIS, join.upperMillis() - join.lowerMillis() + 1);
    Function<String, PaneTable> tableFactory =
        name -> PaneTable.openPanes(setup, name, Integer.MAX_VALUE, paneMillis);
    sides =
        List.of(
            new Side(
                new RecordLists(setup, 0, tableFactory), join.lowerMillis(), join.upperMillis()),
            new Side(
                new RecordLists(setup, 1, tableFactory), -join.upperMillis(), -join.lowerMillis()));
    maxSkewMillis = findMaxSkew(setup.node());
    storeAssigner = new PaneAssigner(paneMillis);
    probeAssigner = new PaneAssigner(paneMillis);
  }

  @Override
  public boolean acceptsInput(int port) {
    return !signals.isBlocked();
  }

  @Override
  public void processRecords(int port, RecordCursor cursor) {
    Side side = sides.get(port);
    int count = cursor.peekKeyHashes(hashes);
    long firstPane = probeAssigner.findPane(shiftTime(cursor.peekTimestamp(), side.lowerMillis()));
    StateTable candidates = sides.get(1 - port).records().table.unpacked;
    if (!candidates.prefetchEntries(firstPane, hashes, count)
        || !candidates.prefetchEntries(Times.addMillis(firstPane, paneMillis), hashes, count)) {
      return;
    }
    for (int index = 0; index < count && cursor.advance(); index++) {
      long timestamp = current.timestamp;
      StateKey key = cursor.getKey(hashes[index]);
      ByteReader value = cursor.getValue();
      long time =
          timestamp > Times.addMillis(current.logTime, maxSkewMillis) ? current.logTime : timestamp;
      if (shiftTime(timestamp, side.upperMillis()) >= watermarks.getWatermark(1 - port)) {
        side.records()
            .appendRecord(
                storeAssigner.findPane(timestamp),
                key,
                timestamp,
                time == timestamp ? value : appendTime(value, time));
      }
      emitMatches(port, key, timestamp, time, value);
      if (signals.mustYield()) {
        return;
      }
    }
  }

  /** Removes the other port's panes that no further record of {@code port} can match. */
  @Override
  public void advanceTime(int port, long time) {
    watermarks.advanceTime(port, time);
    long watermark = watermarks.getWatermark(port);
    if (watermark != Times.UNKNOWN) {
      long minTimestamp = shiftTime(watermark, sides.get(port).lowerMillis());
      sides.get(1 - port).records().table.removePanesBelow(probeAssigner.findPane(minTimestamp));
    }
  }

  /** A result's timestamp is at least that of the record that arrived last. */
  @Override
  public long getOutputTime() {
    return watermarks.getMinimum();
  }

  /** Everything is in keyed state. */
  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {}

  private ByteReader appendTime(ByteReader value, long time) {
    var misdatedValue = new ByteWriter(value.getRemaining() + Long.BYTES);
    misdatedValue.writeBytes(value.getArray(), value.getPosition(), value.getRemaining());
    misdatedValue.writeLong(time);
    return new ByteReader(misdatedValue.toByteArray());
  }

  /** {@code time} is the record's timestamp or, if that is misdated, its log time. */
  private void emitMatches(
      int port, StateKey key, long timestamp, long time, ByteReader encodedValue) {
    Side side = sides.get(port);
    RecordLists candidates = sides.get(1 - port).records();
    long minTimestamp = shiftTime(timestamp, side.lowerMillis());
    long maxTimestamp = shiftTime(timestamp, side.upperMillis());
    long firstPane = probeAssigner.findPane(minTimestamp);
    int paneCount = maxTimestamp - firstPane >= paneMillis ? 2 : 1;
    Object decoded = null;
    // Each pane's list can have the maximum size, so only one is on the heap at a time.
    for (int index = 0; index < paneCount; index++) {
      list.setPosition(0);
      if (!candidates.table.getValue(firstPane + index * paneMillis, key, list)) {
        continue;
      }
      Object value = decoded == null ? side.records().codec.readValue(encodedValue) : decoded;
      decoded = value;
      candidates.visitRecords(
          listReader.wrapRange(list.getArray(), 0, list.getPosition()),
          (otherTimestamp, encodedOther) -> {
            if (otherTimestamp >= minTimestamp && otherTimestamp <= maxTimestamp) {
              Object other = candidates.codec.readValue(encodedOther);
              long otherTime =
                  encodedOther.getRemaining() > 0 ? encodedOther.readLong() : otherTimestamp;
              current.setDerived(Math.max(timestamp, otherTimestamp), Math.max(time, otherTime));
              setup.startResultPath(key);
              function.joinRecords(port == 0 ? value : other, port == 0 ? other : value, output);
            }
          });
      list = ScratchBuffers.recycleBuffer(list);
      ScratchBuffers.releaseArray(listReader);
    }
  }

  private static long findMaxSkew(Node node) {
    return Stream.of(0, 1)
        .flatMap(port -> UpstreamSources.listRecordSources(node, port).stream())
        .map(source -> ((Operation.Read<?>) source.operation()).eventTime())
        .mapToLong(eventTime -> eventTime.logTimeFromValues() ? 0 : eventTime.maxSkewMillis())
        .max()
        .orElse(0);
  }

  private static long shiftTime(long time, long millis) {
    return millis < 0 ? Times.subtractMillis(time, -millis) : Times.addMillis(time, millis);
  }
}
