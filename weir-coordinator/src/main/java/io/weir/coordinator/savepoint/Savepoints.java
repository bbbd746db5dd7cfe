package io.weir.coordinator.savepoint;

import static java.util.Objects.requireNonNull;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.commit.CheckpointObjects;
import io.weir.coordinator.job.CutPolicy;
import io.weir.coordinator.job.JobSupervisor;
import io.weir.coordinator.job.RecordFactory;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.planning.JobPlanning;
import io.weir.coordinator.region.HaltRequest;
import io.weir.coordinator.region.RegionSupervisor;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RewoundPlans;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.SavepointLink;
import io.weir.protocol.job.SavepointMarkers;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.checkpoint.CheckpointCopy;
import io.weir.state.checkpoint.PinningStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies checkpoints between jobs and savepoints. Results complete in the mailbox. */
public final class Savepoints {
  private static final long DELETION_RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int PARALLEL_COPY_COUNT = 8;

  /** Copies outlast a leadership period, so these cover the process. */
  private static final CopyBudget EXPORT_BUDGET =
      new CopyBudget(Runtime.getRuntime().maxMemory() / 4);

  /** Separate, so that a slow location of savepoints delays no restore. */
  private static final CopyBudget IMPORT_BUDGET =
      new CopyBudget(Runtime.getRuntime().maxMemory() / 4);

  /** The objects of one region in one store. */
  private record Location(ObjectStore store, String regionId) {}

  /** A region at the time of its pin. The job accepts other requests from then on. */
  private record PinnedRegion(RegionRecord record, Deployment.Base base) {}

  private final LeadershipPeriod period;
  private final JobPlanning planning;
  private final JobStore jobStore;

  /**
   * Completes once the pins of earlier leaders, whose copies have ended with their periods, are
   * deleted.
   */
  private CompletableFuture<?> cleanup = CompletableFuture.completedFuture(null);

  public Savepoints(LeadershipPeriod period, JobStore jobStore, JobPlanning planning) {
    this.planning = planning;
    this.period = period;
    this.jobStore = jobStore;
  }

  public void releaseEarlierPins(String regionId) {
    ObjectStore store = jobStore.getObjectStore();
    CompletableFuture<?> deleted =
        period
            .callStore(() -> StoreLayout.listPins(store, regionId))
            // A deposed leader's listing may have the pins of its successor.
            .thenCompose(pins -> period.confirmPeriod().thenApply(_ -> pins))
            .thenCompose(names -> runDeletion(() -> store.deleteObjects(names)));
    cleanup = CompletableFuture.allOf(cleanup, deleted.exceptionally(_ -> null));
  }

  /**
   * Writes a savepoint of {@code job} to the empty store {@code target}.
   *
   * @param isBackup true to write nothing unless it restores without the job's site
   */
  public CompletableFuture<Savepoint> createSavepoint(
      JobSupervisor job, ObjectStore target, HaltRequest.Pin pin, boolean isBackup) {
    var regionIds = new ArrayList<String>();
    return CompletableFuture.allOf(
            cleanup, period.runInStore(new SavepointTarget(target)::checkEmpty))
        .thenComposeAsync(
            _ -> {
              if (job.listRegions().stream()
                  .anyMatch(region -> region.readHistory().isRecordOutdated())) {
                throw new RefusalException(
                    "the store lacks the job record of the last checkpoint, as after the restore of a backup: follow the advice of `weir job status` first");
              }
              job.listRegions().forEach(region -> regionIds.add(region.getRecord().getRegionId()));
              return job.requestHalt(pin, CutPolicy.PREFERRED);
            },
            period)
        .thenApply(
            pins ->
                job.listRegions().stream()
                    .map(
                        region ->
                            new PinnedRegion(region.getRecord(), requireNonNull(pins.get(region))))
                    .toList())
        .thenCompose(
            regions -> {
              if (isBackup) {
                regions.forEach(Savepoints::checkSelfContained);
              }
              return exportUnderClaim(regions, target);
            })
        .whenCompleteAsync((_, _) -> releasePins(regionIds, pin), period);
  }

  private static void checkSelfContained(PinnedRegion region) {
    Deployment.Base base = region.base();
    if (base.unaligned() || base.unpublished()) {
      throw new DependentSavepointException(
          "checkpoint=%d of region=%s has %s, so it would not restore in another site: remove the job's backpressure, failure or sink delay"
              .formatted(
                  base.checkpointId(),
                  region.record().deployment().job().region().name(),
                  base.unaligned() ? "records in its channels" : "unpublished output"));
    }
  }

