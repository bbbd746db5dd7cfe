package io.weir.runtime.record;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What can still appear at some point of the graph: the lowest offset of each input partition, and
 * optionally the lowest stamp.
 */
public final class Frontier {
  private static final int ENCODED_ENTRY_BYTES = Integer.BYTES + Long.BYTES;

  private final OffsetTable offsets;
  private @Nullable Stamp stamp;
  private @Nullable ClockMark clockMark;

  /** Receives the entries of a frontier. */
  @FunctionalInterface
  public interface EntryConsumer {
    void acceptEntry(int origin, long offset);
  }

  /** Tests the entries of a frontier. */
  @FunctionalInterface
  public interface EntryPredicate {
    boolean testEntry(int origin, long offset);
  }

  public Frontier() {
    this(0);
  }

  private Frontier(int capacity) {
    offsets = new OffsetTable(capacity);
  }

  /**
   * Reads the offsets, the clock mark and the stamp, all optional, until the end of {@code input}.
   */
  public static Frontier readFrom(ByteReader input) {
    var frontier = new Frontier(input.getRemaining() / ENCODED_ENTRY_BYTES);
    while (input.getRemaining() > 0) {
      int origin = input.readInt();
      if (origin == Origins.NONE) {
        int end = input.getPosition() + input.getRemaining();
        frontier.stamp = Stamp.readBefore(input.getArray(), end);
        int markEnd = end - Stamp.getLengthBefore(input.getArray(), end);
        if (markEnd > input.getPosition()) {
          frontier.clockMark =
              new ClockMark(input.readLong(), Stamp.readBefore(input.getArray(), markEnd));
        }
        break;
      }
      frontier.lowerOffset(origin, input.readLong());
    }
    return frontier;
  }

  public void writeOffsets(ByteWriter output) {
    forEachEntry(
        (origin, offset) -> {
          output.writeInt(origin);
          output.writeLong(offset);
        });
  }

  /** Must follow {@link #writeOffsets}. It includes the clock mark, if there is one. */
  public void writeStamp(ByteWriter output) {
    output.writeInt(Origins.NONE);
    if (clockMark != null) {
      output.writeLong(clockMark.epochMillis());
      clockMark.stamp().writeTo(output);
    }
    getStamp().writeTo(output);
  }

  /** Returns {@link Stamp#NONE} while a record without a regular stamp can appear. */
  public Stamp getStamp() {
    return stamp == null || stamp.isNone() ? Stamp.NONE : stamp;
  }

  public void setStamp(Stamp stamp) {
    this.stamp = stamp;
  }

  public @Nullable ClockMark getClockMark() {
    return clockMark;
  }

  public void setClockMark(@Nullable ClockMark clockMark) {
    this.clockMark = clockMark;
  }

  /** Returns true if there are no offsets. */
  public boolean isEmpty() {
    return getOffsetCount() == 0;
  }

  public int getOffsetCount() {
    return offsets.getEntryCount();
  }

  public long getOffset(int origin, long defaultOffset) {
    int index = offsets.findIndex(origin);
    return index < 0 ? defaultOffset : offsets.getOffset(index);
  }

  /** Sets the entry of {@code origin} unless it is already lower. */
  public void lowerOffset(int origin, long offset) {
    if (origin != Origins.NONE && offset < getOffset(origin, Long.MAX_VALUE)) {
      offsets.putOffset(origin, offset);
    }
  }

  /** Lowers the entries that this frontier has to those of {@code limits}. */
  public void limitTo(Frontier limits) {
    if (stamp != null) {
      lowerStamp(limits.stamp);
    }
    limits.forEachEntry(
        (origin, offset) -> {
          if (offsets.findIndex(origin) >= 0) {
            lowerOffset(origin, offset);
          }
        });
  }

  /** Sets each entry of {@code other} unless it is already lower. */
  public void lowerTo(Frontier other) {
    other.forEachEntry(this::lowerOffset);
    lowerStamp(other.stamp);
  }

  /** Lowers the entries to the offsets and stamps of the records in a range of {@code array}. */
  public void lowerToRecords(byte[] array, int position, int end) {
    for (int start = position; start < end; start += Records.getLength(array, start)) {
      lowerOffset(Records.getOrigin(array, start), Records.getOffset(array, start));
      lowerStamp(Records.getStamp(array, start));
    }
  }

  public boolean anyEntryMatches(EntryPredicate predicate) {
    for (int index = 0; index < getOffsetCount(); index++) {
      if (predicate.testEntry(offsets.getOrigin(index), offsets.getOffset(index))) {
        return true;
      }
    }
    return false;
  }

  public void forEachEntry(EntryConsumer consumer) {
    for (int index = 0; index < getOffsetCount(); index++) {
      consumer.acceptEntry(offsets.getOrigin(index), offsets.getOffset(index));
    }
  }

  private void lowerStamp(@Nullable Stamp limit) {
    if (stamp == null || (limit != null && !stamp.isNone() && limit.isBefore(stamp))) {
      stamp = limit;
    }
  }
}
