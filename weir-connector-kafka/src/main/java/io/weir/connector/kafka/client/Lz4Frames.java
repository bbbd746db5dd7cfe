package io.weir.connector.kafka.client;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * Writes LZ4 frames between arrays. Kafka's stream allocates and copies through 128 KiB for each.
 */
final class Lz4Frames {
  private static final int MAX_BLOCK_BYTES = 64 * 1024;
  static final int UNCOMPRESSED_FLAG = 1 << 31;

  /** The magic number, version 1 with independent blocks of 64 KiB, and the header's checksum. */
  private static final byte[] HEADER = {0x04, 0x22, 0x4D, 0x18, 0x60, 0x40, (byte) 0x82};

  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();

  private Lz4Frames() {}

  /** Appends one frame with the bytes of {@code input} from {@code start} to {@code end}. */
  static void writeFrame(byte[] input, int start, int end, ByteWriter output) {
    output.writeBytes(HEADER);
    for (int offset = start; offset < end; offset += MAX_BLOCK_BYTES) {
      writeBlock(input, offset, Math.min(MAX_BLOCK_BYTES, end - offset), output);
    }
    output.writeInt(0);
  }

  private static void writeBlock(byte[] input, int offset, int length, ByteWriter output) {
    byte[] array = output.reserveBytes(Integer.BYTES + COMPRESSOR.maxCompressedLength(length));
    int blockStart = output.getPosition() + Integer.BYTES;
    int compressedLength = COMPRESSOR.compress(input, offset, length, array, blockStart);
    if (compressedLength < length) {
      Bytes.putInt(array, output.getPosition(), compressedLength);
      output.setPosition(blockStart + compressedLength);
    } else {
      output.writeInt(UNCOMPRESSED_FLAG | length);
      output.writeBytes(input, offset, length);
    }
  }
}
