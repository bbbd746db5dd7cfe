package io.weir.state.file;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import org.agrona.collections.LongArrayList;

/**
 * A segment's sparse index of blocks, and a Bloom filter of its hashes whose probes fall into one
 * word.
 *
 * <pre>int blockCount, (long firstOrder, int end, int checksum) for each block, long[] filter</pre>
 */
final class SegmentSummary {
  private static final int BLOCK_BYTES = 16;
  private static final int BLOCK_END = 8;
  private static final int BLOCK_CHECKSUM = 12;

  /** With {@link #PROBE_COUNT}, gives about 1% false positives. */
  private static final int FILTER_BITS_PER_KEY = 12;

  private static final int PROBE_COUNT = 5;

  private final byte[] bytes;
  private final int blockCount;
  private final int filterStart;

  SegmentSummary(byte[] bytes) {
    this.bytes = bytes;
    this.blockCount = Bytes.getInt(bytes, 0);
    this.filterStart = getBlockStart(blockCount);
  }

  /** Appends a block that ends {@code end} bytes into its segment to {@code blocks}. */
  static void writeBlock(long firstOrder, int end, int checksum, ByteWriter blocks) {
    blocks.writeLong(firstOrder);
    blocks.writeInt(end);
    blocks.writeInt(checksum);
  }

  static byte[] encodeSummary(ByteWriter blocks, LongArrayList hashes) {
    int wordCount = Math.ceilDiv(hashes.size() * FILTER_BITS_PER_KEY, Long.SIZE);
    var bytes = new byte[Integer.BYTES + blocks.getPosition() + wordCount * Long.BYTES];
    Bytes.putInt(bytes, 0, blocks.getPosition() / BLOCK_BYTES);
    System.arraycopy(blocks.getArray(), 0, bytes, Integer.BYTES, blocks.getPosition());
    var summary = new SegmentSummary(bytes);
    for (int index = 0; index < hashes.size(); index++) {
      long mixed = mixHash(hashes.getLong(index));
      int word = summary.findWord(mixed);
      Bytes.putLong(bytes, word, Bytes.getLong(bytes, word) | computeMask(mixed));
    }
    return bytes;
  }

  boolean mayContainHash(long hash) {
    long mixed = mixHash(hash);
    return (~Bytes.getLong(bytes, findWord(mixed)) & computeMask(mixed)) == 0;
  }

  /** Returns the only block of {@code segment} that can hold {@code order}. */
  Extent findBlock(long order, Extent segment) {
    return getBlock(findBlockIndex(order), segment);
  }

  int findBlockIndex(long order) {
    int low = 0;
    for (int high = blockCount - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (getFirstOrder(middle) <= order) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  int getBlockCount() {
    return blockCount;
  }

  long getFirstOrder(int block) {
    return Bytes.getLong(bytes, getBlockStart(block));
  }

  Extent getBlock(int block, Extent segment) {
    int start = block == 0 ? 0 : Bytes.getInt(bytes, getBlockStart(block - 1) + BLOCK_END);
    return new Extent(
        segment.offset() + start,
        Bytes.getInt(bytes, getBlockStart(block) + BLOCK_END) - start,
        Bytes.getInt(bytes, getBlockStart(block) + BLOCK_CHECKSUM));
  }

  long getHeapBytes() {
    return bytes.length + 128L;
  }

  private int findWord(long mixed) {
    long wordCount = (bytes.length - filterStart) / Long.BYTES;
    return filterStart
        + (int) (((mixed >>> Integer.SIZE) * wordCount) >>> Integer.SIZE) * Long.BYTES;
  }

  private static long computeMask(long mixed) {
    long mask = 0;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      mask |= 1L << (mixed >>> (6 * probe));
    }
    return mask;
  }

  /** The hashes of a segment are adjacent in sort order, and so share many bits. */
  private static long mixHash(long hash) {
    long product = (hash ^ (hash >>> 32)) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 29);
  }

  private static int getBlockStart(int block) {
    return Integer.BYTES + block * BLOCK_BYTES;
  }
}
