package io.weir.connector.kafka.client;

import io.weir.api.io.Bytes;
import java.io.IOException;
import java.io.InputStream;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Reads one LZ4 frame after another, straight into the caller's array if that has space for a whole
 * block. Kafka's stream is allocated for each batch, and copies each block. The frame's checksums
 * are skipped, since that of its batch covers the same bytes.
 */
final class Lz4FrameInput extends InputStream {
  private static final int MAGIC_NUMBER = 0x184D2204;

  /** The version, the flag of independent blocks, a reserved bit and the flag of a dictionary. */
  private static final int FIXED_FLAGS_MASK = 0xE3;

  private static final int FIXED_FLAGS = 0x60;
  private static final int BLOCK_CHECKSUM_FLAG = 0x10;
  private static final int CONTENT_SIZE_FLAG = 0x08;
  private static final int MIN_BLOCK_SIZE_CODE = 4;
  private static final int MIN_HEADER_BYTES = 7;

  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private byte[] frame = new byte[0];
  private int position;
  private int end;
  private int maxBlockBytes;
  private int checksumBytes;

  /** Holds a block for which the caller had no space. */
  private byte[] block = new byte[0];

  private int blockPosition;
  private int blockEnd;

  /** Starts the frame that fills {@code array} from {@code start} to {@code frameEnd}. */
  void openFrame(byte[] array, int start, int frameEnd) throws IOException {
    if (frameEnd - start < MIN_HEADER_BYTES || Bytes.getInt(array, start) != MAGIC_NUMBER) {
      throw new IOException("a batch does not start with the header of an LZ4 frame");
    }
    int flags = array[start + Integer.BYTES] & 0xFF;
    int sizeCode = (array[start + Integer.BYTES + 1] >> 4) & 0x07;
    if ((flags & FIXED_FLAGS_MASK) != FIXED_FLAGS || sizeCode < MIN_BLOCK_SIZE_CODE) {
      throw new IOException(
          "an LZ4 frame has flags=0x%02X and blockSizeCode=%d, which Kafka does not support"
              .formatted(flags, sizeCode));
    }
    frame = array;
    position = start + MIN_HEADER_BYTES + ((flags & CONTENT_SIZE_FLAG) == 0 ? 0 : Long.BYTES);
    end = frameEnd;
    maxBlockBytes = 1 << (2 * sizeCode + 8);
    checksumBytes = (flags & BLOCK_CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES;
    blockPosition = blockEnd;
  }

  @Override
  public int read() throws IOException {
    var single = new byte[1];
    return readNBytes(single, 0, 1) == 0 ? -1 : single[0] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (blockPosition == blockEnd) {
      if (end - position < Integer.BYTES) {
        throw new IOException("an LZ4 frame lacks its end mark");
      }
      if (Bytes.getInt(frame, position) == 0) {
        return -1;
      }
      if (length >= maxBlockBytes) {
        return readBlock(target, offset);
      }
      if (block.length < maxBlockBytes) {
        block = new byte[maxBlockBytes];
      }
      blockEnd = readBlock(block, 0);
      blockPosition = 0;
    }
    int count = Math.min(length, blockEnd - blockPosition);
    System.arraycopy(block, blockPosition, target, offset, count);
    blockPosition += count;
    return count;
  }

  private int readBlock(byte[] target, int offset) throws IOException {
    int header = Bytes.getInt(frame, position);
    int size = header & ~Lz4Frames.UNCOMPRESSED_FLAG;
    int start = position + Integer.BYTES;
    if (size > Math.min(maxBlockBytes, end - start)) {
      throw new IOException("an LZ4 block has size=%d, which exceeds its frame".formatted(size));
    }
    position = start + size + checksumBytes;
    if (header != size) {
      System.arraycopy(frame, start, target, offset, size);
      return size;
    }
    try {
      return DECOMPRESSOR.decompress(frame, start, size, target, offset, maxBlockBytes);
    } catch (LZ4Exception exception) {
      throw new IOException("an LZ4 block is corrupt: " + exception.getMessage(), exception);
    }
  }
}
