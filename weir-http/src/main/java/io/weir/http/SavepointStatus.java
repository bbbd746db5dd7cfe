package io.weir.http;

import io.weir.protocol.job.Deployment;
import java.util.ArrayList;
import java.util.List;

/**
 * A savepoint that has been written.
 *
 * @param jobStopped true if the job published nothing after it
 */
public record SavepointStatus(
    String location, long checkpoint, boolean jobStopped, List<String> warnings) {
  /** Describes what the checkpoints of a savepoint or a stopped job hold besides operator state. */
  static List<String> listWarnings(List<Deployment.Base> checkpoints) {
    var warnings = new ArrayList<String>();
    if (checkpoints.stream().anyMatch(Deployment.Base::unaligned)) {
      warnings.add(
          "the checkpoint may have records in its channels, so a job must start from it with the same operators, parallelism and transports");
    }
    if (checkpoints.stream().anyMatch(Deployment.Base::unpublished)) {
      warnings.add(
          "the checkpoint may have unpublished output, which a job that starts from it publishes");
    }
    if (checkpoints.stream().anyMatch(Deployment.Base::unequalOffsets)) {
      warnings.add(
          "the regions may be at unequal offsets, so a job must start from them with the same JAR and parameters");
    }
    return warnings;
  }
}
