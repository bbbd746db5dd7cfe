package io.weir.connector.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.TestReader;
import io.weir.connector.kafka.client.TransactionIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The source reads from a broker whose responses omit the aborted transactions. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class AbortedInputTest {
  @AutoClose private final FakeBroker broker = new FakeBroker(1);
  private final List<MemoryRecords> log = new ArrayList<>();
  private volatile int batchesPerFetch = 1;
  private volatile long lastStableOffset = Long.MAX_VALUE;
  private volatile long timestamp;

  /** Runs before each read_uncommitted fetch, and returns its error. */
  private volatile Supplier<Errors> scanHandler = () -> Errors.NONE;

  AbortedInputTest() throws IOException {
    broker.handlers.put(ApiKeys.FETCH, request -> fetchRecords((FetchRequest) request));
  }

  @Test
  void skipsAnAbortedTransactionWhoseMarkerIsInALaterFetch() throws Exception {
    appendRecord(1);
    long committedOffset = appendRecord(2);
    appendMarker(1, ControlRecordType.ABORT);
    appendMarker(2, ControlRecordType.COMMIT);
    assertThat(readOffsets(0, log.size())).containsExactly(committedOffset);
  }

  @Test
  void readsMarkersBeyondTheLastStableOffset() throws Exception {
    appendRecord(1);
    long committedOffset = appendRecord(2);
    lastStableOffset = appendRecord(3);
    appendMarker(1, ControlRecordType.ABORT);
    appendMarker(2, ControlRecordType.COMMIT);
    assertThat(readOffsets(0, lastStableOffset)).containsExactly(committedOffset);
  }

  @Test
  void readsAStableRecordWithoutAMarker() throws Exception {
    long committedOffset = appendRecord(1);
    appendRecord(2);
    appendMarker(2, ControlRecordType.ABORT);
    assertThat(readOffsets(0, log.size())).containsExactly(committedOffset);
  }

  @Test
  void continuesAfterAFailedScanAndACompaction() throws Exception {
    appendRecord(1);
    appendRecord(2);
    appendMarker(1, ControlRecordType.ABORT);
    long committedOffset = appendRecord(1);
    appendMarker(1, ControlRecordType.COMMIT);
    appendMarker(2, ControlRecordType.ABORT);
    var failed = new AtomicBoolean();
    scanHandler =
        () -> {
          if (!failed.getAndSet(true)) {
            return Errors.NOT_LEADER_OR_FOLLOWER;
          }
          log.set(0, null);
          log.set(2, null);
          return Errors.NONE;
        };
    assertThat(readOffsets(0, log.size())).containsExactly(committedOffset);
  }

  @Test
  void continuesAScanAcrossRecurringErrors() throws Exception {
    var expected = new ArrayList<Long>();
    for (int index = 0; index < 10; index++) {
      expected.add(appendRecord(1));
      appendRecord(2);
    }
    appendMarker(2, ControlRecordType.ABORT);
    appendMarker(1, ControlRecordType.COMMIT);
    broker.handlers.put(
        ApiKeys.FETCH,
        request -> {
          long fetchCount = broker.countRequests(ApiKeys.FETCH);
          FetchResponseData response = fetchRecords((FetchRequest) request);
          return fetchCount % 8 == 0 && fetchCount < 100
              ? response.setErrorCode(Errors.NETWORK_EXCEPTION.code())
              : response;
        });

    assertThat(readOffsets(0, log.size())).isEqualTo(expected);
    // Each batch is scanned once, and each of at most 12 errors repeats one.
    assertThat(broker.requests)
        .filteredOn(
            request ->
                request instanceof FetchRequest fetch
                    && fetch.isolationLevel() == IsolationLevel.READ_UNCOMMITTED)
        .size()
        .isLessThanOrEqualTo(log.size() + 12);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6})
  void discardsTheScanOfALogThatWasReplacedDuringAnError(int recordCount) throws Exception {
    appendRecord(1);
    appendRecord(2);
    appendMarker(2, ControlRecordType.ABORT);
    appendRecord(1);
    appendMarker(1, ControlRecordType.COMMIT);
    var scanCount = new AtomicInteger();
    scanHandler =
        () -> {
          if (scanCount.incrementAndGet() != 4) {
            return Errors.NONE;
          }
          log.clear();
          timestamp = 1;
          for (int index = 0; index < recordCount; index++) {
            appendRecord(2);
          }
          appendMarker(2, ControlRecordType.COMMIT);
          broker.setRecordCount(log.size());
          return Errors.NOT_LEADER_OR_FOLLOWER;
        };
    assertThat(readOffsets(0, recordCount + 1)).hasSize(recordCount);
  }

  @Test
  void waitsForAMarkerBeyondAStaleHighWatermark() throws Exception {
    appendRecord(1);
    appendMarker(1, ControlRecordType.ABORT);
    broker.handlers.put(
        ApiKeys.FETCH,
        request -> {
          broker.highWatermark = broker.countRequests(ApiKeys.FETCH) < 6 ? 1 : log.size();
          return fetchRecords((FetchRequest) request);
        });
    assertThat(readOffsets(0, log.size())).isEmpty();
  }

  @Test
  void readsATransactionThatSpansMoreAbortsThanTheIndexHolds() throws Exception {
    batchesPerFetch = 1000;
    var expected = new ArrayList<Long>();
    for (int index = 0; index < 2 * TransactionIndex.MAX_TRANSACTION_COUNT; index++) {
      expected.add(appendRecord(1));
      log.add(null);
      appendRecord(2);
      appendMarker(2, ControlRecordType.ABORT);
    }
    appendMarker(1, ControlRecordType.COMMIT);
    assertThat(readOffsets(0, log.size())).isEqualTo(expected);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsExactlyTheCommittedRecordsOfInterleavedProducers(long seed) throws Exception {
    var random = new Random(seed);
    batchesPerFetch = 1 + random.nextInt(30);
    int producerCount = 1 + random.nextInt(6);
    var openRecords = new HashMap<Integer, List<Long>>();
    var expected = new TreeSet<Long>();
    while (log.size() < 300 || !openRecords.isEmpty()) {
      int producerId = random.nextInt(producerCount);
      if (random.nextInt(10) == 0) {
        log.add(null);
      }
      List<Long> offsets = openRecords.computeIfAbsent(producerId, _ -> new ArrayList<>());
      if (log.size() < 300 && random.nextInt(4) > 0) {
        offsets.add(appendRecord(producerId));
      } else {
        boolean commits = random.nextBoolean();
        appendMarker(producerId, commits ? ControlRecordType.COMMIT : ControlRecordType.ABORT);
        expected.addAll(commits ? offsets : List.of());
        openRecords.remove(producerId);
      }
    }
    long startOffset = random.nextInt(50);
    assertThat(readOffsets(startOffset, log.size()))
        .containsExactlyElementsOf(expected.tailSet(startOffset));
  }

  /** A null in {@link #log} is an offset that compaction has removed. */
  private FetchResponseData fetchRecords(FetchRequest request) {
    boolean isScan = request.isolationLevel() == IsolationLevel.READ_UNCOMMITTED;
    Errors error = isScan ? scanHandler.get() : Errors.NONE;
    long stableOffset = Math.min(lastStableOffset, broker.highWatermark);
    ByteBuffer buffer = ByteBuffer.allocate(128 * batchesPerFetch);
    log.stream()
        .limit(isScan ? broker.highWatermark : stableOffset)
        .skip(request.data().topics().getFirst().partitions().getFirst().fetchOffset())
        .filter(Objects::nonNull)
        .limit(batchesPerFetch)
        .forEach(batch -> buffer.put(batch.buffer()));
    FetchResponseData response = broker.fetchRecords(request);
    var partition = response.responses().getFirst().partitions().getFirst();
    partition
        .setErrorCode(error == Errors.NONE ? partition.errorCode() : error.code())
        .setLastStableOffset(stableOffset)
        .setRecords(MemoryRecords.readableRecords(buffer.flip()));
    return response;
  }

  private long appendRecord(long producerId) {
    long offset = log.size();
    var record = new SimpleRecord(timestamp, "value".getBytes(UTF_8));
    log.add(
        MemoryRecords.withTransactionalRecords(
            offset, Compression.NONE, producerId, (short) 0, 0, 0, record));
    return offset;
  }

  private void appendMarker(long producerId, ControlRecordType type) {
    log.add(
        MemoryRecords.withEndTransactionMarker(
            log.size(), timestamp, 0, producerId, (short) 0, new EndTransactionMarker(type, 0)));
  }

  private List<Long> readOffsets(long startOffset, long endOffset) throws Exception {
    broker.setRecordCount(log.size());
    KafkaSettings settings = FakeBroker.createSettings(Map.of(), broker);
    try (var reader =
        new TestReader(TestReader.createSource(settings, FakeBroker.TOPIC), startOffset)) {
      reader.pollUntil(() -> reader.nextOffsets.getOrDefault(0, 0L) >= endOffset);
      return reader.entries.stream().map(TestReader.Entry::offset).toList();
    }
  }
}
