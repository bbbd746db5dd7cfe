package io.weir.protocol.job;

import java.util.List;

/**
 * The result of planning.
 *
 * @param readParameterNames the names that the job, its connectors and its transports have read
 * @param declaredRegionNames the job's regions other than the main one
 */
public record PlannedJob(
    String jobId, JobPlan plan, List<String> readParameterNames, List<String> declaredRegionNames) {
  public PlannedJob(String jobId, JobPlan plan, List<String> readParameterNames) {
    this(jobId, plan, readParameterNames, List.of());
  }
}
