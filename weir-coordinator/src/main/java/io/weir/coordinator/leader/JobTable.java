package io.weir.coordinator.leader;

import io.weir.coordinator.state.JobRecord;
import java.util.Collection;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The jobs of one leadership period, in the order of their sequences. */
final class JobTable {
  private final LeaderContext context;
  private final JobPlanning planning;
  private final LinkedHashMap<String, JobSupervisor> jobsById = new LinkedHashMap<>();
  private long lastSequence;

  JobTable(LeaderContext context, JobPlanning planning) {
    this.context = context;
    this.planning = planning;
  }

  void addJob(JobRecord record, long durableCheckpointId) {
    raiseSequence(record.deployment().job().sequence());
    jobsById.put(
        record.getJobId(), new JobSupervisor(context, planning, record, durableCheckpointId));
  }

  Collection<JobSupervisor> listJobs() {
    return jobsById.values();
  }

  @Nullable JobSupervisor getJob(String jobId) {
    return jobsById.get(jobId);
  }

  /** Returns the job with this id, or the latest with this name. */
  JobSupervisor findJob(String nameOrId) {
    return jobsById.sequencedValues().reversed().stream()
        .filter(
            job -> job.getRecord().getJobId().equals(nameOrId) || job.getName().equals(nameOrId))
        .findFirst()
        .orElseThrow(() -> new RefusalException("there is no job " + nameOrId));
  }

  boolean hasActiveJob(String name) {
    return listJobs().stream()
        .anyMatch(job -> job.getRecord().isActive() && job.getName().equals(name));
  }

  long createSequence() {
    lastSequence = Math.max(lastSequence + 1, context.services.scheduler().getEpochMillis());
    return lastSequence;
  }

  /** Makes all later sequences greater than {@code sequence}. */
  void raiseSequence(long sequence) {
    lastSequence = Math.max(lastSequence, sequence);
  }
}
