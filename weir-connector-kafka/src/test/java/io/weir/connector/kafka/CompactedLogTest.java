package io.weir.connector.kafka;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static io.weir.connector.kafka.FakeBroker.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.InvalidPositionException;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A job has read the offsets 0 to 3, and compaction has since removed the batch at offset 3. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class CompactedLogTest {
  private static final long POSITION = 4;

  @AutoClose private final FakeBroker broker = new FakeBroker(1);
  private final KafkaSource<String> source =
      TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), TOPIC);
  private String identity;

  CompactedLogTest() throws Exception {
    broker.batches = offset -> createBatch(offset, offset == 1 ? 50 : offset);
    broker.setRecordCount(POSITION);
    try (var reader = new TestReader(source, 0)) {
      reader.readValues((int) POSITION);
      identity = reader.reader.getLogIdentity(0);
    }
    broker.setRecordCount(POSITION + 1);
    broker.batches = offset -> offset == 3 ? null : createBatch(offset, offset == 1 ? 50 : offset);
  }

  @Test
  void continuesInTheSameLog() throws Exception {
    assertThat(readNextValue()).containsExactly("4");
  }

  @Test
  void refusesALogWithALaterRecordBeforeThePosition() {
    broker.batches = offset -> offset == 3 ? null : createBatch(offset, offset < 2 ? offset : 100);

    assertThatThrownBy(this::readNextValue)
        .isInstanceOf(InvalidPositionException.class)
        .hasMessageContaining("offset=2 now has a later one");
  }

  @Test
  @ExpectedFailure("replaced-log-compacted")
  void refusesALogWithAnotherEarlierRecordBeforeThePosition() {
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
