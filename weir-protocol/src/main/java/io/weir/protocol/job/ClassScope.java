package io.weir.protocol.job;

import java.util.Map;

/**
 * The tasks that may share a JAR's classes, and so its static fields. A job can keep a parameter in
 * such a field, so each job has its own classes, and so has an update that is only being planned.
 *
 * @param parameters those that can change the job's results
 */
public record ClassScope(String submissionId, String jarObject, Map<String, String> parameters) {
  public static ClassScope of(JobSpec job) {
    return new ClassScope(
        job.getSubmissionId(), job.jarObject(), CodeDigests.selectRelevant(job.parameters()));
  }
}
