package io.weir.state.keyed;

import io.weir.api.io.ByteWriter;
import io.weir.state.KeyedSnapshot;
import io.weir.state.memory.TransientBytes;
import org.jspecify.annotations.Nullable;

/**
 * One task's keyed state. Calls on it and its tables are serialized, but come from different
 * threads.
 */
public interface KeyedStore extends AutoCloseable {
  /** The {@code maxListLength} of a table of values. */
  int NO_LIST = 0;

  /** The most snapshots that {@link #rollBack} can reach. */
  int MAX_ROLLBACK_DEPTH = 3;

  /** Returns the named table, whose lists keep their newest {@code maxListLength} elements. */
  StateTable getTable(String name, int maxListLength);

  /**
   * Captures the state for a checkpoint, at a cost proportional to the changes since the last one.
   */
  KeyedSnapshot takeSnapshot(long checkpointId);

  /**
   * Returns to {@code snapshot} from memory, at a cost proportional to the changes since. Tables
   * stay valid; cursors do not.
   *
   * @param snapshot one that this store has returned, or the only one that it was opened from
   * @return false, with the store unchanged, if {@code snapshot} is not among the last few, or the
   *     worker had too many before-images
   */
  boolean rollBack(KeyedSnapshot snapshot);

  /** Frees what only a rollback to before {@code checkpointId} needs, which lets a flush start. */
  void handleCommit(long checkpointId);

  /** Returns true if the store needs a snapshot soon, so that writers do not have to pause. */
  boolean needsSnapshot();

  /** Returns true while writers must pause for memory. That ends at a later snapshot. */
  boolean isOverBudget();

  /** Returns the error after which a flush is being repeated, or null. */
  @Nullable String getStallCause();

  /** Promises that, up to a rollback, no further read needs values that expire by {@code time}. */
  void advanceTime(long time);

  /** Returns true while the downloads of {@link StateTable#prefetchEntries} run. */
  boolean isPrefetching();

  /** Returns true while a scan that continued now would soon block on a download. */
  boolean isReadingAhead();

  /** Sets what runs, on any thread, when one of those two waits has ended. */
  void setReadListener(Runnable listener);

  /** Calls {@link TransientBytes#tryCopy} with this store's memory. The caller frees the copy. */
  @Nullable TransientBytes tryCopyBytes(ByteWriter source);

  /** Returns an estimate of the bytes in memory and in files. */
  long getSizeBytes();

  @Override
  void close();
}
