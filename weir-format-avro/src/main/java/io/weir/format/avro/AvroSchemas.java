package io.weir.format.avro;

import static java.util.Objects.requireNonNull;

import io.weir.codec.Codecs;
import io.weir.codec.RecordType;
import io.weir.codec.json.JsonNaming;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Derives the Avro schema of a Java type. */
final class AvroSchemas {
  private static final Map<Class<?>, Schema.Type> TYPES =
      Map.ofEntries(
          Map.entry(Boolean.class, Schema.Type.BOOLEAN),
          Map.entry(Integer.class, Schema.Type.INT),
          Map.entry(Long.class, Schema.Type.LONG),
          Map.entry(Float.class, Schema.Type.FLOAT),
          Map.entry(Double.class, Schema.Type.DOUBLE),
          Map.entry(String.class, Schema.Type.STRING),
          Map.entry(byte[].class, Schema.Type.BYTES),
          Map.entry(Instant.class, Schema.Type.LONG),
          Map.entry(LocalDate.class, Schema.Type.INT),
          Map.entry(UUID.class, Schema.Type.STRING),
          Map.entry(BigDecimal.class, Schema.Type.BYTES),
          Map.entry(List.class, Schema.Type.ARRAY),
          Map.entry(Map.class, Schema.Type.MAP));

  private final JsonNaming naming;
  private final Map<Class<?>, Schema> namedSchemas = new HashMap<>();
  private final Map<String, Schema> schemasByFullName = new HashMap<>();

  private AvroSchemas(JsonNaming naming) {
    this.naming = naming;
  }

  /** Throws an IllegalArgumentException unless some Avro schema can match {@code type}. */
  static void checkType(Class<?> type, JsonNaming naming) {
    // Refuses recursive types.
    var _ = Codecs.getSchema(type);
    checkType(JavaType.describeClass(type), naming);
  }

  static Schema deriveSchema(Class<?> type, JsonNaming naming) {
    checkType(type, naming);
    try {
      return new AvroSchemas(naming).deriveNullable(JavaType.describeClass(type));
    } catch (AvroRuntimeException exception) {
      throw new IllegalArgumentException(
          "type=" + type.getName() + " has no Avro schema: " + exception.getMessage(), exception);
    }
  }

  /** Returns the Avro type of the derived schema of {@code type}, apart from null. */
  static Schema.Type getType(JavaType type) {
    Class<?> raw = type.boxed();
    if (raw.isRecord() || raw.isEnum()) {
      return raw.isRecord() ? Schema.Type.RECORD : Schema.Type.ENUM;
    }
    return requireNonNull(TYPES.get(raw));
  }

  /** Returns the unit of a timestamp with a zone, or null for any other schema. */
  static @Nullable ChronoUnit findTimeUnit(Schema schema) {
    return switch (schema.getLogicalType()) {
      case LogicalTypes.TimestampMillis _ -> ChronoUnit.MILLIS;
      case LogicalTypes.TimestampMicros _ -> ChronoUnit.MICROS;
      case LogicalTypes.TimestampNanos _ -> ChronoUnit.NANOS;
      case null, default -> null;
    };
  }

  private static void checkType(JavaType type, JsonNaming naming) {
    Class<?> raw = type.boxed();
    if (type.element() != null) {
      checkType(type.element(), naming);
    } else if (raw.isRecord()) {
      var names = new HashSet<String>();
      for (RecordComponent component : RecordType.of(raw).components()) {
        String name = naming.convertComponent(component);
        if (!names.add(name)) {
          throw new IllegalArgumentException(
              "record %s has two components with fieldName=%s".formatted(raw.getName(), name));
        }
        checkType(JavaType.describeComponent(component, name), naming);
      }
    } else if (!raw.isEnum() && !TYPES.containsKey(raw)) {
      throw new IllegalArgumentException(
          "field %s of type=%s has no Avro form".formatted(type.path(), raw.getName()));
    }
  }

  private Schema deriveNullable(JavaType type) {
    Schema schema = deriveValue(type);
    return type.nullable() ? Schema.createUnion(Schema.create(Schema.Type.NULL), schema) : schema;
  }

  private Schema deriveValue(JavaType type) {
    Class<?> raw = type.boxed();
    if (type.element() != null) {
      Schema element = deriveNullable(type.element());
      return raw == List.class ? Schema.createArray(element) : Schema.createMap(element);
    } else if (raw == Instant.class) {
      return LogicalTypes.timestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
    } else if (raw == LocalDate.class) {
      return LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
    } else if (raw == UUID.class) {
      return LogicalTypes.uuid().addToSchema(Schema.create(Schema.Type.STRING));
    } else if (raw == BigDecimal.class) {
      throw new IllegalArgumentException(
          "field %s is a BigDecimal, whose precision and scale only a schema can give: pass one to createEncoder"
              .formatted(type.path()));
    } else if (TYPES.get(raw) instanceof Schema.Type primitive) {
      return Schema.create(primitive);
    }
    Schema schema = namedSchemas.get(raw);
    if (schema == null) {
      schema = deriveUniquelyNamed(raw);
      namedSchemas.put(raw, schema);
    }
    return schema;
  }

  /**
   * The namespace is the package. If another definition has taken that full name, it also includes
   * the enclosing classes.
   */
  private Schema deriveUniquelyNamed(Class<?> type) {
    // The binary name of a local class has a number before its simple name.
    String path = type.getName().replaceAll("\\$(?=[0-9])", "._").replace('$', '.');
    String enclosingPath = type.isMemberClass() ? path.substring(0, path.lastIndexOf('.')) : path;
    for (String namespace : List.of(type.getPackageName(), enclosingPath)) {
      Schema schema = deriveNamed(type, namespace);
      if (schemasByFullName.computeIfAbsent(schema.getFullName(), _ -> schema).equals(schema)) {
        return schema;
      }
    }
    throw new IllegalArgumentException(
        "type=%s has the Avro name of another type: pass a schema to createEncoder"
            .formatted(type.getName()));
  }

  private Schema deriveNamed(Class<?> type, String namespace) {
    if (type.isEnum()) {
      return Schema.createEnum(
          type.getSimpleName(),
          null,
          namespace,
          Stream.of(type.getEnumConstants()).map(naming::convertConstant).toList());
    }
    var fields = new ArrayList<Schema.Field>();
    for (RecordComponent component : RecordType.of(type).components()) {
      String name = naming.convertComponent(component);
      JavaType fieldType = JavaType.describeComponent(component, name);
      // A registry accepts an added field only if it has a default.
      fields.add(
          new Schema.Field(
              name,
              deriveNullable(fieldType),
              null,
              fieldType.nullable() ? JsonProperties.NULL_VALUE : null));
    }
    return Schema.createRecord(type.getSimpleName(), null, namespace, false, fields);
  }
}
