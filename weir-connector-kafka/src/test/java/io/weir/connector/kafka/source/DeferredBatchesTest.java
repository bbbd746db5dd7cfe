package io.weir.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.connector.kafka.client.FetchedBatches;
import io.weir.connector.kafka.client.RecordDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each record's timestamp equals its offset. */
final class DeferredBatchesTest {
  private final long[] fetchedOffsets = new long[3];
  private final long[] readOffsets = new long[3];
  private final RecordDecoder decoder = new RecordDecoder();
  private Compression compression = Compression.NONE;
  private int batchRecordCount = 2;
  private int maxValueBytes = 1;
  private long timeLimit;
  private final DeferredBatches.Condition condition = (_, timestamp) -> timestamp >= timeLimit;
  private DeferredBatches.Condition recordCondition = (_, _) -> false;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void returnsEachBatchInOrderOnceItsFirstRecordIsReady(long seed) throws IOException {
    var random = new Random(seed);
    var deferred = new DeferredBatches(Long.MAX_VALUE);
    for (int step = 0; step < 500; step++) {
      timeLimit += random.nextInt(4);
      fetchBatches(deferred, random.nextInt(3), random.nextInt(6));
      for (int partition = 0; partition < 3; partition++) {
        assertThat(readOffsets[partition])
            .isEqualTo(Math.min(fetchedOffsets[partition], timeLimit + timeLimit % 2));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, none, 2, 1",
    "2, lz4, 2, 1",
    "3, none, 9, 300",
    "4, lz4, 9, 40000",
    "5, zstd, 9, 300"
  })
  void stopsInsideABatchAtTheFirstDeferredRecord(
      long seed, String compressionName, int recordCount, int valueBytes) throws IOException {
    var random = new Random(seed);
    var deferred = new DeferredBatches(Long.MAX_VALUE);
    recordCondition = condition;
    compression = Compression.of(compressionName).build();
    batchRecordCount = recordCount;
    maxValueBytes = valueBytes;
    for (int step = 0; step < 500; step++) {
      timeLimit += random.nextInt(4);
      fetchBatches(deferred, random.nextInt(3), random.nextInt(1 + 10 / recordCount));
      assertThat(deferred.countOffsets())
          .isEqualTo(Arrays.stream(fetchedOffsets).sum() - Arrays.stream(readOffsets).sum());
      for (int partition = 0; partition < 3; partition++) {
        assertThat(readOffsets[partition])
            .isEqualTo(Math.min(fetchedOffsets[partition], timeLimit));
      }
    }
  }

  @Test
  void returnsBatchesEarlyBeyondItsByteLimit() throws IOException {
    var deferred = new DeferredBatches(1000);
    fetchBatches(deferred, 0, 5);
    assertThat(readOffsets[0]).isZero();
    for (int step = 0; step < 100; step++) {
      fetchBatches(deferred, 0, 5);
      assertThat(fetchedOffsets[0] - readOffsets[0]).isLessThanOrEqualTo(20);
    }
  }

  /** The compressed batch fits each limit, and its uncompressed records only the last. */
  @ParameterizedTest
  @ValueSource(longs = {20_000, 100_000, 1_000_000})
  void resumesABatchWhetherOrNotItsDecodedRecordsFit(long maxBytes) throws IOException {
    var deferred = new DeferredBatches(maxBytes);
    recordCondition = condition;
    compression = Compression.lz4().build();
    batchRecordCount = 20;
    maxValueBytes = 40_000;
    for (timeLimit = 1; timeLimit <= batchRecordCount; timeLimit++) {
      fetchBatches(deferred, 0, timeLimit == 1 ? 1 : 0);
      assertThat(readOffsets[0]).isEqualTo(timeLimit);
    }
  }

  private byte[] createValue(long offset) {
    var value = new byte[1 + (int) (offset * 7919 % maxValueBytes)];
    Arrays.fill(value, (byte) offset);
    return value;
  }

  /** Admits one response, overwrites its buffer, and reads everything that is ready. */
  private void fetchBatches(DeferredBatches deferred, int partition, int batchCount)
      throws IOException {
    byte[] response = new byte[10_000];
    ByteBuffer buffer = ByteBuffer.wrap(response);
    long startOffset = fetchedOffsets[partition];
    fetchedOffsets[partition] += (long) batchRecordCount * batchCount;
    for (long offset = startOffset;
        offset < fetchedOffsets[partition];
        offset += batchRecordCount) {
      SimpleRecord[] records =
          LongStream.range(offset, offset + batchRecordCount)
              .mapToObj(each -> new SimpleRecord(each, createValue(each)))
              .toArray(SimpleRecord[]::new);
      buffer.put(MemoryRecords.withRecords(offset, compression, records).buffer());
    }
    var data =
        new FetchResponseData.PartitionData()
            .setPartitionIndex(partition)
            .setRecords(MemoryRecords.readableRecords(buffer.flip()));
    FetchedBatches ready =
        deferred.admitBatches(FetchedBatches.selectCommitted(data, startOffset), condition);
    if (ready != null) {
      readBatches(deferred, ready);
    }
    Arrays.fill(response, (byte) 0);
    while ((ready = deferred.pollBatches(condition)) != null) {
      readBatches(deferred, ready);
    }
  }

  private void readBatches(DeferredBatches deferred, FetchedBatches ready) throws IOException {
    var cursor = new DeferringCursor(decoder);
    cursor.openBatches(ready, recordCondition);
    while (cursor.advanceRecord()) {
      assertThat(decoder.record.offset)
          .isEqualTo(readOffsets[ready.partition()]++)
          .isEqualTo(decoder.record.timestamp);
      assertThat(
              ByteBuffer.wrap(
                  decoder.record.array, decoder.record.valueOffset, decoder.record.valueLength))
          .isEqualTo(ByteBuffer.wrap(createValue(decoder.record.offset)));
    }
    if (cursor.hasDeferredRecord()) {
      deferred.returnBatches(ready.dropRecordsBefore(cursor.getLastOffset() + 1), decoder);
      return;
    }
    assertThat(ready.nextOffset()).isEqualTo(readOffsets[ready.partition()]);
    if (!ready.batches().isEmpty()) {
      assertThat(ready.lastBatch()).isEqualTo(ready.findBatch(ready.nextOffset() - 1));
    }
  }
}
