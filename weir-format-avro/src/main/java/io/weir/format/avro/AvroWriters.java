package io.weir.format.avro;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Encoder;
import io.weir.codec.Handles;
import io.weir.codec.RecordType;
import io.weir.codec.Utf8;
import io.weir.codec.json.JsonNaming;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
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
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** Creates the encoders of Java values in a schema's binary encoding. */
final class AvroWriters {
  @FunctionalInterface
  private interface ValueWriter {
    void writeValue(@Nullable Object value, ByteWriter output);
  }

  private final JsonNaming naming;

  AvroWriters(JsonNaming naming) {
    this.naming = naming;
  }

  /** Throws an IllegalArgumentException unless {@code schema} can take the values of the type. */
  Encoder<Object> createEncoder(Schema schema, Class<?> type) {
    JavaType javaType = JavaType.describeClass(type);
    if (schema.getType() != Schema.Type.BYTES) {
      return createWriter(schema, javaType)::writeValue;
    }
    // The registry's format omits the length if the whole schema is bytes.
    Encoder<Object> encoder =
        findBytesEncoder(schema, javaType, (bytes, output) -> output.writeBytes(bytes));
    if (encoder == null) {
      throw javaType.createMismatch(schema);
    }
    return selectBranch(encoder, -1, -1, javaType.path())::writeValue;
  }

  private ValueWriter createWriter(Schema schema, JavaType type) {
    List<Schema> branches = schema.isUnion() ? schema.getTypes() : List.of(schema);
    int nullIndex = branches.stream().map(Schema::getType).toList().indexOf(Schema.Type.NULL);
    if (type.nullable() && nullIndex < 0) {
      throw new IllegalArgumentException(
          "field " + type.path() + " is @Nullable, and its Avro type is no union with null");
    }
    IllegalArgumentException mismatch = type.createMismatch(schema);
    var encodersByBranch = new LinkedHashMap<Schema, Encoder<Object>>();
    for (Schema branch : branches) {
      try {
        if (!(schema.isUnion() && AvroUnions.namesOtherType(branch, schema, type))
            && findEncoder(branch, type) instanceof Encoder<Object> encoder) {
          encodersByBranch.put(branch, encoder);
        }
      } catch (IllegalArgumentException nested) {
        mismatch = nested;
      }
    }
    if (encodersByBranch.isEmpty()) {
      throw mismatch;
    }
    Schema branch = AvroUnions.selectBranch(List.copyOf(encodersByBranch.keySet()), type);
    return selectBranch(
        requireNonNull(encodersByBranch.get(branch)),
        schema.isUnion() ? branches.indexOf(branch) : -1,
        nullIndex,
        type.path());
  }

  /** An index is -1 if the schema is no union, or has no null. */
  private static ValueWriter selectBranch(
      Encoder<Object> encoder, int valueIndex, int nullIndex, String path) {
    return (value, output) -> {
      if (value == null) {
        if (nullIndex < 0) {
          throw new IllegalArgumentException("field " + path + " is null, and needs @Nullable");
        }
        writeLong(nullIndex, output);
        return;
      }
      if (valueIndex >= 0) {
        writeLong(valueIndex, output);
      }
      encoder.encodeValue(value, output);
    };
  }

  private @Nullable Encoder<Object> findEncoder(Schema schema, JavaType type) {
    Class<?> raw = type.boxed();
    return switch (schema.getType()) {
      case NULL, UNION -> null;
      case RECORD -> raw.isRecord() ? createRecordEncoder(schema, RecordType.of(raw)) : null;
      case ARRAY -> raw == List.class ? createListEncoder(schema, type) : null;
      case MAP -> raw == Map.class ? createMapEncoder(schema, type) : null;
      case ENUM -> raw.isEnum() ? createEnumEncoder(schema, type) : null;
      case INT, LONG -> findIntegerEncoder(schema, type);
      case STRING -> findTextEncoder(type);
      case BYTES -> findBytesEncoder(schema, type, AvroWriters::writeBytes);
      case FIXED -> findBytesEncoder(schema, type, createFixedEncoder(schema, type));
      case BOOLEAN ->
          raw == Boolean.class
              ? (value, output) -> output.writeByte((boolean) value ? 1 : 0)
              : null;
      case FLOAT ->
          raw == Float.class
              ? (value, output) -> output.writeInt(Float.floatToRawIntBits((float) value))
              : null;
      case DOUBLE ->
          raw == Float.class || raw == Double.class
              ? (value, output) ->
                  output.writeLong(Double.doubleToRawLongBits(((Number) value).doubleValue()))
              : null;
    };
  }

