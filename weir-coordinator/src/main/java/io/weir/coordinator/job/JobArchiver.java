package io.weir.coordinator.job;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobArchive;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.job.JobSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the jobs that have ended first from the {@link JobTable} and the replicated log to the
 * {@link JobArchive}, so that neither memory nor an election grows with the cluster's age.
 */
public final class JobArchiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobArchiver.class);
  private static final int MAX_RETAINED_COUNT = 100;
  private static final long MAX_RETAINED_BYTES = 4 << 20;
  private static final int MAX_BATCH_COUNT = 500;

  /** A job stays for at least one interval after its end, in which its workers stop. */
  private static final long INTERVAL_MILLIS = 2000;

  private static final long RETRY_MILLIS = 30_000;
  private static final int UNMEASURED = -1;

  private final LeadershipPeriod period;
  private final ReplicatedState state;
  private final JobStore store;
  private final JobTable jobs;
  private final Consumer<String> removalListener;

  /** The ended jobs of the table, in the order of their ends. */
  private final SequencedMap<JobSupervisor, Integer> sizeBytesByJob = new LinkedHashMap<>();

  private Set<String> unadoptedIds = Set.of();
  private long nextRoundMillis;
  private boolean archiving;

  /** {@code removalListener} gets the id of each region of an archived job. */
  public JobArchiver(
      LeadershipPeriod period,
      ReplicatedState state,
      JobStore store,
      JobTable jobs,
      Consumer<String> removalListener) {
    this.period = period;
    this.state = state;
    this.store = store;
    this.jobs = jobs;
    this.removalListener = removalListener;
  }

  /**
   * Takes the archived jobs that an old log or a delayed version still has. They stay out of the
   * table, where each would hide the later archived jobs of its name.
   */
  public void setUnadoptedJobs(List<String> jobIds) {
    unadoptedIds = Set.copyOf(jobIds);
  }

  public void advanceRound() {
    if (archiving
        || period.getMillis() < nextRoundMillis
        || !FormatVersion.isActive(JobArchive.FORMAT_VERSION)) {
      return;
    }
    if (!unadoptedIds.isEmpty()) {
      removeUnadoptedJobs();
      return;
    }
    nextRoundMillis = period.getMillis() + INTERVAL_MILLIS;
    var batch = new LinkedHashMap<JobSupervisor, List<RegionRecord>>();
    listExcessJobs().forEach(job -> batch.put(job, job.listRecords()));
    Map<String, Integer> endIndexes = state.computeEndIndexes();
    jobs.listJobs().stream()
        .filter(JobSupervisor::hasEnded)
        .sorted(Comparator.comparingInt(job -> endIndexes.getOrDefault(job.getSpec().id(), -1)))
        .forEach(job -> sizeBytesByJob.putIfAbsent(job, UNMEASURED));
    if (!batch.isEmpty()) {
      archiving = true;
      period.continueAfter(period.callStore(() -> archiveJobs(batch)), this::removeJobs);
    }
  }

  /** The next leader repeats a failed deletion of versions. */
  private void removeUnadoptedJobs() {
    Set<String> jobIds = unadoptedIds;
    unadoptedIds = Set.of();
    removeRegions(
        state.listRegions().stream()
            .map(ReplicatedState.Region::record)
            .filter(record -> jobIds.contains(record.deployment().job().getSubmissionId()))
            .map(RegionRecord::getRegionId)
            .toList());
    var _ =
        period.runInStore(
            () -> {
              for (String jobId : jobIds) {
                store.deleteArchivedJobObjects(jobId);
              }
            });
  }

  /** Spares the job with the highest sequence, above which a later leader continues. */
  private List<JobSupervisor> listExcessJobs() {
    int retainedCount = 0;
    long retainedBytes = 0;
    for (Map.Entry<JobSupervisor, Integer> ended : sizeBytesByJob.reversed().entrySet()) {
      if (ended.getValue() == UNMEASURED) {
        ended.setValue(JobArchive.measureBytes(ended.getKey().listRecords()));
      }
      retainedBytes += ended.getValue();
      if (retainedCount == MAX_RETAINED_COUNT || retainedBytes > MAX_RETAINED_BYTES) {
        break;
      }
      retainedCount++;
    }
    long maxSequence =
        jobs.listJobs().stream().mapToLong(job -> job.getSpec().sequence()).max().orElse(0);
    return sizeBytesByJob.keySet().stream()
        .limit(sizeBytesByJob.size() - retainedCount)
        .filter(job -> job.getSpec().sequence() != maxSequence)
        .toList();
  }

  /**
   * Returns the jobs that it has archived. The later jobs of a name stay with one that fails, since
   * a lookup by name prefers the table. Blocks.
   */
  private List<JobSupervisor> archiveJobs(Map<JobSupervisor, List<RegionRecord>> batch) {
    var archived = new ArrayList<JobSupervisor>();
    var failedNames = new HashSet<String>();
    for (Map.Entry<JobSupervisor, List<RegionRecord>> job : batch.entrySet()) {
      if (period.hasEnded() || archived.size() == MAX_BATCH_COUNT) {
        break;
      }
      JobSpec spec = job.getValue().getFirst().deployment().job();
      try {
        if (!failedNames.contains(spec.name())) {
          store.archiveJob(job.getValue());
          archived.add(job.getKey());
        }
      } catch (IOException | UncheckedIOException exception) {
        if (failedNames.isEmpty()) {
          LOGGER.warn("cannot archive job={}: {}", spec.id(), exception.toString());
        }
        failedNames.add(spec.name());
      }
    }
    return archived;
  }

  private void removeJobs(List<JobSupervisor> archived) {
    if (archived.isEmpty()) {
      archiving = false;
      nextRoundMillis = period.getMillis() + RETRY_MILLIS;
      return;
    }
    List<String> regionIds =
        archived.stream()
            .flatMap(job -> job.listRecords().stream())
            .map(RegionRecord::getRegionId)
            .toList();
    archived.forEach(sizeBytesByJob::remove);
    archived.forEach(jobs::removeJob);
    regionIds.forEach(removalListener);
    removeRegions(regionIds);
  }

  private void removeRegions(List<String> regionIds) {
    archiving = true;
    period.continueAfter(
        period.appendEntry(new LogEntry.RemoveRegions(regionIds)), _ -> archiving = false);
  }
}
