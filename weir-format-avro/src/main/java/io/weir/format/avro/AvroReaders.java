package io.weir.format.avro;

import static java.util.Objects.requireNonNull;

import io.weir.codec.json.JsonNaming;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Resolves a writer's schema against a Java type, with Avro's promotions. */
final class AvroReaders {
  /** The time of arithmetic grows with the digits, of which this many bytes have about 1,000. */
  private static final int MAX_DECIMAL_BYTES = 416;

  private AvroReaders() {}

  /** Throws an IllegalArgumentException if no value of {@code schema} fits {@code type}. */
  static ValueReader createReader(Schema schema, JavaType type, JsonNaming naming) {
    ValueReader reader =
        switch (schema.getType()) {
          case UNION -> createUnionReader(schema, type, naming);
          case NULL -> type.nullable() ? _ -> null : null;
          case RECORD ->
              type.boxed().isRecord()
                  ? ReaderCompiler.compileReader(schema, type.boxed(), naming)
                  : null;
          case ARRAY -> type.boxed() == List.class ? createListReader(schema, type, naming) : null;
          case MAP -> type.boxed() == Map.class ? createMapReader(schema, type, naming) : null;
          case ENUM -> findEnumReader(schema, type, naming);
          case INT, LONG -> findIntegerReader(schema, type);
          case STRING, BYTES, FIXED -> findBytesReader(schema, type, naming);
          case BOOLEAN, FLOAT, DOUBLE -> findFixedWidthReader(schema, type);
        };
    if (reader == null) {
      throw type.createMismatch(schema);
    }
    return reader;
  }

  /** Returns true if {@link AvroInput#readBounded} reads the value as it is. */
  static boolean isPlainInteger(Schema schema, JavaType type) {
    return schema.getType() == Schema.Type.INT
        ? type.boxed() == Integer.class || type.boxed() == Long.class
        : schema.getType() == Schema.Type.LONG && type.boxed() == Long.class;
  }

  /** Only the values of a branch that does not fit are malformed. */
  private static ValueReader createUnionReader(Schema schema, JavaType type, JsonNaming naming) {
    var branches = new ArrayList<ValueReader>();
    for (Schema branch : schema.getTypes()) {
      try {
        if (AvroUnions.namesOtherType(branch, schema, type)) {
          throw new IllegalArgumentException(
              "branch=%s of the union is not %s"
                  .formatted(branch.getFullName(), type.boxed().getSimpleName()));
        }
        branches.add(createReader(branch, type, naming));
      } catch (IllegalArgumentException mismatch) {
        String message =
            branch.getType() == Schema.Type.NULL
                ? "null needs @Nullable"
                : String.valueOf(mismatch.getMessage());
        branches.add(
            _ -> {
              throw AvroInput.createError(type.path(), message);
            });
      }
    }
    ValueReader[] readers = branches.toArray(ValueReader[]::new);
    return input -> readers[input.readIndex(type.path(), readers.length)].readValue(input);
  }

  private static ValueReader createListReader(Schema schema, JavaType type, JsonNaming naming) {
    ValueReader elementReader =
        createReader(schema.getElementType(), requireNonNull(type.element()), naming);
    String path = type.path();
    return input -> {
      var elements = new ArrayList<@Nullable Object>();
      for (int count = input.readBlockCount(path); count > 0; count = input.readBlockCount(path)) {
        for (; count > 0; count--) {
          elements.add(elementReader.readValue(input));
        }
      }
      return elements;
    };
  }

  private static ValueReader createMapReader(Schema schema, JavaType type, JsonNaming naming) {
    ValueReader valueReader =
        createReader(schema.getValueType(), requireNonNull(type.element()), naming);
    String path = type.path();
    return input -> {
      var entries = new LinkedHashMap<String, @Nullable Object>();
      for (int count = input.readBlockCount(path); count > 0; count = input.readBlockCount(path)) {
        for (; count > 0; count--) {
          entries.put(input.readString(path, 0, Integer.MAX_VALUE), valueReader.readValue(input));
        }
      }
      return entries;
    };
  }

  /** A symbol without a constant takes the enum's default, if the schema has one. */
  private static @Nullable ValueReader findEnumReader(
      Schema schema, JavaType type, JsonNaming naming) {
    List<String> symbols = schema.getEnumSymbols();
    String path = type.path();
    if (!type.boxed().isEnum()) {
      return type.boxed() == String.class
          ? input -> symbols.get(input.readIndex(path, symbols.size()))
          : null;
    }
    Map<String, Object> constants = mapConstants(type, naming);
    Object fallback = constants.get(schema.getEnumDefault());
    return input -> {
      String symbol = symbols.get(input.readIndex(path, symbols.size()));
      Object constant = constants.getOrDefault(symbol, fallback);
      if (constant == null) {
        throw AvroInput.createError(path, "symbol=" + symbol + " has no constant");
      }
      return constant;
    };
  }

