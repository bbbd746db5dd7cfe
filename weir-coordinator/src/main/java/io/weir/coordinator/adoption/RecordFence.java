package io.weir.coordinator.adoption;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.period.RecordWriter;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionRecord;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The write of a job's next version at the start of a leadership period, which fences earlier
 * leaders. If the store refuses it for this job alone, the period continues without the job.
 */
record RecordFence(
    LeadershipPeriod period, JobStore store, RecordWriter writer, List<RegionRecord> regions) {
  private static final String PROBE_NAME = "coordinator/probes/adoption";
  private static final int MAX_TRY_COUNT = 16;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final class UnwritableRecordException extends IOException {
    private static final long serialVersionUID = 1;

    UnwritableRecordException(IOException cause) {
      super(
          "cannot write its record: %s. The job continues once the store accepts that write"
              .formatted(cause),
          cause);
    }
  }

  /** The result is why the job cannot be adopted, or empty once the log has its records. */
  CompletableFuture<Optional<String>> saveRecords() {
    return writer
        .saveRecordsOnce(regions, this::putWithRetries)
        .thenApply(_ -> Optional.<String>empty())
        .exceptionallyCompose(
            failure -> {
              if (!(failure.getCause() instanceof UnwritableRecordException unwritable)) {
                return CompletableFuture.failedFuture(failure);
              }
              scheduleRetry();
              return CompletableFuture.completedFuture(
                  Optional.ofNullable(unwritable.getMessage()));
            });
  }

  private List<String> putWithRetries() throws IOException {

    for (int tryCount = 1; ; tryCount++) {
      try {
        return store.putRecord(regions.toArray(RegionRecord[]::new));
      } catch (JobStore.VersionConflictException conflict) {
        throw conflict;
      } catch (IOException exception) {
        ObjectStore objects = store.getObjectStore();
        objects.putObject(PROBE_NAME, ObjectContent.wrapBytes(new byte[0]));
        // Only a listing verifies the identity of a store on a server.
        var _ = objects.listObjects(PROBE_NAME, "");
        if (tryCount == MAX_TRY_COUNT) {
          throw new UnwritableRecordException(exception);
        }
      }
    }
  }

  /** The next period adopts the job. */
  private void scheduleRetry() {
    period.scheduleAction(RETRY_NANOS, this::retryWrite);
  }

  private void retryWrite() {
    var _ =
        period
            .runInStore(() -> store.putRecord(regions.toArray(RegionRecord[]::new)))
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null || failure instanceof JobStore.VersionConflictException) {
                    period.endPeriod(
                        "the record of job="
                            + regions.getFirst().getRegionId()
                            + " is writable again");
                  } else {
                    scheduleRetry();
                  }
                },
                period);
  }
}