  private Encoder<Object> createRecordEncoder(Schema schema, RecordType record) {
    var componentsByName = new LinkedHashMap<String, RecordComponent>();
    record.components().forEach(each -> componentsByName.put(naming.convertComponent(each), each));
    var fieldEncoders = new ArrayList<Encoder<Object>>();
    for (Schema.Field field : schema.getFields()) {
      RecordComponent component = componentsByName.remove(field.name());
      if (component == null) {
        byte[] bytes = encodeDefault(field);
        fieldEncoders.add((_, output) -> output.writeBytes(bytes));
      } else {
        ValueWriter writer =
            createWriter(field.schema(), JavaType.describeComponent(component, field.name()));
        BiFunction<Object, Object, Object> accessor =
            Handles.compileHandle(
                MethodHandles.dropArguments(record.findAccessor(component), 1, Object.class));
        fieldEncoders.add(
            (value, output) -> writer.writeValue(accessor.apply(value, value), output));
      }
    }
    if (!componentsByName.isEmpty()) {
      throw new IllegalArgumentException(
          "the Avro record %s lacks fields=%s"
              .formatted(schema.getName(), componentsByName.keySet()));
    }
    return (value, output) -> {
      for (Encoder<Object> encoder : fieldEncoders) {
        encoder.encodeValue(value, output);
      }
    };
  }

