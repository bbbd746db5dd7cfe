package io.weir.connector.postgres;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Describes the types that {@link TableCheck} checks, without the names of records and enums. */
final class FieldTypes {
  private FieldTypes() {}

  static List<String> describeComponents(Class<?> recordType) {
    return describeComponents(recordType, List.of());
  }

  private static List<String> describeComponents(Class<?> recordType, List<Class<?>> outerTypes) {
    var enclosingTypes = new ArrayList<>(outerTypes);
    enclosingTypes.add(recordType);
    return TableMapping.mapColumns(recordType).entrySet().stream()
        .map(
            column ->
                column.getKey()
                    + " "
                    + describeType(column.getValue().getGenericType(), enclosingTypes))
        .sorted()
        .toList();
  }

  private static String describeType(Type type, List<Class<?>> enclosingTypes) {
    return switch (type) {
      case ParameterizedType generic ->
          generic.getRawType().getTypeName()
              + Arrays.stream(generic.getActualTypeArguments())
                  .map(argument -> describeType(argument, enclosingTypes))
                  .toList();
      case Class<?> raw when enclosingTypes.contains(raw) ->
          "record " + enclosingTypes.indexOf(raw);
      case Class<?> raw when raw.isRecord() -> describeComponents(raw, enclosingTypes).toString();
      case Class<?> raw when raw.isEnum() ->
          "enum "
              + Arrays.stream(raw.getEnumConstants())
                  .map(TableMapping.NAMING::convertConstant)
                  .sorted()
                  .toList();
      default -> type.getTypeName();
    };
  }
}
