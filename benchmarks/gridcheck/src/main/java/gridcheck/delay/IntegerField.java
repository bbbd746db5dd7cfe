package gridcheck.delay;

import static java.nio.charset.StandardCharsets.UTF_8;

import gridcheck.json.JsonObject;
import gridcheck.json.MalformedValueException;
import java.util.Arrays;

/**
 * Extracts one non-negative integer from a value. A full parse would add to the measured window
 * delay.
 */
public final class IntegerField {
  public static final long ABSENT = -1;

  private final String name;
  private final byte[] compactPrefix;

  public IntegerField(String name) {
    this.name = name;
    this.compactPrefix = ("\"" + name + "\":").getBytes(UTF_8);
  }

  public long extractValue(byte[] json) {
    int lastStart = json == null ? -1 : json.length - compactPrefix.length - 1;
    for (int start = 0; start <= lastStart; start++) {
      int end = start + compactPrefix.length;
      if (json[end - 1] == ':'
          && isDigit(json[end])
          && Arrays.equals(json, start, end, compactPrefix, 0, compactPrefix.length)) {
        return parseDigits(json, end);
      }
    }
    try {
      return JsonObject.parseValue(json).getInteger(name);
    } catch (MalformedValueException exception) {
      return ABSENT;
    }
  }

  private static long parseDigits(byte[] json, int start) {
    long value = 0;
    for (int index = start; index < json.length && isDigit(json[index]); index++) {
      value = value * 10 + (json[index] - '0');
    }
    return value;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
