package io.weir.runtime.worker;

import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import io.weir.state.keyed.KeyedStore;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a task leaves to its successor on the same worker: its keyed store and its latest snapshots.
 * Thread-safe.
 */
final class LocalTaskState {
  private final NavigableMap<Long, TaskSnapshot> snapshots = new TreeMap<>();
  private @Nullable CompletableFuture<KeyedStore> store;

  /** Returns the store, which may still be loading, or null for a task without keyed state. */
  synchronized @Nullable CompletableFuture<KeyedStore> getStore() {
    return store;
  }

  synchronized void setStore(CompletableFuture<KeyedStore> store) {
    this.store = store;
  }

  /** Adds a reference to the blobs of {@code snapshot}. */
  synchronized void addSnapshot(long checkpointId, TaskSnapshot snapshot) {
    snapshot.retainBlobs();
    snapshots.put(checkpointId, snapshot);
    if (snapshots.size() > KeyedStore.MAX_ROLLBACK_DEPTH) {
      snapshots.pollFirstEntry().getValue().releaseBlobs();
    }
  }

  /** Releases the snapshots before a committed checkpoint, to which no attempt returns. */
  synchronized void handleCommit(long checkpointId) {
    releaseSnapshots(snapshots.headMap(checkpointId, false));
  }

  /**
   * Returns to a checkpoint and returns its snapshot. Returns null if that is no longer possible.
   * No task may be using the store.
   */
  synchronized @Nullable TaskSnapshot rollBack(long checkpointId) {
    TaskSnapshot snapshot = snapshots.get(checkpointId);
    KeyedSnapshot keyedState = snapshot == null ? null : snapshot.keyedState();
    if (snapshot == null || (keyedState != null && !rollBackStore(keyedState))) {
      return null;
    }
    releaseSnapshots(snapshots.tailMap(checkpointId, false));
    return snapshot;
  }

  synchronized void discardState() {
    releaseSnapshots(snapshots);
    if (store != null) {
      var _ = store.thenAccept(KeyedStore::close);
      store = null;
    }
  }

  /** While the store loads, all snapshots have the keyed state that it loads. */
  private boolean rollBackStore(KeyedSnapshot keyedState) {
    return store != null
        && switch (store.state()) {
          case RUNNING -> true;
          case SUCCESS -> store.resultNow().rollBack(keyedState);
          case FAILED, CANCELLED -> false;
        };
  }

  private static void releaseSnapshots(NavigableMap<Long, TaskSnapshot> released) {
    released.values().forEach(TaskSnapshot::releaseBlobs);
    released.clear();
  }
}
