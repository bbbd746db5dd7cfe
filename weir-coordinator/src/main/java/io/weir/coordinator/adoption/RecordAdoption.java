package io.weir.coordinator.adoption;

import io.weir.coordinator.commit.LogRecovery;
import io.weir.coordinator.commit.ReportedCheckpoints;
import io.weir.coordinator.membership.ClusterIdentity;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.period.RecordWriter;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionHistory;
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
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The start of a leadership period: brings the log up to date with the store's job records. */
public final class RecordAdoption {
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
  public record Adopted(RegionRecord record, long durableCheckpointId) {}

  private final LeadershipPeriod period;
  private final ReplicatedState state;
  private final JobStore store;
  private final RecordWriter writer;
  private final ReportedCheckpoints reported;

  public RecordAdoption(
      LeadershipPeriod period,
      ReplicatedState state,
      JobStore store,
      RecordWriter writer,
      ReportedCheckpoints reported) {
    this.period = period;
    this.state = state;
    this.store = store;
    this.writer = writer;
    this.reported = reported;
  }

  /**
   * Adopts the store's records, and rewrites the active ones, so that no earlier leader can still
   * write their next version. {@code listener} gets them in the order of their sequences, after the
   * store's listing.
   */
  public void adoptRecords(BiConsumer<StoredJobs, List<Adopted>> listener) {
    List<RegionRecord> known =
        state.listRegions().stream().map(ReplicatedState.Region::record).toList();
    // A deposed leader's repeated adoptions would look like entries that the log has lost.
    period.continueAfter(
        period.confirmPeriod().thenCompose(_ -> period.callStore(() -> store.readRecords(known))),
        stored -> {
          Map<String, List<RegionRecord>> loggedByJobId =
              state.listRegions().stream()
                  .map(ReplicatedState.Region::record)
                  .collect(
                      Collectors.groupingBy(record -> record.deployment().job().getSubmissionId()));
          List<CompletableFuture<List<Adopted>>> adoptions =
              RegionRecord.groupByJob(stored.records()).stream()
                  .map(regions -> adoptJob(regions, loggedByJobId, stored.errorsById()))
                  .toList();
          period.continueAfter(
              CompletableFuture.allOf(adoptions.toArray(CompletableFuture<?>[]::new)),
              _ ->
                  listener.accept(
                      stored, adoptions.stream().flatMap(job -> job.join().stream()).toList()));
        });
  }

  private CompletableFuture<Long> findDurableCheckpoint(RegionRecord record, boolean requiresLog) {
    if (record.state() != RegionRecord.State.RUNNING) {
      return CompletableFuture.completedFuture(0L);
    }
    ReplicatedState.Region known = state.getRegion(record.getRegionId());
    long committedId = known == null ? 0 : known.committedCheckpointId();
    CompletableFuture<Long> storedId =
        period
            .callStore(() -> listDurableCheckpoint(record, committedId))
            .thenCombine(reported.adoptRegion(record.deployment(), committedId), (id, _) -> id);
    // Only an attempt's first commit waits for its entry.
    boolean lacksFirstCommit =
        CheckpointIds.getAttempt(committedId) < record.deployment().attempt();
    // An ordinary election does not wait for the checkpoint log.
    return storedId.thenCompose(
        id ->
            CheckpointLogs.isUsed(record.deployment())
                    && (requiresLog || known == null || (lacksFirstCommit && id > committedId + 1))
                ? findLoggedCheckpoint(record.deployment(), Math.max(0, id))
                    // The next transition reports an unreadable log.
                    .exceptionally(_ -> id > 0 ? id : UNKNOWN_ID)
                : storedId);
  }

  private CompletableFuture<Long> findLoggedCheckpoint(Deployment deployment, long storedId) {
    return new LogRecovery(period, store, deployment)
        .findBase(storedId, Long.MAX_VALUE, Long.MAX_VALUE, _ -> {})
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
  private long listDurableCheckpoint(RegionRecord record, long committedId) throws IOException {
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
  private CompletableFuture<List<Adopted>> adoptJob(
      List<RegionRecord> stored,
      Map<String, List<RegionRecord>> loggedByJobId,
      Map<String, String> errorsById) {
    // The log is ahead of a store from a backup, and would ignore a lower version.
    String submissionId = stored.getFirst().deployment().job().getSubmissionId();
    List<RegionRecord> logged = loggedByJobId.getOrDefault(submissionId, List.of());
    long version =
        Math.max(RegionRecord.findMaxVersion(stored), RegionRecord.findMaxVersion(logged)) + 1;
    boolean active = stored.stream().anyMatch(RegionRecord::isActive);
    List<RegionRecord> regions =
        stored.stream()
            .map(
                record ->
                    active && isSupersededInLog(record) ? record.withVersion(version) : record)
            .map(
                record ->
                    record.isActive()
                        ? record.withVersion(version).withDeployment(markRollbackBase(record))
                        : record)
            .toList();
    boolean atTransfer = isAtTransferInLog(stored);
    // A transition raises only its own region's version.
    boolean lostEntries = logged.isEmpty() || RegionRecord.findMaxVersion(logged) < version - 1;
    CompletableFuture<Optional<String>> saved = saveRegions(regions);
    List<CompletableFuture<Long>> durableIds =
        regions.stream()
            .map(record -> findDurableCheckpoint(record, atTransfer || lostEntries))
            .toList();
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
        period);
  }

  /** Returns true if the log would keep a different record of the region instead of this one. */
  private boolean isSupersededInLog(RegionRecord record) {
    ReplicatedState.Region known = state.getRegion(record.getRegionId());
    return known != null
        && known.record().version() >= record.version()
        && !known.record().equals(record);
  }

  /** Returns true if the log has the {@code stored} records, and no commit since a transfer. */
  private boolean isAtTransferInLog(List<RegionRecord> stored) {
    var histories = new ArrayList<RegionHistory>();
    for (RegionRecord record : stored) {
      ReplicatedState.Region known = state.getRegion(record.getRegionId());
      // The store can be one version ahead, since it is written first. A deposed leader adds
      // further versions, which keep the base.
      if (known == null
          || (known.record().version() < record.version() - 1
              && !Objects.equals(known.record().deployment().base(), record.deployment().base()))) {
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
  private CompletableFuture<Optional<String>> saveRegions(List<RegionRecord> regions) {
    if (regions.stream().anyMatch(RegionRecord::isActive)) {
      return new RecordFence(period, store, writer, regions).saveRecords();
    }
    boolean known =
        regions.stream()
            .allMatch(
                record -> {
                  ReplicatedState.Region region = state.getRegion(record.getRegionId());
                  return region != null && region.record().version() == record.version();
                });
    return known
        ? CompletableFuture.completedFuture(Optional.empty())
        : period.appendEntry(new LogEntry.PutRegions(regions)).thenApply(_ -> Optional.empty());
  }
}
