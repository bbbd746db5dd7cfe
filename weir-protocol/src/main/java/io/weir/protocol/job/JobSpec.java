package io.weir.protocol.job;

import java.util.List;
import java.util.Map;

/**
 * What a user submitted. An upgrade or a rescaling replaces it and keeps {@code id} and {@code
 * sequence}.
 *
 * @param id unique to the submission, and a valid object name segment
 * @param sequence the submission time in epoch milliseconds, raised above that of every earlier job
 * @param jarObject the JAR's content-addressed name in the store
 * @param transportOverrides {@code EDGE_PATTERN=NAME} entries; the last match applies
 * @param parallelism the task count of keyed operators, or 0 to derive it from the cluster
 */
public record JobSpec(
    String id,
    long sequence,
    String name,
    String jarObject,
    Map<String, String> parameters,
    List<String> transportOverrides,
    int parallelism) {
  public JobSpec withParameters(Map<String, String> values) {
    return new JobSpec(id, sequence, name, jarObject, values, transportOverrides, parallelism);
  }

  public JobSpec withParallelism(int taskCount) {
    return new JobSpec(id, sequence, name, jarObject, parameters, transportOverrides, taskCount);
  }

  public JobSpec withTransportOverrides(List<String> overrides) {
    return new JobSpec(id, sequence, name, jarObject, parameters, overrides, parallelism);
  }
}
