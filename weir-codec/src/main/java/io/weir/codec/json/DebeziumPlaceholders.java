package io.weir.codec.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.weir.api.io.MalformedRecordException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Set;
import java.util.UUID;

/**
 * Finds what Debezium writes instead of a large value that the database has not logged, such as an
 * unchanged TOASTed column of PostgreSQL.
 */
final class DebeziumPlaceholders {
  private static final String TEXT = "__debezium_unavailable_value";
  private static final int MAX_JSON_LENGTH = 1024;

  /** Those of text, binary data, a UUID, an hstore and numbers, without their punctuation. */
  private static final Set<String> FORMS =
      Set.of(
          TEXT,
          Base64.getEncoder().encodeToString(TEXT.getBytes(UTF_8)),
          HexFormat.of().formatHex(TEXT.getBytes(UTF_8)),
          UUID.nameUUIDFromBytes(TEXT.getBytes(UTF_8)).toString(),
          TEXT + ":" + TEXT,
          TEXT.chars().mapToObj(Integer::toString).collect(joining(",")));

  private DebeziumPlaceholders() {}

  /**
   * Reads a row, and throws an IllegalStateException if one of {@code columnNames} has no value. A
   * reject would leave a join with the row's former version.
   */
  static void checkRow(JsonReader reader, Set<String> columnNames) throws MalformedRecordException {
    for (boolean more = reader.enterContainer('{', '}');
        more;
        more = reader.continueContainer('}')) {
      String name = reader.readString();
      reader.expectToken(':');
      if (reader.readJsonText(TEXT.length(), MAX_JSON_LENGTH) instanceof String json
          && columnNames.contains(name)
          && FORMS.contains(removePunctuation(json))) {
        throw new IllegalStateException(
            "column=%s of the change event has the placeholder %s instead of its value. Remove that component from the row type. Or set the table's REPLICA IDENTITY to FULL, update the row again, and run skip-record, which keeps the former row until that update"
                .formatted(name, TEXT));
      }
    }
  }

  /** Removes quotes, brackets, escapes, white space and the zeros of a fraction. */
  private static String removePunctuation(String json) {
    var text = new StringBuilder(json.length());
    boolean inFraction = false;
    for (int index = 0; index < json.length(); index++) {
      char character = json.charAt(index);
      inFraction = character == '.' || (inFraction && character == '0');
      if (!inFraction && character > ' ' && "\"\\[]{}".indexOf(character) < 0) {
        text.append(character);
      }
    }
    return text.toString();
  }
}
