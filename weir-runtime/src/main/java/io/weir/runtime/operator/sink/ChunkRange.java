package io.weir.runtime.operator.sink;

import java.util.ArrayList;
import java.util.List;

/**
 * The unpublished chunks up to {@code lastSequence}, with one reference to the blob of each pack
 * that holds any.
 */
record ChunkRange(long lastSequence, List<ChunkPack> packs) {
  /** Returns the chunks of this range that follow {@code sequence}. May block. */
  List<byte[]> readChunksAfter(long sequence) {
    var chunks = new ArrayList<byte[]>();
    for (ChunkPack pack : packs) {
      int start = Math.clamp(sequence - pack.getPrecedingSequence(), 0, pack.chunkCount());
      int end = Math.clamp(lastSequence - pack.getPrecedingSequence(), 0, pack.chunkCount());
      if (start < end) {
        chunks.addAll(pack.readChunks().subList(start, end));
      }
    }
    return chunks;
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
