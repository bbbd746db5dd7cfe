package io.weir.runtime.operator;

import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.snapshot.SnapshotWriter;
import org.jspecify.annotations.Nullable;

/**
 * A source, keyed operator or sink within a task. Its constructor restores its state. Calls are
 * serialized.
 */
public interface Operator {
  /** Returns false while {@link #processRecords} must not be called for {@code port}. */
  default boolean acceptsInput(int port) {
    return true;
  }

  /** Returns true while input waits for an external service, which then sets the task's rate. */
  default boolean awaitsService() {
    return false;
  }

  /** Returns false to pause the one input channel that has reached {@code channelFrontier}. */
  default boolean acceptsChannel(Frontier channelFrontier) {
    return true;
  }

  /**
   * Consumes at least one record, unless it has started a prefetch of state, and returns soon, or
   * at once when {@link TaskSignals} asks for it.
   */
  default void processRecords(int port, RecordCursor cursor) {
    throw new IllegalStateException("operator has no port=" + port);
  }

  /**
   * Reports that no further record on {@code port} has a lower log time. Starts again from the
   * lowest value after a restore.
   */
  default void advanceTime(int port, long time) {}

  /**
   * Performs a small part of the work that needs no input, and returns true if there was any. Not
   * called while an output is blocked.
   */
  default boolean runPendingWork() {
    return false;
  }

  /**
   * Performs a small part of the work that only shortens later work, and returns true if there was
   * any. It emits nothing, and is called only while no background work is pending.
   */
  default boolean runSpeculativeWork() {
    return false;
  }

  /** Returns true if the pending work should get only the time that records leave. */
  default boolean hasOnlyBackgroundWork() {
    return false;
  }

  /**
   * Returns true if the coming snapshot should wait, within its alignment time, for pending work.
   * That time can be unlimited, so {@link #runPendingWork} must finish the work without further
   * input, and it must not be background work.
   */
  default boolean prepareSnapshot() {
    return false;
  }

  /** Returns true if {@link #runPendingWork} has results of aligned windows to emit. */
  default boolean hasDueWindows() {
    return false;
  }

  /** Returns true if output or input waits for the next checkpoint. Called after each slice. */
  default boolean needsSnapshot() {
    return false;
  }

  /** Returns a lower bound on the log time of all further results, including one being emitted. */
  long getOutputTime();

  /** Turns the frontier of the operator's input into that of its output. */
  default void updateFrontier(Frontier frontier) {}

  void writeSnapshot(SnapshotWriter snapshot);

  default void handleCommit(long checkpointId) {}

  /** Returns the size of the records that the operator holds outside keyed state. */
  default long getBufferedBytes() {
    return 0;
  }

  /** Returns the part of {@link #getBufferedBytes} that waits for time or for earlier records. */
  default long getWaitingBytes() {
    return 0;
  }

  /** Returns the error, without secrets, after which the operator is retrying a call, or null. */
  default @Nullable String getStallCause() {
    return null;
  }

  default void close() {}
}
