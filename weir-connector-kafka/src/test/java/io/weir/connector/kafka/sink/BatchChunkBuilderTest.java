package io.weir.connector.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.Bytes;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;

final class BatchChunkBuilderTest {
  private static final int PARTITION_COUNT = 200;
  private static final int HOT_RECORD_BYTES = 100_000;

  /** Otherwise each partition's writer would in time have the size of the hot one. */
  @Test
  void retainsBuffersInProportionToItsLargestChunk() {
    var random = new Random(1);
    var builder = new BatchChunkBuilder(PARTITION_COUNT, Compression.NONE);
    for (int chunkIndex = 0; chunkIndex < 100; chunkIndex++) {
      int hotPartition = random.nextInt(PARTITION_COUNT);
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        var record = new byte[partition == hotPartition ? HOT_RECORD_BYTES : 20];
        Bytes.putInt(record, 0, partition);
        builder.addRecord(record, 0, record.length);
      }

      assertThat(BatchChunkBuilder.readBatches(builder.finishChunk())).hasSize(PARTITION_COUNT);
      assertThat(builder.countIdleBytes()).isLessThan(5 * HOT_RECORD_BYTES);
    }
  }
}
