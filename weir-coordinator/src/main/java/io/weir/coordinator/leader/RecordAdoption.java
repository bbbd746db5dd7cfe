package io.weir.coordinator.leader;

import io.weir.coordinator.membership.ClusterIdentity;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.coordinator.state.StoredJobs;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Deployment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The start of a leadership period: brings the log up to date with the store's job records. */
final class RecordAdoption {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordAdoption.class);
  private static final int MAX_LISTING_TRY_COUNT = 8;
  private static final long UNKNOWN_ID = -1;

  /**
   * An adopted record.
   *
   * @param durableCheckpointId the attempt's newest complete checkpoint in the store, or 0. No
   *     commit that the log has lost is newer, unless it is in a checkpoint log that was not read,
   *     and no recovery starts before it.
   */
  record Adopted(RegionRecord record, long durableCheckpointId) {}

  private RecordAdoption() {}

  /**
   * Adopts the store's records, and rewrites the active ones, so that no earlier leader can still
   * write their next version. {@code listener} gets them in the order of their sequences, after the
   * store's listing.
   */
  static void adoptRecords(LeaderContext context, BiConsumer<StoredJobs, List<Adopted>> listener) {
    List<RegionRecord> known =
        context.services.state().listRegions().stream()
            .map(ReplicatedState.Region::record)
            .toList();
    context.continueAfter(
        context.callStore(() -> context.services.store().readRecords(known)),
        stored -> {
          List<CompletableFuture<List<Adopted>>> adoptions =
              RegionRecord.groupByJob(stored.records()).stream()
                  .map(regions -> adoptJob(context, regions, stored.errorsById()))
                  .toList();
          context.continueAfter(
              CompletableFuture.allOf(adoptions.toArray(CompletableFuture<?>[]::new)),
              _ ->
                  listener.accept(
                      stored, adoptions.stream().flatMap(job -> job.join().stream()).toList()));
        });
  }

  private static CompletableFuture<Long> findDurableCheckpoint(
      LeaderContext context, RegionRecord record, boolean atTransfer) {
    if (record.state() != RegionRecord.State.RUNNING) {
      return CompletableFuture.completedFuture(0L);
    }
    ReplicatedState.Region known = context.services.state().getRegion(record.getRegionId());
    long committedId = known == null ? 0 : known.committedCheckpointId();
    CompletableFuture<Long> storedId =
        context
            .callStore(() -> listDurableCheckpoint(context.services.store(), record, committedId))
            .thenCombine(
                context.reported.adoptRegion(record.deployment(), committedId), (id, _) -> id);
    boolean lostEntries = known == null || known.record().version() < record.version() - 1;
    // An ordinary election does not wait for the checkpoint log.
    return storedId.thenCompose(
        id ->
            CheckpointLogs.isUsed(record.deployment())
                    && (atTransfer || lostEntries || id > committedId + 1)
                ? findLoggedCheckpoint(context, record.deployment(), Math.max(0, id))
                    // The next transition reports an unreadable log.
                    .exceptionally(_ -> id > 0 ? id : UNKNOWN_ID)
                : storedId);
  }

  private static CompletableFuture<Long> findLoggedCheckpoint(
      LeaderContext context, Deployment deployment, long storedId) {
    return new LogRecovery(context, deployment)
        .findBase(storedId, Long.MAX_VALUE, _ -> {})
        .thenApply(
            base ->
                base.map(Deployment.Base::checkpointId)
                    .filter(id -> CheckpointIds.getAttempt(id) == deployment.attempt())
                    .orElse(storedId));
  }

  /**
   * Returns {@link #UNKNOWN_ID} if the store fails for this job alone, whose next transition then
   * reports the cause.
   */
  private static long listDurableCheckpoint(JobStore store, RegionRecord record, long committedId)
      throws IOException {
    for (int tryCount = 0; tryCount < MAX_LISTING_TRY_COUNT; tryCount++) {
      try {
        return store.findDurableCheckpoint(record.deployment(), committedId);
      } catch (IOException exception) {
        LOGGER.warn(
            "cannot list the checkpoints of job={}: {}",
            record.getRegionId(),
            exception.toString());
        var _ = store.getObjectStore().listObjects(ClusterIdentity.OBJECT_NAME, "");
      }
    }
    return UNKNOWN_ID;
  }

  /** The result is empty if the job's error has been added to {@code errorsById}. */
  private static CompletableFuture<List<Adopted>> adoptJob(
      LeaderContext context, List<RegionRecord> stored, Map<String, String> errorsById) {
    // The log is ahead of a store from a backup, and would ignore a lower version.
    String submissionId = stored.getFirst().deployment().job().getSubmissionId();
    List<RegionRecord> logged =
        context.services.state().listRegions().stream()
            .map(ReplicatedState.Region::record)
            .filter(record -> record.deployment().job().getSubmissionId().equals(submissionId))
            .toList();
    long version =
        Math.max(RegionRecord.findMaxVersion(stored), RegionRecord.findMaxVersion(logged)) + 1;
    boolean active = stored.stream().anyMatch(RegionRecord::isActive);
    List<RegionRecord> regions =
        stored.stream()
            .map(
                record ->
                    active && isSupersededInLog(context, record)
                        ? record.withVersion(version)
                        : record)
            .map(
                record ->
                    record.isActive()
                        ? record.withVersion(version).withDeployment(markRollbackBase(record))
                        : record)
            .toList();
    boolean atTransfer = isAtTransferInLog(context, stored);
    CompletableFuture<Optional<String>> saved = saveRegions(context, regions);
    List<CompletableFuture<Long>> durableIds =
        regions.stream().map(record -> findDurableCheckpoint(context, record, atTransfer)).toList();
    // No region commits before all have a checkpoint, so the log cannot have lost such a commit.
    CompletableFuture<Boolean> uncommitted =
        saved.thenCombine(
            CompletableFuture.allOf(durableIds.toArray(CompletableFuture<?>[]::new)),
            (_, _) ->
                atTransfer
                    && IntStream.range(0, regions.size())
                        .anyMatch(
                            index ->
                                regions.get(index).state() == RegionRecord.State.RUNNING
                                    && durableIds.get(index).join() == 0));
    return uncommitted.thenApplyAsync(
        ignored -> {
          Optional<String> error = saved.join();
          if (error.isPresent()) {
            errorsById.put(submissionId, error.get());
            return List.of();
          }
          return IntStream.range(0, regions.size())
              .mapToObj(
                  index ->
                      new Adopted(
                          regions.get(index),
                          ignored ? 0 : Math.max(0, durableIds.get(index).join())))
              .toList();
        },
        context);
  }

  /** Returns true if the log would keep a different record of the region instead of this one. */
  private static boolean isSupersededInLog(LeaderContext context, RegionRecord record) {
    ReplicatedState.Region known = context.services.state().getRegion(record.getRegionId());
    return known != null
        && known.record().version() >= record.version()
        && !known.record().equals(record);
  }

  /** Returns true if the log has the {@code stored} records, and no commit since a transfer. */
  private static boolean isAtTransferInLog(LeaderContext context, List<RegionRecord> stored) {
    var histories = new ArrayList<RegionHistory>();
    for (RegionRecord record : stored) {
      ReplicatedState.Region known = context.services.state().getRegion(record.getRegionId());
      // The store can be one version ahead, since it is written first.
      if (known == null || known.record().version() < record.version() - 1) {
        return false;
      }
      if (!record.isRemovedRegion()) {
        histories.add(new RegionHistory(record, null, known.committedCheckpointId(), 0));
      }
    }
    return RegionHistory.isAtTransfer(histories);
  }

  /**
   * A record of format version 1 does not say whether its base has channel state and unpublished
   * output. Only the base of a rollback can.
   */
  private static Deployment markRollbackBase(RegionRecord record) {
    Deployment deployment = record.deployment();
    Deployment.Base base = deployment.base();
    return record.state() == RegionRecord.State.RUNNING
            && base != null
            && !base.savepoint()
            && !deployment.plan().isDescribed()
            && deployment.keepsChannelsOfBase()
        ? deployment.withBase(base.withUnaligned(true).withUnpublished(true))
        : deployment;
  }

  /** See {@link RecordFence#saveRecords}. */
  private static CompletableFuture<Optional<String>> saveRegions(
      LeaderContext context, List<RegionRecord> regions) {
    if (regions.stream().anyMatch(RegionRecord::isActive)) {
      return new RecordFence(context, regions).saveRecords();
    }
    boolean known =
        regions.stream()
            .allMatch(
                record -> {
                  ReplicatedState.Region job =
                      context.services.state().getRegion(record.getRegionId());
                  return job != null && job.record().version() == record.version();
                });
    return known
        ? CompletableFuture.completedFuture(Optional.empty())
        : context
            .services
            .log()
            .appendEntry(new LogEntry.PutRegions(regions))
            .thenApply(_ -> Optional.empty());
  }
}
