package io.weir.runtime.channel;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.state.Blob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a channel. It batches records and never sends beyond the receiver's credit.
 */
public final class OutputChannel {
  private static final byte[] NO_FRONTIER = new byte[0];
  private static final int MIN_BATCH_BYTES = 256;

  /** A large frame is first split for this window, since a smaller one usually grows meanwhile. */
  private static final int MIN_SPLIT_WINDOW_BYTES = 16 * 1024;

  /** A batch may have this fraction of the queued bytes, however small the window is. */
  private static final int QUEUED_BYTES_PER_BATCH_BYTE = 64;

  /** The fragments in which a large record is queued. A smaller window splits them again. */
  private static final int QUEUED_FRAGMENT_BYTES = 64 * 1024;

  /** What {@link #flushProgress} queues without credit. */
  public enum FlushMode {
    /** Nothing, and what it sends may wait for a tick. */
    DEFERRED,
    WITHIN_CREDIT,
    FORCE_RECORDS,
    /** Also progress that accompanies no record. */
    FORCE_ALL
  }

  private final ChannelContext context;
  private final int maxBatchBytes;
  private final FrameQueue unsent;
  private final @Nullable LogAppender appender;
  private final FrameDeferral deferral;
  private final IntConsumer lengthCheck;
  private ByteWriter batch;
  private int batchLimit;
  private long sentCredit;
  private long creditLimit;
  private int windowBytes;
  private long sentBytes;
  private int unflushedSavedBytes;
  private long sentTime = Times.UNKNOWN;
  private byte[] frontier = NO_FRONTIER;
  private boolean frontierChanged;
  private boolean blocked;

  /** {@code lengthCheck} can refuse the growth of a batch. */
  public OutputChannel(ChannelContext context, int maxBatchBytes, IntConsumer lengthCheck) {
    this.lengthCheck = lengthCheck;
    this.batch = createBatch();
    this.context = context;
    this.maxBatchBytes = Math.max(MIN_BATCH_BYTES, maxBatchBytes);
    this.unsent = new FrameQueue(context.storage());
    this.deferral = new FrameDeferral(context, FrameDeferral.MAX_LINK_DELAY_NANOS / 8);
    this.appender = context.log() == null ? null : new LogAppender(context, context.log());
    updateBatchLimit(CreditWindow.MIN_BYTES);
  }

  /** Returns the buffer that records are appended to. */
  public ByteWriter getBatch() {
    return batch;
  }

  /**
   * Batches grow with the queue, since no grant arrives during a call, and even a spilled frame
   * occupies the heap.
   */
  public boolean isBatchFull() {
    if (batch.getPosition() < batchLimit) {
      return false;
    }
    long queuedBytes =
        unsent.getByteCount() + (appender == null ? 0 : appender.pending.getByteCount());
    return batch.getPosition()
        >= Math.min(queuedBytes / QUEUED_BYTES_PER_BATCH_BYTE, maxBatchBytes);
  }

  /** Sets the encoded frontier of the records that are not yet in a batch, for the next frame. */
  public void setFrontier(byte[] newFrontier) {
    frontierChanged |= !Arrays.equals(newFrontier, frontier);
    frontier = newFrontier;
  }

  /**
   * Queues the batch and any new progress, if credit is available or {@code mode} forces it.
   * Returns true if the records and {@code time} have been sent.
   */
  public boolean flushProgress(long time, FlushMode mode) {
    boolean hasCredit =
        unsent.isEmpty()
            && creditLimit - sentCredit
                >= Math.min(
                    Frames.getCost(batch.getPosition() + (frontierChanged ? frontier.length : 0)),
                    Math.max(1, windowBytes / 2));
    // A further frame ends the wait of a deferred one, as the marker does after a forced flush.
    boolean hasNewProgress =
        frontierChanged
            || time > sentTime
            || (mode == FlushMode.WITHIN_CREDIT && deferral.hasPendingFrame());
    if (hasRecords()
        ? hasCredit || mode == FlushMode.FORCE_RECORDS || mode == FlushMode.FORCE_ALL
        : hasNewProgress && ((hasCredit && !blocked) || mode == FlushMode.FORCE_ALL)) {
      // Progress before a marker is read with that marker.
      queueBatch(
          time, mode == FlushMode.DEFERRED || (mode == FlushMode.FORCE_RECORDS && !hasRecords()));
    }
    return unsent.isEmpty() && !hasRecords() && time <= sentTime;
  }

