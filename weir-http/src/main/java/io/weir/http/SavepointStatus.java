package io.weir.http;

import io.weir.protocol.job.Deployment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A savepoint that has been written.
 *
 * @param jobStopped true if the job published nothing after it
 */
public record SavepointStatus(
    String location, long checkpoint, boolean jobStopped, List<String> warnings) {
  /** Describes what the checkpoint of a savepoint or a stopped job holds besides operator state. */
  static List<String> listWarnings(Deployment.@Nullable Base checkpoint) {
    var warnings = new ArrayList<String>();
    if (checkpoint != null && checkpoint.unaligned()) {
      warnings.add(
          "the checkpoint may have records in its channels, so a job must start from it with the same operators, parallelism and transports");
    }
    if (checkpoint != null && checkpoint.unpublished()) {
      warnings.add(
          "the checkpoint may have unpublished output, which a job that starts from it publishes");
    }
    return warnings;
  }
}
