package io.weir.connector.kafka.transport;

import java.util.zip.CRC32C;

/**
 * Packs the position of an edge's batch: 16 checksum bits, 6 partition bits and 42 offset bits. The
 * checksum detects an offset that Kafka reused after it lost data or the topic was recreated.
 * Checkpoints store positions, and the topic's name has the format version.
 */
public final class EdgePosition {
  public static final int FORMAT_VERSION = 1;
  public static final int PARTITION_COUNT = 64;

  private static final int OFFSET_BITS = 42;
  private static final int ADDRESS_BITS = 48;

  private EdgePosition() {}

  public static long createPosition(int partition, long offset, byte[] batch) {
    if (offset >>> OFFSET_BITS != 0) {
      throw new IllegalStateException(
          "offset=" + offset + " of an edge's topic exceeds 2^" + OFFSET_BITS);
    }
    var checksum = new CRC32C();
    checksum.update(batch);
    return checksum.getValue() << ADDRESS_BITS | (long) partition << OFFSET_BITS | offset;
  }

  static int getPartition(long position) {
    return (int) (position >>> OFFSET_BITS) & (PARTITION_COUNT - 1);
  }

  public static long getOffset(long position) {
    return position & ((1L << OFFSET_BITS) - 1);
  }
}
