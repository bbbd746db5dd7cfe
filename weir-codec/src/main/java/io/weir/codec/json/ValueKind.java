package io.weir.codec.json;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** The JSON form of a Java type. */
enum ValueKind {
  INTEGER,
  DOUBLE,
  BOOLEAN,
  STRING,
  INSTANT,
  ENUM,
  RECORD,
  LIST,
  MAP;

  private static final Map<Class<?>, ValueKind> SCALARS =
      Map.of(
          int.class,
          INTEGER,
          Integer.class,
          INTEGER,
          long.class,
          INTEGER,
          Long.class,
          INTEGER,
          double.class,
          DOUBLE,
          Double.class,
          DOUBLE,
          boolean.class,
          BOOLEAN,
          Boolean.class,
          BOOLEAN,
          String.class,
          STRING,
          Instant.class,
          INSTANT);

  static ValueKind classifyType(Type type) {
    return switch (type) {
      case ParameterizedType generic when generic.getRawType().equals(List.class) -> LIST;
      case ParameterizedType generic
          when generic.getRawType().equals(Map.class)
              && generic.getActualTypeArguments()[0].equals(String.class) ->
          MAP;
      case Class<?> raw when raw.isRecord() -> RECORD;
      case Class<?> raw when raw.isEnum() -> ENUM;
      case Class<?> raw when SCALARS.containsKey(raw) -> requireNonNull(SCALARS.get(raw));
      default ->
          throw new IllegalArgumentException("type=" + type.getTypeName() + " has no JSON form");
    };
  }
}
