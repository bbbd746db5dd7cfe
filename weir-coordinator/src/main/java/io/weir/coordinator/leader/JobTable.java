package io.weir.coordinator.leader;

import io.weir.coordinator.state.JobRecord;
import io.weir.protocol.job.JobSpec;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The jobs of one leadership period, in the order of their sequences. */
final class JobTable {
  private final LeaderContext context;
  private final JobPlanning planning;
  private final LinkedHashMap<String, RegionGroup> jobsById = new LinkedHashMap<>();
  private long lastSequence;

  JobTable(LeaderContext context, JobPlanning planning) {
    this.context = context;
    this.planning = planning;
  }

  void addJob(JobRecord record, long durableCheckpointId) {
    raiseSequence(record.deployment().job().sequence());
    jobsById
        .computeIfAbsent(
            record.deployment().job().getSubmissionId(), _ -> new RegionGroup(context, planning))
        .addRegion(record, durableCheckpointId);
  }

  Collection<RegionGroup> listJobs() {
    return jobsById.values();
  }

  /** Returns the region with this {@link JobSpec#id}, or null. */
  @Nullable JobSupervisor findRegion(String regionId) {
    RegionGroup job = jobsById.get(regionId);
    return job != null
        ? job.getMainRegion()
        : listJobs().stream()
            .map(other -> other.findRegion(regionId))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  /** Returns the job with this id, or the latest with this name. */
  RegionGroup findJob(String nameOrId) {
    return jobsById.sequencedValues().reversed().stream()
        .filter(job -> job.getSpec().id().equals(nameOrId) || job.getName().equals(nameOrId))
        .findFirst()
        .orElseThrow(() -> new RefusalException("there is no job " + nameOrId));
  }

  boolean hasActiveJob(String name) {
    return listJobs().stream()
        .anyMatch(
            job ->
                job.getName().equals(name)
                    && job.listRegions().stream()
                        .allMatch(region -> region.getRecord().isActive()));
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
