package io.weir.coordinator.state;

import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.StoredFormat;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What the replicas agree on. One thread applies entries, and any may read. */
public final class ReplicatedState {
  /** One job. {@code fenced} refers to the attempt of {@code record}. */
  public record Job(JobRecord record, boolean fenced, long committedCheckpointId) {}

  record Snapshot(List<Job> jobs) {}

  private final Map<String, Job> jobs = new ConcurrentHashMap<>();

  public @Nullable Job getJob(String jobId) {
    return jobs.get(jobId);
  }

  /** Returns the jobs in the order of submission. */
  public List<Job> listJobs() {
    return jobs.values().stream()
        .sorted(Comparator.comparingLong(job -> job.record().deployment().job().sequence()))
        .toList();
  }

  public void applyEntry(LogEntry entry) {
    switch (entry) {
      case LogEntry.Put(JobRecord record) ->
          jobs.compute(record.getJobId(), (_, job) -> applyRecord(job, record));
      case LogEntry.PutRegions(List<JobRecord> records) -> applyRegions(records);
      case LogEntry.Fence fence ->
          jobs.computeIfPresent(
              fence.jobId(),
              (_, job) ->
                  job.record().deployment().attempt() == fence.attempt()
                      ? new Job(job.record(), true, job.committedCheckpointId())
                      : job);
      case LogEntry.Commit commit ->
          jobs.computeIfPresent(
              commit.jobId(),
              (_, job) -> {
                boolean accepted =
                    !job.fenced()
                        && job.record().state() == JobRecord.State.RUNNING
                        && CheckpointIds.getAttempt(commit.checkpointId())
                            == job.record().deployment().attempt();
                return accepted
                    ? new Job(
                        job.record(),
                        false,
                        Math.max(job.committedCheckpointId(), commit.checkpointId()))
                    : job;
              });
    }
  }

  public void clearJobs() {
    jobs.clear();
  }

  public byte[] toBytes() {
    return StoredFormat.encodeValue(Snapshot.class, new Snapshot(listJobs()));
  }

  public void restoreFrom(byte[] bytes) {
    StoredFormat.decodeValue(Snapshot.class, bytes)
        .jobs()
        .forEach(job -> jobs.put(job.record().getJobId(), job));
  }

  private void applyRegions(List<JobRecord> records) {
    records.forEach(record -> applyEntry(new LogEntry.Put(record)));
    // A record from a backup lacks the regions that later updates have added.
    String submissionId = records.getFirst().deployment().job().getSubmissionId();
    List<String> regionIds = records.stream().map(JobRecord::getJobId).toList();
    long version = JobRecord.findMaxVersion(records);
    jobs.values()
        .removeIf(
            job ->
                job.record().version() < version
                    && job.record().deployment().job().getSubmissionId().equals(submissionId)
                    && !regionIds.contains(job.record().getJobId()));
  }

  private static Job applyRecord(@Nullable Job job, JobRecord record) {
    if (job != null && job.record().version() >= record.version()) {
      return job;
    }
    Deployment.Base base = record.deployment().base();
    boolean fenced =
        job != null
            && job.fenced()
            && job.record().deployment().attempt() == record.deployment().attempt();
    return new Job(
        record,
        fenced,
        Math.max(
            job == null ? 0 : job.committedCheckpointId(), base == null ? 0 : base.checkpointId()));
  }
}
