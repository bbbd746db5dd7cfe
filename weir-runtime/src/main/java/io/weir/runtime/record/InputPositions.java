package io.weir.runtime.record;

import io.weir.api.io.ByteWriter;

/**
 * Encodes a record's origin, offset and result path, so that the encodings compare as unsigned
 * bytes. Records without an origin come last. In a window's list, the encoding follows the stored
 * value from format version 5 on.
 *
 * <p>A number is one byte for its sign and length, and its significant bytes in big-endian order.
 */
public final class InputPositions {
  private InputPositions() {}

  /** Appends the position of the record at the index {@code start}. */
  public static void writePosition(byte[] array, int start, ByteWriter output) {
    writeNumber(Integer.toUnsignedLong(Records.getOrigin(array, start)), output);
    long offset = Records.getInputOffset(array, start);
    for (long number : Records.getResultPath(array, start).prependElement(offset)) {
      writeNumber(number, output);
    }
  }

  static void writeNumber(long number, ByteWriter output) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(number < 0 ? ~number : number);
    int byteCount = Math.ceilDiv(bitCount, Byte.SIZE);
    output.writeByte(number < 0 ? Long.BYTES - byteCount : Long.BYTES + 1 + byteCount);
    for (int index = byteCount - 1; index >= 0; index--) {
      output.writeByte((int) (number >> (index * Byte.SIZE)));
    }
  }
}
