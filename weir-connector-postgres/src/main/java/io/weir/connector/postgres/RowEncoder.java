package io.weir.connector.postgres;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.SinkEncoder;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Encoder;
import io.weir.codec.Codecs;
import io.weir.codec.Utf8;
import io.weir.codec.json.Json;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** Encodes a record as a JSON object, its {@link StagedRow#typeTags} and a comma. */
final class RowEncoder<T extends Record> implements SinkEncoder<T> {
  private final Encoder<T> encoder;
  private final List<Method> keyAccessors;
  private final byte[] suffix;

  @SuppressWarnings("unchecked")
  RowEncoder(TableMapping mapping) {
    encoder = Json.createEncoder((Class<T>) mapping.type(), TableMapping.NAMING);
    suffix = (StagedRow.createTypeTags(mapping) + ",").getBytes(StandardCharsets.UTF_8);
    keyAccessors =
        mapping.keyColumns().stream()
            .map(
                column -> requireNonNull(mapping.getComponentsByColumn().get(column)).getAccessor())
            .toList();
    keyAccessors.forEach(accessor -> accessor.setAccessible(true));
  }

  @Override
  public int encodeRecord(T value, ByteWriter output) {
    int start = output.getPosition();
    encoder.encodeValue(value, output);
    checkCharacters(output.getArray(), start, output.getPosition());
    output.writeBytes(suffix, 0, suffix.length);
    return computeKeyHash(value);
  }

  /** Lists the key columns in order, with what decides the text of their values. */
  static String describeHash(TableMapping mapping) {
    return mapping.keyColumns().stream()
        .map(
            column ->
                column
                    + " "
                    + describeText(
                        requireNonNull(mapping.getComponentsByColumn().get(column))
                            .getGenericType()))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  /** An enum's constants are left out, since adding one moves no key. */
  private static String describeText(Type type) {
    if (!(type instanceof Class<?> raw)) {
      return type.getTypeName();
    }
    Class<?> boxed = MethodType.methodType(raw).wrap().returnType();
    if (boxed == Integer.class || boxed == Long.class) {
      return "integer";
    }
    return raw.isRecord()
        ? raw.getSimpleName() + Codecs.getSchema(raw)
        : raw.isEnum() ? "enum" : boxed.getSimpleName();
  }

  /**
   * Fails before the checkpoint, since a committed row that PostgreSQL refuses blocks its shard.
   * The JSON encoder escapes a surrogate only if it is unpaired.
   */
  private static void checkCharacters(byte[] json, int start, int end) {
    for (int index = start; index < end; index++) {
      if (json[index] == '\\' && json[++index] == 'u') {
        int character = HexFormat.fromHexDigits(Utf8.createLatin1String(json, index + 1, 4));
        if (character == 0 || Character.isSurrogate((char) character)) {
          throw new IllegalArgumentException(
              "a string contains the %s U+%04X, which PostgreSQL cannot store"
                  .formatted(character == 0 ? "character" : "unpaired surrogate", character));
        }
      }
    }
  }

  /** Hashes the text of the values, which unlike an enum's hash code is equal in all processes. */
  private int computeKeyHash(T value) {
    int hash = 0;
    try {
      for (Method accessor : keyAccessors) {
        hash = 31 * hash + String.valueOf(accessor.invoke(value)).hashCode();
      }
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot get a key column's value", exception);
    }
    return hash * 0x9E3779B9 >>> 8;
  }
}
