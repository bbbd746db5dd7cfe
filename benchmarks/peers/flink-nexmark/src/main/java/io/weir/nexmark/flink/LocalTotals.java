package io.weir.nexmark.flink;

import java.io.Serializable;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/** Counts and sums the records of one key and pane in a direct-mapped cache of primitives. */
final class LocalTotals<T> extends LocalAggregator<T, Totals> {
  private static final long serialVersionUID = 1;
  private static final int SLOT_COUNT = 2048;

  interface Field<T> extends ToLongFunction<T>, Serializable {}

  private static final class Slot {
    long key;
    long count;
    long sum;
    long paneStart;
    long firstTimestamp;
    long lastTimestamp;
  }

  private final Field<T> keyField;
  private final Field<T> sumField;
  private transient Slot[] slots;

  LocalTotals(long paneMillis, Field<T> keyField, Field<T> sumField) {
    super(paneMillis);
    this.keyField = keyField;
    this.sumField = sumField;
  }

  @Override
  public void open() {
    slots = new Slot[SLOT_COUNT];
    Arrays.setAll(slots, index -> new Slot());
  }

  @Override
  void addRecord(T record, long timestamp, long paneStart) {
    long key = keyField.applyAsLong(record);
    Slot slot = slots[(int) key & (SLOT_COUNT - 1)];
    if (slot.count == 0 || slot.key != key || slot.paneStart != paneStart) {
      flushSlot(slot);
      slot.key = key;
      slot.paneStart = paneStart;
      slot.firstTimestamp = timestamp;
      slot.lastTimestamp = timestamp;
    }
    slot.count++;
    slot.sum += sumField.applyAsLong(record);
    slot.firstTimestamp = Math.min(slot.firstTimestamp, timestamp);
    slot.lastTimestamp = Math.max(slot.lastTimestamp, timestamp);
  }

  @Override
  void flushAggregates() {
    for (Slot slot : slots) {
      flushSlot(slot);
    }
  }

  private void flushSlot(Slot slot) {
    if (slot.count > 0) {
      emitAggregate(
          new Totals(slot.key, slot.count, slot.sum, slot.lastTimestamp), slot.firstTimestamp);
      slot.count = 0;
      slot.sum = 0;
    }
  }
}
