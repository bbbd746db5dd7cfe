package io.weir.runtime.worker;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.runtime.operator.join.TemporalJoinOperator;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StoreLoader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** The loaders of the keyed stores that one attempt opens on this worker. Thread-safe. */
final class StoreLoaders {
  private record StoreId(TaskId task, KeyGroupRange range) {
    static StoreId of(JobPlan plan, TaskId task) {
      JobPlan.Vertex vertex = plan.vertices().get(task.vertexIndex());
      return new StoreId(
          task,
          vertex.kind() == JobPlan.VertexKind.SOURCE
              ? KeyGroupRange.ALL
              : KeyGroupRange.getTaskRange(task.taskIndex(), vertex.parallelism()));
    }
  }

  private final JobStorage storage;
  private final Scheduler scheduler;
  private final Map<StoreId, StoreLoader> loaders = new LinkedHashMap<>();

  StoreLoaders(JobStorage storage, Scheduler scheduler) {
    this.storage = storage;
    this.scheduler = scheduler;
  }

  /** Returns the keyed states from which the store of a task starts. */
  static List<KeyedSnapshot> selectSnapshots(RestoredState restored) {
    List<TaskSnapshot> snapshots =
        restored.getSnapshots().stream().filter(snapshot -> snapshot.keyedState() != null).toList();
    // Each task of a broadcast join has all keys.
    if (snapshots.size() > 1
        && requireNonNull(snapshots.getFirst().keyedState()).range().equals(KeyGroupRange.ALL)) {
      snapshots = List.of(TemporalJoinOperator.selectLeastPruned(snapshots));
    }
    return snapshots.stream().map(snapshot -> requireNonNull(snapshot.keyedState())).toList();
  }

  /** Returns the loaders of {@code tasks} of {@code plan}, and closes all others. */
  synchronized Map<TaskId, StoreLoader> retainLoaders(JobPlan plan, List<TaskId> tasks) {
    var retained = new LinkedHashMap<StoreId, StoreLoader>();
    var loadersByTask = new LinkedHashMap<TaskId, StoreLoader>();
    for (TaskId task : tasks) {
      StoreId id = StoreId.of(plan, task);
      StoreLoader loader = takeLoader(id);
      retained.put(id, loader);
      loadersByTask.put(task, loader);
    }
    closeLoaders();
    loaders.putAll(retained);
    return loadersByTask;
  }

  /** Blocks. See {@link StoreLoader#openStore}. */
  KeyedStore openStore(
      JobPlan plan, TaskId task, RestoredState restored, LongConsumer workListener) {
    return takeLoader(StoreId.of(plan, task)).openStore(selectSnapshots(restored), workListener);
  }

  /** Frees what was preloaded for the stores that have not been opened. */
  synchronized void closeLoaders() {
    if (!loaders.isEmpty()) {
      List<StoreLoader> unused = List.copyOf(loaders.values());
      loaders.clear();
      scheduler.executeBlocking(() -> unused.forEach(StoreLoader::close));
    }
  }

  private synchronized StoreLoader takeLoader(StoreId id) {
    StoreLoader preloaded = loaders.remove(id);
    return preloaded != null
        ? preloaded
        : storage.createStoreLoader(
            id.range(), id.task().vertexIndex() + "-" + id.task().taskIndex());
  }
}
