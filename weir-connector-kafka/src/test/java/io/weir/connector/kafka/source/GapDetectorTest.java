package io.weir.connector.kafka.source;

import static io.weir.connector.kafka.FakeBroker.createBatch;
import static io.weir.connector.kafka.TestSettings.unwrapSettings;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weir.api.connector.LogGaps;
import io.weir.api.connector.RetainedOffsets;
import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.TestReader;
import io.weir.connector.kafka.client.BrokerClient;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log has the offsets 0 to 7, and each response has one batch. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class GapDetectorTest {
  private static final long END_OFFSET = 8;

  /** Seven such records exceed {@link FetchedRange#MAX_SCAN_BYTES}. */
  private static final int LARGE_VALUE_BYTES = 10 << 20;

  @AutoClose private final FakeBroker broker = new FakeBroker(1);

  GapDetectorTest() throws Exception {
    broker.setRecordCount(END_OFFSET);
  }

  @Test
  void reportsNothingInACompleteLog() throws Exception {
    assertThat(readGaps(0)).isEmpty();
  }

  @Test
  void confirmsTheEarlierRecordsIfASecondReadFindsThem() throws Exception {
    broker.batches = offset -> offset == 2 || offset == 3 ? null : createBatch(offset, 0);

    assertThat(readGaps(0))
        .containsExactly(new LogGaps(2, 3, END_OFFSET, 2), new LogGaps(2, 3, END_OFFSET, 0));
    assertThat(readGaps(1).getLast()).isEqualTo(new LogGaps(2, 3, END_OFFSET, 1));
  }

  @Test
  void confirmsNoEarlierRecordIfTheCleanerRunsDuringTheRead() throws Exception {
    broker.handlers.put(
        ApiKeys.FETCH,
        request -> {
          var fetch = (FetchRequest) request;
          if (fetch.data().topics().getFirst().partitions().getFirst().fetchOffset() == 2) {
            broker.batches = offset -> offset == 0 || offset == 4 ? null : createBatch(offset, 0);
          }
          return broker.fetchRecords(fetch);
        });

    assertThat(readGaps(0)).containsExactly(new LogGaps(4, 4, END_OFFSET, 4));
  }

  @Test
  void findsTheMissingOffsetsInsideABatch() throws Exception {
    var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024), Compression.gzip().build(), TimestampType.CREATE_TIME, 0);
    for (long offset : List.of(0L, 2L, 3L, 6L, 7L)) {
      builder.appendWithOffset(offset, 0, null, new byte[1]);
    }
    MemoryRecords batch = builder.build();
    broker.batches = _ -> batch;

    assertThat(readGaps(0)).containsExactly(new LogGaps(1, 5, END_OFFSET, 0));
  }

  @Test
  void reportsTheOffsetsBeforeTheStartOfTheLog() throws Exception {
    broker.batches = offset -> offset < 3 ? null : createBatch(offset, 0);
    broker.handlers.put(
        ApiKeys.FETCH,
        request -> {
          var response = broker.fetchRecords((FetchRequest) request);
          response.responses().getFirst().partitions().getFirst().setLogStartOffset(3);
          return response;
        });

    assertThat(readGaps(3)).containsExactly(new LogGaps(0, 2, END_OFFSET, 0));
  }

  @Test
  void confirmsTheEarlierRecordsOfALargeTable() throws Exception {
    broker.batches = offset -> offset == 6 ? null : createKeyedBatch(offset, LARGE_VALUE_BYTES);

    assertThat(readGaps(0).getLast()).isEqualTo(new LogGaps(6, 6, END_OFFSET, 0));
  }

  @Test
  void reportsTheRetainedOffsetsAfterAGapThatFollowsARestore() throws Exception {
    assertThat(listLostOffsets(readOffsetsAfterCompaction(1))).containsExactly(1L);
  }

  @Test
  void reportsTheRetainedOffsetsOfALargeTable() throws Exception {
    assertThat(listLostOffsets(readOffsetsAfterCompaction(LARGE_VALUE_BYTES))).containsExactly(1L);
  }

  @Test
  void reportsTheRetainedOffsetsOfAGapThatAnEarlierReaderHasPassed() throws Exception {
    broker.batches = offset -> offset == 1 ? null : createKeyedBatch(offset, 1);
    var source =
        TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), FakeBroker.TOPIC);
    String identity;
    try (var reader = new TestReader(source, 0)) {
      reader.pollUntil(() -> reader.nextOffsets.getOrDefault(0, 0L) == END_OFFSET);
      identity = reader.reader.getLogIdentity(0);
    }
    broker.setRecordCount(END_OFFSET + 2);

    try (var reader = new TestReader(source)) {
      reader.reader.requestGapReports(Map.of(0, new LogGaps(1, 1, END_OFFSET + 2, 2)));
      reader.restorePartition(END_OFFSET, identity);

      assertThat(reader.readValues(2)).hasSize(2);
      assertThat(listLostOffsets(reader.retainedOffsets)).containsExactly(1L);
    }
  }

  /** For the odd seeds, the cleaner removes a record that the first reader has emitted. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void confirmsTheRecordsOfEarlierReadersExactlyIfTheLogHasThem(int seed) throws Exception {
    var random = new Random(seed);
    Set<Long> removedOffsets = ConcurrentHashMap.newKeySet();
    removedOffsets.addAll(List.of(1L, 38L));
    random.longs(6, 4, 38).forEach(removedOffsets::add);
    broker.batches = offset -> removedOffsets.contains(offset) ? null : createKeyedBatch(offset, 1);
    var source =
        TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), FakeBroker.TOPIC);
    Map<Integer, LogGaps> openGaps = Map.of();
    String identity = "";
    long nextOffset = 0;
    RetainedOffsets retained = RetainedOffsets.UNKNOWN;

    for (long stopOffset : List.of(random.nextLong(4, 12), random.nextLong(20, 30), 40L)) {
      long endOffset =
          LongStream.iterate(stopOffset, offset -> offset + 1)
              .filter(offset -> !removedOffsets.contains(offset - 1))
              .findFirst()
              .orElseThrow();
      serveBacklog(endOffset, 40);
      try (var reader = nextOffset == 0 ? new TestReader(source, 0) : new TestReader(source)) {
        reader.reader.requestGapReports(openGaps);
        if (nextOffset > 0) {
          reader.restorePartition(nextOffset, identity);
        }
        reader.pollUntil(() -> reader.nextOffsets.getOrDefault(0, 0L) == endOffset);
        openGaps = reader.gaps.isEmpty() ? openGaps : Map.of(0, reader.gaps.getLast());
        identity = reader.reader.getLogIdentity(0);
        retained = reader.retainedOffsets;
      }
      if (seed % 2 == 1 && stopOffset >= 20) {
        removedOffsets.add(2L);
      }
      nextOffset = endOffset;
    }

    if (seed % 2 == 0) {
      assertThat(openGaps.get(0).intactOffset()).isZero();
      assertThat(retained).isEqualTo(RetainedOffsets.UNKNOWN);
    } else {
      assertThat(openGaps.get(0).intactOffset()).isBetween(20L, 37L);
      assertThat(listLostOffsets(retained)).contains(2L);
    }
  }

  @Test
  void endsTheUniqueKeysAtTheFirstRepeatedOne() throws Exception {
    broker.batches =
        offset ->
            offset == 2
                ? null
                : MemoryRecords.withRecords(
                    offset,
                    Compression.NONE,
                    0,
                    new SimpleRecord(0, new byte[] {(byte) (offset % 5)}, new byte[1]));

    assertThat(readGaps(0).getLast()).isEqualTo(new LogGaps(2, 2, END_OFFSET, 0, 5));
  }

  @Test
  void reportsTheLatestRetainedOffsetsOfATableBeyondTheLimit() throws Exception {
    RetainedOffsets offsets = scanEvenOffsets(1);

    assertThat(offsets.truncated()).isTrue();
    assertThat(offsets.startOffset()).isBetween(1L, 598L);
    assertThat(listLostOffsets(offsets))
        .isEqualTo(
            LongStream.range(offsets.startOffset(), 600)
                .filter(offset -> offset % 2 == 1)
                .boxed()
                .toList());
  }

  @Test
  void reportsAllRetainedOffsetsOfAFragmentedTable() throws Exception {
    RetainedOffsets offsets = scanEvenOffsets(1_000);

    assertThat(offsets.truncated()).isFalse();
    assertThat(listLostOffsets(offsets)).hasSize(300).allMatch(offset -> offset % 2 == 1);
  }

  /** Ending the scan instead would leave the job's versions without a comparison. */
  @Test
  void failsAScanWhoseOffsetHasLeftTheLog() throws Exception {
    var scan = new OffsetScan(END_OFFSET + 1, END_OFFSET + 2, 0, 1_000, 0);

    assertThatIOException().isThrownBy(() -> readRecords(scan)).withMessageContaining("retention");
  }

  @Test
  void findsEachRepeatedKeyWithinTheMemoryLimit() {
    var keys = new KeyHashSet(1 << 20);
    int keyCount = 0;
    while (keys.addKey(Integer.toString(keyCount).getBytes(UTF_8))) {
      keyCount++;
      assertThat(keys.addKey(Integer.toString(keyCount / 2).getBytes(UTF_8))).isFalse();
    }

    assertThat(keyCount).isEqualTo(49_152);
  }

  /** Returns no batch from {@code servedEndOffset} on, in a log up to {@code endOffset}. */
  private void serveBacklog(long servedEndOffset, long endOffset) {
    broker.setRecordCount(servedEndOffset);
    broker.handlers.put(
        ApiKeys.FETCH,
        request -> {
          var response = broker.fetchRecords((FetchRequest) request);
          response
              .responses()
              .getFirst()
              .partitions()
              .getFirst()
              .setHighWatermark(endOffset)
              .setLastStableOffset(endOffset);
          return response;
        });
  }

  private static List<Long> listLostOffsets(RetainedOffsets offsets) {
    assertThat(offsets).isNotEqualTo(RetainedOffsets.UNKNOWN);
    return LongStream.range(0, 1_000).filter(offsets::lacksOffset).boxed().toList();
  }

  private RetainedOffsets scanEvenOffsets(int maxBytes) throws Exception {
    broker.batches = offset -> offset % 2 == 0 ? createKeyedBatch(offset, 1) : null;
    broker.setRecordCount(601);
    var scan = new OffsetScan(0, 600, 0, maxBytes, 0);
    readRecords(scan);
    return scan.getRetainedOffsets();
  }

  private void readRecords(OffsetScan scan) throws Exception {
    try (var client =
        new BrokerClient(unwrapSettings(FakeBroker.createSettings(Map.of(), broker)))) {
      Node leader = client.fetchLayout(FakeBroker.TOPIC).leaders().getFirst();
      scan.readRecords(client, leader, new TopicPartition(FakeBroker.TOPIC, 0));
    }
  }

  private RetainedOffsets readOffsetsAfterCompaction(int valueBytes) throws Exception {
    LongFunction<MemoryRecords> batches =
        offset -> createKeyedBatch(offset, offset < END_OFFSET ? valueBytes : 1);
    var setting =
        new DescribeConfigsResourceResult().setName("delete.retention.ms").setValue("3600000");
    var result = new DescribeConfigsResult().setConfigs(List.of(setting));
    broker.handlers.put(
        ApiKeys.DESCRIBE_CONFIGS,
        _ -> new DescribeConfigsResponseData().setResults(List.of(result)));
    broker.serveGroupOffsets(_ -> new OffsetFetchResponsePartitions());
    var source =
        TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), FakeBroker.TOPIC)
            .withKeyDecoder(String.class, (_, _, _) -> "key");
    broker.batches = batches;
    broker.setRecordCount(END_OFFSET);
    String identity;
    try (var reader = new TestReader(source, 0)) {
      reader.pollUntil(() -> reader.entries.size() == END_OFFSET && reader.reader.getLag() == 0);
      identity = reader.reader.getLogIdentity(0);
    }
    // Offset 9 had a tombstone for the key of offset 1.
    broker.batches = offset -> offset == 1 || offset == 9 ? null : batches.apply(offset);
    broker.setRecordCount(11);

    try (var reader = new TestReader(source)) {
      reader.reader.requestGapReports(Map.of());
      reader.restorePartition(END_OFFSET, identity);

      assertThat(reader.readValues(2)).hasSize(2);
      return reader.retainedOffsets;
    }
  }

  private static MemoryRecords createKeyedBatch(long offset, int valueBytes) {
    byte[] key = Long.toString(offset).getBytes(UTF_8);
    return MemoryRecords.withRecords(
        offset, Compression.NONE, 0, new SimpleRecord(0, key, new byte[valueBytes]));
  }

  private List<LogGaps> readGaps(long startOffset) throws Exception {
    var source =
        TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), FakeBroker.TOPIC);
    try (var reader = new TestReader(source, startOffset)) {
      reader.reader.requestGapReports(Map.of());
      reader.pollUntil(() -> reader.nextOffsets.getOrDefault(0, 0L) == END_OFFSET);
      return reader.gaps.stream().map(gaps -> gaps.withFetched(null)).toList();
    }
  }
}
