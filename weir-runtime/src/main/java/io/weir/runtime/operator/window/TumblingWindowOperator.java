package io.weir.runtime.operator.window;

import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.function.WindowFunction;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.RecordEncoder;
import io.weir.runtime.operator.keyed.KeyedEmitter;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.KeyedStore;
import io.weir.state.StateKey;
import io.weir.state.StateTable;
import java.util.function.BinaryOperator;

/**
 * Merges accumulators into one namespace per window, and drains a closed window in slices between
 * which records and markers pass. It has no timer per key.
 */
public final class TumblingWindowOperator implements Operator {
  private static final int RECORDS_PER_CALL = 64;
  private static final int WINDOWS_PER_CALL = 128;

  private final CurrentRecord current;
  private final TaskSignals signals;
  private final long sizeMillis;
  private final long latenessMillis;
  private final BinaryOperator<Object> mergeAccumulators;
  private final WindowFunction<Object, Object, Object> function;
  private final Codec<Object> codec;
  private final StateTable table;
  private final KeyedEmitter functionContext;
  private final StatePrefetcher prefetcher;
  private final long[] hashes = new long[RECORDS_PER_CALL];
  private final StateKey polledKey = new StateKey();
  private final ByteWriter buffer = new ByteWriter();
  private final ByteReader reader = new ByteReader();
  private long watermark = Times.UNKNOWN;

  /** The start of the earliest window with records. */
  private long firstStart;

  /** The window of the last record, which spares most records a division. */
  private Window recentWindow = new Window(0, 0);

  @SuppressWarnings("unchecked")
  public TumblingWindowOperator(
      OperatorContext context,
      Node node,
      long latenessMillis,
      KeyedStore store,
      Emitter.Targets targets) {
    var operation = (Operation.AggregateWindows<Object, Object, Object>) node.operation();
    this.current = context.record();
    this.signals = context.signals();
    this.sizeMillis = ((Windows.Tumbling) operation.windows()).sizeMillis();
    this.latenessMillis = latenessMillis;
    this.mergeAccumulators = operation.aggregation().mergeAccumulators();
    this.function = operation.function();
    this.codec = RecordEncoder.createValueCodec(context.vertex(), node, 0);
    this.table = store.getTable("windows", KeyedStore.NO_LIST);
    this.functionContext = new KeyedEmitter(context, node, operation.states(), store, targets);
    this.prefetcher = new StatePrefetcher(context, sizeMillis, function, functionContext);
    this.firstStart = table.findNamespace(Long.MIN_VALUE);
  }

  /** Emits nothing, so it continues while the output is blocked. */
  @Override
  public void processRecords(int port, RecordCursor cursor) {
    int count = cursor.peekKeyHashes(hashes);
    if (!table.prefetchEntries(findWindowStart(cursor.peekTimestamp()), hashes, count)) {
      return;
    }
    for (int index = 0; index < count && cursor.advance(); index++) {
      mergeAccumulator(
          findWindowStart(current.timestamp), cursor.getKey(hashes[index]), cursor.getValue());
      if (signals.isUrgent()) {
        return;
      }
    }
  }

  @Override
  public void advanceTime(int port, long time) {
    watermark = Times.subtractMillis(time, latenessMillis);
    prefetcher.advanceWatermark(watermark, firstStart, getEnd(firstStart));
  }

  @Override
  public boolean runPendingWork() {
    if (firstStart == StateTable.NO_NAMESPACE || watermark < getEnd(firstStart)) {
      return false;
    }
    drainEntries(new Window(firstStart, getEnd(firstStart)));
    return true;
  }

  /** A method of its own, so that the JIT compiler's profile has none of the idle calls. */
  private void drainEntries(Window window) {
    int count = 0;
    do {
      if (!table.pollEntry(window.start(), polledKey, reader)) {
        firstStart = table.findNamespace(window.start());
        break;
      }
      current.setDerived(window.end() - 1, window.end() - 1);
      functionContext.setKey(polledKey);
      function.processWindow(window, codec.readValue(reader), functionContext);
    } while (++count < WINDOWS_PER_CALL && !signals.mustYield());
  }

  /**
   * A drain yields to records, unless it has fallen so far behind that the next window has closed
   * too.
   */
  @Override
  public boolean hasOnlyBackgroundWork() {
    return watermark < getEnd(getEnd(firstStart));
  }

  @Override
  public long getOutputTime() {
    return firstStart == StateTable.NO_NAMESPACE
        ? watermark
        : Math.min(watermark, getEnd(firstStart) - 1);
  }

  /** Everything is in keyed state, and the inputs repeat the watermark after a restore. */
  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {}

  private void mergeAccumulator(long start, StateKey key, ByteReader addition) {
    buffer.setPosition(0);
    if (table.getValue(start, key, buffer)) {
      Object merged = mergeAccumulators.apply(readBuffer(), codec.readValue(addition));
      buffer.setPosition(0);
      codec.writeValue(merged, buffer);
      table.putValue(start, key, buffer.getArray(), 0, buffer.getPosition());
    } else {
      table.putValue(
          start, key, addition.getArray(), addition.getPosition(), addition.getRemaining());
      firstStart = Math.min(firstStart, start);
    }
  }

  private Object readBuffer() {
    return codec.readValue(reader.wrapRange(buffer.getArray(), 0, buffer.getPosition()));
  }

  private long findWindowStart(long timestamp) {
    if (timestamp < recentWindow.start() || timestamp >= recentWindow.end()) {
      long start =
          Math.min(timestamp - Math.floorMod(timestamp, sizeMillis), StateTable.NO_NAMESPACE - 1);
      recentWindow = new Window(start, getEnd(start));
    }
    return recentWindow.start();
  }

  private long getEnd(long start) {
    return Times.addMillis(start, sizeMillis);
  }
}
