package io.weir.coordinator.leader;

import io.weir.coordinator.state.JobRecord;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.job.Deployment;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The start of a leadership period: brings the log up to date with the store's job records. */
final class RecordAdoption {
  /**
   * An adopted record.
   *
   * @param durableCheckpointId the attempt's newest complete checkpoint in the store, or 0. No
   *     commit that the log has lost is newer, and no recovery starts before it.
   */
  record Adopted(JobRecord record, long durableCheckpointId) {}

  private RecordAdoption() {}

  /**
   * Adopts the store's records, and rewrites the active ones, so that no earlier leader can still
   * write their next version. {@code listener} gets them in the order of their sequences.
   */
  static void adoptRecords(LeaderContext context, Consumer<List<Adopted>> listener) {
    List<JobRecord> known =
        context.services.state().listJobs().stream().map(ReplicatedState.Job::record).toList();
    context.continueAfter(
        context.callStore(() -> context.services.store().readRecords(known)),
        stored -> {
          List<CompletableFuture<Adopted>> adoptions =
              stored.stream()
                  .map(RecordAdoption::raiseActiveVersion)
                  .sorted(Comparator.comparingLong(record -> record.deployment().job().sequence()))
                  .map(
                      record ->
                          adoptRecord(context, record)
                              .thenCombine(
                                  findDurableCheckpoint(context, record),
                                  (_, id) -> new Adopted(record, id)))
                  .toList();
          context.continueAfter(
              CompletableFuture.allOf(adoptions.toArray(CompletableFuture<?>[]::new)),
              _ -> listener.accept(adoptions.stream().map(CompletableFuture::join).toList()));
        });
  }

  private static CompletableFuture<Long> findDurableCheckpoint(
      LeaderContext context, JobRecord record) {
    if (record.state() != JobRecord.State.RUNNING) {
      return CompletableFuture.completedFuture(0L);
    }
    ReplicatedState.Job known = context.services.state().getJob(record.getJobId());
    long committedId = known == null ? 0 : known.committedCheckpointId();
    return context.callStore(
        () -> context.services.store().findDurableCheckpoint(record.deployment(), committedId));
  }

  private static JobRecord raiseActiveVersion(JobRecord record) {
    return record.isActive()
        ? new JobRecord(
            record.version() + 1,
            record.state(),
            markRollbackBase(record),
            record.errors(),
            record.repairs())
        : record;
  }

  /**
   * A record of format version 1 does not say whether its base has channel state and unpublished
   * output. Only the base of a rollback can.
   */
  private static Deployment markRollbackBase(JobRecord record) {
    Deployment deployment = record.deployment();
    Deployment.Base base = deployment.base();
    return record.state() == JobRecord.State.RUNNING
            && base != null
            && !base.savepoint()
            && deployment.keepsChannelsOfBase()
        ? deployment.withBase(base.withUnaligned(true).withUnpublished(true))
        : deployment;
  }

  private static CompletableFuture<?> adoptRecord(LeaderContext context, JobRecord record) {
    if (record.isActive()) {
      return context.saveRecord(record);
    }
    ReplicatedState.Job known = context.services.state().getJob(record.getJobId());
    return known != null && known.record().version() == record.version()
        ? CompletableFuture.completedFuture(null)
        : context.services.log().appendEntry(new LogEntry.Put(record));
  }
}
