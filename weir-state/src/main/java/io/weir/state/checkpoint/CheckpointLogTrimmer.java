package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.api.transport.CheckpointLog;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.LogBinding;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Deletes the records of a checkpoint log that precede a checkpoint in the store. */
public final class CheckpointLogTrimmer {
  /** No record in {@code range} belongs to a checkpoint after {@code maxCheckpointId}. */
  private record Observation(CheckpointLog.Range range, long maxCheckpointId) {}

  private final ObjectStore store;
  private final CheckpointLog log;
  private final String jobId;
  private @Nullable Observation previous;
  private boolean closed;

  CheckpointLogTrimmer(ObjectStore store, CheckpointLog log, String jobId) {
    this.store = store;
    this.log = log;
    this.jobId = jobId;
  }

  /**
   * Keeps at least one record, so that a recovery can detect a deletion by others. Blocks.
   *
   * @param storedId a committed checkpoint that is complete in the store
   * @param durableId supplies the attempt's newest durable checkpoint
   */
  public synchronized void trimLog(long storedId, LongSupplier durableId) throws IOException {
    if (closed || (previous != null && previous.maxCheckpointId() >= storedId)) {
      return;
    }
    CheckpointLog.Range range = log.fetchRange().orElse(null);
    if (range == null) {
      return;
    }
    if (previous == null) {
      LogBinding.deleteEarlier(store, jobId, CheckpointIds.getAttempt(storedId));
    }
    Observation obsolete = previous;
    previous = new Observation(range, durableId.getAsLong() + 1);
    if (obsolete != null
        && obsolete.range().logId().equals(range.logId())
        && obsolete.range().endOffset() - 1 > range.startOffset()) {
      log.deleteBefore(obsolete.range().endOffset() - 1);
    }
  }

  /** Blocks until a deletion in progress has ended. */
  public synchronized void closeLog() {
    closed = true;
    log.close();
  }
}