  /**
   * Calls {@code reader} in the mailbox with the checkpoint that a request would take from each
   * region now, and keeps those until its result completes. A region has no entry if it has
   * committed none since its start or its last rewind.
   */
  public <T> CompletableFuture<T> readCheckpoints(
      JobSupervisor job,
      HaltRequest.Pin pin,
      Function<Map<RegionSupervisor, Deployment.Base>, CompletableFuture<T>> reader) {
    var regionIds = new ArrayList<String>();
    return cleanup
        .thenComposeAsync(
            _ -> {
              List<RegionSupervisor> regions =
                  job.listRegions().stream()
                      .filter(
                          region ->
                              region.readHistory().findLastCheckpoint()
                                      instanceof Deployment.Base base
                                  && !RewoundPlans.isRewound(base.plan()))
                      .toList();
              regions.forEach(region -> regionIds.add(region.getRecord().getRegionId()));
              return job.requestHalt(
                  regions, _ -> pin, CutPolicy.UNUSED, RecordFactory.UNCHANGED_REGIONS);
            },
            period)
        .thenCompose(reader)
        .whenCompleteAsync((_, _) -> releasePins(regionIds, pin), period);
  }

  private void releasePins(List<String> regionIds, HaltRequest.Pin pin) {
    for (String regionId : regionIds) {
      var _ = runDeletion(() -> jobStore.deletePin(regionId, pin.pinId()));
    }
  }

