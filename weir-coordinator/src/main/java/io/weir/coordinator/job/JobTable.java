package io.weir.coordinator.job;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.region.RegionSupervisor;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobSpec;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The jobs of one leadership period, in the order of their sequences. */
public final class JobTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobTable.class);

  private final LeadershipPeriod period;
  private final Supplier<JobSupervisor> jobFactory;

  private final LinkedHashMap<String, JobSupervisor> jobsById = new LinkedHashMap<>();
  private final Map<String, String> errorsById = new TreeMap<>();
  private long lastSequence;

  public JobTable(LeadershipPeriod period, Supplier<JobSupervisor> jobFactory) {
    this.period = period;
    this.jobFactory = jobFactory;
  }

  /** Adds a region to its job, which it creates if necessary. */
  public void addRegion(RegionRecord record, long durableCheckpointId) {
    raiseSequence(record.deployment().job().sequence());
    jobsById
        .computeIfAbsent(record.deployment().job().getSubmissionId(), _ -> jobFactory.get())
        .addRegion(record, durableCheckpointId);
  }

  /** Keeps the name and the state of a job whose record this leader cannot use. */
  public void addUnusableJob(String jobId, String error) {
    LOGGER.error("job={} is not adopted: {}", jobId, error);
    raiseSequence(parseSequence(jobId));
    errorsById.put(jobId, error);
  }

  public Collection<JobSupervisor> listJobs() {
    return jobsById.values();
  }

  /** Returns the region with this {@link JobSpec#id}, or null. */
  public @Nullable RegionSupervisor findRegion(String regionId) {
    JobSupervisor job = jobsById.get(parseJobId(regionId));
    return job == null ? null : job.findRegion(regionId);
  }

  /**
   * Returns the job with this id, or else the active or latest one with this name. Without one,
   * {@link ArchivedJobs} may have it.
   */
  public Optional<JobSupervisor> findJob(String nameOrId) {
    JobSupervisor identified = jobsById.get(nameOrId);
    if (identified != null) {
      return Optional.of(identified);
    }
    checkUsable(nameOrId);
    return listJobs().stream()
        .filter(job -> job.getName().equals(nameOrId))
        .reduce((earlier, later) -> isActive(earlier) && !isActive(later) ? earlier : later);
  }

  void removeJob(JobSupervisor job) {
    jobsById.remove(job.getSpec().getSubmissionId());
  }

  public boolean hasActiveJob(String name) {
    return listJobs().stream().anyMatch(job -> job.getName().equals(name) && isActive(job));
  }

  /** Refuses a name under which {@link #findJob} would not find a new job. */
  public void checkName(String name) {
    checkUsable(name);
    if (jobsById.containsKey(name)) {
      throw createIdRefusal(name);
    }
  }

  static RefusalException createIdRefusal(String name) {
    return new RefusalException(
        "job name=" + name + " is the id of another job: choose another name");
  }

  /** Returns the sequence of a new job named {@code name}, whose id is not another job's name. */
  public long createSequence(String name) {
    Set<String> names = listJobs().stream().map(JobSupervisor::getName).collect(Collectors.toSet());
    long sequence = createSequence();
    while (names.contains(createJobId(name, sequence))) {
      sequence = createSequence();
    }
    return sequence;
  }

  public long createSequence() {
    lastSequence = Math.max(lastSequence + 1, period.getEpochMillis());
    return lastSequence;
  }

  /** Makes all later sequences greater than {@code sequence}. */
  public void raiseSequence(long sequence) {
    lastSequence = Math.max(lastSequence, sequence);
  }

  public static String createJobId(String name, long sequence) {
    return name + "-" + sequence;
  }

  /** See {@link JobSpec#createRegionId}. A job's own id ends in a hyphen and its sequence. */
  static String parseJobId(String regionId) {
    int attemptIndex = regionId.lastIndexOf('.');
    return attemptIndex > regionId.lastIndexOf('-')
        ? regionId.substring(0, Math.max(0, regionId.lastIndexOf('.', attemptIndex - 1)))
        : regionId;
  }

  public static long parseSequence(String jobId) {
    return Long.parseLong(jobId.substring(jobId.lastIndexOf('-') + 1));
  }

  private void checkUsable(String nameOrId) {
    errorsById.forEach(
        (jobId, error) -> {
          if (jobId.equals(nameOrId) || jobId.equals(createJobId(nameOrId, parseSequence(jobId)))) {
            throw new RefusalException(
                "job %s does not run, since the leader %s".formatted(jobId, error));
          }
        });
  }

  private static boolean isActive(JobSupervisor job) {
    return job.listRegions().stream().allMatch(region -> region.getRecord().isActive());
  }
}