  private static byte[] encodeDefault(Schema.Field field) {
    var bytes = new ByteArrayOutputStream();
    try {
      new GenericDatumWriter<>(field.schema())
          .write(
              GenericData.get().getDefaultValue(field),
              EncoderFactory.get().directBinaryEncoder(bytes, null));
    } catch (AvroRuntimeException exception) {
      throw new IllegalArgumentException(
          "field " + field.name() + " has neither a component nor a valid default", exception);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }

  private Encoder<Object> createListEncoder(Schema schema, JavaType type) {
    ValueWriter writer = createWriter(schema.getElementType(), requireNonNull(type.element()));
    return (value, output) -> {
      var elements = (List<?>) value;
      if (!elements.isEmpty()) {
        writeLong(elements.size(), output);
        elements.forEach(element -> writer.writeValue(element, output));
      }
      output.writeByte(0);
    };
  }

  private Encoder<Object> createMapEncoder(Schema schema, JavaType type) {
    ValueWriter writer = createWriter(schema.getValueType(), requireNonNull(type.element()));
    return (value, output) -> {
      var entries = (Map<?, ?>) value;
      if (!entries.isEmpty()) {
        writeLong(entries.size(), output);
        entries.forEach(
            (key, element) -> {
              writeBytes(Utf8.encodeText((String) key), output);
              writer.writeValue(element, output);
            });
      }
      output.writeByte(0);
    };
  }

  private Encoder<Object> createEnumEncoder(Schema schema, JavaType type) {
    var indexes = new HashMap<Object, Integer>();
    for (Object constant : type.boxed().getEnumConstants()) {
      String name = ((Enum<?>) constant).name();
      String symbol = schema.hasEnumSymbol(name) ? name : naming.convertConstant(constant);
      if (!schema.hasEnumSymbol(symbol)) {
        throw new IllegalArgumentException(
            "the Avro enum of field %s lacks symbol=%s".formatted(type.path(), symbol));
      }
      indexes.put(constant, schema.getEnumOrdinal(symbol));
    }
    checkDistinctSymbols(type, constant -> requireNonNull(indexes.get(constant)));
    return (value, output) -> writeLong(requireNonNull(indexes.get(value)), output);
  }

  private static void checkDistinctSymbols(JavaType type, Function<Object, Object> getSymbol) {
    var constantsBySymbol = new HashMap<Object, Object>();
    for (Object constant : type.boxed().getEnumConstants()) {
      if (constantsBySymbol.put(getSymbol.apply(constant), constant) instanceof Enum<?> other) {
        throw new IllegalArgumentException(
            "the constants %s and %s of field %s have the same symbol"
                .formatted(other.name(), ((Enum<?>) constant).name(), type.path()));
      }
    }
  }

  private static @Nullable Encoder<Object> findIntegerEncoder(Schema schema, JavaType type) {
    Class<?> raw = type.boxed();
    if (raw == Integer.class || (raw == Long.class && schema.getType() == Schema.Type.LONG)) {
      return (value, output) -> writeLong(((Number) value).longValue(), output);
    } else if (raw == LocalDate.class && schema.getLogicalType() instanceof LogicalTypes.Date) {
      return (value, output) ->
          writeLong(Math.toIntExact(((LocalDate) value).toEpochDay()), output);
    } else if (raw == Instant.class
        && AvroSchemas.findTimeUnit(schema) instanceof ChronoUnit unit) {
      long unitNanos = unit.getDuration().toNanos();
      return (value, output) -> {
        var time = (Instant) value;
        long wholeUnits = Math.multiplyExact(time.getEpochSecond(), 1_000_000_000 / unitNanos);
        writeLong(Math.addExact(wholeUnits, time.getNano() / unitNanos), output);
      };
    }
    return null;
  }

  private @Nullable Encoder<Object> findTextEncoder(JavaType type) {
    Class<?> raw = type.boxed();
    if (raw.isEnum()) {
      checkDistinctSymbols(type, naming::convertConstant);
      return (value, output) -> writeBytes(Utf8.encodeText(naming.convertConstant(value)), output);
    }
    return raw == String.class || raw == UUID.class
        ? (value, output) -> writeBytes(Utf8.encodeText(value.toString()), output)
        : null;
  }

  private static Encoder<byte[]> createFixedEncoder(Schema schema, JavaType type) {
    return (bytes, output) -> {
      if (bytes.length != schema.getFixedSize()) {
        throw new IllegalArgumentException(
            "field %s has byteCount=%d, and its Avro type has size=%d"
                .formatted(type.path(), bytes.length, schema.getFixedSize()));
      }
      output.writeBytes(bytes);
    };
  }

  private static @Nullable Encoder<Object> findBytesEncoder(
      Schema schema, JavaType type, Encoder<byte[]> encoder) {
    if (type.boxed() == byte[].class) {
      return (value, output) -> encoder.encodeValue((byte[]) value, output);
    }
    if (type.boxed() != BigDecimal.class
        || !(schema.getLogicalType() instanceof LogicalTypes.Decimal decimal)) {
      return null;
    }
    // It refuses a value that needs rounding, or exceeds the precision.
    var conversion = new Conversions.DecimalConversion();
    return (value, output) -> {
      if (schema.getType() == Schema.Type.FIXED) {
        encoder.encodeValue(
            conversion.toFixed((BigDecimal) value, schema, decimal).bytes(), output);
      } else {
        ByteBuffer bytes = conversion.toBytes((BigDecimal) value, schema, decimal);
        encoder.encodeValue(bytes.array(), output);
      }
    };
  }

  private static void writeBytes(byte[] bytes, ByteWriter output) {
    writeLong(bytes.length, output);
    output.writeBytes(bytes);
  }

  private static void writeLong(long value, ByteWriter output) {
    output.writeVarLong(value << 1 ^ value >> 63);
  }
}