  public boolean hasRecords() {
    return batch.getPosition() > Frames.RECORDS;
  }

  public void acceptGrant(byte[] frame) {
    creditLimit = Bytes.getLong(frame, Frames.BODY);
    windowBytes = Bytes.getInt(frame, Frames.BODY + Long.BYTES);
    updateBatchLimit(windowBytes);
    sendFrames();
  }

  /** Sends the queued frames that the credit covers. */
  public void sendFrames() {
    if (appender != null) {
      appender.transferFrames(unsent);
    }
    while (!unsent.isEmpty()) {
      int cost = Frames.getCost(unsent.getFirst().length);
      if (cost <= creditLimit - sentCredit) {
        sentCredit += cost;
        sendFrame(unsent.takeFirst());
      } else if (windowBytes > 0 && cost > windowBytes / 2) {
        splitFirstFrame();
      } else {
        // The receiver returns credit only for frames that have reached it.
        context.link().flushMessages();
        break;
      }
    }
    boolean nowBlocked = !unsent.isEmpty() || (appender != null && appender.isFull());
    if (nowBlocked != blocked) {
      blocked = nowBlocked;
      context.signals().addBlockedChannels(blocked ? 1 : -1);
      // The marker that would flush the last frames may have overtaken them.
      context.link().flushMessages();
    }
  }

  /** Sends {@code marker} ahead of the unsent frames, and returns those. */
  public ChannelState sendMarker(Marker marker) {
    byte[] markerFrame = marker.toFrame(context.id());
    deferral.markFrame(markerFrame, false);
    context.link().sendMessage(markerFrame);
    var frames = new ArrayList<Blob>();
    unsent.captureFrames(unsent.getFrameCount(), frames);
    if (appender != null) {
      appender.pending.captureFrames(appender.pending.getFrameCount(), frames);
    }
    return new ChannelState(frames, 0);
  }

  /** Queues the unsent frames of a checkpoint, addressed to this attempt. */
  public void restoreState(ChannelState state) {
    for (Blob blob : state.frames()) {
      byte[] frame = FrameCompressor.decompressFrame(blob.readBytes()).clone();
      Frames.writeHeader(context.id(), Frames.getType(frame), frame);
      queueFrame(frame);
    }
  }

  public boolean hasUnsentFrames() {
    return !unsent.isEmpty() || isAppending();
  }

  /** Returns true while frames wait to become durable in the edge's log. */
  public boolean isAppending() {
    return appender != null && !appender.pending.isEmpty();
  }

  public boolean isBlocked() {
    return blocked;
  }

  /** Returns the bytes that have been passed to the link or the log, after compression. */
  public long getSentBytes() {
    return sentBytes;
  }

  /** Returns the bytes that wait for credit. */
  public long getUnsentBytes() {
    return unsent.getByteCount();
  }

  public int getWindowBytes() {
    return windowBytes;
  }

  public long getUsedCreditBytes() {
    return blocked
        ? windowBytes
        : Math.clamp(windowBytes - (creditLimit - sentCredit), 0, windowBytes);
  }

  public String getTransportName() {
    return context.link().getTransportName();
  }

  public void releaseFrames() {
    unsent.releaseFrames();
    if (appender != null) {
      appender.pending.releaseFrames();
    }
  }

  /** Queues a full batch, with or without credit. */
  public void flushBatch(long time) {
    queueBatch(time, deferral.coversBatches());
  }

  /**
   * Queues a batch that ends with a large record. That record gets its own frame, so that no
   * receiver holds it while it processes the preceding ones. It is never copied as a whole.
   */
  public void flushLargeRecord(long time) {
    ByteWriter records = batch;
    int start = Records.findLastRecord(records.getArray(), Frames.RECORDS, records.getPosition());
    int length = records.getPosition() - start;
    batch = createBatch();
    if (start > Frames.RECORDS) {
      byte[] frame = Arrays.copyOf(records.getArray(), start);
      writeDataHeader(frame, sentTime, start);
      queueFrame(frame);
      System.arraycopy(records.getArray(), start, records.getArray(), Frames.RECORDS, length);
      records.setPosition(Frames.RECORDS + length);
    }
    appendFrontier(records);
    writeDataHeader(records.getArray(), time, Frames.RECORDS + length);
    sentTime = time;
    deferral.markFrame(records.getArray(), false);
    Fragments.splitFrame(
        context.id(),
        records.getArray(),
        records.getPosition(),
        appender == null ? QUEUED_FRAGMENT_BYTES : LogAppender.MAX_BATCH_BYTES,
        this::queueFrame);
    context.signals().recordLargeOutput(length);
  }

