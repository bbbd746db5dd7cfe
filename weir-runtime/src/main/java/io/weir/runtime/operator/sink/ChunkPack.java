package io.weir.runtime.operator.sink;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.util.List;
import java.util.stream.IntStream;

/** Consecutive chunks in one blob: the bytes of one, or the length and bytes of each of several. */
record ChunkPack(long lastSequence, int chunkCount, Blob blob) {
  /** Returns a pack with the chunks of the consecutive {@code packs}. Reads their blobs. */
  static ChunkPack mergePacks(List<ChunkPack> packs, JobStorage storage) {
    var output = new ByteWriter();
    for (ChunkPack pack : packs) {
      if (pack.chunkCount == 1) {
        output.writeInt(pack.blob.getLength());
      }
      output.writeBytes(pack.blob.readBytes());
    }
    return new ChunkPack(
        packs.getLast().lastSequence,
        packs.stream().mapToInt(ChunkPack::chunkCount).sum(),
        storage.createBlob(output.toByteArray()));
  }

  long getPrecedingSequence() {
    return lastSequence - chunkCount;
  }

  /** Blocks if the blob is not in memory. */
  List<byte[]> readChunks() {
    if (chunkCount == 1) {
      return List.of(blob.readBytes());
    }
    var input = new ByteReader(blob.readBytes());
    return IntStream.range(0, chunkCount).mapToObj(_ -> input.readBytes(input.readInt())).toList();
  }
}
