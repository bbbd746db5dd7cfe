package io.weir.state.checkpoint;

import io.weir.api.transport.CheckpointLog;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Deletes the records of a checkpoint log that no recovery needs. It does not use the store. */
public final class CheckpointLogTrimmer {
  /** No record in {@code range} belongs to a checkpoint after {@code maxCheckpointId}. */
  private record Observation(CheckpointLog.Range range, long maxCheckpointId) {}

  private final CheckpointLog log;
  private @Nullable Observation previous;
  private boolean closed;

  CheckpointLogTrimmer(CheckpointLog log) {
    this.log = log;
  }

  /**
   * Keeps at least one record, so that a recovery can detect a deletion by others. Blocks.
   *
   * @param firstRecordId that of a committed checkpoint's {@link LogProgress}
   * @param durableId supplies the attempt's newest durable checkpoint
   */
  public synchronized void trimLog(long firstRecordId, LongSupplier durableId) throws IOException {
    if (closed || (previous != null && previous.maxCheckpointId() >= firstRecordId)) {
      return;
    }
    CheckpointLog.Range range = log.fetchRange().orElse(null);
    if (range == null) {
      return;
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
