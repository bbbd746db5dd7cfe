package io.weir.runtime.worker;

import static java.util.Objects.requireNonNull;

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
import org.jspecify.annotations.Nullable;

/**
 * What this worker has loaded for a region's next attempt: the job's code, and the keyed stores of
 * the tasks that it would get. It only reads from the store and runs no task, so it fences,
 * publishes and acknowledges nothing. The attempt restores its own base, whatever was loaded here.
 */
final class Preparation {
  /** Leaves the other cores to the running tasks. */
  private static final int MAX_CONCURRENT_LOADS = 2;

  private final WorkerServices services;
  private final JobStorage storage;
  private final StoreLoaders loaders;
  private final Executor loadExecutor;
  private volatile @Nullable JobSpec loadedJob;

  /** {@code loadedJob} is the one that this worker runs, or null. */
  Preparation(WorkerServices services, JobStorage storage, @Nullable JobSpec loadedJob) {
    this.loadedJob = loadedJob;
    this.services = services;
    this.storage = storage;
    loaders = new StoreLoaders(storage, services.scheduler());
    loadExecutor = new BoundedExecutor(services.scheduler(), MAX_CONCURRENT_LOADS);
  }

  JobStorage getStorage() {
    return storage;
  }

  StoreLoaders getLoaders() {
    return loaders;
  }

  /** Loads what {@code next}, which has a base, needs beyond the previous call's deployment. */
  CompletableFuture<?> advanceTo(Deployment next) {
    var base = new BaseCheckpoint(next, storage);
    Map<TaskId, StoreLoader> loadersByTask =
        loaders.retainLoaders(next.plan(), listLoadingTasks(next, base));
    WorkerServices scoped = services.withScope(next.job());
    // The collector can delete the base's indexes within a second, so they are read first.
    return CompletableFuture.supplyAsync(
            () -> {
              CompletableFuture<?> stores = startLoads(base, loadersByTask);
              loadCode(scoped, next);
              return stores;
            },
            scoped.scheduler()::executeBlocking)
        .thenCompose(stores -> stores);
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
    if (!next.job().equals(loadedJob)) {
      loadedJob = next.job();
      WarmUp.loadJob(scoped, next);
    }
  }
}
