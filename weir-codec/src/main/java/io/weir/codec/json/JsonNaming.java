package io.weir.codec.json;

import io.weir.codec.RecordType;
import java.lang.reflect.RecordComponent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** How components and enum constants are named in JSON. */
public enum JsonNaming {
  /** Names are as in Java. */
  UNCHANGED,
  /**
   * The component {@code powerW} is {@code power_w}, and the constant {@code CLOSED} is {@code
   * closed}.
   */
  SNAKE_CASE;

  void checkDistinctNames(RecordType record) {
    List<String> names = record.components().stream().map(this::convertComponent).toList();
    if (Set.copyOf(names).size() < names.size()) {
      throw new IllegalArgumentException(
          "record " + record.type().getName() + " has a duplicate in fieldNames=" + names);
    }
  }

  /**
   * Returns the constants of {@code type} in their order, by their text, which must be distinct.
   */
  Map<String, Object> mapConstants(Class<?> type) {
    var constants = new LinkedHashMap<String, Object>();
    for (Object constant : type.getEnumConstants()) {
      if (constants.put(convertConstant(constant), constant) != null) {
        throw new IllegalArgumentException(
            "enum " + type.getName() + " has two constants with name=" + convertConstant(constant));
      }
    }
    return constants;
  }

  /** Returns the name of the field or column that holds {@code component}. */
  public String convertComponent(RecordComponent component) {
    JsonName explicit = component.getAnnotation(JsonName.class);
    if (explicit != null) {
      return explicit.value();
    }
    String name = component.getName();
    return this == UNCHANGED
        ? name
        : name.replaceAll("(?<=[a-z0-9])(?=[A-Z])", "_").toLowerCase(Locale.ROOT);
  }

  /** Returns the text of an enum constant. */
  public String convertConstant(Object constant) {
    String name = ((Enum<?>) constant).name();
    return this == UNCHANGED ? name : name.toLowerCase(Locale.ROOT);
  }
}
