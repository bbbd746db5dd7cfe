package io.weir.state.keyed;

import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.KeyedSnapshot;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens one keyed store, and can load earlier checkpoints of its state before that. What was
 * preloaded changes only the time that {@link #openStore} takes, never its result. Thread-safe; all
 * methods block.
 */
public final class StoreLoader implements AutoCloseable {
  private final StateResources resources;
  private final KeyGroupRange range;
  private final String taskName;
  private @Nullable LayeredStore store;
  private boolean closed;

  public StoreLoader(StateResources resources, KeyGroupRange range, String taskName) {
    this.resources = resources;
    this.range = range;
    this.taskName = taskName;
  }

  /**
   * Loads what {@code snapshots} add to those of the previous call, or all of them if they do not
   * continue those. It writes nothing to the store, and spills to the local disk before the
   * worker's running tasks are short of memory. Does nothing once the loader is closed.
   */
  public synchronized void preloadSnapshots(List<KeyedSnapshot> snapshots) {
    if (!closed) {
      var _ = loadSnapshots(snapshots, false, _ -> {});
    }
  }

  /**
   * Returns a store with the entries of {@code snapshots} in the range, and closes the loader.
   *
   * @param workListener takes the nanoseconds of each step, and can slow the load by blocking
   */
  public synchronized KeyedStore openStore(
      List<KeyedSnapshot> snapshots, LongConsumer workListener) {
    closed = true;
    LayeredStore opened = loadSnapshots(snapshots, true, workListener);
    store = null;
    return opened;
  }

  /** Frees what was preloaded. */
  @Override
  public synchronized void close() {
    closed = true;
    discardStore();
  }

  private LayeredStore loadSnapshots(
      List<KeyedSnapshot> snapshots, boolean finishing, LongConsumer workListener) {
    try {
      while (store == null || !store.loadSnapshots(snapshots, finishing, workListener)) {
        discardStore();
        store = new LayeredStore(resources, range, taskName);
      }
      return store;
    } catch (RuntimeException exception) {
      discardStore();
      throw exception;
    }
  }

  private void discardStore() {
    if (store != null) {
      store.close();
      store = null;
    }
  }
}
