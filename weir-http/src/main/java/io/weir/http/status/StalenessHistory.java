package io.weir.http.status;

import io.weir.protocol.job.AttemptReport;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How stale one region's output has been in the last hour. Not thread-safe. */
public final class StalenessHistory {
  private static final long BUCKET_MILLIS = 5000;
  private static final long RETENTION_MILLIS = 3_600_000;

  /**
   * The maxima of 5 seconds.
   *
   * @param outputAgeMillis the commit age, or the duration of a stall if that is longer, since
   *     checkpoints continue while a source or sink is down
   * @param eventTimeDelayMillis see {@link JobStatus#computeEventTimeDelayMillis}
   */
  public record Sample(long epochMillis, long outputAgeMillis, long eventTimeDelayMillis) {}

  /**
   * The samples of one region, oldest first. There are none for the times at which the region was
   * stopped, or this coordinator did not lead.
   */
  public record Series(
      String region, long bucketMillis, long endEpochMillis, List<Sample> samples) {}

  private final TreeMap<Long, Sample> samplesByStart = new TreeMap<>();
  private @Nullable Long interruptionStartMillis;
  private long lastSampleMillis;

  /** {@code status} is that of the region alone. */
  void addStatus(JobStatus status, long nowMillis) {
    boolean interrupted =
        status.state().isDeployed()
            && (status.stallCause() != null || status.commitAgeMillis() == null);
    if (!interrupted) {
      interruptionStartMillis = null;
    } else if (interruptionStartMillis == null || nowMillis - lastSampleMillis > BUCKET_MILLIS) {
      interruptionStartMillis = nowMillis;
    }
    lastSampleMillis = nowMillis;
    if (status.state().isDeployed()) {
      addSample(
          nowMillis,
          Math.max(
              Objects.requireNonNullElse(status.commitAgeMillis(), 0L),
              nowMillis - Objects.requireNonNullElse(interruptionStartMillis, nowMillis)),
          status.computeEventTimeDelayMillis());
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
        Math.min(checkpoint.startEpochMillis() + durationMillis, nowMillis), durationMillis, 0);
  }

  Series createSeries(String regionName, long nowMillis) {
    return new Series(
        regionName,
        BUCKET_MILLIS,
        nowMillis,
        List.copyOf(
            samplesByStart.subMap(nowMillis - RETENTION_MILLIS, true, nowMillis, true).values()));
  }

  private void addSample(long epochMillis, long outputAgeMillis, long delayMillis) {
    long startMillis = epochMillis - epochMillis % BUCKET_MILLIS;
    samplesByStart.merge(
        startMillis,
        new Sample(startMillis, outputAgeMillis, delayMillis),
        (earlier, _) ->
            new Sample(
                startMillis,
                Math.max(earlier.outputAgeMillis(), outputAgeMillis),
                Math.max(earlier.eventTimeDelayMillis(), delayMillis)));
  }
}
