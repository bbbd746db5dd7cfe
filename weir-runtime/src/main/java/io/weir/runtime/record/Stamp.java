package io.weir.runtime.record;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import java.util.Arrays;

/**
 * A logical timestamp: a record's position in a total order that agrees with the offsets of each
 * input partition, and with the order in which each stateful task emits. Stamps compare
 * lexicographically. See journal/update-order.md.
 *
 * <pre>
 * long round, long tick, long[] indexes, unsigned short indexCount
 * </pre>
 */
public final class Stamp implements Comparable<Stamp> {
  private static final long[] NO_INDEXES = new long[0];

  /** The stamp of a record that was read before its job used stamps. It precedes all others. */
  public static final Stamp NONE = new Stamp(0, 0);

  /** Follows {@link #NONE} and the provisional stamps, and no other. */
  public static final Stamp MIN_REGULAR = new Stamp(1, Long.MIN_VALUE);

  private final long round;
  private final long tick;

  /** For each stateful operator on the record's path, its number among the results of one input. */
  private final long[] indexes;

  /** Creates the stamp of a record that precedes the marker of the checkpoint {@code round}. */
  public Stamp(long round, long tick) {
    this(round, tick, NO_INDEXES);
  }

  private Stamp(long round, long tick, long[] indexes) {
    this.round = round;
    this.tick = tick;
    this.indexes = indexes;
  }

  /** Returns a key for sorting by the three values, which is no position in the order of stamps. */
  public static Stamp createSortKey(long first, long second, long third) {
    return createSortKey(first, second, third, ResultPath.EMPTY);
  }

  /** Returns a sort key in which {@code path} breaks the ties of the three values. */
  public static Stamp createSortKey(long first, long second, long third, ResultPath path) {
    return new Stamp(first, second, path.prependElement(third));
  }

  /**
   * Returns a provisional stamp, which has the round of {@link #NONE}. It orders the records that
   * an update has left without a usable stamp, and their results, but no frontier.
   */
  public static Stamp createProvisional(long tick, long... indexes) {
    return new Stamp(0, tick, indexes);
  }

  /** Reads the stamp that ends at the index {@code end}. */
  public static Stamp readBefore(byte[] array, int end) {
    int start = end - getLengthBefore(array, end);
    int indexCount = getIndexCount(array, end);
    long[] indexes = indexCount == 0 ? NO_INDEXES : new long[indexCount];
    for (int level = 0; level < indexCount; level++) {
      indexes[level] = Bytes.getLong(array, start + (2 + level) * Long.BYTES);
    }
    return new Stamp(
        Bytes.getLong(array, start), Bytes.getLong(array, start + Long.BYTES), indexes);
  }

  /** Returns the byte count of the stamp that ends at the index {@code end}. */
  static int getLengthBefore(byte[] array, int end) {
    return (2 + getIndexCount(array, end)) * Long.BYTES + Short.BYTES;
  }

  public void writeTo(ByteWriter output) {
    output.writeLong(round);
    output.writeLong(tick);
    for (long index : indexes) {
      output.writeLong(index);
    }
    int position = output.getPosition();
    Bytes.putShort(output.reserveBytes(Short.BYTES), position, (short) indexes.length);
    output.setPosition(position + Short.BYTES);
  }

  public long getRound() {
    return round;
  }

  public long getTick() {
    return tick;
  }

  /** Returns true for {@link #NONE} and for a provisional stamp. */
  public boolean isNone() {
    return round == 0;
  }

  public boolean isProvisional() {
    return isNone() && isChild();
  }

  /** Returns true for the stamp of a stateful operator's result. */
  public boolean isChild() {
    return indexes.length > 0;
  }

  public boolean isBefore(Stamp other) {
    return compareTo(other) < 0;
  }

  /**
   * Returns the stamp of this record's first result in a stateful operator, which is number {@code
   * depth} on its longest input path. Shorter paths are padded, so that all results of a record
   * precede those of the next.
   */
  public Stamp createFirstChild(int depth) {
    long[] childIndexes = Arrays.copyOf(indexes, Math.max(depth, indexes.length + 1));
    childIndexes[childIndexes.length - 1] = 1;
    return new Stamp(round, tick, childIndexes);
  }

  /** Returns the stamp that follows a result of {@link #createFirstChild} or of this method. */
  public Stamp createNextSibling() {
    long[] siblingIndexes = indexes.clone();
    siblingIndexes[indexes.length - 1]++;
    return new Stamp(round, tick, siblingIndexes);
  }

  @Override
  public int compareTo(Stamp other) {
    if (round != other.round) {
      return Long.compare(round, other.round);
    }
    return tick != other.tick
        ? Long.compare(tick, other.tick)
        : Arrays.compare(indexes, other.indexes);
  }

  @Override
  public String toString() {
    return round + "." + tick + Arrays.toString(indexes);
  }

  private static int getIndexCount(byte[] array, int end) {
    return Short.toUnsignedInt(Bytes.getShort(array, end - Short.BYTES));
  }
}
