package io.weir.codec.json;

import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a calendar date with a time and an offset, in the forms of ISO 8601 and RFC 3339. */
final class IsoTimes {
  /** A zone's name in brackets, as in RFC 9557, adds nothing to the offset. */
  private static final Pattern TIME =
      Pattern.compile(
          """
          (?<year>\\d{4}|[+-]\\d{4,10}(?=-)) -?(?<month>\\d\\d) -?(?<day>\\d\\d) [T\\x20]
          (?<hour>\\d\\d) (?: :?(?<minute>\\d\\d) (?: :?(?<second>\\d\\d) (?:[.,](?<fraction>\\d*))? )? )?
          (?: Z | (?<offsetHour>[+-]\\d\\d) (?: :?(?<offsetMinute>\\d\\d) (?: :?(?<offsetSecond>\\d\\d) )? )? )
          (?:\\[[^\\]]+\\])?""",
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  private static final int SECONDS_END = "2027-01-04T09:00:05".length();

  private IsoTimes() {}

  /** Throws a DateTimeParseException if {@code text} names no instant. */
  static Instant parseInstant(String text) {
    return Instant.parse(isExtendedForm(text) ? text : convertToExtendedForm(text));
  }

  /** Spares the usual form, with seconds and {@code Z} or {@code +01:00}, the pattern's cost. */
  private static boolean isExtendedForm(String text) {
    int length = text.length();
    return length > SECONDS_END
        && text.charAt(10) == 'T'
        && text.charAt(16) == ':'
        && text.charAt(SECONDS_END) != ','
        && (text.charAt(length - 1) == 'Z' || text.charAt(length - 3) == ':');
  }

  /** Returns other text unchanged. */
  private static String convertToExtendedForm(String text) {
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      return text;
    }
    return (time.group("year") + "-" + time.group("month") + "-" + time.group("day"))
        + ("T" + time.group("hour") + formatPart(time, "minute") + formatPart(time, "second"))
        + ("." + requireNonNullElse(time.group("fraction"), "0"))
        + requireNonNullElse(time.group("offsetHour"), "+00")
        + (formatPart(time, "offsetMinute") + formatPart(time, "offsetSecond"));
  }

  private static String formatPart(Matcher time, String groupName) {
    return ":" + requireNonNullElse(time.group(groupName), "00");
  }
}
