package io.weir.connector.kafka.source;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static io.weir.connector.kafka.TestKafka.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.TestReader;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Partition 0 is in remote storage, and partition 1 is local on the same broker. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RemoteStorageTest {
  private static final int RECORD_COUNT = 300;
  private static final int RESUME_OFFSET = 10;

  enum Fault {
    /** The read exceeds {@code remote.fetch.max.wait.ms}. */
    TIMEOUT,
    LATE_ERROR,
    /** The broker has not loaded the metadata of the segment. */
    MISSING_SEGMENT
  }

  @AutoClose private final FakeBroker broker = new FakeBroker(1);
  private volatile Fault fault;
  private volatile long remoteEndOffset = Long.MAX_VALUE;
  private boolean acceptsLog;

  RemoteStorageTest() throws IOException {
    broker.partitionCount = 2;
    broker.setRecordCount(RECORD_COUNT);
    broker.handlers.put(ApiKeys.FETCH, request -> fetchRecords((FetchRequest) request));
  }

  /** Each response has one record, so those of partition 1 cannot afford the delay. */
  @ParameterizedTest
  @EnumSource
  void readsTheLocalPartitionAndNamesTheOther(Fault initialFault) throws Exception {
    fault = initialFault;
    var source = TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), TOPIC);
    try (var reader = new TestReader(source, 0, 0)) {
      reader.readValues(RECORD_COUNT);
      assertThat(reader.nextOffsets).containsEntry(1, (long) RECORD_COUNT);
      waitUntil("a cause", () -> reader.reader.getStallCause().contains("partition=0"));

      fault = null;
      reader.readValues(2 * RECORD_COUNT);
      waitUntil("no cause", () -> reader.reader.getStallCause().isEmpty());
    }
  }

  @Test
  @ExpectedFailure(value = "tiered-outage-blocks-local-records", message = "the local records")
  void resumesAtALocalRecordWhosePredecessorIsRemote() throws Exception {
    try (var reader = resumeDuringOutage(Fault.LATE_ERROR, RESUME_OFFSET, RESUME_OFFSET)) {
      assertThat(reader.entries).as("the local records").hasSize(1);
    }
  }

  /** The group's offset is no evidence, since a backup of the log need not include it. */
  @ParameterizedTest
  @EnumSource
  void waitsAtTheLocalStartAndNamesTheRepair(Fault predecessorFault) throws Exception {
    try (var reader = resumeDuringOutage(predecessorFault, RESUME_OFFSET, RESUME_OFFSET)) {
      assertThat(reader.entries).isEmpty();
      assertThat(reader.reader.getStallCause()).contains("partition=0 offset=9:", "accept-log");
    }
  }

  @ParameterizedTest
  @EnumSource
  void resumesAtTheLocalStartOfAnAcceptedLog(Fault predecessorFault) throws Exception {
    acceptsLog = true;
    try (var reader = resumeDuringOutage(predecessorFault, RESUME_OFFSET, RESUME_OFFSET)) {
      assertThat(reader.entries).as("the local records").hasSize(1);
    }
  }

  /** A backup of Kafka has set the group back, or the log has other segments than the read one. */
  @ParameterizedTest
  @CsvSource({"10, -1", "10, 9", "0, 10"})
  void waitsForTheRemotePredecessorWithoutOtherEvidence(long localStartOffset, long groupOffset)
      throws Exception {
    try (var reader = resumeDuringOutage(Fault.LATE_ERROR, localStartOffset, groupOffset)) {
      assertThat(reader.entries).isEmpty();
      assertThat(reader.reader.getStallCause()).contains("partition=0 offset=9:");
    }
  }

  /** Returns a reader that has read a record from {@link #RESUME_OFFSET}, or reports a stall. */
  private TestReader resumeDuringOutage(Fault outage, long localStartOffset, long groupOffset)
      throws Exception {
    var source = TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), TOPIC);
    broker.partitionCount = 1;
    broker.setRecordCount(RESUME_OFFSET);
    String identity;
    try (var reader = new TestReader(source, 0)) {
      reader.readValues(RESUME_OFFSET);
      identity = reader.reader.getLogIdentity(0);
    }
    broker.setRecordCount(RESUME_OFFSET + 1);
    remoteEndOffset = RESUME_OFFSET;
    fault = outage;
    broker.serveGroupOffsets(
        _ ->
            new OffsetFetchResponsePartitions()
                .setCommittedOffset(groupOffset)
                .setMetadata("weir jobSequence=1 attempt=1"));
    var listOffsets = broker.handlers.get(ApiKeys.LIST_OFFSETS);
    broker.handlers.put(
        ApiKeys.LIST_OFFSETS,
        request -> {
          var response = (ListOffsetsResponseData) listOffsets.apply(request);
          var query = ((ListOffsetsRequest) request).topics().getFirst().partitions().getFirst();
          if (query.timestamp() == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP) {
            response.topics().getFirst().partitions().getFirst().setOffset(localStartOffset);
          }
          return response;
        });

    var reader = new TestReader(source);
    reader.restorePartition(
        RESUME_OFFSET, acceptsLog ? source.mergeRepairedIdentity(identity, "", true) : identity);
    while (reader.entries.isEmpty() && reader.reader.getStallCause().isEmpty()) {
      var _ = reader.reader.pollRecords(reader);
      Thread.sleep(10);
    }
    return reader;
  }

  /** As in Kafka, a remote read delays the whole response, and uses up its size limit. */
  private FetchResponseData fetchRecords(FetchRequest request) {
    Fault current = fault;
    var partitions = new ArrayList<FetchResponseData.PartitionData>();
    boolean full = false;
    for (var partition : request.data().topics().getFirst().partitions()) {
      FetchResponseData.PartitionData data = broker.readPartition(partition);
      if (partition.partition() == 0
          && partition.fetchOffset() < remoteEndOffset
          && current != null) {
        full = true;
        LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
        Errors error =
            switch (current) {
              case TIMEOUT -> Errors.NONE;
              case LATE_ERROR -> Errors.UNKNOWN_SERVER_ERROR;
              case MISSING_SEGMENT -> Errors.OFFSET_OUT_OF_RANGE;
            };
        data.setErrorCode(error.code());
      }
      partitions.add(full ? data.setRecords(MemoryRecords.EMPTY) : data);
    }
    return FakeBroker.createFetchResponse(request, partitions);
  }
}
