package io.weir.connector.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.TestSinks;
import io.weir.connector.kafka.client.BatchFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;

final class BatchRepackerTest {
  private static final List<String> COMPRESSIONS = List.of("none", "gzip", "snappy", "lz4", "zstd");

  static IntStream listSeeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheRecordsInOrderWithinTheLimits(int seed) throws IOException {
    var random = new Random(seed);
    var expected = new ArrayList<String>();
    var staged = new ArrayList<ByteBuffer>();
    for (int count = 1 + random.nextInt(10); count > 0; count--) {
      List<String> values =
          Stream.generate(
                  () ->
                      TestSinks.createRandomValue(random, random.nextInt(1 << random.nextInt(11))))
              .limit(1 + random.nextInt(1 << random.nextInt(10)))
              .toList();
      expected.addAll(values);
      staged.add(createBatch(COMPRESSIONS.get(random.nextInt(COMPRESSIONS.size())), values));
    }
    int maxBatchBytes = 1 << random.nextInt(6, 21);
    int maxUncompressedBytes =
        BatchRepacker.MAX_UNCOMPRESSED_BYTES >> random.nextInt(2) * random.nextInt(14);
    Compression compression = Compression.of(COMPRESSIONS.get(seed % COMPRESSIONS.size())).build();

    var actual = new ArrayList<String>();
    for (ByteBuffer bytes :
        new BatchRepacker(compression, maxBatchBytes, maxUncompressedBytes)
            .repackBatches(staged, 1 + random.nextInt(8))) {
      var batch = MemoryRecords.readableRecords(bytes).firstBatch();
      batch.ensureValid();
      int uncompressedBytes = BatchFormat.RECORDS;
      int offset = 0;
      for (var record : batch) {
        assertThat(record.offset()).isEqualTo(offset++);
        uncompressedBytes += record.sizeInBytes();
        actual.add(Utils.utf8(record.value()));
        assertThat(actual.getLast()).startsWith(Utils.utf8(record.key()) + " ");
      }
      if (offset > 1) {
        assertThat(batch.sizeInBytes()).isLessThanOrEqualTo(maxBatchBytes);
        assertThat(uncompressedBytes).isLessThanOrEqualTo(maxUncompressedBytes);
      }
    }
    assertThat(actual).isEqualTo(expected);
  }

  @Test
  void mergesTheBatchesOfManyCheckpoints() throws IOException {
    var repacker =
        new BatchRepacker(Compression.NONE, 1 << 20, BatchRepacker.MAX_UNCOMPRESSED_BYTES);

    assertThat(
            repacker.repackBatches(Collections.nCopies(8000, createBatch("lz4", List.of("a"))), 1))
        .extracting(BatchFormat::getRecordCount)
        .containsExactly(8000);
  }

  @Test
  void keepsBatchesThatFillARequestTogetherWithThoseOfOtherPartitions() throws IOException {
    var repacker =
        new BatchRepacker(Compression.NONE, 1 << 20, BatchRepacker.MAX_UNCOMPRESSED_BYTES);
    List<ByteBuffer> staged =
        Collections.nCopies(3, createBatch("none", List.of("a".repeat(6000))));

    assertThat(repacker.repackBatches(staged, 2)).hasSize(1);
    assertThat(repacker.repackBatches(staged, 3)).isEqualTo(staged);
  }

  /** A write is limited in compressed bytes, and all its batches are on the heap together. */
  @ParameterizedTest
  @FieldSource("COMPRESSIONS")
  void retainsOnlyTheCompressedBytes(String compression) throws IOException {
    var repacker =
        new BatchRepacker(
            Compression.of(compression).build(), 1 << 20, BatchRepacker.MAX_UNCOMPRESSED_BYTES);
    ByteBuffer staged = createBatch("zstd", Collections.nCopies(30, "a".repeat(20_000)));

    assertThat(repacker.repackBatches(Collections.nCopies(10, staged), 1))
        .hasSizeBetween(2, 9)
        .allSatisfy(batch -> assertThat(batch.array().length).isEqualTo(batch.remaining()));
  }

  private static ByteBuffer createBatch(String compression, List<String> values) {
    var settings =
        KafkaSettings.fromParameters(
            Map.of("bootstrap-servers", "unused:1", "kafka.compression.type", compression));
    byte[] chunk = TestSinks.createChunk(TestSinks.createSink(settings, "topic"), 1, values);
    return BatchChunkBuilder.readBatches(chunk).getFirst().bytes();
  }
}
