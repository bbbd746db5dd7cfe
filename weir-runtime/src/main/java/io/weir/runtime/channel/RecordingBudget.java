package io.weir.runtime.channel;

import io.weir.state.Blob;
import java.util.function.LongSupplier;

/**
 * Bounds the frames that a task records between its snapshot and the last marker. Their credit
 * returns as they are consumed, so they spill beyond the channels' memory, and the recording
 * channels then pause. That delays no marker, since a marker needs no credit.
 */
public final class RecordingBudget {
  /** The checkpoint stores all of these bytes, and its commit waits for that. */
  static final long MAX_RECORDED_BYTES = 64 << 20;

  /** The heap that a blob occupies even if it has spilled. */
  static final int BLOB_OVERHEAD_BYTES = 128;

  private final LongSupplier memoryBytes;
  private long recordedBytes;
  private long heapBytes;
  private boolean exhausted;

  /** {@code memoryBytes} is the memory of the task's channels, which covers all their credit. */
  public RecordingBudget(LongSupplier memoryBytes) {
    this.memoryBytes = memoryBytes;
  }

  /** Starts anew, once the checkpoint has taken the recorded frames. */
  public void resetBudget() {
    recordedBytes = 0;
    heapBytes = 0;
    exhausted = false;
  }

  void addFrame(Blob frame) {
    long limitBytes = memoryBytes.getAsLong();
    recordedBytes += frame.getLength();
    heapBytes += BLOB_OVERHEAD_BYTES;
    if (heapBytes + frame.getLength() <= limitBytes) {
      heapBytes += frame.getLength();
    } else {
      frame.spillBytes();
    }
    exhausted |=
        heapBytes > 2 * limitBytes || recordedBytes > Math.max(limitBytes, MAX_RECORDED_BYTES);
  }

  boolean isExhausted() {
    return exhausted;
  }
}
