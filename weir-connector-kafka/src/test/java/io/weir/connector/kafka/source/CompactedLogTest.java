package io.weir.connector.kafka.source;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static io.weir.connector.kafka.FakeBroker.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.InvalidPositionException;
import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.KafkaSource;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestReader;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job has read the offsets 0 to 3, and compaction has since removed the batch at offset 3. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class CompactedLogTest {
  private static final long POSITION = 4;

  @AutoClose private final FakeBroker broker = new FakeBroker(1);
  private final KafkaSource<String> source =
      TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), TOPIC);
  private String identity;
  private volatile String storedGroup = "weir-" + TestReader.JOB_NAME;
  private volatile String storedMetadata = "weir jobSequence=1 attempt=1";

  /** The job has not committed its position, unless a test says so. */
  private volatile long storedOffset = -1;

  CompactedLogTest() throws Exception {
    serveConsumerGroup();
    broker.batches = offset -> createBatch(offset, offset == 1 ? 50 : offset);
    broker.setRecordCount(POSITION);
    try (var reader = new TestReader(source, 0)) {
      reader.readValues((int) POSITION);
      identity = reader.reader.getLogIdentity(0);
    }
    broker.setRecordCount(POSITION + 1);
    broker.batches = offset -> offset == 3 ? null : createBatch(offset, offset == 1 ? 50 : offset);
  }

  @ParameterizedTest
  @ValueSource(longs = {POSITION - 1, POSITION, POSITION + 1})
  void continuesInTheSameLog(long committedOffset) throws Exception {
    storedOffset = committedOffset;

    assertThat(readNextValue()).containsExactly("4");
  }

  @Test
  void continuesWithoutAGroupIfNoBatchPrecedesThePosition() throws Exception {
    broker.batches = offset -> offset < POSITION ? null : createBatch(offset, offset);

    assertThat(readNextValue()).containsExactly("4");
  }

  @Test
  void continuesASavepointOfAJobWithAnotherName() throws Exception {
    storedGroup = "weir-other.source id";
    storedOffset = POSITION;
    identity = PartitionIdentity.parseText(identity).withGroup(storedGroup).formatText();

    assertThat(readNextValue()).containsExactly("4");
  }

  @Test
  void continuesFromTheIdentityAndTheOffsetOfAnEarlierRelease() throws Exception {
    identity = FakeBroker.TOPIC_ID + " 0 3 3 1 3";
    storedOffset = POSITION;
    storedMetadata = "";

    assertThat(readNextValue()).containsExactly("4");
  }

  /** The cluster's backup was taken at offset 2, where its restart began epoch 1. */
  @Test
  void resumesAtTheOffsetOfARestoredGroup() {
    storedOffset = 2;
    startLastEpochAt(2);

    assertThatThrownBy(this::readNextValue)
        .isInstanceOfSatisfying(
            InvalidPositionException.class,
            exception -> assertThat(exception.getResumeOffset()).isEqualTo(2))
        .hasMessageContainingAll("only offset=2", "accept-log");
  }

  @Test
  void continuesIfTheGroupLagsWithinTheLastEpoch() throws Exception {
    storedOffset = 2;
    assertThat(readNextValue()).containsExactly("4");

    startLastEpochAt(1);
    assertThat(readNextValue()).containsExactly("4");
  }

  @ParameterizedTest
  @ValueSource(longs = {POSITION - 1, POSITION, POSITION + 1})
  void continuesInTheSameLogAfterALeaderChange(long committedOffset) throws Exception {
    storedOffset = committedOffset;
    startLastEpochAt(POSITION - 1);

    assertThat(readNextValue()).containsExactly("4");
  }

  /** The log's backup was taken at offset 1, and the group's at offset 2. */
  @Test
  void refusesAGroupThatWasSetBackWithinTheLastEpoch() {
    startLastEpochAt(1);
    PartitionCursor cursor = createValidatedCursor();
    assertThat(cursor.admitCommit(POSITION - 1, POSITION)).isTrue();
    identity = cursor.identity.formatText();
    storedOffset = 2;

    assertThatThrownBy(this::readNextValue).hasMessageContaining("only offset=2");
  }

  @Test
  void withholdsCommitsAfterAnError() {
    PartitionCursor cursor = createValidatedCursor();
    cursor.acceptData(new FetchResponseData.PartitionData().setRecords(createBatch(POSITION, 4)));
    cursor.recordFailure(new IOException("disconnected"), 0);

    assertThat(cursor.admitCommit(2, POSITION)).isFalse();
  }

  @Test
  void resumesCommitsAfterAnErrorWithAFullQueue() throws Exception {
    try (var reader = new TestReader(source)) {
      fillQueue(reader);
      var metadataHandler = broker.handlers.get(ApiKeys.METADATA);
      broker.handlers.put(
          ApiKeys.METADATA,
          request -> request.getErrorResponse(Errors.LEADER_NOT_AVAILABLE.exception()).data());
      TestKafka.waitUntil("the error", () -> !reader.reader.getStallCause().isEmpty());
      broker.requests.clear();
      broker.handlers.put(ApiKeys.METADATA, metadataHandler);

      TestKafka.waitUntil("the validation", () -> broker.countRequests(ApiKeys.FETCH) > 0);
      broker.requests.clear();
      waitForCommit();
    }
  }

  @Test
  void validatesBeforeItOverwritesADecreasedOffset() throws Exception {
    try (var reader = new TestReader(source)) {
      fillQueue(reader);
      var offsetHandler = broker.handlers.get(ApiKeys.OFFSET_FETCH);
      broker.handlers.put(
          ApiKeys.OFFSET_FETCH,
          request -> {
            broker.handlers.put(ApiKeys.OFFSET_FETCH, offsetHandler);
            broker.requests.clear();
            storedOffset = 2;
            return offsetHandler.apply(request);
          });
      TestKafka.waitUntil("the decrease", () -> storedOffset == 2);

      waitForCommit();
      assertThat(broker.requests.stream().map(AbstractRequest::apiKey))
          .filteredOn(key -> key == ApiKeys.FETCH || key == ApiKeys.OFFSET_COMMIT)
          .startsWith(ApiKeys.FETCH, ApiKeys.OFFSET_COMMIT);
    }
  }

  @Test
  void ignoresAnOffsetThatAnotherClientHasCommitted() {
    storedOffset = POSITION;
    storedMetadata = "";

    assertThatThrownBy(this::readNextValue).hasMessageContaining("has no offset");
  }

  /** The next attempt would take that offset as evidence. */
  @Test
  void commitsAPositionOnlyAfterItsValidation() throws Exception {
    storedOffset = POSITION;
    var fetchHandler = broker.handlers.put(ApiKeys.FETCH, _ -> new FetchResponseData());
    try (var reader = new TestReader(source)) {
      reader.restorePartition(POSITION, identity);
      reader.reader.acknowledgeOffsets(Map.of(0, POSITION));
      reader.reader.pollRecords(reader);
      long metadataCount = broker.countRequests(ApiKeys.METADATA);
      // The fetcher repeats this request after 2 s, and a commit is due after 250 ms.
      TestKafka.waitUntil(
          "a refresh", () -> broker.countRequests(ApiKeys.METADATA) > metadataCount + 1);
      assertThat(broker.countRequests(ApiKeys.OFFSET_COMMIT)).isZero();

      broker.handlers.put(ApiKeys.FETCH, fetchHandler);
      waitForCommit();
    }
  }

  @Test
  void refusesALogWithALaterRecordBeforeThePosition() {
    broker.batches = offset -> offset == 3 ? null : createBatch(offset, offset < 2 ? offset : 100);

    assertThatThrownBy(this::readNextValue)
        .isInstanceOf(InvalidPositionException.class)
        .hasMessageContaining("offset=2 now has a later one");
  }

  @Test
  void refusesALogWithAnotherEarlierRecordBeforeThePosition() {
    broker.batches = offset -> offset == 3 ? null : createBatch(offset, offset < 2 ? offset : 7);

    assertThatThrownBy(this::readNextValue).isInstanceOf(InvalidPositionException.class);
  }

  @Test
  @ExpectedFailure(
      value = "replaced-log-compacted",
      message = "Expecting code to raise a throwable")
  void refusesAReplacedLogWhoseGroupIsFromALaterBackup() {
    storedOffset = POSITION;
    broker.batches = offset -> offset == 3 ? null : createBatch(offset, offset < 2 ? offset : 7);

    assertThatThrownBy(this::readNextValue).isInstanceOf(InvalidPositionException.class);
  }

  /** The identity is one of release 0.2.0, whose last batch had the offsets 2 and 3. */
  @Test
  void refusesALogWithAnotherBatchInsideTheLastOne() {
    identity = FakeBroker.TOPIC_ID + " 0 2 3 2 3";

    assertThatThrownBy(this::readNextValue)
        .isInstanceOf(InvalidPositionException.class)
        .hasMessageContaining("written again");
  }

  @Test
  void continuesOnAReplicaThatLacksTheLastEpoch() throws Exception {
    storedOffset = POSITION;
    reportDivergence(POSITION);

    assertThat(readNextValue()).containsExactly("4");
  }

  @Test
  void refusesALogThatDivergesBeforeThePosition() {
    reportDivergence(POSITION - 1);

    assertThatThrownBy(this::readNextValue).hasMessageContaining("diverges at or before offset=3");
  }

  @Test
  void refusesALongerLogOfAnEarlierEpoch() {
    identity = FakeBroker.TOPIC_ID + " 1 3 3 1 3";
    broker.batches = offset -> createBatch(offset, offset);
    reportDivergence(POSITION + 1);

    assertThatThrownBy(this::readNextValue).isInstanceOf(InvalidPositionException.class);
  }

  private PartitionCursor createValidatedCursor() {
    var cursor = new PartitionCursor(0, POSITION, PartitionIdentity.parseText(identity));
    cursor.validation = PartitionCursor.Validation.DONE;
    return cursor;
  }

  /** One batch fills the queue. The broker refuses each commit, so the reader repeats it. */
  private void fillQueue(TestReader reader) throws IOException {
    storedOffset = POSITION;
    var record = new SimpleRecord(0, new byte[128 * 1024]);
    broker.batches =
        offset ->
            offset < POSITION
                ? null
                : MemoryRecords.withRecords(offset, Compression.NONE, 0, record);
    var fetchHandler = broker.handlers.put(ApiKeys.FETCH, _ -> new FetchResponseData());
    reader.restorePartition(POSITION, identity);
    reader.reader.acknowledgeOffsets(Map.of(0, POSITION));
    reader.reader.pollRecords(reader);
    broker.handlers.put(ApiKeys.FETCH, fetchHandler);
    waitForCommit();
  }

  private void waitForCommit() {
    TestKafka.waitUntil("a commit", () -> broker.countRequests(ApiKeys.OFFSET_COMMIT) > 0);
  }

  /** The broker has no consumer protocol, so commits come from outside the group. */
  private void serveConsumerGroup() {
    broker.handlers.put(
        ApiKeys.CONSUMER_GROUP_HEARTBEAT,
        request -> request.getErrorResponse(Errors.UNSUPPORTED_VERSION.exception()).data());
    broker.handlers.put(
        ApiKeys.OFFSET_COMMIT,
        request -> request.getErrorResponse(Errors.REQUEST_TIMED_OUT.exception()).data());
    broker.serveGroupOffsets(
        group ->
            new OffsetFetchResponsePartitions()
                .setCommittedOffset(group.equals(storedGroup) ? storedOffset : -1)
                .setMetadata(storedMetadata));
  }

  private void startLastEpochAt(long offset) {
    identity = FakeBroker.TOPIC_ID + " 1 3 3 1 3 0 50 " + storedGroup;
    var response = new OffsetForLeaderEpochResponseData();
    response
        .topics()
        .add(
            new OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult()
                .setTopic(TOPIC)
                .setPartitions(
                    List.of(
                        new OffsetForLeaderEpochResponseData.EpochEndOffset()
                            .setLeaderEpoch(0)
                            .setEndOffset(offset))));
    broker.handlers.put(ApiKeys.OFFSET_FOR_LEADER_EPOCH, _ -> response);
  }

  private void reportDivergence(long endOffset) {
    broker.handlers.put(
        ApiKeys.FETCH,
        request -> {
          var fetch = (FetchRequest) request;
          FetchResponseData response = broker.fetchRecords(fetch);
          if (fetch.data().topics().getFirst().partitions().getFirst().lastFetchedEpoch() >= 0) {
            response
                .responses()
                .getFirst()
                .partitions()
                .getFirst()
                .setRecords(MemoryRecords.EMPTY)
                .setDivergingEpoch(
                    new FetchResponseData.EpochEndOffset().setEpoch(0).setEndOffset(endOffset));
          }
          return response;
        });
  }

  private List<String> readNextValue() throws IOException, InterruptedException {
    try (var reader = new TestReader(source)) {
      reader.restorePartition(POSITION, identity);
      return reader.readValues(1);
    }
  }
}
