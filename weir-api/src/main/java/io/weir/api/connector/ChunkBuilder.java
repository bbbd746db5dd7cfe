package io.weir.api.connector;

import io.weir.api.io.ByteWriter;

/**
 * Packs encoded records into a chunk. Chunks are stored in checkpoints, so their format needs a
 * version.
 */
public interface ChunkBuilder {
  void addRecord(byte[] array, int offset, int length);

  /** Returns the chunk of the records added since the last call, at least one. */
  byte[] finishChunk();

  /**
   * Returns the header of a builder from {@link #createConcatenating}, or no bytes. Records can be
   * packed after an update of the code that encoded them. Those that were encoded for another
   * header get that one, and any other builder must accept them.
   */
  default byte[] getHeader() {
    return new byte[0];
  }

  /** Returns a builder whose chunks are {@code header} followed by the bytes of the records. */
  static ChunkBuilder createConcatenating(byte[] header) {
    return new ChunkBuilder() {
      /** Exceeds the buffer of a chunk without a large record. */
      private static final int MAX_RETAINED_BYTES = 2 << 20;

      private ByteWriter chunk = createBuffer();

      @Override
      public void addRecord(byte[] array, int offset, int length) {
        chunk.writeBytes(array, offset, length);
      }

      @Override
      public byte[] getHeader() {
        return header.clone();
      }

      @Override
      public byte[] finishChunk() {
        byte[] bytes = chunk.toByteArray();
        if (chunk.getArray().length > MAX_RETAINED_BYTES) {
          chunk = createBuffer();
        }
        chunk.setPosition(header.length);
        return bytes;
      }

      private ByteWriter createBuffer() {
        var buffer = new ByteWriter();
        buffer.writeBytes(header);
        return buffer;
      }
    };
  }
}