  /**
   * Repeats a failed deletion of pins, which would keep their checkpoints until the next election.
   * The result is that of the first try.
   */
  private CompletableFuture<?> runDeletion(LeadershipPeriod.BlockingAction deletion) {
    return period
        .runInStore(deletion)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                period.scheduleAction(
                    DELETION_RETRY_NANOS,
                    () -> {
                      var _ = runDeletion(deletion);
                    });
              }
            });
  }

  /** Refuses a {@code target} that {@link #createSavepoint} would refuse now, or cannot write. */
  public CompletableFuture<?> checkLocation(ObjectStore target) {
    return period.runInStore(new SavepointTarget(target)::checkWritable);
  }

  /** Returns the descriptions by region name. */
  public CompletableFuture<Map<String, Savepoint>> readSavepoint(ObjectStore source) {
    return period
        .callStore(
            () -> {
              try {
                return Savepoint.readRegions(source);
              } catch (NoSuchFileException _) {
                throw new RefusalException("the location holds no savepoint, or an unfinished one");
              } catch (IllegalStateException exception) {
                throw new RefusalException("cannot read the savepoint: " + exception.getMessage());
              }
            })
        .thenApplyAsync(savepoint -> savepoint, period);
  }

  /**
   * Makes the savepoint's checkpoint of a region one of that region in the new job {@code spec}.
   * Without a {@code link}, the job is then independent of {@code source}.
   */
  CompletableFuture<?> importCheckpoint(
      ObjectStore source, Deployment.Base base, JobSpec spec, @Nullable SavepointLink link) {
    String regionId = spec.id();
    var target = new Location(jobStore.getObjectStore(), regionId);
    CompletableFuture<?> linked =
        link == null
            ? CompletableFuture.completedFuture(null)
            : period.runInStore(() -> link.writeTo(target.store(), regionId));
    return linked.thenCompose(
        _ ->
            copyCheckpoint(
                new Location(source, Savepoint.getRegionId(spec.region().name())),
                base,
                target,
                link,
                IMPORT_BUDGET));
  }

  /**
   * A write that has failed may still take effect, so only success and refusal release the claim.
   */
  private CompletableFuture<Savepoint> exportUnderClaim(
      List<PinnedRegion> regions, ObjectStore target) {
    var claim = new SavepointTarget(target);
    return period
        .runInStore(claim::acquireLocation)
        .thenComposeAsync(
            _ -> {
              CompletableFuture<Savepoint> exported = exportRegions(regions, target);
              return exported
                  .handle(
                      (_, failure) ->
                          failure == null || failure.getCause() instanceof RefusalException)
                  .thenCompose(
                      settled ->
                          period
                              .runInStore(
                                  () -> {
                                    if (settled) {
                                      claim.releaseLocation();
                                    }
                                  })
                              .handle((_, _) -> settled))
                  .thenCompose(_ -> exported);
            },
            period);
  }

  /** The main region is the last, since its description completes the savepoint. */
  private CompletableFuture<Savepoint> exportRegions(
      List<PinnedRegion> regions, ObjectStore target) {
    List<PinnedRegion> declared = regions.subList(1, regions.size());
    List<String> names =
        declared.stream()
            .map(region -> region.record().deployment().job().region().name())
            .toList();
    CompletableFuture<?> exported =
        CompletableFuture.allOf(
            declared.stream()
                .map(region -> exportCheckpoint(region.record(), region.base(), target, List.of()))
                .toArray(CompletableFuture<?>[]::new));
    RegionRecord record = regions.getFirst().record();
    Deployment.Base base = regions.getFirst().base();
    CompletableFuture<?> recorded = period.runInStore(() -> exportMarkers(regions, target));
    // A savepoint does not depend on a worker.
    return planning
        .describePlan(base.plan(), record.deployment())
        .exceptionally(_ -> base.plan())
        .thenCompose(
            plan ->
                CompletableFuture.allOf(recorded, exported)
                    .thenCompose(
                        _ -> exportCheckpoint(record, base.withPlan(plan), target, names)));
  }

  /** A region without a checkpoint of its own needs the markers of the job's savepoint. */
  private void exportMarkers(List<PinnedRegion> regions, ObjectStore target) throws IOException {
    if (regions.stream().noneMatch(region -> region.base().unpublished())) {
      return;
    }
    ObjectStore store = jobStore.getObjectStore();
    String jobId = regions.getFirst().record().deployment().job().getSubmissionId();
    var markerNames = new ArrayList<String>();
    store.scanObjects(StoreLayout.getClaimPrefix(jobId), marker -> markerNames.add(marker.name()));
    if (regions.stream().anyMatch(region -> region.base().savepoint())) {
      markerNames.addAll(SavepointMarkers.readFrom(store, jobId).markerNames());
    }
    new SavepointMarkers(markerNames).writeTo(target, Savepoint.JOB_ID);
  }

  private CompletableFuture<Savepoint> exportCheckpoint(
      RegionRecord record,
      Deployment.Base base,
      ObjectStore target,
      List<String> declaredRegionNames) {
    JobSpec spec = record.deployment().job();
    var savepoint =
        new Savepoint(
            spec.name(),
            spec.sequence(),
            period.getEpochMillis(),
            record.state() == RegionRecord.State.STOPPED,
            base.checkpointId(),
            base.plan(),
            base.placement().listTaskObjects(),
            // A job without a checkpoint of its own still has the output that another one staged.
            base.savepoint()
                ? base.origin()
                : new Deployment.Origin(
                    spec.name(),
                    spec.sequence(),
                    record.deployment().attempt(),
                    !base.unpublished()),
            base.unaligned()
                ? new Savepoint.Channels(spec.parallelism(), spec.transportOverrides())
                : null,
            spec.computeCodeDigest(),
            !base.unequalOffsets(),
            declaredRegionNames);
    String regionId = Savepoint.getRegionId(spec.region().name());
    CompletableFuture<?> exported =
        target instanceof PinningStore pinning
            ? period.runInStore(
                () -> {
                  // The pin protects no file of a linked savepoint, which its owner may have
                  // deleted.
                  if (SavepointLink.readFrom(jobStore.getObjectStore(), spec.id()) != null) {
                    CheckpointObjects.checkComplete(jobStore.getObjectStore(), spec.id(), base);
                  }
                  pinning.addCheckpoint(
                      regionId, spec.id(), base.checkpointId(), base.placement().countObjects());
                })
            : copyCheckpoint(
                new Location(jobStore.getObjectStore(), spec.id()),
                base,
                new Location(target, regionId),
                null,
                EXPORT_BUDGET);
    return exported
        .thenCompose(_ -> period.runInStore(() -> savepoint.writeTo(target, spec.region().name())))
        .thenApply(_ -> savepoint);
  }

  /** Skips the files that the target reads through {@code targetLink}. */
  private CompletableFuture<?> copyCheckpoint(
      Location source,
      Deployment.Base base,
      Location target,
      @Nullable SavepointLink targetLink,
      CopyBudget budget) {
    return period
        .callStore(
            () ->
                CheckpointObjects.prepareCopy(source.store(), source.regionId(), base, targetLink))
        .thenCompose(
            copy ->
                findObjects(copy)
                    .thenCompose(
                        _ -> period.runInStore(() -> CheckpointObjects.checkFound(copy, base)))
                    .thenCompose(
                        _ ->
                            runConcurrently(
                                PARALLEL_COPY_COUNT,
                                shardIndex ->
                                    () -> copyObjects(copy, shardIndex, source, target, budget)))
                    .thenCompose(_ -> period.runInStore(copy::checkCopied)));
  }

  private CompletableFuture<Void> findObjects(CheckpointCopy copy) {
    var prefixes = new ConcurrentLinkedQueue<>(copy.listPrefixes());
    return runConcurrently(
        Math.min(PARALLEL_COPY_COUNT, prefixes.size()),
        _ ->
            () -> {
              for (String prefix = prefixes.poll(); prefix != null; prefix = prefixes.poll()) {
                copy.findObjects(prefix);
              }
            });
  }

  private CompletableFuture<Void> runConcurrently(
      int threadCount, IntFunction<LeadershipPeriod.BlockingAction> actions) {
    return CompletableFuture.allOf(
        IntStream.range(0, threadCount)
            .mapToObj(index -> period.runInStore(actions.apply(index)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void copyObjects(
      CheckpointCopy copy, int shardIndex, Location source, Location target, CopyBudget budget)
      throws IOException {
    copy.copyObjects(
        shardIndex,
        PARALLEL_COPY_COUNT,
        (object, relativeName) ->
            budget.runCopy(
                object.sizeBytes(),
                () -> {
                  if (period.hasEnded()) {
                    throw new IOException("this replica no longer leads");
                  }
                  PinningStore.copyResolved(
                      source.store(),
                      object,
                      target.store(),
                      StoreLayout.getJobPrefix(target.regionId()) + relativeName);
                }));
  }
}
