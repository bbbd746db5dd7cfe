package io.weir.connector.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Random;
import java.util.TreeSet;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordDecoderTest {
  /** Large values make the decoder refill its buffer while it skips. */
  @ParameterizedTest
  @CsvSource({"1, none, 1", "2, lz4, 1", "3, lz4, 70000", "4, zstd, 9000"})
  void startsAtEachOffsetOfACompactedBatch(long seed, String compressionName, int maxValueBytes)
      throws IOException {
    var random = new Random(seed);
    var offsets = new TreeSet<Long>();
    var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024),
            Compression.of(compressionName).build(),
            TimestampType.CREATE_TIME,
            0);
    for (long offset = 2; offset < 100; offset += 1 + random.nextInt(4)) {
      offsets.add(offset);
      builder.appendWithOffset(
          offset, random.nextLong(Long.MAX_VALUE), null, new byte[random.nextInt(maxValueBytes)]);
    }
    var data = new FetchResponseData.PartitionData().setRecords(builder.build());
    var decoder = new RecordDecoder();
    for (long startOffset = 0; startOffset <= offsets.last(); startOffset++) {
      decoder.openBatches(FetchedBatches.selectCommitted(data, startOffset));
      var readOffsets = new ArrayList<Long>();
      while (decoder.advanceRecord()) {
        readOffsets.add(decoder.record.offset);
      }
      assertThat(readOffsets).containsExactlyElementsOf(offsets.tailSet(startOffset));
    }
  }
}
