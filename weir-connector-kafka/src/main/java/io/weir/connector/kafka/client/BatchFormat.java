package io.weir.connector.kafka.client;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.Crc32C;

/** The header of a Kafka record batch of magic 2, as the protocol guide defines it. */
public final class BatchFormat {
  static final int BASE_OFFSET = 0;
  static final int ATTRIBUTES = 21;
  static final int BASE_TIMESTAMP = 27;
  public static final int MAX_TIMESTAMP = 35;
  static final int RECORD_COUNT = 57;
  public static final int RECORDS = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
  static final int COMPRESSION_MASK = 0x07;
  static final int LOG_APPEND_TIME_FLAG = 0x08;

  /** Compaction has replaced the base timestamp by the time at which it may remove tombstones. */
  static final int DELETE_HORIZON_FLAG = 0x40;

  private static final int CHECKSUM = 17;
  private static final int LAST_OFFSET_DELTA = 23;
  private static final int PRODUCER_ID = 43;
  private static final int PRODUCER_EPOCH = 51;
  private static final int BASE_SEQUENCE = 53;
  private static final int TRANSACTIONAL_FLAG = 0x10;

  /** The base sequence of a staged batch whose timestamps its publication keeps. */
  private static final int OWN_TIMESTAMPS_SEQUENCE = -2;

  private BatchFormat() {}

  /** Applies to a batch of {@link BatchWriter}, before {@link #assignProducer}. */
  public static boolean hasOwnTimestamps(ByteBuffer batch) {
    return batch.getInt(BASE_SEQUENCE) == OWN_TIMESTAMPS_SEQUENCE;
  }

  static long getNextOffset(ByteBuffer batch) {
    return batch.getLong(BASE_OFFSET) + batch.getInt(LAST_OFFSET_DELTA) + 1;
  }

  public static int getRecordCount(ByteBuffer batch) {
    return batch.getInt(RECORD_COUNT);
  }

  /**
   * Returns a copy of {@code batch} that belongs to a producer's transaction. It has the current
   * time, or {@code minTimestamp} if that is later, because retention counts from a batch's
   * timestamp, and an outage can exceed it.
   */
  public static ByteBuffer assignProducer(
      ByteBuffer batch, long producerId, short producerEpoch, int baseSequence, long minTimestamp) {
    ByteBuffer copy =
        ByteBuffer.allocate(batch.remaining()).put(0, batch, batch.position(), batch.remaining());
    if (!hasOwnTimestamps(batch)) {
      long timestamp = Math.max(minTimestamp, System.currentTimeMillis());
      copy.putLong(BASE_TIMESTAMP, timestamp).putLong(MAX_TIMESTAMP, timestamp);
    }
    copy.putShort(ATTRIBUTES, (short) (copy.getShort(ATTRIBUTES) | TRANSACTIONAL_FLAG))
        .putLong(PRODUCER_ID, producerId)
        .putShort(PRODUCER_EPOCH, producerEpoch)
        .putInt(BASE_SEQUENCE, baseSequence);
    return copy.putInt(
        CHECKSUM, (int) Crc32C.compute(copy, ATTRIBUTES, copy.remaining() - ATTRIBUTES));
  }

  /** Writes the header before the records in {@code batch}, with the current time. */
  static void writeHeader(
      ByteBuffer batch,
      CompressionType compression,
      int recordCount,
      long baseTimestamp,
      long maxTimestamp) {
    boolean ownTimestamps = baseTimestamp != BatchWriter.PUBLICATION_TIME;
    long nowMillis = System.currentTimeMillis();
    DefaultRecordBatch.writeHeader(
        batch.duplicate(),
        0,
        recordCount - 1,
        batch.limit(),
        RecordBatch.MAGIC_VALUE_V2,
        compression,
        TimestampType.CREATE_TIME,
        ownTimestamps ? baseTimestamp : nowMillis,
        ownTimestamps ? maxTimestamp : nowMillis,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        ownTimestamps ? OWN_TIMESTAMPS_SEQUENCE : RecordBatch.NO_SEQUENCE,
        false,
        false,
        false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        recordCount);
  }
}
