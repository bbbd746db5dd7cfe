package io.weir.codec;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of a string: a varint header and the characters. The header is 0 for null, {@code
 * 2 * length + 1} for Latin-1, and {@code 2 * length + 2} for UTF-16.
 */
public final class StringForm {
  private static final int MAX_ONE_BYTE_HEADER_LENGTH = 63;

  private StringForm() {}

  /**
   * Returns the bytes that follow a header of one byte, or null if they are not available without
   * encoding. The array is the string's own, and must not be modified.
   */
  public static byte @Nullable [] getShortBytes(@Nullable String value) {
    byte[] latin1 = value == null ? null : Utf8.getLatin1Bytes(value);
    return latin1 == null || latin1.length > MAX_ONE_BYTE_HEADER_LENGTH ? null : latin1;
  }

  /** Returns the header of a result of {@link #getShortBytes}. */
  public static byte createShortHeader(byte[] latin1) {
    return (byte) (2 * latin1.length + 1);
  }

  static void writeString(@Nullable String value, ByteWriter output) {
    byte[] latin1 = getShortBytes(value);
    if (latin1 == null) {
      writeAnyString(value, output);
      return;
    }
    byte[] array = output.reserveBytes(1 + latin1.length);
    int position = output.getPosition();
    output.setPosition(position + 1 + latin1.length);
    array[position] = createShortHeader(latin1);
    var _ = Utf8.copyBytes(latin1, array, position + 1);
  }

  static @Nullable String readString(ByteReader input) {
    int header = input.readVarInt();
    if ((header & 1) == 1) {
      return Utf8.createLatin1String(input.getArray(), input.skipBytes(header >>> 1), header >>> 1);
    }
    return header == 0
        ? null
        : ByteBuffer.wrap(input.getArray(), input.skipBytes(header - 2), header - 2)
            .asCharBuffer()
            .toString();
  }

  /** Returns true only if {@code value} is stored at {@code start}, as Latin-1 after one byte. */
  static boolean matchesShortString(byte[] array, int start, @Nullable String value) {
    byte[] latin1 = getShortBytes(value);
    return latin1 != null
        && array[start] == createShortHeader(latin1)
        && Bytes.equalRanges(latin1, 0, array, start + 1, latin1.length);
  }

  /** Returns the end of a string that {@link #matchesShortString} has accepted. */
  static int skipShortString(int start, String value) {
    return start + 1 + value.length();
  }

  /** Returns the string at both positions, or null unless it is the same short one. */
  static @Nullable String readCommonString(
      ValueView left, int leftStart, byte[] right, int rightStart) {
    byte header = right[rightStart];
    return header > 0
            && (header & 1) == 1
            && left.containsRange(leftStart, right, rightStart, 1 + (header >>> 1))
        ? Utf8.createLatin1String(right, rightStart + 1, header >>> 1)
        : null;
  }

  private static void writeAnyString(@Nullable String value, ByteWriter output) {
    if (value == null) {
      output.writeByte(0);
      return;
    }
    int start = output.getPosition();
    output.writeVarInt(2 * value.length() + 1);
    if (Utf8.writeLowBytes(value, output) > 0xFF) {
      output.setPosition(start);
      output.writeVarInt(2 * value.length() + 2);
      int byteCount = 2 * value.length();
      ByteBuffer.wrap(output.reserveBytes(byteCount), output.getPosition(), byteCount)
          .asCharBuffer()
          .put(value);
      output.setPosition(output.getPosition() + byteCount);
    }
  }
}
