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
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Partition 0 is in remote storage, and partition 1 is local on the same broker. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RemoteStorageTest {
  private static final int RECORD_COUNT = 300;

  enum Fault {
    /** The read exceeds {@code remote.fetch.max.wait.ms}. */
    TIMEOUT,
    LATE_ERROR,
    /** The broker has not loaded the metadata of the segment. */
    MISSING_SEGMENT
  }

  @AutoClose private final FakeBroker broker = new FakeBroker(1);
  private volatile Fault fault;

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
    var source = TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), TOPIC);
    broker.setRecordCount(10);
    String identity;
    try (var reader = new TestReader(source, 0)) {
      reader.readValues(10);
      identity = reader.reader.getLogIdentity(0);
    }
    broker.setRecordCount(11);
    broker.handlers.put(
        ApiKeys.FETCH,
        request -> {
          var partition =
              ((FetchRequest) request).data().topics().getFirst().partitions().getFirst();
          FetchResponseData.PartitionData data = broker.readPartition(partition);
          if (partition.fetchOffset() < 10) {
            data.setErrorCode(Errors.UNKNOWN_SERVER_ERROR.code()).setRecords(MemoryRecords.EMPTY);
          }
          return FakeBroker.createFetchResponse((FetchRequest) request, List.of(data));
        });

    try (var reader = new TestReader(source)) {
      reader.restorePartition(10, identity);
      while (reader.entries.isEmpty() && reader.reader.getStallCause().isEmpty()) {
        var _ = reader.reader.pollRecords(reader);
        Thread.sleep(10);
      }
      assertThat(reader.entries).as("the local records").hasSize(1);
    }
  }

  /** As in Kafka, a remote read delays the whole response, and uses up its size limit. */
  private FetchResponseData fetchRecords(FetchRequest request) {
    Fault current = fault;
    var partitions = new ArrayList<FetchResponseData.PartitionData>();
    boolean full = false;
    for (var partition : request.data().topics().getFirst().partitions()) {
      FetchResponseData.PartitionData data = broker.readPartition(partition);
      if (partition.partition() == 0 && current != null) {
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
