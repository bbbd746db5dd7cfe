package io.weir.connector.kafka.source;

import static io.weir.api.connector.SourceReader.EARLIEST_OFFSET;
import static io.weir.connector.kafka.FakeBroker.createBatch;
import static io.weir.connector.kafka.TestSettings.unwrapSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.InvalidPositionException;
import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.KafkaSource;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestReader;
import io.weir.connector.kafka.client.ClientThread;
import io.weir.connector.kafka.client.LogRequests;
import io.weir.connector.kafka.source.PartitionIdentity.EndSample;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job has read offset 0 at the log's end. Compaction has since removed offset 2 of 4. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class TombstoneExpiryTest {
  private static final long RETENTION_MILLIS = 3_600_000;

  @AutoClose private final FakeBroker broker = new FakeBroker(1);
  private final KafkaSource<String> plainSource =
      TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), FakeBroker.TOPIC);
  private final KafkaSource<String> source =
      plainSource.withKeyDecoder(String.class, (_, _, _) -> "key");
  private PartitionIdentity identity;

  TombstoneExpiryTest() throws Exception {
    var commit = new AtomicReference<>(new OffsetFetchResponsePartitions());
    broker.serveGroupOffsets(_ -> commit.get());
    broker.handlers.put(
        ApiKeys.OFFSET_COMMIT,
        request -> {
          var offset =
              ((OffsetCommitRequest) request).data().topics().getFirst().partitions().getFirst();
          commit.set(new OffsetFetchResponsePartitions().setMetadata(offset.committedMetadata()));
          return new OffsetCommitResponseData();
        });
    setRetention(RETENTION_MILLIS);
    broker.setRecordCount(1);
    try (var reader = new TestReader(source, 0)) {
      reader.readValues(1);
      identity = PartitionIdentity.parseText(reader.reader.getLogIdentity(0));
    }
    broker.batches = offset -> offset == 2 ? null : createBatch(offset, 0);
    broker.setRecordCount(4);
  }

  @Test
  void refusesAGapAfterAStopThatExceedsTheRetention() {
    advanceTime(2 * RETENTION_MILLIS);

    assertRefusal();
  }

  @Test
  void refusesAGapAfterTheRetentionWasRaised() {
    advanceTime(2 * RETENTION_MILLIS);
    setRetention(10 * RETENTION_MILLIS);

    assertRefusal();
  }

  @Test
  void reportsAGapTogetherWithAnInvalidPosition() {
    advanceTime(2 * RETENTION_MILLIS);
    var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(256), Compression.NONE, TimestampType.CREATE_TIME, 0);
    builder.appendWithOffset(3, 0, null, new byte[1]);
    MemoryRecords batch = builder.build();
    broker.batches = _ -> batch;

    assertThatThrownBy(() -> readValues(source, 1))
        .hasMessageContainingAll("truncated and written again", "write the tombstones");
  }

  @Test
  void reportsTheExpiryWithAnInvalidPositionWhoseFetchHasNoGap() {
    advanceTime(2 * RETENTION_MILLIS);
    broker.batches = offset -> createBatch(offset, 1);

    assertThatThrownBy(() -> readValues(source, 1))
        .hasMessageContainingAll("truncated and written again", "write the tombstones");
  }

  @Test
  void reportsOnlyTheInvalidPositionAfterAShorterStop() {
    advanceTime(RETENTION_MILLIS / 2);
    broker.batches = offset -> createBatch(offset, 1);

    assertThatThrownBy(() -> readValues(source, 1))
        .hasMessageEndingWith("truncated and written again");
  }

  @Test
  void refusesAGapAfterTheRetentionWasLowered() {
    advanceTime(RETENTION_MILLIS / 2);
    setRetention(1);

    assertThatThrownBy(() -> readValues(source, 2)).hasMessageContaining("delete.retention.ms=1 ");
  }

  @Test
  void refusesAGapAfterTheRetentionWasLoweredAndRaised() {
    refusesAGapAfterTheRetentionWasLowered();
    setRetention(RETENTION_MILLIS);

    assertThatThrownBy(() -> readValues(source, 2)).isInstanceOf(InvalidPositionException.class);
  }

  @Test
  void ignoresARefusalFromBeforeTheSample() throws Exception {
    PartitionIdentity laterIdentity = identity;
    refusesAGapAfterTheRetentionWasLoweredAndRaised();
    identity = laterIdentity;

    assertThat(readValues(source, 2)).containsExactly("1", "3");
  }

  @Test
  void refusesAGapInsideABatch() {
    advanceTime(2 * RETENTION_MILLIS);
    var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(256), Compression.NONE, TimestampType.CREATE_TIME, 1);
    builder.appendWithOffset(1, 0, null, new byte[1]);
    builder.appendWithOffset(3, 0, null, new byte[1]);
    MemoryRecords batch = builder.build();
    broker.batches = offset -> offset == 0 ? createBatch(0, 0) : batch;

    assertRefusal();
  }

  @Test
  void continuesAfterAShorterStop() throws Exception {
    advanceTime(RETENTION_MILLIS / 2);

    assertThat(readValues(source, 2)).containsExactly("1", "3");
  }

  @Test
  void continuesWithoutAKeyDecoder() throws Exception {
    advanceTime(2 * RETENTION_MILLIS);

    assertThat(readValues(plainSource, 2)).containsExactly("1", "3");
  }

  @Test
  void continuesWithoutAGapAndRenewsTheSample() throws Exception {
    long startMillis = identity.endSample().timeMillis();
    advanceTime(2 * RETENTION_MILLIS);
    broker.batches = offset -> createBatch(offset, 0);
    try (var reader = new TestReader(source)) {
      reader.restorePartition(1, identity.formatText());

      assertThat(reader.readValues(3)).containsExactly("1", "2", "3");
      EndSample sample = PartitionIdentity.parseText(reader.reader.getLogIdentity(0)).endSample();
      assertThat(sample.offset()).isEqualTo(4);
      assertThat(sample.timeMillis()).isGreaterThan(startMillis - RETENTION_MILLIS);
    }
  }

  @Test
  void continuesFromAnIdentityWithoutASample() throws Exception {
    identity = PartitionIdentity.parseText(FakeBroker.TOPIC_ID + " 0 0 0 1 0 0 0 weir-reader");

    assertThat(readValues(source, 2)).containsExactly("1", "3");
  }

  /** Offset 2 may have had a tombstone for the key of offset 0. */
  @Test
  void refusesAGapAfterAnIdentityWithoutASample() throws Exception {
    identity = readBeforeCompaction(source).withEndSample(null);

    assertThatThrownBy(this::readAfterCompaction)
        .isInstanceOf(InvalidPositionException.class)
        .hasMessageContainingAll("an unknown time", "delete.retention.ms=" + RETENTION_MILLIS);
  }

  /** Offset 3 has overwritten offsets 0 and 2. */
  @Test
  @ExpectedFailure(
      value = "false-tombstone-expiry",
      message = "compaction has removed unread records at or after offset=2")
  void continuesWithoutASampleAfterAReadValueWasOverwritten() throws Exception {
    identity = readBeforeCompaction(source).withEndSample(null);

    assertThatCode(this::readAfterCompaction).doesNotThrowAnyException();
  }

  @Test
  void continuesAfterAnUpdateAddsAKeyDecoder() throws Exception {
    identity = readBeforeCompaction(plainSource);

    assertThat(readAfterCompaction()).containsExactly("3");
  }

  @Test
  void refusesAnExpiredGapAfterAnUpdateAddsAKeyDecoder() throws Exception {
    identity = readBeforeCompaction(plainSource);
    advanceTime(2 * RETENTION_MILLIS);

    assertThatThrownBy(this::readAfterCompaction).hasMessageContaining("may have expired");
  }

  @Test
  void refusesAGapAfterTheRetentionWasRaisedAndAKeyDecoderAdded() throws Exception {
    identity = readBeforeCompaction(plainSource);
    advanceTime(2 * RETENTION_MILLIS);
    setRetention(10 * RETENTION_MILLIS);

    assertThatThrownBy(this::readAfterCompaction)
        .hasMessageContaining("delete.retention.ms=" + RETENTION_MILLIS + " ");
  }

  @Test
  void refusesAKeyDecoderAfterAnExpiredGapWasPassed() throws Exception {
    advanceTime(2 * RETENTION_MILLIS);
    readRange(plainSource, 1, 4, "1", "3");
    readRange(plainSource, 4, 5, "4");
    setRetention(10 * RETENTION_MILLIS);

    assertThatThrownBy(() -> readRange(source, 5, 6, "5"))
        .isInstanceOf(InvalidPositionException.class)
        .hasMessageContainingAll("no key decoder", "delete.retention.ms=" + RETENTION_MILLIS + " ");
  }

  @Test
  void reportsAPassedGapTogetherWithAnInvalidPosition() throws Exception {
    advanceTime(2 * RETENTION_MILLIS);
    readRange(plainSource, 1, 4, "1", "3");
    broker.batches = offset -> createBatch(offset, 1);

    assertThatThrownBy(() -> readRange(plainSource, 4, 5, "4"))
        .hasMessageContainingAll("truncated and written again", "write the tombstones");
  }

  @Test
  void reportsAPassedGapWithoutARequestForTheRefusalsGroup() throws Exception {
    reportsAPassedGapTogetherWithAnInvalidPosition();

    assertThat(broker.countRequests(ApiKeys.OFFSET_COMMIT)).isZero();
  }

  /** The repairs are skip-removed, a rewind and accept-log. */
  @ParameterizedTest
  @CsvSource({"6, false", "0, false", "4, true"})
  void refusesAKeyDecoderAfterAPassedGapAndARepair(int offset, boolean acceptsLog)
      throws Exception {
    advanceTime(2 * RETENTION_MILLIS);
    readRange(plainSource, 1, 4, "1", "3");
    repairPosition(plainSource, offset, acceptsLog);
    readRange(plainSource, offset, offset + 1, Integer.toString(offset));

    broker.setRecordCount(8);
    assertThatThrownBy(
            () -> readRange(source, offset + 1, offset + 2, Integer.toString(offset + 1)))
        .isInstanceOf(InvalidPositionException.class)
        .hasMessageContaining("no key decoder");
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "2, false"})
  void refusesAKeyDecoderAfterARepairAndAPassedGap(int offset, boolean acceptsLog)
      throws Exception {
    advanceTime(2 * RETENTION_MILLIS);
    broker.batches = each -> each == 1 || each == 2 ? null : createBatch(each, 0);
    repairPosition(plainSource, offset, acceptsLog);
    readRange(plainSource, offset, 4, "3");

    assertThatThrownBy(() -> readRange(source, 4, 5, "4")).hasMessageContaining("no key decoder");
  }

  @Test
  void acceptsAPassedGapOnlyWithAcceptLog() throws Exception {
    advanceTime(2 * RETENTION_MILLIS);
    readRange(plainSource, 1, 4, "1", "3");
    repairPosition(source, 6, false);
    assertThatThrownBy(() -> readRange(source, 6, 7, "6")).hasMessageContaining("no key decoder");

    repairPosition(source, 6, true);

    readRange(source, 6, 7, "6");
    readRange(source, 7, 8, "7");
  }

  @Test
  void passesAnExpiredGapAfterAcceptLogWithAnyRetention() throws Exception {
    advanceTime(2 * RETENTION_MILLIS);
    assertRefusal();
    setRetention(0);
    repairPosition(source, 2, true);

    readRange(source, 2, 4, "3");
  }

  /** No batch precedes the position, as in a log whose records retention has all removed. */
  @Test
  void storesASampleAfterAcceptLogInAnEmptyLog() throws Exception {
    repairPosition(source, 0, true);
    broker.setRecordCount(0);
    try (var reader = new TestReader(source)) {
      reader.restorePartition(0, identity.formatText());
      reader.reader.pollRecords(reader);
      TestKafka.waitUntil(
          "a sample at offset=0",
          () -> {
            identity = parseIdentity(reader);
            return identity.endSample() != null && identity.endSample().offset() == 0;
          });
    }
    advanceTime(2 * RETENTION_MILLIS);
    removeEvenOffsets();

    assertThatThrownBy(() -> readRange(source, 0, 2, "1")).hasMessageContaining("may have expired");
  }

  /** Offset 2 may have had a tombstone for the key of offset 0, which the job has read. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesAnExpiredGapAfterARewind(boolean hasSample) throws Exception {
    advanceTime(2 * RETENTION_MILLIS);
    identity = hasSample ? identity : identity.withEndSample(null);
    removeEvenOffsets();
    repairPosition(source, EARLIEST_OFFSET, false);

    assertThatThrownBy(() -> readRange(source, (int) EARLIEST_OFFSET, 4, "1", "3"))
        .hasMessageContaining("may have expired");
  }

  @Test
  void refusesAnExpiredGapAfterARewindAndARestart() throws Exception {
    advanceTime(2 * RETENTION_MILLIS);
    repairPosition(source, 0, false);
    broker.batches = offset -> createBatch(offset, 0);
    broker.setRecordCount(20);
    try (var reader = new TestReader(source)) {
      reader.restorePartition(0, identity.formatText());
      int recordCount = reader.readValues(1).size();
      identity = parseIdentity(reader);
      broker.batches = offset -> offset == recordCount ? null : createBatch(offset, 0);

      assertThatThrownBy(
              () ->
                  readRange(
                      source, recordCount, recordCount + 2, Integer.toString(recordCount + 1)))
          .hasMessageContaining("may have expired");
    }
  }

  @Test
  void passesAGapBeforeTheFormerPositionAfterARewind() throws Exception {
    readRange(source, 1, 4, "1", "3");
    readRange(source, 4, 5, "4");
    advanceTime(2 * RETENTION_MILLIS);
    repairPosition(source, 0, false);

    readRange(source, 0, 6, "0", "1", "3", "4", "5");
  }

  @Test
  void refusesAKeyDecoderAfterAReadValueWasRemovedWithoutASample() throws Exception {
    identity = readBeforeCompaction(plainSource).withEndSample(null);
    readRange(plainSource, 2, 4, "3");

    assertThatThrownBy(() -> readRange(source, 4, 6, "5")).hasMessageContaining("no key decoder");
  }

  @Test
  void acceptsAKeyDecoderAfterARecentGapWasPassedWithoutASample() throws Exception {
    identity = identity.withEndSample(null);
    readRange(plainSource, 1, 4, "1", "3");

    assertThatCode(() -> readRange(source, 4, 5, "4")).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesAThrottledScan(boolean hasKeyDecoder) throws Exception {
    identity = identity.withEndSample(null);
    throttleAlternateFetches();

    readRange(hasKeyDecoder ? source : plainSource, 1, 4, "1", "3");
    readRange(source, 4, 5, "4");
  }

  @Test
  void endsAThrottledFetchWhenItsThreadStops() {
    var failure = new CompletableFuture<IOException>();
    var partition = new TopicPartition(FakeBroker.TOPIC, 0);
    var thread =
        new ClientThread(
            unwrapSettings(FakeBroker.createSettings(Map.of(), broker)),
            "throttled-fetch",
            client -> {
              try {
                var _ = LogRequests.fetchPartition(client, broker.node, partition, 0, 1);
              } catch (IOException exception) {
                failure.complete(exception);
              }
            },
            failure::completeExceptionally);
    broker.handlers.put(
        ApiKeys.FETCH,
        _ -> {
          thread.requestStop();
          return new FetchResponseData().setThrottleTimeMs(5);
        });
    thread.wakeUp();

    assertThat(failure.join()).hasMessageContaining("has stopped");
  }

  @Test
  void acceptsAKeyDecoderAfterARecentGapWasPassed() throws Exception {
    advanceTime(RETENTION_MILLIS / 2);
    readRange(plainSource, 1, 4, "1", "3");
    advanceTime(2 * RETENTION_MILLIS);
    readRange(plainSource, 4, 5, "4");

    readRange(source, 5, 6, "5");
  }

  @Test
  void continuesWithoutAKeyDecoderIfTheRetentionRequestFails() throws Exception {
    for (Errors error : List.of(Errors.REQUEST_TIMED_OUT, Errors.INVALID_REQUEST)) {
      var result = new DescribeConfigsResult().setErrorCode(error.code());
      broker.handlers.put(
          ApiKeys.DESCRIBE_CONFIGS,
          _ -> new DescribeConfigsResponseData().setResults(List.of(result)));

      assertThat(readValues(plainSource, 2)).containsExactly("1", "3");
    }
  }

  @Test
  void refusesAKeyDecoderWithoutThePermissionToReadTheRetention() throws Exception {
    denyConfigurationRequests();

    assertThat(plainSource.fetchPartitionCount()).isEqualTo(1);
    assertThatThrownBy(source::fetchPartitionCount).hasMessageContaining("DescribeConfigs");
    try (var reader = new TestReader(source, 0)) {
      while (!reader.reader.getStallCause().contains("DescribeConfigs")) {
        reader.reader.pollRecords(reader);
        assertThat(reader.entries).isEmpty();
        Thread.sleep(10);
      }
    }
  }

  @Test
  void refusesAKeyDecoderAfterAGapWasPassedUnderAnUnknownRetention() throws Exception {
    advanceTime(RETENTION_MILLIS / 2);
    denyConfigurationRequests();
    readRange(plainSource, 1, 4, "1", "3");
    setRetention(RETENTION_MILLIS);
    broker.setRecordCount(5);

    try (var reader = new TestReader(source)) {
      reader.restorePartition(4, identity.formatText());
      assertThatThrownBy(() -> reader.readValues(1)).hasMessageContaining("had no key decoder");
    }
  }

  @Test
  void readsACompactedTopicForTheFirstTime() throws Exception {
    setRetention(0);
    broker.fetchByteDelay = Duration.ofMillis(1);
    try (var reader = new TestReader(source, 0)) {
      assertThat(reader.readValues(3)).containsExactly("0", "1", "3");
    }
  }

  @Test
  void acceptsAGapBeforeTheFirstRecordWithAnyRetention() throws Exception {
    setRetention(0);
    broker.batches = offset -> offset < 2 ? null : createBatch(offset, 0);
    try (var reader = new TestReader(source, 0)) {
      assertThat(reader.readValues(2)).containsExactly("2", "3");
    }
  }

  @Test
  void refusesAGapOnceAFirstReadHasOutlastedTheRetention() throws Exception {
    setRetention(1);
    broker.fetchByteDelay = Duration.ofMillis(1);
    broker.handlers.put(
        ApiKeys.FETCH,
        request -> {
          var response = broker.fetchRecords((FetchRequest) request);
          removeEvenOffsets();
          return response;
        });
    try (var reader = new TestReader(source, 0)) {
      assertThatThrownBy(() -> reader.readValues(3))
          .hasMessageContainingAll("delete.retention.ms=1 ", "raise it before the repair");
    }
  }

  @Test
  void keepsTheLowestRetentionOfALag() {
    var expiry = new TombstoneExpiry();
    expiry.addSample(new EndSample(1, 10, RETENTION_MILLIS));
    expiry.addSample(new EndSample(4, 20, 1));
    expiry.addSample(new EndSample(4, 30, RETENTION_MILLIS));

    assertThat(expiry.findSample(2, 3)).isEqualTo(new EndSample(1, 10, 1));
  }

  @Test
  void sharesOneRetentionRequestAmongPartitions() throws Exception {
    broker.partitionCount = 16;
    broker.setRecordCount(1);
    broker.handlers.put(
        ApiKeys.FETCH,
        request -> {
          var fetch = (FetchRequest) request;
          var response = broker.fetchRecords(fetch);
          var topic = response.responses().getFirst();
          var data = topic.partitions().getFirst().setRecords(createBatch(0, 0));
          topic.setPartitions(
              fetch.data().topics().getFirst().partitions().stream()
                  .map(each -> data.duplicate().setPartitionIndex(each.partition()))
                  .toList());
          return response;
        });
    broker.requests.clear();
    long startNanos = System.nanoTime();
    try (var reader = new TestReader(source, new long[16])) {
      reader.readValues(16);
    }

    assertThat(broker.countRequests(ApiKeys.DESCRIBE_CONFIGS))
        .isLessThanOrEqualTo(1 + (System.nanoTime() - startNanos) / 5_000_000_000L);
  }

  /** Offset 2 had a tombstone for the key of offset 0 when the first read began. */
  @Test
  void refusesAGapThatAppearsDuringALongFirstRead() {
    identity =
        identity.withEndSample(
            new EndSample(4, identity.endSample().timeMillis(), RETENTION_MILLIS));
    advanceTime(2 * RETENTION_MILLIS);

    assertRefusal();
  }

  /** The log gains one offset in each millisecond. */
  @Test
  void boundsTheAgeForAReaderThatNeverReachesTheEnd() {
    long lag = 1000;
    var expiry = new TombstoneExpiry();
    for (long time = 0; time < 20 * lag; time++) {
      expiry.addSample(new EndSample(time, time, RETENTION_MILLIS));
      long position = Math.max(0, time - lag);
      EndSample sample = expiry.findSample(position, position + 1);
      expiry.advanceOffset(position);

      assertThat(sample.timeMillis()).isBetween(position - lag / 10, position);
      assertThat(expiry.getFirstSample()).isEqualTo(sample);
    }
  }

  /** Returns the identity at offset 2. */
  private PartitionIdentity readBeforeCompaction(KafkaSource<String> firstSource) throws Exception {
    broker.setRecordCount(2);
    String text;
    try (var reader = new TestReader(firstSource, 0)) {
      reader.readValues(2);
      text = reader.reader.getLogIdentity(0);
    }
    removeEvenOffsets();
    broker.setRecordCount(4);
    return PartitionIdentity.parseText(text);
  }

  private List<String> readAfterCompaction() throws Exception {
    try (var reader = new TestReader(source)) {
      reader.restorePartition(2, identity.formatText());
      return reader.readValues(1);
    }
  }

  /** Replaces {@link #identity} with the one at {@code endOffset}. */
  private void readRange(
      KafkaSource<String> restoredSource, int startOffset, int endOffset, String... expectedValues)
      throws Exception {
    broker.setRecordCount(endOffset);
    try (var reader = new TestReader(restoredSource)) {
      reader.restorePartition(startOffset, identity.formatText());
      assertThat(reader.readValues(expectedValues.length)).containsExactly(expectedValues);
      identity = PartitionIdentity.parseText(reader.reader.getLogIdentity(0));
    }
  }

  /**
   * Replaces {@link #identity} with that of a checkpoint between the repair and the first fetch.
   */
  private void repairPosition(KafkaSource<String> repairedSource, long offset, boolean acceptsLog)
      throws IOException {
    String startIdentity = offset < 0 ? repairedSource.createStartIdentity(0) : "";
    try (var reader = new TestReader(repairedSource)) {
      reader.restorePartition(
          offset,
          repairedSource.mergeRepairedIdentity(identity.formatText(), startIdentity, acceptsLog));
      identity = parseIdentity(reader);
    }
  }

  private static PartitionIdentity parseIdentity(TestReader reader) {
    try {
      return PartitionIdentity.parseText(reader.reader.getLogIdentity(0));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Each fetch that returns records exhausts the quota. */
  private void throttleAlternateFetches() {
    var fetchCount = new AtomicInteger();
    broker.handlers.put(
        ApiKeys.FETCH,
        request ->
            fetchCount.getAndIncrement() % 2 == 0
                ? broker.fetchRecords((FetchRequest) request)
                : new FetchResponseData().setThrottleTimeMs(5));
  }

  private void removeEvenOffsets() {
    broker.batches = offset -> offset % 2 == 0 ? null : createBatch(offset, 0);
  }

  private void assertRefusal() {
    assertThatThrownBy(() -> readValues(source, 2))
        .isInstanceOf(InvalidPositionException.class)
        .hasMessageContaining("delete.retention.ms=" + RETENTION_MILLIS);
  }

  private void advanceTime(long millis) {
    EndSample sample = identity.endSample();
    identity =
        identity.withEndSample(
            new EndSample(sample.offset(), sample.timeMillis() - millis, sample.retentionMillis()));
  }

  private void denyConfigurationRequests() {
    var result = new DescribeConfigsResult().setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    broker.handlers.put(
        ApiKeys.DESCRIBE_CONFIGS,
        _ -> new DescribeConfigsResponseData().setResults(List.of(result)));
  }

  private void setRetention(long millis) {
    var setting =
        new DescribeConfigsResourceResult()
            .setName("delete.retention.ms")
            .setValue(Long.toString(millis));
    var result = new DescribeConfigsResult().setConfigs(List.of(setting));
    broker.handlers.put(
        ApiKeys.DESCRIBE_CONFIGS,
        _ -> new DescribeConfigsResponseData().setResults(List.of(result)));
  }

  private List<String> readValues(KafkaSource<String> restoredSource, int count) throws Exception {
    try (var reader = new TestReader(restoredSource)) {
      reader.restorePartition(1, identity.formatText());
      return reader.readValues(count);
    }
  }
}
