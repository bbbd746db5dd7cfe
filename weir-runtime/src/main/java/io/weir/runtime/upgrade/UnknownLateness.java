package io.weir.runtime.upgrade;

import static io.weir.protocol.job.RuntimeParameters.PREVIOUS_LATENESS;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Marks a source whose state of 0.1.0 was restored by 0.2.0 or 0.3.0 without its lateness. A stored
 * form.
 *
 * @param logTime that of the source in that state
 * @param maxClosedTime a record behind it may belong to a window that has fired, or miss the
 *     partners of an interval join
 */
public record UnknownLateness(long logTime, long maxClosedTime) {
  private static final Pattern ENTRY_PATTERN = Pattern.compile("([^:]+):(\\d{1,18})");

  /** Returns the earlier lateness that the job's {@code parameters} declare, by source id. */
  public static Map<String, Long> parseDeclarations(Map<String, String> parameters) {
    var latenessById = new HashMap<String, Long>();
    String text = parameters.getOrDefault(PREVIOUS_LATENESS, "");
    for (String entry : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      Matcher matcher = ENTRY_PATTERN.matcher(entry.strip());
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "parameter %s=%s is not a list of SOURCE_ID:MILLISECONDS, separated by commas"
                .formatted(PREVIOUS_LATENESS, text));
      }
      latenessById.put(matcher.group(1), Long.parseLong(matcher.group(2)));
    }
    return latenessById;
  }

  public static IllegalStateException createFailure(String sourceId, long timestamp) {
    return new IllegalStateException(
        "the window of timestamp=%d may have fired, or its join partners may have expired, under release 0.1.0, whose state lacks the lateness. Declare the lateness that the source had: job update --param %s=%s:MILLISECONDS"
            .formatted(timestamp, PREVIOUS_LATENESS, sourceId));
  }
}
