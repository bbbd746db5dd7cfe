package io.weir.state.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.state.memory.Entry;

/**
 * Omits the expired elements from the parts of one list, which it takes newest first. They still
 * count toward the maximum length. It also finds the leading elements that no later read needs.
 */
final class LiveElementFilter {
  /** Fewer removable bytes are not worth a write. */
  private static final int MIN_REMOVED_BYTES = 16 * 1024;

  private final long readTime;
  private final long removalTime;
  private final ByteWriter live = new ByteWriter();
  private final ByteReader elements = new ByteReader();
  private int remainingLength;
  private long totalBytes;

  /** The bytes from the oldest element that expires after {@code removalTime} to the list's end. */
  private long retainedBytes;

  LiveElementFilter(int maxListLength, long readTime, long removalTime) {
    this.remainingLength = maxListLength;
    this.readTime = readTime;
    this.removalTime = Math.min(readTime, removalTime);
  }

  /** Returns the live elements of the next older part, valid until the next call. */
  ByteWriter filterPart(byte[] array, int partStart, int end) {
    int start = Entry.findListStart(array, partStart, end, remainingLength);
    live.setPosition(0);
    for (elements.wrapRange(array, start, end - start); elements.getRemaining() > 0; ) {
      int elementStart = elements.getPosition();
      long expiryTime = Bytes.getLong(array, elements.skipBytes(elements.readVarInt()));
      if (expiryTime > removalTime) {
        retainedBytes = Math.max(retainedBytes, totalBytes + end - elementStart);
      }
      if (expiryTime > readTime) {
        live.writeBytes(array, elementStart, elements.getPosition() - elementStart);
      }
      remainingLength--;
    }
    totalBytes += end - start;
    return live;
  }

  boolean hasReachedMaxLength() {
    return remainingLength == 0;
  }

  /** Returns true if rewriting the retained elements costs less than the next read saves. */
  boolean isRemovalDue() {
    return totalBytes - retainedBytes >= Math.max(MIN_REMOVED_BYTES, retainedBytes)
        && retainedBytes <= ValueMerger.MAX_READ_BYTES / 4;
  }

  int getRetainedBytes() {
    return Math.toIntExact(retainedBytes);
  }
}
