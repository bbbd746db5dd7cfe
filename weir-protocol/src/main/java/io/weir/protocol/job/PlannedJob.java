package io.weir.protocol.job;

import java.util.List;
import java.util.Map;

/**
 * The result of planning.
 *
 * @param readParameterNames the names that the job, its connectors and its transports have read
 * @param declaredRegionNames the job's regions other than the main one
 * @param serverIds by address, the ids of the servers of the region's connectors and logs
 * @param notices sentences for the user about what the request skips, repeats or withholds
 * @param frontierBytes the heap on all workers for the offsets that input channels keep
 */
public record PlannedJob(
    String jobId,
    JobPlan plan,
    List<String> readParameterNames,
    List<String> declaredRegionNames,
    Map<String, String> serverIds,
    List<String> notices,
    long frontierBytes) {
  public PlannedJob(
      String jobId,
      JobPlan plan,
      List<String> readParameterNames,
      List<String> declaredRegionNames,
      Map<String, String> serverIds,
      List<String> notices) {
    this(jobId, plan, readParameterNames, declaredRegionNames, serverIds, notices, 0);
  }

  public PlannedJob(
      String jobId,
      JobPlan plan,
      List<String> readParameterNames,
      List<String> declaredRegionNames,
      Map<String, String> serverIds) {
    this(jobId, plan, readParameterNames, declaredRegionNames, serverIds, List.of());
  }

  public PlannedJob(
      String jobId,
      JobPlan plan,
      List<String> readParameterNames,
      List<String> declaredRegionNames) {
    this(jobId, plan, readParameterNames, declaredRegionNames, Map.of());
  }

  public PlannedJob(String jobId, JobPlan plan, List<String> readParameterNames) {
    this(jobId, plan, readParameterNames, List.of());
  }

  public PlannedJob withNotices(List<String> replacement) {
    return new PlannedJob(
        jobId,
        plan,
        readParameterNames,
        declaredRegionNames,
        serverIds,
        replacement,
        frontierBytes);
  }

  public PlannedJob withFrontierBytes(long byteCount) {
    return new PlannedJob(
        jobId, plan, readParameterNames, declaredRegionNames, serverIds, notices, byteCount);
  }
}
