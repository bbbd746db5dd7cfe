package io.weir.runtime.worker;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.Backoff;
import io.weir.protocol.job.ClassScope;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.NodeAddress;
import io.weir.state.KeyedSnapshot;
import io.weir.state.cache.BoundedExecutor;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.keyed.StoreLoader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this worker has loaded for a region's next attempt: the job's code, and the keyed stores of
 * the tasks that it would get. It only reads, from the store and in a {@link DryRun}, so it fences,
 * publishes and acknowledges nothing. The attempt restores its own base, whatever was loaded here.
 */
final class Preparation {
  private static final Logger LOGGER = LoggerFactory.getLogger(Preparation.class);

  /** Leaves the other cores to the running tasks. */
  private static final int MAX_CONCURRENT_LOADS = 2;

  /** After this many records, the compiler has optimized the code of each record's path. */
  private static final long COMPILED_RECORD_COUNT = 1_000_000;

  private static final Backoff DRY_RUN_DELAY = new Backoff(4000, 600_000);

  private final WorkerServices services;
  private final JobStorage storage;
  private final StoreLoaders loaders;
  private final Executor loadExecutor;
  private final @Nullable JobSpec runningJob;
  private volatile @Nullable JobSpec loadedJob;
  private @Nullable DryRun dryRun;
  private JobLoader.Lease classLease = () -> {};
  private int dryRunCount;

  /** {@link Long#MAX_VALUE} while a dry run is in progress, or none is needed. */
  private long nextDryRunMillis = Long.MAX_VALUE;

  private boolean closed;

  /** {@code runningJob} is that of the region's attempt on this worker, or null. */
  Preparation(WorkerServices services, JobStorage storage, @Nullable JobSpec runningJob) {
    this.runningJob = runningJob;
    loadedJob = runningJob;
    this.services = services;
    this.storage = storage;
    loaders = new StoreLoaders(storage, services.scheduler());
    loadExecutor = new BoundedExecutor(services.scheduler(), MAX_CONCURRENT_LOADS);
  }

  JobStorage getStorage() {
    return storage;
  }

  /** Ends the preparation. The caller must use or close the result. */
  synchronized StoreLoaders takeLoaders() {
    closed = true;
    stopDryRun();
    classLease.releaseClasses();
    return loaders;
  }

  /** Loads what {@code next}, which has a base, needs beyond the previous call's deployment. */
  CompletableFuture<?> advanceTo(Deployment next) {
    var base = new BaseCheckpoint(next, storage);
    Map<TaskId, StoreLoader> loadersByTask =
        loaders.retainLoaders(next.plan(), listLoadingTasks(next, base));
    retainClasses(next.job());
    // The collector can delete the base's indexes within a second, so they are read first, and a
    // dry run waits for the round after the one that loads the code.
    return services.callInScope(
        next.job(),
        scoped ->
            CompletableFuture.supplyAsync(
                    () -> {
                      CompletableFuture<?> stores = startLoads(base, loadersByTask);
                      if (next.job().equals(loadedJob)) {
                        return CompletableFuture.allOf(
                            stores, startDryRunIfDue(scoped, next, base));
                      }
                      loadCode(scoped, next);
                      return stores;
                    },
                    scoped.scheduler()::executeBlocking)
                .thenCompose(pending -> pending.thenRun(() -> {})));
  }

  /** Replaces the lease, which a closed preparation no longer needs. */
  private synchronized void retainClasses(JobSpec job) {
    JobLoader.Lease previous = classLease;
    classLease = closed ? () -> {} : services.jobLoader().retainClasses(job);
    previous.releaseClasses();
  }

  /** Omits the tasks that would roll back in place. */
  private List<TaskId> listLoadingTasks(Deployment next, BaseCheckpoint base) {
    NodeAddress local = services.network().getLocalAddress();
    Placement current = requireNonNull(next.base()).placement();
    List<TaskId> inherited =
        base.hasSamePlan()
            ? TaskId.listOnWorker(current, current.workers().indexOf(local))
            : List.of();
    return TaskId.listOnWorker(next.placement(), next.placement().workers().indexOf(local)).stream()
        .filter(task -> !inherited.contains(task))
        .toList();
  }

  private CompletableFuture<?> startLoads(
      BaseCheckpoint base, Map<TaskId, StoreLoader> loadersByTask) {
    var loads = new ArrayList<Runnable>();
    loadersByTask.forEach(
        (task, loader) -> {
          List<KeyedSnapshot> snapshots = readSnapshots(base, task);
          if (!snapshots.isEmpty()) {
            loads.add(() -> loader.preloadSnapshots(snapshots));
          }
        });
    return CompletableFuture.allOf(
        loads.stream()
            .map(load -> CompletableFuture.runAsync(load, loadExecutor))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static List<KeyedSnapshot> readSnapshots(BaseCheckpoint base, TaskId task) {
    try {
      return StoreLoaders.selectSnapshots(base.readVertexState(task));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void loadCode(WorkerServices scoped, Deployment next) {
    loadedJob = next.job();
    stopDryRun();
    WarmUp.loadJob(scoped, next);
    try {
      boolean compiled =
          runningJob != null && ClassScope.of(runningJob).equals(ClassScope.of(next.job()));
      boolean needed = !compiled && DryRun.isAllowed(scoped.buildGraph(next.job()), next);
      synchronized (this) {
        dryRunCount = 0;
        nextDryRunMillis = needed ? getMillis() : Long.MAX_VALUE;
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Only an upgrade waits for the dry run: a standby is of use without it. */
  private synchronized CompletableFuture<?> startDryRunIfDue(
      WorkerServices scoped, Deployment next, BaseCheckpoint base) {
    if (closed
        || getMillis() < nextDryRunMillis
        || !base.hasSamePlan()
        || services.stateBackend().getMemory().isUnderPressure()) {
      return CompletableFuture.completedFuture(null);
    }
    nextDryRunMillis = Long.MAX_VALUE;
    var started = new DryRun(scoped, storage, next, base);
    dryRun = started;
    CompletableFuture<?> end = started.startTasks().thenAccept(this::handleDryRunEnd);
    return runningJob == null ? CompletableFuture.completedFuture(null) : end;
  }

  private synchronized void stopDryRun() {
    if (dryRun != null) {
      dryRun.stopTasks();
    }
  }

  /** With little input, as at the start of a job, another one follows later. */
  private synchronized void handleDryRunEnd(long recordCount) {
    LOGGER.debug("a dry run has read recordCount={}", recordCount);
    dryRun = null;
    if (recordCount < COMPILED_RECORD_COUNT) {
      nextDryRunMillis = getMillis() + DRY_RUN_DELAY.computeDelayMillis(dryRunCount++);
    }
  }

  private long getMillis() {
    return TimeUnit.NANOSECONDS.toMillis(services.scheduler().getNanoTime());
  }
}
