package io.weir.codec.json;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.io.Encoder;
import io.weir.codec.Handles;
import io.weir.codec.RecordType;
import io.weir.codec.Utf8;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Derives JSON encoders from types. */
@SuppressWarnings("UnusedMethod") // Found by name.
final class JsonWriters {
  /** A sign and 19 digits. */
  static final int MAX_INTEGER_BYTES = 20;

  private static final MethodType WRITER =
      MethodType.methodType(void.class, Object.class, ByteWriter.class);

  /** The smallest number whose digits do not fit in one word. */
  private static final long WORD_LIMIT = 100_000_000;

  private static final int NULL_WORD = 'n' | 'u' << 8 | 'l' << 16 | 'l' << 24;

  private JsonWriters() {}

  static Encoder<Object> createEncoder(Type type, JsonNaming naming) {
    BiFunction<Object, ByteWriter, Object> writer =
        Handles.compileHandle(createWriter(type, naming));
    return (value, output) -> {
      var _ = writer.apply(value, output);
    };
  }

  /** Returns {@code text} as a JSON string. */
  static String quoteText(String text) {
    return "\"" + escapeText(text) + "\"";
  }

  /** Returns a handle of (value, ByteWriter). */
  static MethodHandle createWriter(Type type, JsonNaming naming) {
    Class<?> raw =
        (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
    MethodHandle writer =
        switch (ValueKind.classifyType(type)) {
          case INTEGER -> findMethod("writeInteger");
          case DOUBLE -> findMethod("writeDouble");
          case BOOLEAN, DECIMAL -> findMethod("writeToken");
          case STRING -> findMethod("writeString");
          case INSTANT, DATE -> findMethod("writeTime");
          case ENUM ->
              findMethod("writeEnum")
                  .bindTo(naming.mapConstants(raw).keySet().toArray(String[]::new));
          case LIST ->
              findMethod("writeList")
                  .bindTo(
                      createEncoder(
                          ((ParameterizedType) type).getActualTypeArguments()[0], naming));
          case MAP ->
              findMethod("writeMap")
                  .bindTo(
                      createEncoder(
                          ((ParameterizedType) type).getActualTypeArguments()[1], naming));
          case RECORD ->
              Handles.findMethod(MethodHandles.lookup(), Encoder.class, "encodeValue")
                  .bindTo(RecordEncoderCompiler.compileEncoder(RecordType.of(raw), naming));
        };
    writer = writer.asType(WRITER.changeParameterType(0, raw));
    return raw.isPrimitive()
        ? writer
        : MethodHandles.guardWithTest(
                findMethod("isNull"),
                MethodHandles.dropArguments(findMethod("writeNull"), 0, Object.class),
                writer.asType(WRITER))
            .asType(writer.type());
  }

  private static MethodHandle findMethod(String name) {
    return Handles.findMethod(MethodHandles.lookup(), JsonWriters.class, name);
  }

  private static boolean isNull(@Nullable Object value) {
    return value == null;
  }

  private static void writeToken(Object value, ByteWriter output) {
    Utf8.writeText(value.toString(), output);
  }

  private static void writeDouble(double value, ByteWriter output) {
    if (!Double.isFinite(value)) {
      throw new IllegalArgumentException("value=" + value + " has no JSON form");
    }
    writeToken(value, output);
  }

  private static void writeTime(Object value, ByteWriter output) {
    writeString(value.toString(), output);
  }

  private static void writeNull(ByteWriter output) {
    output.writeInt(NULL_WORD);
  }

  private static void writeInteger(long value, ByteWriter output) {
    output.setPosition(
        putInteger(output.reserveBytes(MAX_INTEGER_BYTES), output.getPosition(), value));
  }

  /** Returns the position after {@code value}. It may change {@link #MAX_INTEGER_BYTES}. */
  static int putInteger(byte[] array, int position, long value) {
    long magnitude = Math.abs(value);
    if (magnitude < 0 || magnitude >= WORD_LIMIT) {
      return putLongInteger(array, position, value);
    }
    // The digits overwrite the sign unless value is negative.
    array[position] = '-';
    int start = position + (int) (value >>> 63);
    long digits = Words.splitDigits(magnitude);
    int leadingZeroCount = Long.numberOfTrailingZeros(digits | (1L << 56)) >>> 3;
    Bytes.putLong(array, start, (digits + Words.ZEROS) >>> (Byte.SIZE * leadingZeroCount));
    return start + Long.BYTES - leadingZeroCount;
  }

  private static int putLongInteger(byte[] array, int position, long value) {
    int start = putInteger(array, position, value / WORD_LIMIT);
    Bytes.putLong(array, start, Words.splitDigits(Math.abs(value % WORD_LIMIT)) + Words.ZEROS);
    return start + Long.BYTES;
  }

  private static void writeString(String value, ByteWriter output) {
    output.writeByte('"');
    int start = output.getPosition();
    if (Utf8.writeLowBytes(value, output) > 0x7F
        || Words.skipPlainBytes(output.getArray(), start, output.getPosition())
            < output.getPosition()) {
      output.setPosition(start);
      Utf8.writeText(
          value.chars().anyMatch(JsonWriters::needsEscape) ? escapeText(value) : value, output);
    }
    output.writeByte('"');
  }

  private static boolean needsEscape(int character) {
    return character < ' '
        || character == '"'
        || character == '\\'
        || (character >= Character.MIN_SURROGATE && character <= Character.MAX_SURROGATE);
  }

  private static String escapeText(String text) {
    var escaped = new StringBuilder();
    text.codePoints()
        .forEach(
            point ->
                escaped.append(
                    point == '"' || point == '\\'
                        ? "\\" + (char) point
                        : needsEscape(point)
                            ? "\\u%04x".formatted(point)
                            : Character.toString(point)));
    return escaped.toString();
  }

  @SuppressWarnings("EnumOrdinal")
  private static void writeEnum(String[] names, Enum<?> value, ByteWriter output) {
    writeString(names[value.ordinal()], output);
  }

  private static void writeMap(
      Encoder<Object> valueEncoder, Map<String, ?> entries, ByteWriter output) {
    output.writeByte('{');
    int start = output.getPosition();
    entries.forEach(
        (key, value) -> {
          if (output.getPosition() > start) {
            output.writeByte(',');
          }
          writeString(key, output);
          output.writeByte(':');
          valueEncoder.encodeValue(value, output);
        });
    output.writeByte('}');
  }

  private static void writeList(
      Encoder<Object> elementEncoder, List<?> elements, ByteWriter output) {
    output.writeByte('[');
    int start = output.getPosition();
    for (Object element : elements) {
      if (output.getPosition() > start) {
        output.writeByte(',');
      }
      elementEncoder.encodeValue(element, output);
    }
    output.writeByte(']');
  }
}
