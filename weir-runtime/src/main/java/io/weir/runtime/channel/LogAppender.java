package io.weir.runtime.channel;

import io.weir.api.io.Bytes;
import io.weir.api.transport.EdgeLog;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Appends a channel's frames to its edge's log, and replaces each by a reference once it is
 * durable.
 */
final class LogAppender {
  static final int MAX_BATCH_BYTES = 512 * 1024;
  private static final int MAX_PENDING_BATCHES = 8;

  private final ChannelContext context;
  private final EdgeLog log;
  private int maxPendingBytes;
  final FrameQueue pending;

  LogAppender(ChannelContext context, EdgeLog log) {
    this.context = context;
    this.log = log;
    this.pending = new FrameQueue(context.storage());
  }

  void addFrame(byte[] frame) {
    for (byte[] part :
        frame.length > MAX_BATCH_BYTES
            ? Fragments.splitFrame(context.id(), frame, MAX_BATCH_BYTES)
            : List.of(frame)) {
      pending.addSpillable(new QueuedFrame(part));
    }
  }

  /** Lets a quarter as many batches wait for their appends as the window has references. */
  void limitPendingBytes(int batchBytes, int windowBytes) {
    maxPendingBytes =
        batchBytes * Math.clamp(windowBytes / LogReferences.COST / 4, 1, MAX_PENDING_BATCHES);
  }

  boolean isFull() {
    return pending.getByteCount() > maxPendingBytes;
  }

  /** Moves completed frames to {@code output} in order, and starts further appends. */
  void transferFrames(FrameQueue output) {
    while (!pending.isEmpty()) {
      CompletableFuture<?> append = pending.getFirst().logOperation;
      if (append == null ? needsAppend(pending.getFirst().getBytes()) : !append.isDone()) {
        break;
      }
      byte[] frame = pending.takeFirst();
      output.addLast(
          new QueuedFrame(
              append == null
                  ? frame
                  : LogReferences.createReference(context.id(), (Long) append.join(), frame)));
    }
    long startedBytes = 0;
    for (Iterator<QueuedFrame> frames = pending.iterator();
        frames.hasNext() && startedBytes <= maxPendingBytes; ) {
      QueuedFrame frame = frames.next();
      if (frame.logOperation == null && needsAppend(frame.getBytes())) {
        frame.logOperation = log.appendBatch(context.id().targetTask(), frame.getBytes());
        var _ = frame.logOperation.whenComplete((_, _) -> context.wakeUp().run());
      }
      startedBytes += frame.length;
    }
  }

  /** Returns false for references and for frames that carry only progress. */
  private static boolean needsAppend(byte[] frame) {
    return Fragments.isFragment(frame)
        || (Frames.getType(frame) == Frames.DATA
            && Bytes.getInt(frame, Frames.RECORDS_END) > Frames.RECORDS);
  }
}
