package io.weir.http;

import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.update.PreviousCode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The body of a submission or an update. In an update, null keeps the present value, and parameters
 * add to the present ones.
 *
 * @param jar what the upload of the JAR returned
 * @param parallelism 0 to derive it from the cluster
 * @param savepoint the location that a submission takes its state from
 * @param previousJar like {@code jar}, for the code that wrote a state of an earlier release
 * @param previousParameters the parameters of that code. In an update, they add to the present
 *     ones.
 */
public record JobRequest(
    @Nullable String name,
    @Nullable String jar,
    @Nullable Map<String, String> parameters,
    @Nullable List<String> transports,
    @Nullable Integer parallelism,
    @Nullable String savepoint,
    @Nullable String previousJar,
    @Nullable Map<String, String> previousParameters) {
  /** Like the check of the names, it skips those of earlier requests, which cannot be removed. */
  List<String> listWarnings(PlannedJob planned) {
    return RuntimeParameters.listWarnings(listParameterNames(), planned.readParameterNames());
  }

  private Set<String> listParameterNames() {
    return parameters == null ? Set.of() : parameters.keySet();
  }

  @Nullable PreviousCode parsePreviousCode() {
    Map<String, String> values = Objects.requireNonNullElse(previousParameters, Map.of());
    if (previousJar == null) {
      if (!values.isEmpty()) {
        throw new RefusalException(
            "previous_parameters (--previous-param) need previous_jar (--previous-jar)");
      }
      return null;
    }
    checkUploaded("previous_jar", previousJar);
    if (values.values().stream().anyMatch(Objects::isNull)) {
      throw new RefusalException("previous_parameters must not contain null");
    }
    return new PreviousCode(previousJar, values);
  }

  private static void checkUploaded(String fieldName, String jarObject) {
    if (!jarObject.matches("jars/[0-9a-f]{64}")) {
      throw new RefusalException(
          fieldName + "=\"" + jarObject + "\" is not the result of an upload");
    }
  }

  JobSpec applyTo(JobSpec spec) {
    try {
      RuntimeParameters.checkNames(listParameterNames());
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(String.valueOf(exception.getMessage()));
    }
    if (name != null && !name.equals(spec.name())) {
      throw new RefusalException(
          "name=\"%s\" is not that of job %s: an update cannot rename a job"
              .formatted(name, spec.name()));
    }
    Map<String, String> merged = RuntimeParameters.selectPersistent(spec.parameters());
    if (parallelism != null) {
      merged.remove(RuntimeParameters.AUTO_PARALLELISM);
    }
    merged.putAll(Objects.requireNonNullElse(parameters, Map.of()));
    var result =
        new JobSpec(
            spec.id(),
            spec.sequence(),
            spec.name(),
            jar == null ? spec.jarObject() : jar,
            merged,
            Objects.requireNonNullElse(transports, spec.transportOverrides()),
            Objects.requireNonNullElse(parallelism, spec.parallelism()));
    checkUploaded("jar", result.jarObject());
    if (result.parallelism() < 0) {
      throw new RefusalException("parallelism=" + result.parallelism() + " is negative");
    }
    if (merged.containsValue(null)
        || result.transportOverrides().stream().anyMatch(Objects::isNull)) {
      throw new RefusalException("parameters and transports must not contain null");
    }
    try {
      var _ = RuntimeParameters.readAutoParallelism(merged);
      var _ = SavepointSchedule.readSchedule(merged);
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(String.valueOf(exception.getMessage()));
    }
    return result;
  }
}
