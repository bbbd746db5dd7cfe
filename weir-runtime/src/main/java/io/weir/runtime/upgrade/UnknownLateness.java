package io.weir.runtime.upgrade;

import static io.weir.protocol.job.RuntimeParameters.PREVIOUS_LATENESS;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.OperatorDescription.RemovedSource;
import io.weir.protocol.job.OperatorDescription.Source;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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

  /** Throws an IllegalArgumentException for a declaration that names no source. */
  public static void checkDeclarations(
      Map<String, String> parameters,
      List<OperatorDescription> operators,
      @Nullable JobPlan previous) {
    for (String id : parseDeclarations(parameters).keySet()) {
      // The parameter outlasts the update that removes its source.
      if (previous != null
          && !(previous.findOperator(id) instanceof Source)
          && !(previous.findOperator(id) instanceof RemovedSource)
          && operators.stream()
              .noneMatch(source -> source instanceof Source && source.id().equals(id))) {
        throw new IllegalArgumentException(
            "parameter %s names %s, which is no source of the job"
                .formatted(PREVIOUS_LATENESS, id));
      }
    }
  }

  public static IllegalStateException createFailure(String sourceId, long timestamp) {
    return new IllegalStateException(
        "the window of timestamp=%d may have fired, or its join partners may have expired, under release 0.1.0, whose state lacks the lateness. Declare the lateness that the source had: job update --param %s=%s:MILLISECONDS"
            .formatted(timestamp, PREVIOUS_LATENESS, sourceId));
  }
}
