package io.weir.runtime.operator.window;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.ResultPath;

/**
 * Orders the records of one timestamp in a window's list. It follows the stored value from format
 * version 5 on. Records without an origin come last.
 *
 * <pre>int origin, long offset, optional result path</pre>
 */
record InputPosition(int origin, long offset, ResultPath path)
    implements Comparable<InputPosition> {
  /** That of a record which was stored without one. It precedes all others. */
  private static final InputPosition UNKNOWN =
      new InputPosition(0, Long.MIN_VALUE, ResultPath.EMPTY);

  /** Appends the position of the record at the index {@code start}. */
  static void writePosition(byte[] array, int start, ByteWriter output) {
    output.writeInt(Records.getOrigin(array, start));
    output.writeLong(Records.getInputOffset(array, start));
    ResultPath path = Records.getResultPath(array, start);
    if (!path.isEmpty()) {
      path.writeTo(output);
    }
  }

  /** Reads the bytes that remain after a stored value. */
  static InputPosition readFrom(ByteReader input) {
    if (input.getRemaining() == 0) {
      return UNKNOWN;
    }
    return new InputPosition(
        input.readInt(),
        input.readLong(),
        input.getRemaining() > 0 ? ResultPath.readFrom(input) : ResultPath.EMPTY);
  }

  @Override
  public int compareTo(InputPosition other) {
    if (origin != other.origin) {
      return Integer.compareUnsigned(origin, other.origin);
    }
    return offset != other.offset ? Long.compare(offset, other.offset) : path.compareTo(other.path);
  }
}
