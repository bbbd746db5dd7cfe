package io.weir.runtime.channel;

import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;

/** A FIFO queue of frames that spills what exceeds a memory limit to local disk. */
final class FrameQueue implements Iterable<QueuedFrame> {
  private static final int MEMORY_LIMIT_BYTES = 1024 * 1024;
  private static final int LARGE_FRAME_BYTES = 64 * 1024;

  private final ArrayDeque<QueuedFrame> frames = new ArrayDeque<>(2);
  private final JobStorage storage;
  private long byteCount;

  FrameQueue(JobStorage storage) {
    this.storage = storage;
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  int getFrameCount() {
    return frames.size();
  }

  long getByteCount() {
    return byteCount;
  }

  QueuedFrame getFirst() {
    return frames.getFirst();
  }

  QueuedFrame getLast() {
    return frames.getLast();
  }

  void addFirst(QueuedFrame frame) {
    frames.addFirst(frame);
    byteCount += frame.length;
  }

  /** Appends a frame that stays in memory. */
  void addLast(QueuedFrame frame) {
    frames.addLast(frame);
    byteCount += frame.length;
  }

  /** Appends a frame that no credit limits. */
  void addSpillable(QueuedFrame frame) {
    if (byteCount > MEMORY_LIMIT_BYTES) {
      frame.spillBytes(storage);
    }
    addLast(frame);
  }

  /**
   * Spills {@code part} of a large frame, or the whole of one, if it ends beyond the channel's
   * credit window, which is its share of the worker's buffer memory.
   */
  void spillBeyondWindow(QueuedFrame part, long endOffset, int windowBytes) {
    if (endOffset > Math.clamp(windowBytes, LARGE_FRAME_BYTES, MEMORY_LIMIT_BYTES)) {
      part.spillBytes(storage);
    }
  }

  /** Removes the first frame and returns its bytes. */
  byte[] takeFirst() {
    byte[] bytes = frames.getFirst().getBytes();
    QueuedFrame frame = frames.removeFirst();
    byteCount -= frame.length;
    frame.releaseFrame();
    return bytes;
  }

  /** Appends the first {@code frameCount} frames to {@code blobs}, with new references. */
  void captureFrames(int frameCount, List<Blob> blobs) {
    Iterator<QueuedFrame> iterator = frames.iterator();
    for (int index = 0; index < frameCount; index++) {
      blobs.add(iterator.next().retainBlob(storage));
    }
  }

  void releaseFrames() {
    frames.forEach(QueuedFrame::releaseFrame);
    frames.clear();
    byteCount = 0;
  }

  @Override
  public Iterator<QueuedFrame> iterator() {
    return frames.iterator();
  }
}
