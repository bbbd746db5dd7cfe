package io.weir.codec;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The binary forms of scalars. Numbers have a fixed width. A string is its Latin-1 bytes or, if it
 * needs them, its UTF-16 units.
 */
@SuppressWarnings("UnusedMethod") // Found by name.
final class Scalars {
  static final Set<String> PRIMITIVE_NAMES =
      Set.of("boolean", "byte", "short", "char", "int", "long", "float", "double");

  private static final Map<Class<?>, String> REFERENCE_KINDS =
      Map.ofEntries(
          Map.entry(String.class, "string"),
          Map.entry(byte[].class, "bytes"),
          Map.entry(int[].class, "ints"),
          Map.entry(long[].class, "longs"),
          Map.entry(double[].class, "doubles"),
          Map.entry(Instant.class, "instant"),
          Map.entry(LocalDate.class, "date"),
          Map.entry(Duration.class, "duration"),
          Map.entry(UUID.class, "uuid"),
          Map.entry(BigDecimal.class, "decimal"));

  private Scalars() {}

  /**
   * Returns the schema kind of {@code type}, in upper case for a box, or null if it is not a
   * scalar.
   */
  static @Nullable String findKind(Class<?> type) {
    String unboxedName = MethodType.methodType(type).unwrap().returnType().getName();
    if (!PRIMITIVE_NAMES.contains(unboxedName)) {
      return REFERENCE_KINDS.get(type);
    }
    return type.isPrimitive() ? unboxedName : unboxedName.toUpperCase(Locale.ROOT);
  }

  /** Reads a count of elements, each of which occupies at least {@code elementBytes}. */
  static int readCount(ByteReader input, int elementBytes) {
    int count = input.readVarInt();
    if (count < 0 || count > input.getRemaining() / elementBytes) {
      throw new IndexOutOfBoundsException(
          "elementCount=" + count + " does not fit in remainingBytes=" + input.getRemaining());
    }
    return count;
  }

  /**
   * Returns the method for {@code verb}, "read" or "write", and a lower-case scalar {@code kind}.
   */
  static MethodHandle findMethod(String verb, String kind) {
    return Handles.findMethod(
        MethodHandles.lookup(),
        kind.equals("string") ? StringForm.class : Scalars.class,
        verb + Character.toUpperCase(kind.charAt(0)) + kind.substring(1));
  }

  static void writeBoolean(boolean value, ByteWriter output) {
    output.writeByte(value ? 1 : 0);
  }

  static boolean readBoolean(ByteReader input) {
    return input.readByte() != 0;
  }

  private static void writeByte(byte value, ByteWriter output) {
    output.writeByte(value);
  }

  private static byte readByte(ByteReader input) {
    return input.readByte();
  }

  private static void writeShort(short value, ByteWriter output) {
    output.writeByte(value);
    output.writeByte(value >> Byte.SIZE);
  }

  private static short readShort(ByteReader input) {
    return Bytes.getShort(input.getArray(), input.skipBytes(Short.BYTES));
  }

  private static void writeChar(char value, ByteWriter output) {
    writeShort((short) value, output);
  }

  private static char readChar(ByteReader input) {
    return (char) readShort(input);
  }

  private static void writeFloat(float value, ByteWriter output) {
    output.writeInt(Float.floatToIntBits(value));
  }

  private static float readFloat(ByteReader input) {
    return Float.intBitsToFloat(input.readInt());
  }

  private static void writeInt(int value, ByteWriter output) {
    output.writeInt(value);
  }

  private static int readInt(ByteReader input) {
    return input.readInt();
  }

  private static void writeLong(long value, ByteWriter output) {
    output.writeLong(value);
  }

  private static long readLong(ByteReader input) {
    return input.readLong();
  }

  private static void writeDouble(double value, ByteWriter output) {
    output.writeLong(Double.doubleToLongBits(value));
  }

  private static double readDouble(ByteReader input) {
    return Double.longBitsToDouble(input.readLong());
  }

  private static void writeInts(int[] value, ByteWriter output) {
    output.writeVarInt(value.length);
    for (int element : value) {
      writeInt(element, output);
    }
  }

  private static int[] readInts(ByteReader input) {
    var value = new int[readCount(input, Integer.BYTES)];
    Arrays.setAll(value, _ -> readInt(input));
    return value;
  }

  private static void writeLongs(long[] value, ByteWriter output) {
    output.writeVarInt(value.length);
    for (long element : value) {
      writeLong(element, output);
    }
  }

  private static long[] readLongs(ByteReader input) {
    var value = new long[readCount(input, Long.BYTES)];
    Arrays.setAll(value, _ -> readLong(input));
    return value;
  }

  private static void writeDoubles(double[] value, ByteWriter output) {
    output.writeVarInt(value.length);
    for (double element : value) {
      writeDouble(element, output);
    }
  }

  private static double[] readDoubles(ByteReader input) {
    var value = new double[readCount(input, Double.BYTES)];
    Arrays.setAll(value, _ -> readDouble(input));
    return value;
  }

  private static void writeInstant(Instant value, ByteWriter output) {
    output.writeLong(value.getEpochSecond());
    output.writeInt(value.getNano());
  }

  private static Instant readInstant(ByteReader input) {
    return Instant.ofEpochSecond(input.readLong(), input.readInt());
  }

  private static void writeDate(LocalDate value, ByteWriter output) {
    output.writeLong(value.toEpochDay());
  }

  private static LocalDate readDate(ByteReader input) {
    return LocalDate.ofEpochDay(input.readLong());
  }

  private static void writeDuration(Duration value, ByteWriter output) {
    output.writeLong(value.getSeconds());
    output.writeInt(value.getNano());
  }

  private static Duration readDuration(ByteReader input) {
    return Duration.ofSeconds(input.readLong(), input.readInt());
  }

  private static void writeUuid(UUID value, ByteWriter output) {
    output.writeLong(value.getMostSignificantBits());
    output.writeLong(value.getLeastSignificantBits());
  }

  private static UUID readUuid(ByteReader input) {
    return new UUID(input.readLong(), input.readLong());
  }

  private static void writeDecimal(BigDecimal value, ByteWriter output) {
    writeBytes(value.unscaledValue().toByteArray(), output);
    output.writeInt(value.scale());
  }

  private static BigDecimal readDecimal(ByteReader input) {
    return new BigDecimal(new BigInteger(readBytes(input)), input.readInt());
  }

  private static void writeBytes(byte[] value, ByteWriter output) {
    output.writeVarInt(value.length);
    output.writeBytes(value);
  }

  private static byte[] readBytes(ByteReader input) {
    return input.readBytes(input.readVarInt());
  }
}
