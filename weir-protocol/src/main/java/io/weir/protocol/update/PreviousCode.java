package io.weir.protocol.update;

import io.weir.protocol.job.JobSpec;
import java.util.Map;
import java.util.TreeMap;

/**
 * The JAR and parameters with which, by the user's declaration, an earlier release wrote a state.
 * Their graph supplies the descriptions that the stored plan lacks. No task runs it.
 */
public record PreviousCode(String jarObject, Map<String, String> parameters) {
  public static final String MISSING_MESSAGE =
      "the state is of release 0.1.0 or 0.2.0, and does not describe the graph that wrote it: pass that job's JAR with --previous-jar, and its parameters with --previous-param";

  /** Returns {@code spec} with this JAR, and with these parameters added to its own. */
  public JobSpec applyTo(JobSpec spec) {
    var merged = new TreeMap<>(spec.parameters());
    merged.putAll(parameters);
    return new JobSpec(
        spec.id(),
        spec.sequence(),
        spec.name(),
        jarObject,
        merged,
        spec.transportOverrides(),
        spec.parallelism(),
        spec.region());
  }
}
