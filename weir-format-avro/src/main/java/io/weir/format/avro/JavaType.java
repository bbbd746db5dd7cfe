package io.weir.format.avro;

import io.weir.codec.RecordType;
import io.weir.codec.json.Range;
import io.weir.codec.json.Utf8Length;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The Java side of one value.
 *
 * @param path names it in messages
 * @param boxed its class, or the box of that
 * @param element null unless it is a list or a map
 * @param minimum with {@code maximum}, the bounds of an integer or of a string's length in bytes
 */
record JavaType(
    String path,
    Class<?> boxed,
    boolean nullable,
    @Nullable JavaType element,
    long minimum,
    long maximum) {
  static JavaType describeClass(Class<?> type) {
    return describeType(type.getSimpleName(), type, false, null, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  static JavaType describeComponent(RecordComponent component, String fieldName) {
    long minimum = Long.MIN_VALUE;
    long maximum = Long.MAX_VALUE;
    if (component.getAnnotation(Range.class) instanceof Range range) {
      minimum = range.min();
      maximum = range.max();
    } else if (component.getAnnotation(Utf8Length.class) instanceof Utf8Length length) {
      minimum = length.min();
      maximum = length.max();
    }
    return describeAnnotated(fieldName, component.getAnnotatedType(), minimum, maximum);
  }

  IllegalArgumentException createMismatch(Schema schema) {
    return new IllegalArgumentException(
        "field %s has type=%s, which does not match the Avro type %s%s"
            .formatted(
                path,
                boxed.getSimpleName(),
                schema.getName(),
                schema.getLogicalType() == null ? "" : " as " + schema.getLogicalType().getName()));
  }

  private static JavaType describeAnnotated(
      String path, AnnotatedType annotated, long minimum, long maximum) {
    boolean nullable = RecordType.isNullable(annotated);
    if (annotated instanceof AnnotatedParameterizedType generic) {
      var raw = (Class<?>) ((ParameterizedType) generic.getType()).getRawType();
      List<AnnotatedType> arguments = List.of(generic.getAnnotatedActualTypeArguments());
      if (raw != List.class
          && (raw != Map.class || arguments.getFirst().getType() != String.class)) {
        throw new IllegalArgumentException(
            "field %s of type=%s has no Avro form".formatted(path, generic.getType()));
      }
      JavaType element = describeAnnotated(path, arguments.getLast(), minimum, maximum);
      return describeType(path, raw, nullable, element, minimum, maximum);
    }
    return describeType(path, (Class<?>) annotated.getType(), nullable, null, minimum, maximum);
  }

  private static JavaType describeType(
      String path,
      Class<?> type,
      boolean nullable,
      @Nullable JavaType element,
      long minimum,
      long maximum) {
    Class<?> boxed = MethodType.methodType(type).wrap().returnType();
    return boxed == Integer.class
        ? new JavaType(
            path,
            boxed,
            nullable,
            element,
            Math.max(minimum, Integer.MIN_VALUE),
            Math.min(maximum, Integer.MAX_VALUE))
        : new JavaType(path, boxed, nullable, element, minimum, maximum);
  }
}
