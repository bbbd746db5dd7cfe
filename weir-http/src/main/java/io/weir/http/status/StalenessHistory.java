package io.weir.http.status;

import static java.util.Objects.requireNonNullElse;

import io.weir.protocol.job.AttemptReport;
import java.util.List;
import java.util.TreeMap;

/** How stale one region's output has been in the last hour. Not thread-safe. */
public final class StalenessHistory {
  private static final long BUCKET_MILLIS = 5000;
  private static final long RETENTION_MILLIS = 3_600_000;

  /**
   * The maxima of 5 seconds.
   *
   * @param known false if the output age was unknown throughout; the figures are then lower bounds
   * @param outputAgeMillis see {@link JobStatus#outputAgeMillis}
   * @param outputDelayMillis see {@link JobStatus#outputDelayMillis}
   * @param eventTimeDelayMillis see {@link JobStatus#computeEventTimeDelayMillis}
   */
  public record Sample(
      long epochMillis,
      boolean known,
      long outputAgeMillis,
      long outputDelayMillis,
      long eventTimeDelayMillis) {}

  /**
   * The samples of one region, oldest first. There are none for the times at which this coordinator
   * did not lead.
   */
  public record Series(
      String region, long bucketMillis, long endEpochMillis, List<Sample> samples) {}

  private final TreeMap<Long, Sample> samplesByStart = new TreeMap<>();

  /** {@code status} is that of the region alone. */
  void addStatus(JobStatus status, long nowMillis) {
    if (status.state().isDeployed() || status.state() == JobStatus.State.STOPPED) {
      addSample(
          nowMillis,
          status.outputAgeMillis() != null,
          requireNonNullElse(status.outputAgeMillis(), 0L),
          requireNonNullElse(status.outputDelayMillis(), 0L),
          requireNonNullElse(status.computeEventTimeDelayMillis(), 0L));
    }
    samplesByStart.headMap(nowMillis - RETENTION_MILLIS).clear();
  }

  /**
   * A committed checkpoint's output has waited for all of its phases. That reveals an outage of the
   * coordinators, during which none of them could sample.
   */
  void addCheckpoint(AttemptReport.CheckpointReport checkpoint, long nowMillis) {
    long durationMillis =
        (checkpoint.snapshotMicros() + checkpoint.writeMicros() + checkpoint.commitMicros()) / 1000;
    addSample(
        Math.min(checkpoint.startEpochMillis() + durationMillis, nowMillis),
        false,
        durationMillis,
        durationMillis,
        0);
  }

  Series createSeries(String regionName, long nowMillis) {
    return new Series(
        regionName,
        BUCKET_MILLIS,
        nowMillis,
        List.copyOf(
            samplesByStart.subMap(nowMillis - RETENTION_MILLIS, true, nowMillis, true).values()));
  }

  private void addSample(
      long epochMillis,
      boolean known,
      long ageMillis,
      long delayMillis,
      long eventTimeDelayMillis) {
    long startMillis = epochMillis - epochMillis % BUCKET_MILLIS;
    samplesByStart.merge(
        startMillis,
        new Sample(startMillis, known, ageMillis, delayMillis, eventTimeDelayMillis),
        (earlier, _) ->
            new Sample(
                startMillis,
                earlier.known() || known,
                Math.max(earlier.outputAgeMillis(), ageMillis),
                Math.max(earlier.outputDelayMillis(), delayMillis),
                Math.max(earlier.eventTimeDelayMillis(), eventTimeDelayMillis)));
  }
}
