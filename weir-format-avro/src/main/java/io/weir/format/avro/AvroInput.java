package io.weir.format.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.Utf8;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import org.apache.avro.Schema;

/**
 * Reads Avro's binary encoding from a range of bytes. The methods for integers and strings pass no
 * reference to this object on, so that the JIT compiler can keep it in registers.
 */
final class AvroInput {
  private static final int MAX_DEPTH = 64;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final byte[] array;
  private final int end;
  private int position;

  AvroInput(byte[] array, int offset, int length) {
    this.array = array;
    position = offset;
    end = offset + length;
  }

  /** Adds the length that the registry's format omits if the whole schema is {@code bytes}. */
  static AvroInput ofRawBytes(byte[] array, int offset, int length) {
    var encoded = new ByteWriter(length + Long.BYTES);
    encoded.writeVarLong((long) length << 1);
    encoded.writeBytes(array, offset, length);
    return new AvroInput(encoded.getArray(), 0, encoded.getPosition());
  }

  /** Reads a zigzag varint. {@code path} names its field in an error. */
  long readLong(String path) throws MalformedRecordException {
    int start = position;
    long word = start <= array.length - Long.BYTES ? Bytes.getLong(array, start) : -1;
    long lastBytes = ~word & HIGH_BITS;
    long zigzag;
    if (lastBytes != 0) {
      // Joins the groups of 7 bits of up to 8 bytes, without a branch for the length.
      long bits = word & (lastBytes ^ (lastBytes - 1));
      bits = (bits & 0x007F007F007F007FL) | (bits & 0x7F007F007F007F00L) >>> 1;
      bits = (bits & 0x00003FFF00003FFFL) | (bits & 0x3FFF00003FFF0000L) >>> 2;
      zigzag = (bits & 0x0FFFFFFFL) | (bits & 0x0FFFFFFF00000000L) >>> 4;
      position = start + (Long.numberOfTrailingZeros(lastBytes) >>> 3) + 1;
    } else {
      position = findVarintEnd(array, start, end, path);
      zigzag = parseVarint(array, start, position);
    }
    if (position > end) {
      throw createError(path, "the value ends inside it");
    }
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  long readBounded(String path, long minimum, long maximum) throws MalformedRecordException {
    long value = readLong(path);
    if (value < minimum || value > maximum) {
      throw createRangeError(path, "value", value, minimum, maximum);
    }
    return value;
  }

  String readString(String path, long minLength, long maxLength) throws MalformedRecordException {
    int start = position;
    int length;
    if (start < end && (array[start] & 0x81) == 0) {
      length = array[start] >> 1;
      position = start + 1;
    } else {
      length = (int) readBounded(path, 0, Integer.MAX_VALUE);
    }
    if (length < minLength || length > maxLength) {
      throw createRangeError(path, "utf8Length", length, minLength, maxLength);
    }
    start = skipBytes(path, length);
    return isAscii(array, start, length)
        ? Utf8.createLatin1String(array, start, length)
        : decodeUtf8(array, start, length, path);
  }

  /** Reads the bytes of a {@code fixed}, or those of another type after their length. */
  byte[] readBytes(String path, Schema schema) throws MalformedRecordException {
    int length = readLength(path, schema);
    int start = skipBytes(path, length);
    return Arrays.copyOfRange(array, start, start + length);
  }

  boolean readBoolean(String path) throws MalformedRecordException {
    int value = array[skipBytes(path, 1)];
    if (value != 0 && value != 1) {
      throw createRangeError(path, "boolean", value, 0, 1);
    }
    return value == 1;
  }

  float readFloat(String path) throws MalformedRecordException {
    return Float.intBitsToFloat(Bytes.getInt(array, skipBytes(path, Float.BYTES)));
  }

  double readDouble(String path) throws MalformedRecordException {
    return Double.longBitsToDouble(Bytes.getLong(array, skipBytes(path, Double.BYTES)));
  }

  /** Reads the index of a union's branch or an enum's symbol. */
  int readIndex(String path, int count) throws MalformedRecordException {
    return (int) readBounded(path, 0, count - 1);
  }

  /**
   * Reads the element count of the next block of an array or map, which is 0 at its end. It may not
   * exceed the remaining bytes, so that a short value takes a short time.
   */
  int readBlockCount(String path) throws MalformedRecordException {
    long count = readBounded(path, position - end, end - position);
    if (count < 0) {
      var _ = readLong(path); // The block's size in bytes.
    }
    return (int) Math.abs(count);
  }

  /** The depth is limited, since {@code schema} can be recursive. */
  void skipValue(String path, Schema schema, int depth) throws MalformedRecordException {
    if (depth > MAX_DEPTH) {
      throw createError(path, "nesting exceeds depth=" + MAX_DEPTH);
    }
    switch (schema.getType()) {
      case NULL -> {}
      case BOOLEAN -> skipBytes(path, 1);
      case INT, LONG, ENUM -> readLong(path);
      case FLOAT -> skipBytes(path, Float.BYTES);
      case DOUBLE -> skipBytes(path, Double.BYTES);
      case STRING, BYTES, FIXED -> skipBytes(path, readLength(path, schema));
      case UNION ->
          skipValue(path, schema.getTypes().get(readIndex(path, schema.getTypes().size())), depth);
      case RECORD -> {
        for (Schema.Field field : schema.getFields()) {
          skipValue(path, field.schema(), depth + 1);
        }
      }
      case ARRAY, MAP -> skipElements(path, schema, depth + 1);
    }
  }

  void checkEnd() throws MalformedRecordException {
    if (position < end) {
      throw createEndError(end - position);
    }
  }

  static MalformedRecordException createError(String path, String message) {
    return new MalformedRecordException("field " + path + ": " + message);
  }

  private void skipElements(String path, Schema schema, int depth) throws MalformedRecordException {
    boolean isMap = schema.getType() == Schema.Type.MAP;
    for (int count = readBlockCount(path); count > 0; count = readBlockCount(path)) {
      for (; count > 0; count--) {
        if (isMap) {
          skipBytes(path, readLength(path, schema));
        }
        skipValue(path, isMap ? schema.getValueType() : schema.getElementType(), depth);
      }
    }
  }

  private int readLength(String path, Schema schema) throws MalformedRecordException {
    return schema.getType() == Schema.Type.FIXED
        ? schema.getFixedSize()
        : (int) readBounded(path, 0, Integer.MAX_VALUE);
  }

  /** Returns the position of the skipped bytes. */
  private int skipBytes(String path, int length) throws MalformedRecordException {
    int start = position;
    if (length > end - start) {
      throw createError(path, "the value ends inside it");
    }
    position = start + length;
    return start;
  }

  private static int findVarintEnd(byte[] array, int start, int end, String path)
      throws MalformedRecordException {
    int index = start;
    while (index < end && index < start + 9 && array[index] < 0) {
      index++;
    }
    if (index == end) {
      throw createError(path, "the value ends inside it");
    }
    if (index == start + 9 && (array[index] & 0xFE) != 0) {
      throw createError(path, "an integer exceeds 64 bits");
    }
    return index + 1;
  }

  private static long parseVarint(byte[] array, int start, int end) {
    long value = 0;
    for (int index = end - 1; index >= start; index--) {
      value = value << 7 | (array[index] & 0x7F);
    }
    return value;
  }

  /** Checks up to 16 bytes without a loop. */
  private static boolean isAscii(byte[] array, int start, int length) {
    if (length == 0 || length > 2 * Long.BYTES || start > array.length - Long.BYTES) {
      return isLongTextAscii(array, start, length);
    }
    long first = Bytes.getLong(array, start);
    long bits =
        length <= Long.BYTES
            ? first << (Long.SIZE - Byte.SIZE * length)
            : first | Bytes.getLong(array, start + length - Long.BYTES);
    return (bits & HIGH_BITS) == 0;
  }

  private static boolean isLongTextAscii(byte[] array, int start, int length) {
    int bits = 0;
    for (int index = start; index < start + length; index++) {
      bits |= array[index];
    }
    return bits >= 0;
  }

  private static String decodeUtf8(byte[] array, int start, int length, String path)
      throws MalformedRecordException {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(array, start, length)).toString();
    } catch (CharacterCodingException _) {
      throw createError(path, "invalid UTF-8");
    }
  }

  private static MalformedRecordException createEndError(int byteCount) {
    return new MalformedRecordException("byteCount=" + byteCount + " follows the last field");
  }

  private static MalformedRecordException createRangeError(
      String path, String name, long value, long minimum, long maximum) {
    return createError(path, name + "=" + value + " is not from " + minimum + " to " + maximum);
  }
}
