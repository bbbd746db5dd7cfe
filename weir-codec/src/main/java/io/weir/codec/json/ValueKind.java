package io.weir.codec.json;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;

/** The JSON form of a Java type. */
enum ValueKind {
  INTEGER,
  DOUBLE,
  BOOLEAN,
  STRING,
  INSTANT,
  DATE,
  DECIMAL,
  ENUM,
  RECORD,
  LIST,
  MAP;

  private static final Map<Class<?>, ValueKind> SCALARS =
      Map.ofEntries(
          Map.entry(int.class, INTEGER),
          Map.entry(Integer.class, INTEGER),
          Map.entry(long.class, INTEGER),
          Map.entry(Long.class, INTEGER),
          Map.entry(double.class, DOUBLE),
          Map.entry(Double.class, DOUBLE),
          Map.entry(boolean.class, BOOLEAN),
          Map.entry(Boolean.class, BOOLEAN),
          Map.entry(String.class, STRING),
          Map.entry(Instant.class, INSTANT),
          Map.entry(LocalDate.class, DATE),
          Map.entry(BigDecimal.class, DECIMAL));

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
