package io.weir.runtime.upgrade;

import static io.weir.protocol.job.RuntimeParameters.PREVIOUS_LATENESS;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.OperatorDescription.RemovedSource;
import io.weir.protocol.job.OperatorDescription.Source;
import io.weir.protocol.job.RuntimeParameters;
import java.util.List;
import java.util.Map;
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
  /** Returns the earlier lateness that the job's {@code parameters} declare, by source id. */
  public static Map<String, Long> parseDeclarations(Map<String, String> parameters) {
    return RuntimeParameters.readMillisBySource(parameters, PREVIOUS_LATENESS);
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
