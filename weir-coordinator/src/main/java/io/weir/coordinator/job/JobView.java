package io.weir.coordinator.job;

import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.net.NodeAddress;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job as the leader sees it.
 *
 * @param running true if all tasks of the current attempt run
 * @param commitAgeMillis the time since the job last committed or had nothing to commit, or null if
 *     this leader has seen neither
 * @param stallCause why a job that should run makes no progress, or null
 * @param missingCores the cores that the job lacks to keep up with its input
 * @param reports by worker index; null where none has arrived, or the worker is silent
 * @param standbys the workers that are prepared to take over the tasks of a failed one
 * @param regions empty unless the job has several; {@code record} and {@code reports} are then
 *     those of the main one
 */
public record JobView(
    RegionRecord record,
    boolean running,
    long committedCheckpointId,
    @Nullable Long commitAgeMillis,
    @Nullable String stallCause,
    int missingCores,
    List<@Nullable AttemptReport> reports,
    List<NodeAddress> standbys,
    List<JobView> regions) {
  /** Creates the view of one region without a standby. */
  public JobView(
      RegionRecord record,
      boolean running,
      long committedCheckpointId,
      @Nullable Long commitAgeMillis,
      @Nullable String stallCause,
      int missingCores,
      List<@Nullable AttemptReport> reports) {
    this(
        record,
        running,
        committedCheckpointId,
        commitAgeMillis,
        stallCause,
        missingCores,
        reports,
        List.of(),
        List.of());
  }

  /** Returns the views of the regions, the main one first. */
  public List<JobView> listRegions() {
    return regions.isEmpty() ? List.of(this) : regions;
  }

  public String getRegionName() {
    return record.deployment().job().region().name();
  }

  /** Returns the view of the job that consists of {@code regions}, the main one first. */
  static JobView combineRegions(List<JobView> regions) {
    JobView main = regions.getFirst();
    return regions.size() == 1
        ? main
        : new JobView(
            main.record,
            regions.stream().allMatch(JobView::running),
            regions.stream().mapToLong(JobView::committedCheckpointId).max().orElseThrow(),
            regions.stream()
                .max(
                    Comparator.comparing(
                        JobView::commitAgeMillis, Comparator.nullsLast(Long::compare)))
                .orElseThrow()
                .commitAgeMillis,
            regions.stream()
                .filter(region -> region.stallCause != null)
                .map(region -> "region " + region.getRegionName() + ": " + region.stallCause)
                .findFirst()
                .orElse(null),
            regions.stream().mapToInt(JobView::missingCores).sum(),
            main.reports,
            main.standbys,
            regions);
  }
}
