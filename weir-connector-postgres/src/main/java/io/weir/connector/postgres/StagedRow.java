package io.weir.connector.postgres;

import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * One row of a chunk. After an update, a chunk can have rows of the sink's earlier record types.
 *
 * @param columnNames the fields of the object {@code json}
 */
record StagedRow(String json, List<String> columnNames) {
  record FieldNames(List<String> names) {}

  static List<StagedRow> parseChunk(byte[] chunk) {
    TableWriter.checkVersion("staged output", chunk[0]);
    String text = new String(chunk, 1, chunk.length - 1, StandardCharsets.UTF_8);
    var rows = new ArrayList<StagedRow>();
    var quotedNames = new StringBuilder();
    String decodedText = "";
    List<String> names = List.of();
    int start = 0;
    int depth = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '"') {
        int stringStart = index;
        index = JsonText.findClosingQuote(text, index);
        if (depth == 1 && text.charAt(index + 1) == ':') {
          quotedNames.append(',').append(text, stringStart, index + 1);
        }
      } else if (character == '{') {
        depth++;
      } else if (character == '}' && --depth == 0) {
        if (!decodedText.contentEquals(quotedNames)) {
          decodedText = quotedNames.toString();
          names = decodeNames(decodedText.substring(Math.min(1, decodedText.length())));
        }
        rows.add(new StagedRow(text.substring(start, index + 1), names));
        quotedNames.setLength(0);
        start = index + 2;
      }
    }
    return rows;
  }

  /** Splits {@code rows} into runs of at most {@code maxRowCount} with equal columns. */
  static List<List<StagedRow>> splitRows(List<StagedRow> rows, int maxRowCount) {
    var batches = new ArrayList<List<StagedRow>>();
    int start = 0;
    for (int end = 1; end <= rows.size(); end++) {
      if (end == rows.size()
          || end - start == maxRowCount
          || !rows.get(end).hasColumnsOf(rows.get(start))) {
        batches.add(rows.subList(start, end));
        start = end;
      }
    }
    return batches;
  }

  boolean hasColumnsOf(StagedRow other) {
    return columnNames.equals(other.columnNames);
  }

  private static List<String> decodeNames(String quotedNames) {
    return decodeJson(FieldNames.class, "{\"names\":[" + quotedNames + "]}").names();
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
