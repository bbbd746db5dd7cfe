package io.weir.runtime.operator.sink;

import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.record.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * The unpublished chunks up to {@code lastSequence}, with one reference to the blob of each pack
 * that holds any.
 */
record ChunkRange(long lastSequence, List<ChunkPack> packs) {
  /** A pack without a large record is smaller, and within its task's memory. */
  private static final int MIN_RESERVED_BYTES = 3 * Records.LARGE_RECORD_BYTES;

  /** Returns the chunks of this range that follow {@code sequence}. May block. */
  List<byte[]> readChunksAfter(long sequence) {
    var chunks = new ArrayList<byte[]>();
    for (ChunkPack pack : packs) {
      int start = Math.clamp(sequence - pack.getPrecedingSequence(), 0, pack.chunkCount());
      int end = Math.clamp(lastSequence - pack.getPrecedingSequence(), 0, pack.chunkCount());
      if (start < end) {
        if (pack.blob().getLength() >= MIN_RESERVED_BYTES) {
          LargeValueBudget.reserveBytes(pack.blob().getLength());
        }
        chunks.addAll(pack.readChunks().subList(start, end));
      }
    }
    return chunks;
  }

  /** Returns the part up to {@code maxSequence}, which shares this range's references. */
  ChunkRange limitTo(long maxSequence) {
    return new ChunkRange(Math.min(lastSequence, maxSequence), packs);
  }

  /** Returns the last chunk of the first pack that has any after {@code sequence}. */
  long findPackEndAfter(long sequence) {
    for (ChunkPack pack : packs) {
      if (pack.lastSequence() > sequence) {
        return pack.lastSequence();
      }
    }
    return sequence;
  }

  /** Returns false if reading the chunks would wait for the store. */
  boolean isLocal() {
    return packs.stream().allMatch(pack -> pack.blob().isLocal());
  }

  long countBytes() {
    long byteCount = 0;
    for (ChunkPack pack : packs) {
      byteCount += pack.blob().getLength();
    }
    return byteCount;
  }

  void releaseBlobs() {
    packs.forEach(pack -> pack.blob().releaseBlob());
  }
}