  public void discardBatch() {
    batch.setPosition(Frames.RECORDS);
  }

  private void queueBatch(long time, boolean canWait) {
    int recordsEnd = batch.getPosition();
    // In the batch, a long frontier would enlarge the buffer of each channel for good.
    int frontierLength = frontierChanged ? frontier.length : 0;
    byte[] frame = Arrays.copyOf(batch.getArray(), recordsEnd + frontierLength);
    System.arraycopy(frontier, 0, frame, recordsEnd, frontierLength);
    frontierChanged = false;
    writeDataHeader(frame, time, recordsEnd);
    if (batch.getArray().length > 4 * maxBatchBytes) {
      batch = createBatch();
    }
    batch.setPosition(Frames.RECORDS);
    sentTime = time;
    // Half of the window covers any next frame, so a channel never blocks behind a deferred one.
    if (unsent.isEmpty()
        && creditLimit - sentCredit - Frames.getCost(frame.length) >= windowBytes / 2) {
      Frames.markSpareCredit(frame);
    }
    deferral.markFrame(frame, canWait && Frames.hasSpareCredit(frame));
    queueFrame(frame);
  }

  private void appendFrontier(ByteWriter records) {
    if (frontierChanged) {
      records.writeBytes(frontier);
      frontierChanged = false;
    }
  }

  private void writeDataHeader(byte[] frame, long time, int recordsEnd) {
    Frames.writeHeader(context.id(), Frames.DATA, frame);
    Bytes.putLong(frame, Frames.TIME, time);
    Bytes.putInt(frame, Frames.RECORDS_END, recordsEnd);
  }

  private void queueFrame(byte[] frame) {
    if (appender != null) {
      sentBytes += frame.length;
      appender.addFrame(frame);
      sendFrames();
      return;
    }
    var queued = new QueuedFrame(frame);
    unsent.addSpillable(queued);
    sendFrames();
    if (!unsent.isEmpty() && unsent.getLast().equals(queued)) {
      unsent.spillBeyondWindow(
          queued, Fragments.isFragment(frame) ? unsent.getByteCount() : frame.length, windowBytes);
    }
  }

  /** A full batch may wait for further ones, since the edge flushes the link later. */
  private void sendFrame(byte[] frame) {
    byte[] message = context.usesNetwork() ? FrameCompressor.compressFrame(frame) : frame;
    sentBytes += appender == null ? message.length : 0;
    if (Frames.isDeferred(frame)) {
      context.link().bufferMessage(message);
      return;
    }
    // The link counts compressed bytes, so by itself it could hold back the whole window.
    unflushedSavedBytes += frame.length - message.length;
    if (frame.length >= batchLimit
        && unflushedSavedBytes < windowBytes / 4
        && context.deferral() != FrameDeferral.Policy.ALWAYS) {
      context.link().bufferMessage(message);
    } else {
      unflushedSavedBytes = 0;
      context.link().sendMessage(message);
    }
  }

  private void updateBatchLimit(int grantedWindowBytes) {
    batchLimit =
        appender != null && grantedWindowBytes >= LogReferences.FULL_BATCH_WINDOW_BYTES
            ? maxBatchBytes
            : Math.min(grantedWindowBytes / 4, maxBatchBytes);
    if (appender != null) {
      appender.limitPendingBytes(batchLimit, grantedWindowBytes);
    }
  }

  private void splitFirstFrame() {
    int splitWindowBytes =
        unsent.getFirst().length > MIN_SPLIT_WINDOW_BYTES
            ? Math.max(windowBytes, MIN_SPLIT_WINDOW_BYTES)
            : windowBytes;
    int maxLength = splitWindowBytes / 2 - Frames.OVERHEAD_BYTES;
    List<byte[]> fragments = Fragments.splitFrame(context.id(), unsent.takeFirst(), maxLength);
    for (int index = fragments.size() - 1; index >= 0; index--) {
      var fragment = new QueuedFrame(fragments.get(index));
      unsent.addFirst(fragment);
      unsent.spillBeyondWindow(fragment, (long) index * maxLength + fragment.length, windowBytes);
    }
  }

  private ByteWriter createBatch() {
    var records = new ByteWriter(2 * Frames.RECORDS, lengthCheck);
    records.setPosition(Frames.RECORDS);
    return records;
  }
}
