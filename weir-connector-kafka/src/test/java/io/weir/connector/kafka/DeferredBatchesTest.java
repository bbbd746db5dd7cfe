package io.weir.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches have two records, and each record's timestamp equals its offset. */
final class DeferredBatchesTest {
  private final long[] fetchedOffsets = new long[3];
  private final long[] readOffsets = new long[3];
  private final RecordDecoder decoder = new RecordDecoder();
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
  @ValueSource(longs = {1, 2, 3})
  void stopsInsideABatchAtTheFirstDeferredRecord(long seed) throws IOException {
    var random = new Random(seed);
    var deferred = new DeferredBatches(Long.MAX_VALUE);
    recordCondition = condition;
    for (int step = 0; step < 500; step++) {
      timeLimit += random.nextInt(4);
      fetchBatches(deferred, random.nextInt(3), random.nextInt(6));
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

  /** Admits one response, overwrites its buffer, and reads everything that is ready. */
  private void fetchBatches(DeferredBatches deferred, int partition, int batchCount)
      throws IOException {
    byte[] response = new byte[1000];
    ByteBuffer buffer = ByteBuffer.wrap(response);
    long startOffset = fetchedOffsets[partition];
    fetchedOffsets[partition] += 2L * batchCount;
    for (long offset = startOffset; offset < fetchedOffsets[partition]; offset += 2) {
      buffer.put(
          MemoryRecords.withRecords(
                  offset,
                  Compression.NONE,
                  new SimpleRecord(offset, new byte[1]),
                  new SimpleRecord(offset + 1, new byte[1]))
              .buffer());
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
    }
    if (cursor.hasDeferredRecord()) {
      deferred.returnBatches(
          ready.dropRecordsBefore(cursor.getLastOffset() + 1), decoder.record.timestamp);
      return;
    }
    assertThat(ready.nextOffset()).isEqualTo(readOffsets[ready.partition()]);
    if (!ready.batches().isEmpty()) {
      assertThat(ready.lastBatch()).isEqualTo(ready.findBatch(ready.nextOffset() - 1));
    }
  }
}
