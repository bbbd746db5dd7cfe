package io.weir.codec.json;

import io.weir.api.io.MalformedRecordException;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;

/** The inclusive bounds of an integer's value or of a string's length in UTF-8 bytes. */
record Bounds(long minimum, long maximum) {
  static final Bounds NONE = new Bounds(Long.MIN_VALUE, Long.MAX_VALUE);

  /** Returns the bounds of {@code component} or, for a list or map, of its innermost values. */
  static Bounds describeComponent(RecordComponent component) {
    AnnotatedType annotated = component.getAnnotatedType();
    while (annotated instanceof AnnotatedParameterizedType) {
      annotated = FieldDecoder.getElementType(annotated);
    }
    Type type = annotated.getType();
    ValueKind kind = ValueKind.classifyType(type);
    Range range = component.getAnnotation(Range.class);
    Utf8Length length = component.getAnnotation(Utf8Length.class);
    if ((range != null && kind != ValueKind.INTEGER)
        || (length != null && kind != ValueKind.STRING)) {
      throw new IllegalArgumentException(
          "component "
              + component.getName()
              + " has type="
              + type.getTypeName()
              + ": @Range requires int or long, and @Utf8Length requires String");
    }
    Bounds bounds =
        range != null
            ? new Bounds(range.min(), range.max())
            : length != null ? new Bounds(length.min(), length.max()) : NONE;
    return bounds.limitToType(type);
  }

  Bounds limitToType(Type type) {
    return type.equals(int.class) || type.equals(Integer.class)
        ? new Bounds(Math.max(minimum, Integer.MIN_VALUE), Math.min(maximum, Integer.MAX_VALUE))
        : this;
  }

  boolean containsValue(long value) {
    return value >= minimum && value <= maximum;
  }

  long readInteger(JsonReader reader) throws MalformedRecordException {
    long value = reader.readInteger();
    if (!containsValue(value)) {
      throw createError(reader, "value", value);
    }
    return value;
  }

  String readString(JsonReader reader) throws MalformedRecordException {
    String value = reader.readString();
    int length = reader.getStringLength();
    if (length < 0) {
      throw reader.createError("unpaired surrogate");
    }
    if (!containsValue(length)) {
      throw createError(reader, "utf8Length", length);
    }
    return value;
  }

  private MalformedRecordException createError(JsonReader reader, String name, long value) {
    return reader.createError(name + "=" + value + " is not from " + minimum + " to " + maximum);
  }
}
