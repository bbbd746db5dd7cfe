package io.weir.connector.postgres;

import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One row of a chunk. After an update, a chunk can have rows of the sink's earlier record types.
 *
 * @param columnNames the fields of the object {@code json}
 * @param typeTags one character for each field, since JSON does not tell an {@code int} from a
 *     {@code long}. They are whitespace, so that a chunk remains JSON. Rows of 0.2.0 and earlier
 *     have none.
 */
record StagedRow(String json, List<String> columnNames, String typeTags) {
  private static final char INT_TAG = '\t';
  private static final char LONG_TAG = '\n';
  private static final char OTHER_TAG = ' ';

  static String createTypeTags(TableMapping mapping) {
    var tags = new StringBuilder();
    for (RecordComponent component : mapping.type().getRecordComponents()) {
      if (TableColumn.INT_TYPES.contains(component.getType())) {
        tags.append(INT_TAG);
      } else {
        tags.append(TableColumn.LONG_TYPES.contains(component.getType()) ? LONG_TAG : OTHER_TAG);
      }
    }
    return tags.toString();
  }

  boolean hasColumnsOf(StagedRow other) {
    return columnNames.equals(other.columnNames) && typeTags.equals(other.typeTags);
  }

  /** Returns the types of the fields that are tagged as integers, by column name. */
  Map<String, Type> getIntegerTypes() {
    var types = new HashMap<String, Type>();
    for (int index = 0; index < typeTags.length(); index++) {
      char tag = typeTags.charAt(index);
      if (tag != OTHER_TAG) {
        types.put(columnNames.get(index), tag == INT_TAG ? int.class : long.class);
      }
    }
    return types;
  }

  /** Decodes JSON that this connector or its query has produced. */
  static <T extends Record> T decodeJson(Class<T> type, String json) {
    byte[] bytes = json.getBytes(StandardCharsets.UTF_8);
    try {
      return Json.createDecoder(type, TableMapping.NAMING).decodeValue(bytes, 0, bytes.length);
    } catch (MalformedRecordException exception) {
      throw new IllegalStateException("cannot decode json=" + json, exception);
    }
  }
}
