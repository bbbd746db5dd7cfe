package io.weir.connector.postgres;

import io.weir.connector.postgres.TableCatalog.Attribute;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;

/**
 * One column that rows have a value for.
 *
 * @param componentType {@code Object} if only an earlier record type has the component
 */
record TableColumn(Attribute attribute, Type componentType, boolean key) {
  static final Set<Type> LONG_TYPES = Set.of(long.class, Long.class);
  static final Set<Type> INT_TYPES = Set.of(int.class, Integer.class);

  /** Days and the rest are added separately, since an interval is multiplied as a float8. */
  private static final String TIME_CONVERSION =
      """
      CASE WHEN json_typeof(%1$s) = 'number' %3$s
        THEN (timestamp 'epoch' + %1$s::text::bigint / 86400000 * interval '1 day'
          + mod(%1$s::text::bigint, 86400000) * interval '1 millisecond')::%2$s
        ELSE (%1$s #>> '{}')::%2$s END""";

  /** An untagged number whose component is no longer an integer is YYYYMMDD if it matches. */
  private static final String DATE_PATTERN =
      "^[1-9][0-9]{3}(0[1-9]|1[0-2])(0[1-9]|[12][0-9]|3[01])$";

  static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  String getQuotedName() {
    return quoteName(attribute.name());
  }

  /** Returns the type as which the JSON value is read. */
  String getInputType() {
    if (takesJsonTextList()) {
      return "text[]";
    }
    return takesEpochMillis() || takesJsonText() ? "json" : attribute.type();
  }

  /**
   * Returns the expression from the input type to the column's. It depends on each value's JSON
   * type, since a row can be from before an update that changed the component's type.
   */
  String createConversion() {
    if (takesEpochMillis()) {
      String dateExclusion =
          LONG_TYPES.contains(componentType)
              ? ""
              : "AND %s::text !~ '%s'".formatted(getQuotedName(), DATE_PATTERN);
      return TIME_CONVERSION.formatted(getQuotedName(), attribute.type(), dateExclusion);
    }
    if (takesJsonTextList()) {
      return getQuotedName() + "::" + attribute.type();
    }
    return takesJsonText()
        ? "(%s #>> '{}')::%s".formatted(getQuotedName(), attribute.type())
        : getQuotedName();
  }

  boolean hasConversion() {
    return takesEpochMillis() || takesJsonText() || takesJsonTextList();
  }

  /** Returns true if values that differ in the record certainly differ in the column. */
  boolean keepsValuesDistinct() {
    String type = attribute.type();
    boolean text = attribute.deterministic() && type.matches("text|character varying");
    if (type.matches("timestamp.*zone") && LONG_TYPES.contains(componentType)) {
      return !type.matches("timestamp\\([012]\\).*");
    }
    if (LONG_TYPES.contains(componentType) || INT_TYPES.contains(componentType)) {
      return text || type.matches("smallint|integer|bigint|numeric(\\([0-9]+,[0-9]+\\))?");
    }
    if (componentType == boolean.class || componentType == Boolean.class) {
      return text || type.equals("boolean");
    }
    return text && (componentType == String.class || isEnum(componentType));
  }

  private boolean takesEpochMillis() {
    return attribute.outputFunction().matches("timestamp(tz)?_out")
        && !INT_TYPES.contains(componentType);
  }

  private static boolean isEnum(Type type) {
    return type instanceof Class<?> raw && raw.isEnum();
  }

  private boolean takesJsonTextList() {
    Type element = componentType;
    while (element instanceof ParameterizedType generic && generic.getRawType() == List.class) {
      element = generic.getActualTypeArguments()[0];
    }
    return attribute.type().matches("jsonb?\\[]")
        && !element.equals(componentType)
        && element.equals(String.class);
  }

  private boolean takesJsonText() {
    return attribute.outputFunction().matches("jsonb?_out")
        && !isEnum(componentType)
        && componentType != Instant.class
        && componentType != LocalDate.class;
  }
}
