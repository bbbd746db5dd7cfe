package io.weir.coordinator.period;

import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes the record of a job's regions to the store, and then to the replicated log. */
public final class RecordWriter {
  private final LeadershipPeriod period;
  private final JobStore store;

  public RecordWriter(LeadershipPeriod period, JobStore store) {
    this.period = period;
    this.store = store;
  }

  /** The result does not wait for the deletion of the earlier versions. */
  public CompletableFuture<?> saveRecords(List<RegionRecord> regions) {
    return saveRecords(regions, () -> store.putRecord(regions.toArray(RegionRecord[]::new)));
  }

  /** {@code write} returns the result of {@link JobStore#putRecord}. */
  public CompletableFuture<?> saveRecords(
      List<RegionRecord> regions, LeadershipPeriod.BlockingCall<List<String>> write) {
    return period
        .callStore(write)
        .thenCompose(
            earlierVersions -> {
              var _ = period.runInStore(() -> store.deleteVersions(earlierVersions));
              return period.appendEntry(new LogEntry.PutRegions(regions));
            });
  }
}