  /**
   * Avro's symbols are usually in upper case, so a constant also has its own name. A converted name
   * that several constants share stands for none.
   */
  private static Map<String, Object> mapConstants(JavaType type, JsonNaming naming) {
    var constants = new HashMap<String, Object>();
    List<Object> all = List.of((Object[]) type.boxed().getEnumConstants());
    all.stream()
        .collect(Collectors.groupingBy(naming::convertConstant))
        .forEach(
            (name, group) -> {
              if (group.size() == 1) {
                constants.put(name, group.getFirst());
              }
            });
    all.forEach(constant -> constants.put(((Enum<?>) constant).name(), constant));
    return constants;
  }

  private static @Nullable ValueReader findIntegerReader(Schema schema, JavaType type) {
    String path = type.path();
    Class<?> raw = type.boxed();
    if (isPlainInteger(schema, type)) {
      return raw == Integer.class
          ? input -> (int) input.readBounded(path, type.minimum(), type.maximum())
          : input -> input.readBounded(path, type.minimum(), type.maximum());
    } else if (raw == Float.class) {
      return input -> (float) input.readLong(path);
    } else if (raw == Double.class) {
      return input -> (double) input.readLong(path);
    } else if (raw == LocalDate.class && schema.getLogicalType() instanceof LogicalTypes.Date) {
      return input ->
          LocalDate.ofEpochDay(input.readBounded(path, Integer.MIN_VALUE, Integer.MAX_VALUE));
    } else if (raw == Instant.class
        && AvroSchemas.findTimeUnit(schema) instanceof ChronoUnit unit) {
      return input -> Instant.EPOCH.plus(input.readLong(path), unit);
    }
    return null;
  }

  private static @Nullable ValueReader findFixedWidthReader(Schema schema, JavaType type) {
    String path = type.path();
    Class<?> raw = type.boxed();
    if (schema.getType() == Schema.Type.BOOLEAN) {
      return raw == Boolean.class ? input -> input.readBoolean(path) : null;
    } else if (schema.getType() == Schema.Type.DOUBLE) {
      return raw == Double.class ? input -> input.readDouble(path) : null;
    } else if (raw == Float.class) {
      return input -> input.readFloat(path);
    }
    return raw == Double.class ? input -> (double) input.readFloat(path) : null;
  }

  private static @Nullable ValueReader findBytesReader(
      Schema schema, JavaType type, JsonNaming naming) {
    String path = type.path();
    Class<?> raw = type.boxed();
    if (raw == byte[].class) {
      return input -> input.readBytes(path, schema);
    } else if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      return raw == BigDecimal.class ? createDecimalReader(schema, path, decimal.getScale()) : null;
    } else if (schema.getType() == Schema.Type.FIXED) {
      return raw == UUID.class && schema.getFixedSize() == 2 * Long.BYTES
          ? input -> {
            ByteBuffer bytes = ByteBuffer.wrap(input.readBytes(path, schema));
            return new UUID(bytes.getLong(), bytes.getLong());
          }
          : null;
    } else if (raw == String.class) {
      return input -> input.readString(path, type.minimum(), type.maximum());
    } else if (raw == UUID.class) {
      return input -> UUID.fromString(input.readString(path, 36, 36));
    } else if (raw.isEnum()) {
      Map<String, Object> constants = mapConstants(type, naming);
      return input -> {
        Object constant = constants.get(input.readString(path, 0, Integer.MAX_VALUE));
        if (constant == null) {
          throw AvroInput.createError(path, "the text is no constant of " + raw.getSimpleName());
        }
        return constant;
      };
    }
    return null;
  }

  private static ValueReader createDecimalReader(Schema schema, String path, int scale) {
    return input -> {
      byte[] bytes = input.readBytes(path, schema);
      if (bytes.length == 0 || bytes.length > MAX_DECIMAL_BYTES) {
        throw AvroInput.createError(
            path, "byteCount=%d is not from 1 to %d".formatted(bytes.length, MAX_DECIMAL_BYTES));
      }
      return new BigDecimal(new BigInteger(bytes), scale);
    };
  }
}
