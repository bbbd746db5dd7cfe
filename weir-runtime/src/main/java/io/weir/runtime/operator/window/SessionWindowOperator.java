package io.weir.runtime.operator.window;

import static java.util.Objects.requireNonNull;

import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.function.WindowFunction;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.io.Codec;
import io.weir.runtime.operator.keyed.KeyedEmitter;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.operator.keyed.TimerOperator;
import io.weir.runtime.record.Times;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates sessions in panes as long as the gap. A key's records in one pane belong to one
 * session, so a record touches one entry however many sessions are open. An entry has one timer.
 * Once the watermark is a gap past its last record, it joins the next pane's entry or is emitted.
 */
final class SessionWindowOperator extends TimerOperator {
  /** The part of a session through one pane. Stored as two longs and the accumulator. */
  private record Part(long firstTimestamp, long lastTimestamp, Object accumulator) {}

  private final long gapMillis;
  private final PaneAssigner assigner;
  private final BinaryOperator<Object> mergeAccumulators;
  private final WindowFunction<Object, Object, Object> function;
  private final Codec<Object> codec;
  private final PaneTable table;
  private final KeyedEmitter functionContext;
  private ByteWriter buffer = new ByteWriter();
  private final ByteReader reader = new ByteReader();

  SessionWindowOperator(
      KeyedSetup setup,
      Windows.Session windows,
      Operation.AggregateWindows<Object, Object, Object> operation) {
    super(setup);
    gapMillis = windows.gapMillis();
    assigner = new PaneAssigner(gapMillis);
    mergeAccumulators = operation.aggregation().mergeAccumulators();
    function = operation.function();
    codec = setup.createValueCodec(0);
    table = PaneTable.openPanes(setup, "sessions", KeyedStore.NO_LIST, gapMillis);
    functionContext = setup.createEmitter(operation.states());
    long firedTime = timers.getRestoredWatermark();
    if (timers.getWatermark() < firedTime) {
      // After a reset, records can reach the entries that were emitted or merged and have no timer.
      table.removeEntries(
          firedTime,
          value ->
              Bytes.getLong(value.getArray(), value.getPosition() + Long.BYTES) + gapMillis
                  <= firedTime);
    }
  }

  @Override
  protected boolean prefetchRecordState(long timestamp, long[] keyHashes, int count) {
    return table.unpacked.prefetchEntries(
        assigner.findPane(limitTimestamp(timestamp)), keyHashes, count);
  }

  @Override
  protected boolean processRecord(StateKey key, ByteReader value) {
    long pane = assigner.findPane(limitTimestamp(current.timestamp));
    Part addition = readAddition(value);
    Part stored = readPart(pane, key);
    writePart(pane, key, stored == null ? addition : mergeParts(stored, addition));
    if (stored == null) {
      timers.registerTimer(key, getEnd(addition) - 1);
    }
    return !signals.isUrgent();
  }

  @Override
  public void prefetchTimerState(long timestamp, long[] keyHashes, int count) {
    long pane = findTimerPane(timestamp);
    table.unpacked.prefetchMemory(pane, keyHashes, count);
    table.unpacked.prefetchMemory(pane + gapMillis, keyHashes, count);
  }

  /** A timer is at the last millisecond of the gap that follows one of its entry's records. */
  @Override
  public void handleTimer(StateKey key, long timestamp) {
    long pane = findTimerPane(timestamp);
    Part part = requireNonNull(readPart(pane, key));
    long end = getEnd(part);
    if (end > timers.getWatermark()) {
      timers.registerTimer(key, end - 1);
      return;
    }
    Part next = readPart(pane + gapMillis, key);
    if (next != null && next.firstTimestamp() < end) {
      writePart(pane + gapMillis, key, mergeParts(part, next));
    } else {
      current.setDerived(end - 1, end - 1);
      functionContext.setKey(key);
      function.processWindow(
          new Window(part.firstTimestamp(), end), part.accumulator(), functionContext);
    }
  }

  /** Also removes the panes without timers. A pane's timers lie in that pane and the next. */
  @Override
  protected void updateOutputTime() {
    outputTime = timers.getMinDueTime();
    table.removePanesBelow(Times.subtractMillis(outputTime, Times.addMillis(gapMillis, gapMillis)));
  }

  /** A record that combines several has the first timestamp, and the last after its accumulator. */
  private Part readAddition(ByteReader value) {
    Object accumulator = codec.readValue(value);
    long timestamp = value.getRemaining() > 0 ? value.readLong() : current.timestamp;
    return new Part(
        Math.min(current.timestamp, Times.END - 1), limitTimestamp(timestamp), accumulator);
  }

  /** A session whose end would overflow ends at {@link Times#END}, with the input. */
  private long limitTimestamp(long timestamp) {
    return Math.min(timestamp, Times.END - gapMillis);
  }

  private long findTimerPane(long timestamp) {
    return assigner.findPane(timestamp + 1 - gapMillis);
  }

  private long getEnd(Part part) {
    return part.lastTimestamp() + gapMillis;
  }

  private Part mergeParts(Part left, Part right) {
    return new Part(
        Math.min(left.firstTimestamp(), right.firstTimestamp()),
        Math.max(left.lastTimestamp(), right.lastTimestamp()),
        AccumulatorMerger.mergeObjects(mergeAccumulators, left.accumulator(), right.accumulator()));
  }

  private @Nullable Part readPart(long pane, StateKey key) {
    buffer.setPosition(0);
    if (!table.getValue(pane, key, buffer)) {
      return null;
    }
    reader.wrapRange(buffer.getArray(), 0, buffer.getPosition());
    var part = new Part(reader.readLong(), reader.readLong(), codec.readValue(reader));
    buffer = ScratchBuffers.recycleBuffer(buffer);
    ScratchBuffers.releaseArray(reader);
    return part;
  }

  private void writePart(long pane, StateKey key, Part part) {
    buffer.setPosition(0);
    buffer.writeLong(part.firstTimestamp());
    buffer.writeLong(part.lastTimestamp());
    codec.writeValue(part.accumulator(), buffer);
    table.putValue(pane, key, buffer.getArray(), 0, buffer.getPosition());
    buffer = ScratchBuffers.recycleBuffer(buffer);
  }
}
