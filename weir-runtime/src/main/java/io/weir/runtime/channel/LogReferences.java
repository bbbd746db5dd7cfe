package io.weir.runtime.channel;

import io.weir.api.io.Bytes;
import io.weir.api.transport.EdgeLog;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Creates and resolves REFERENCE frames, which stand for a frame in the edge's log. */
final class LogReferences {
  /** Credit pays only for references, so this window lets the writer lead by 315 batches. */
  private static final int MAX_WINDOW_BYTES = 32 * 1024;

  /** Below this window, a batch is a quarter of the window, as on any other channel. */
  static final int FULL_BATCH_WINDOW_BYTES = 16 * 1024;

  private static final int POSITION = Frames.BODY;
  private static final int BATCH_LENGTH = POSITION + Long.BYTES;

  /** The batch's CRC-32C. A reference in a checkpoint of format version 1 ends before it. */
  private static final int BATCH_CHECKSUM = BATCH_LENGTH + Integer.BYTES;

  /** The credit of one reference. */
  static final int COST = Frames.getCost(BATCH_CHECKSUM + Integer.BYTES);

  private LogReferences() {}

  /** Returns the window whose references stand for about {@code batchBytes} in all. */
  static int computeWindowBytes(int batchBytes) {
    return Math.clamp(
        (long) Math.sqrt(4.0 * COST * batchBytes), CreditWindow.MIN_BYTES, MAX_WINDOW_BYTES);
  }

  /** Returns the length of the batch that {@code frame} refers to, or 0 for another type. */
  static int getBatchLength(byte[] frame) {
    return Frames.getType(frame) == Frames.REFERENCE ? Bytes.getInt(frame, BATCH_LENGTH) : 0;
  }

  static byte[] createReference(ChannelId channel, long position, byte[] batch) {
    byte[] frame = Frames.createFrame(channel, Frames.REFERENCE, BATCH_CHECKSUM + Integer.BYTES);
    Bytes.putLong(frame, POSITION, position);
    Bytes.putInt(frame, BATCH_LENGTH, batch.length);
    Bytes.putInt(frame, BATCH_CHECKSUM, Frames.computeChecksum(batch));
    return frame;
  }

  /**
   * Returns the first frame of {@code queue}, or null while it is being read from the log. Reads
   * ahead by at most {@code readAheadBytes}.
   */
  static byte @Nullable [] resolveFirstFrame(
      ChannelContext context, FrameQueue queue, int readAheadBytes) {
    QueuedFrame first = queue.getFirst();
    EdgeLog log = context.log();
    if (log == null) {
      return first.getBytes();
    }
    long byteCount = 0;
    for (QueuedFrame frame : queue) {
      byte[] bytes = frame.getBytes();
      if (Frames.getType(bytes) != Frames.REFERENCE) {
        continue;
      }
      byteCount += Bytes.getInt(bytes, BATCH_LENGTH);
      if (byteCount > readAheadBytes && frame != first) {
        break;
      }
      if (frame.logOperation == null) {
        frame.logOperation =
            log.readBatch(Bytes.getLong(bytes, POSITION))
                .thenApply(batch -> checkBatch(bytes, batch));
        var _ = frame.logOperation.whenComplete((_, _) -> context.wakeUp().run());
      }
    }
    CompletableFuture<?> read = first.logOperation;
    return read == null ? first.getBytes() : read.isDone() ? (byte[]) read.join() : null;
  }

  /** A log that lost data or was replaced can have another batch at the same position. */
  private static byte[] checkBatch(byte[] reference, byte[] batch) {
    if (batch.length != Bytes.getInt(reference, BATCH_LENGTH)
        || (reference.length > BATCH_CHECKSUM
            && Frames.computeChecksum(batch) != Bytes.getInt(reference, BATCH_CHECKSUM))) {
      throw new IllegalStateException(
          "the edge's log has another batch at position=%d: it lost data or was replaced. The checkpoint needs it, so replace the job by `weir job submit --savepoint`"
              .formatted(Bytes.getLong(reference, POSITION)));
    }
    return batch;
  }
}
