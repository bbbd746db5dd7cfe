package io.weir.runtime.operator.window;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.protocol.format.FormatVersion;
import io.weir.runtime.operator.keyed.DerivedKey;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.record.Times;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.file.StoredKey;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import java.util.Arrays;

/**
 * Keeps the entries of a hot key small, on one port of a window join. Beyond a size, the key's
 * records of a pane go to separate lists, and its own list gets a reference to each of those.
 */
final class RecordSegments {
  /** The timestamp of a reference, whose value is the segment's pane and id. */
  static final long REFERENCE = Times.UNKNOWN;

  private static final int SEGMENT_BYTES = 128 * 1024;
  private static final int SLOT_COUNT = 256;

  /** The length of a reference of format 4. Later ones have one more byte, their format version. */
  private static final int UNORDERED_REFERENCE_BYTES = 3 * Long.BYTES + Integer.BYTES;

  /** The key and pane with the most bytes among those that share a slot. */
  private static final class Slot {
    long tag;
    long surplusBytes;
    long segmentBytes;

    /** 0 until the key has a segment. */
    long segmentNumber;

    /** The key that has the segment. Another one can have the same tag. */
    StateKey key = new StateKey();

    long pane;
    boolean isOrdered;
  }

  private final RecordLists lists;
  private final StateTable table;
  private final int attempt;
  private final long startMillis;
  private final Slot[] slots = new Slot[SLOT_COUNT];
  private final DerivedKey segmentKey = new DerivedKey();
  private final ByteWriter reference = new ByteWriter();
  private ByteWriter buffer = new ByteWriter();
  private final ByteReader reader = new ByteReader();
  private long segmentCount;

  RecordSegments(KeyedSetup setup, int port, RecordLists lists) {
    this.lists = lists;
    table = setup.store().getTable("record-segments-" + port, Integer.MAX_VALUE);
    attempt = setup.context().deployment().attempt();
    startMillis = setup.context().scheduler().getEpochMillis();
    Arrays.setAll(slots, _ -> new Slot());
  }

  /**
   * Returns true if each element of the segment starts with the length of its encoded value, so
   * that the position after that value can be compared without decoding.
   */
  static boolean isOrdered(byte[] referenceValue) {
    return referenceValue.length > UNORDERED_REFERENCE_BYTES;
  }

  /** {@code value} has the record's position after its first {@code valueLength} bytes. */
  void appendRecord(long pane, StateKey key, long timestamp, ByteReader value, int valueLength) {
    long tag = key.hash + 0x9E3779B97F4A7C15L * pane;
    Slot slot = slots[Long.hashCode(tag) & (SLOT_COUNT - 1)];
    int length = Long.BYTES + value.getRemaining();
    slot.surplusBytes += slot.tag == tag ? length : -length;
    if (slot.surplusBytes < 0) {
      slot.tag = tag;
      slot.surplusBytes = length;
      slot.segmentBytes = 0;
      slot.segmentNumber = 0;
    }
    if (slot.tag != tag
        || (slot.segmentNumber != 0
            && (slot.pane != pane || Entry.compareKeys(slot.key, key) != 0))) {
      lists.appendRecord(pane, key, timestamp, value);
      return;
    }
    if (slot.segmentBytes >= SEGMENT_BYTES) {
      // A key that has cooled down must not keep the slot for long.
      slot.surplusBytes = Math.min(slot.surplusBytes, SEGMENT_BYTES);
      slot.segmentBytes = 0;
      slot.segmentNumber = ++segmentCount;
      slot.key = StoredKey.copyKey(key).toStateKey();
      slot.pane = pane;
      slot.isOrdered = FormatVersion.isActive(5);
      writeReference(slot);
      lists.appendRecord(
          pane, key, REFERENCE, reader.wrapRange(reference.getArray(), 0, reference.getPosition()));
    }
    slot.segmentBytes += length;
    if (slot.segmentNumber == 0) {
      lists.appendRecord(pane, key, timestamp, value);
    } else {
      writeReference(slot);
      segmentKey.startKey(key).writeBytes(reference.getArray(), 0, reference.getPosition());
      buffer.setPosition(0);
      if (slot.isOrdered) {
        buffer.writeVarInt(valueLength);
      }
      buffer.writeBytes(value.getArray(), value.getPosition(), value.getRemaining());
      reader.wrapRange(buffer.getArray(), 0, buffer.getPosition());
      lists.appendRecord(table, pane, segmentKey.finishKey(), timestamp, reader);
      buffer = ScratchBuffers.recycleBuffer(buffer);
      ScratchBuffers.releaseArray(reader);
    }
  }

  /** Returns the list that a reference of {@code key} names, valid until the next call. */
  ByteReader readSegment(StateKey key, byte[] referenceValue) {
    segmentKey.startKey(key).writeBytes(referenceValue);
    buffer.setPosition(0);
    table.getValue(Bytes.getLong(referenceValue, 0), segmentKey.finishKey(), buffer);
    ByteReader list = new ByteReader().wrapRange(buffer.getArray(), 0, buffer.getPosition());
    buffer = ScratchBuffers.recycleBuffer(buffer);
    return list;
  }

  void removePanesBelow(long limit) {
    table.removeNamespacesBelow(limit);
  }

  /** An attempt's number can repeat in another region, so the id also has the task's start. */
  private void writeReference(Slot slot) {
    reference.setPosition(0);
    reference.writeLong(slot.pane);
    reference.writeInt(attempt);
    reference.writeLong(startMillis);
    reference.writeLong(slot.segmentNumber);
    if (slot.isOrdered) {
      reference.writeByte(5);
    }
  }
}
