package io.weir.connector.postgres;

import io.weir.codec.RecordType;
import io.weir.codec.json.JsonNaming;
import java.lang.reflect.RecordComponent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a sink writes to which table. */
record TableMapping(
    String table, Class<? extends Record> type, List<String> keyColumns, boolean upsert) {
  static final JsonNaming NAMING = JsonNaming.SNAKE_CASE;

  TableMapping {
    var columns = mapColumns(type).keySet();
    if (!columns.containsAll(keyColumns) || (upsert && keyColumns.isEmpty())) {
      throw new IllegalArgumentException(
          "keyColumns=%s of table=%s must be one or more of %s"
              .formatted(keyColumns, table, columns));
    }
  }

  Map<String, RecordComponent> getComponentsByColumn() {
    return mapColumns(type);
  }

  static Map<String, RecordComponent> mapColumns(Class<?> type) {
    var components = new LinkedHashMap<String, RecordComponent>();
    RecordType.of(type)
        .components()
        .forEach(component -> components.put(NAMING.convertComponent(component), component));
    return components;
  }
}
