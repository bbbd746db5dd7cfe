package io.weir.protocol.job;

import java.util.List;

/**
 * The result of planning.
 *
 * @param readParameterNames the names that the job, its connectors and its transports have read
 */
public record PlannedJob(String jobId, JobPlan plan, List<String> readParameterNames) {}
