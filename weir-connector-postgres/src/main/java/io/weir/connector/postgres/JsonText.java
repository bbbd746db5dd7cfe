package io.weir.connector.postgres;

import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Edits compact JSON text, and keeps the spelling of all other values. Not thread-safe. */
final class JsonText {
  /** Returns the JSON text that replaces {@code value}. An array's element has an empty name. */
  interface MemberMapper {
    String mapMember(String name, String value) throws SQLException;
  }

  record Envelope(String text) {}

  /** Matches a quote, a surrogate pair's escapes, another escape, or an unsigned number. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "\"|\\\\(?:ud[89ab]..\\\\ud[c-f]..|(?<unsupported>u0000|ud[89a-f])|.)"
              + "|(?<integer>[0-9]+)\\.?(?<fraction>[0-9]*)(?:e(?<exponent>[+-]?[0-9]+))?",
          Pattern.CASE_INSENSITIVE);

  private static final int MAX_NUMERIC_INTEGER_DIGITS = 131_072;
  private static final int MAX_NUMERIC_FRACTION_DIGITS = 16_383;

  private final Decoder<Envelope> decoder = Json.createDecoder(Envelope.class, TableMapping.NAMING);

  /** Replaces each member of the object or array {@code json}. */
  String mapMembers(String json, MemberMapper mapper) throws SQLException {
    boolean object = json.startsWith("{");
    var members = new StringJoiner(",", object ? "{" : "[", object ? "}" : "]");
    int start = 1;
    while (start < json.length() - 1) {
      int valueStart = object ? findClosingQuote(json, start) + 2 : start;
      int end = findValueEnd(json, valueStart);
      String name = object ? decodeString(json.substring(start, valueStart - 1)) : "";
      members.add(
          json.substring(start, valueStart)
              + mapper.mapMember(name, json.substring(valueStart, end)));
      start = end + 1;
    }
    return members.toString();
  }

  /**
   * Returns the content of the string {@code json} if it is one object or array that {@code jsonb}
   * accepts, or else json.
   */
  String unquoteDocument(String json) {
    String content = decodeString(json);
    String stripped = content.stripLeading();
    if (!stripped.startsWith("{") && !stripped.startsWith("[")) {
      return json;
    }
    try {
      decodeEnvelope("\"\",\"skipped\":" + content);
      return findValueEnd(content, 0) == content.length() && fitsJsonb(content) ? content : json;
    } catch (MalformedRecordException _) {
      return json;
    }
  }

  /** Returns {@code text} as an element of a PostgreSQL array literal. */
  static String quoteElement(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  /** Returns a JSON string for {@code text}, whose only control characters are JSON whitespace. */
  static String quoteString(String text) {
    return quoteElement(text).replace("\n", "\\n").replace("\r", "\\r").replace("\t", "\\t");
  }

  static int findClosingQuote(String text, int openingIndex) {
    int index = openingIndex + 1;
    while (text.charAt(index) != '"') {
      index += text.charAt(index) == '\\' ? 2 : 1;
    }
    return index;
  }

  /** Returns false if the valid {@code json} has a NUL, a lone surrogate or a numeric overflow. */
  private static boolean fitsJsonb(String json) {
    boolean quoted = false;
    Matcher token = TOKEN.matcher(json);
    while (token.find()) {
      quoted ^= json.charAt(token.start()) == '"';
      if (token.group("unsupported") != null) {
        return false;
      }
      if (!quoted && token.group("integer") != null) {
        String exponentText = token.group("exponent");
        double exponent = exponentText == null ? 0 : Double.parseDouble(exponentText);
        if (token.group("integer").length() + exponent > MAX_NUMERIC_INTEGER_DIGITS
            || token.group("fraction").length() - exponent > MAX_NUMERIC_FRACTION_DIGITS) {
          return false;
        }
      }
    }
    return true;
  }

  private static int findValueEnd(String text, int start) {
    int depth = 0;
    for (int index = start; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '"') {
        index = findClosingQuote(text, index);
      } else if (character == '{' || character == '[') {
        depth++;
      } else if (character == '}' || character == ']'
          ? --depth < 0
          : character == ',' && depth == 0) {
        return index;
      }
    }
    return text.length();
  }

  private String decodeString(String json) {
    try {
      return json.contains("\\")
          ? decodeEnvelope(json).text()
          : json.substring(1, json.length() - 1);
    } catch (MalformedRecordException exception) {
      throw new IllegalStateException("cannot decode json=" + json, exception);
    }
  }

  private Envelope decodeEnvelope(String members) throws MalformedRecordException {
    byte[] bytes = ("{\"text\":" + members + "}").getBytes(StandardCharsets.UTF_8);
    return decoder.decodeValue(bytes, 0, bytes.length);
  }
}
