package io.weir.coordinator.period;

import io.weir.api.io.Backoff;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionRecord;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the record of a job's regions to the store, and then to the replicated log. */
public final class RecordWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordWriter.class);
  private static final Backoff BACKOFF = new Backoff(50, 1000);
  private static final int QUIET_FAILURE_COUNT = 4;

  private final LeadershipPeriod period;
  private final JobStore store;

  public RecordWriter(LeadershipPeriod period, JobStore store) {
    this.period = period;
    this.store = store;
  }

  /**
   * Repeats a failed write to the store, so that it concerns no other job. The result fails only
   * after another leader's write or a failed append, and does not wait for the deletion of the
   * earlier versions.
   *
   * @param errorListener gets the cause in the mailbox, while the write keeps failing
   */
  public CompletableFuture<?> saveRecords(
      List<RegionRecord> regions, Consumer<String> errorListener) {
    var stored = new CompletableFuture<List<String>>();
    tryWrite(regions, stored, errorListener, 0);
    return appendRecords(regions, stored);
  }

  /** {@code write} returns the result of {@link JobStore#putRecord}, and is not repeated. */
  public CompletableFuture<?> saveRecordsOnce(
      List<RegionRecord> regions, LeadershipPeriod.BlockingCall<List<String>> write) {
    return appendRecords(regions, period.callStore(write));
  }

  private CompletableFuture<?> appendRecords(
      List<RegionRecord> regions, CompletableFuture<List<String>> stored) {
    return stored.thenCompose(
        earlierVersions -> {
          var _ = period.runInStore(() -> store.deleteVersions(earlierVersions));
          return period.appendEntry(new LogEntry.PutRegions(regions));
        });
  }

  /** A repetition has the same bytes, so it succeeds if a failed write has taken effect. */
  private void tryWrite(
      List<RegionRecord> regions,
      CompletableFuture<List<String>> stored,
      Consumer<String> errorListener,
      int failureCount) {
    var _ =
        period
            .callStore(() -> store.putRecord(regions.toArray(RegionRecord[]::new)))
            .whenComplete(
                (earlierVersions, failure) -> {
                  if (failure == null) {
                    stored.complete(earlierVersions);
                  } else if (failure instanceof JobStore.VersionConflictException
                      || !(failure instanceof IOException)) {
                    stored.completeExceptionally(failure);
                  } else {
                    if (failureCount >= QUIET_FAILURE_COUNT) {
                      String cause = "the leader cannot write the job's record: " + failure;
                      LOGGER.warn("job={}: {}", regions.getFirst().getRegionId(), cause);
                      period.execute(() -> errorListener.accept(cause));
                    }
                    period.scheduleAction(
                        TimeUnit.MILLISECONDS.toNanos(BACKOFF.computeDelayMillis(failureCount)),
                        () -> tryWrite(regions, stored, errorListener, failureCount + 1));
                  }
                });
  }
}
