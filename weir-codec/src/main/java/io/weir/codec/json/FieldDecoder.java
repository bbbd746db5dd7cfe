package io.weir.codec.json;

import io.weir.api.io.MalformedRecordException;
import io.weir.codec.Handles;
import io.weir.codec.RecordType;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and checks the value of one field. It is a record so that the JIT compiler folds its
 * components.
 *
 * @param prefix the quoted name and the colon
 */
record FieldDecoder(
    String name,
    Literal prefix,
    Class<?> type,
    boolean optional,
    Bounds bounds,
    ValueReader valueReader) {
  @FunctionalInterface
  interface ValueReader {
    @Nullable Object readValue(JsonReader reader) throws MalformedRecordException;
  }

  static FieldDecoder describeComponent(RecordComponent component, JsonNaming naming) {
    String name = naming.convertComponent(component);
    Bounds bounds = Bounds.describeComponent(component);
    AnnotatedType type = component.getAnnotatedType();
    return new FieldDecoder(
        name,
        Literal.encodeText(JsonWriters.quoteText(name) + ":"),
        component.getType(),
        RecordType.isNullable(type),
        bounds,
        createNullableReader(type, bounds, naming));
  }

  boolean isPrimitiveInteger() {
    return type == int.class || type == long.class;
  }

  /** Returns a handle of (JsonReader) that returns the field's type, without boxing integers. */
  MethodHandle createHandle() {
    MethodHandle handle =
        isPrimitiveInteger()
            ? Handles.findMethod(MethodHandles.lookup(), Bounds.class, "readInteger").bindTo(bounds)
            : Handles.findMethod(MethodHandles.lookup(), ValueReader.class, "readValue")
                .bindTo(valueReader);
    return MethodHandles.explicitCastArguments(
        handle, MethodType.methodType(type, JsonReader.class));
  }

  private static ValueReader createNullableReader(
      AnnotatedType type, Bounds bounds, JsonNaming naming) {
    ValueReader valueReader = createReader(type, bounds, naming);
    return RecordType.isNullable(type)
        ? reader -> reader.consumeNull() ? null : valueReader.readValue(reader)
        : valueReader;
  }

  /** Returns the reader of a type without annotations, which is no list or map. */
  static ValueReader createReader(Class<?> type, JsonNaming naming) {
    return createReader(type, Bounds.NONE.limitToType(type), naming);
  }

  private static ValueReader createReader(
      AnnotatedType annotated, Bounds bounds, JsonNaming naming) {
    ValueKind kind = ValueKind.classifyType(annotated.getType());
    if (annotated.getType() instanceof Class<?> type) {
      return createReader(type, bounds, naming);
    }
    ValueReader elementReader = createNullableReader(getElementType(annotated), bounds, naming);
    return kind == ValueKind.LIST
        ? reader -> readList(reader, elementReader)
        : reader -> readMap(reader, elementReader);
  }

  private static ValueReader createReader(Class<?> type, Bounds bounds, JsonNaming naming) {
    return switch (ValueKind.classifyType(type)) {
      case STRING -> bounds::readString;
      case INTEGER ->
          type.equals(Integer.class)
              ? reader -> (int) bounds.readInteger(reader)
              : bounds::readInteger;
      case INSTANT -> FieldDecoder::readInstant;
      case DATE -> FieldDecoder::readDate;
      case DECIMAL -> JsonReader::readDecimal;
      case DOUBLE -> JsonReader::readDouble;
      case BOOLEAN -> JsonReader::readBoolean;
      case RECORD -> new SpecializingDecoder(type, naming)::readNested;
      case ENUM -> createEnumReader(type, naming);
      case LIST, MAP -> throw new IllegalStateException("type=" + type + " has no type arguments");
    };
  }

  /** Returns the type of a list's elements or a map's values. */
  static AnnotatedType getElementType(AnnotatedType container) {
    return List.of(((AnnotatedParameterizedType) container).getAnnotatedActualTypeArguments())
        .getLast();
  }

  private static ValueReader createEnumReader(Class<?> type, JsonNaming naming) {
    var constants = new HashMap<>(naming.mapConstants(type));
    return reader -> {
      Object constant = constants.get(reader.readString());
      if (constant == null) {
        throw reader.createError("expected one of " + new TreeSet<>(constants.keySet()));
      }
      return constant;
    };
  }

  /** A number is malformed, since it has no unit. */
  private static Instant readInstant(JsonReader reader) throws MalformedRecordException {
    try {
      return IsoTimes.parseInstant(reader.peekToken() == '"' ? reader.readString() : "");
    } catch (DateTimeParseException _) {
      throw reader.createError("expected a time with an offset, such as \"2027-01-04T09:00:00Z\",");
    }
  }

  private static LocalDate readDate(JsonReader reader) throws MalformedRecordException {
    try {
      return LocalDate.parse(reader.peekToken() == '"' ? reader.readString() : "");
    } catch (DateTimeParseException _) {
      throw reader.createError("expected a date such as \"2027-01-04\"");
    }
  }

  private static List<@Nullable Object> readList(JsonReader reader, ValueReader elementReader)
      throws MalformedRecordException {
    var elements = new ArrayList<@Nullable Object>();
    for (boolean more = reader.enterContainer('[', ']');
        more;
        more = reader.continueContainer(']')) {
      elements.add(elementReader.readValue(reader));
    }
    return elements;
  }

  private static Map<String, @Nullable Object> readMap(JsonReader reader, ValueReader valueReader)
      throws MalformedRecordException {
    var entries = new LinkedHashMap<String, @Nullable Object>();
    for (boolean more = reader.enterContainer('{', '}');
        more;
        more = reader.continueContainer('}')) {
      String key = Bounds.NONE.readString(reader);
      if (entries.containsKey(key)) {
        throw reader.createError("repeated key");
      }
      reader.expectToken(':');
      entries.put(key, valueReader.readValue(reader));
    }
    return entries;
  }
}
