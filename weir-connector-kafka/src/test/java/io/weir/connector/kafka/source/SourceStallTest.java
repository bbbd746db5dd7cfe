package io.weir.connector.kafka.source;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static io.weir.connector.kafka.TestKafka.waitUntil;
import static io.weir.connector.kafka.TestSettings.unwrapSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.TestReader;
import io.weir.connector.kafka.transport.KafkaEdgeLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that cannot read reports the cause and its lag, and one that can read progresses. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SourceStallTest {
  @AutoClose private final FakeBroker broker = new FakeBroker(1);

  SourceStallTest() throws IOException {
    broker.setRecordCount(3);
  }

  @Test
  void namesACorruptBatchUntilItIsRepaired() throws Exception {
    broker.batches =
        offset -> {
          MemoryRecords batch = FakeBroker.createBatch(offset, 0);
          if (offset == 1) {
            batch.buffer().put(batch.sizeInBytes() - 2, (byte) 'x');
          }
          return batch;
        };
    try (TestReader reader = createReader(Map.of())) {
      assertThat(reader.readValues(1)).containsExactly("0");
      waitUntil(
          "a cause",
          () -> reader.reader.getStallCause().contains("topic=topic partition=0 offset=1"));
      assertThat(reader.reader.getLag()).isEqualTo(2);

      broker.batches = offset -> FakeBroker.createBatch(offset, 0);
      assertThat(reader.readValues(3)).containsExactly("0", "1", "2");
      waitUntil("no cause", () -> reader.reader.getStallCause().isEmpty());
    }
  }

  @Test
  void namesTheUnreachableBrokerThatHoldsTheWatermark() throws Exception {
    var unreachable = new FakeBroker(2);
    unreachable.close();
    broker.setMetadata(0, broker, unreachable);
    try (TestReader reader = createReader(Map.of())) {
      CompletableFuture<Integer> count = reader.reader.fetchPartitionCount();
      waitUntil(
          "a cause", () -> reader.reader.getStallCause().contains("broker=" + unreachable.node));

      broker.setMetadata(0, broker);
      assertThat(count.get()).isEqualTo(1);
      assertThat(reader.reader.getStallCause()).isEmpty();
    }
  }

  @Test
  void failsTheConnectionCheckWhileOneBrokerIsUnreachable() throws Exception {
    var unreachable = new FakeBroker(2);
    unreachable.close();
    broker.setMetadata(0, broker, unreachable);
    var source = TestReader.createSource(FakeBroker.createSettings(Map.of(), broker), TOPIC);
    assertThatThrownBy(source::checkConnection)
        .hasMessageContaining("127.0.0.1:" + unreachable.node.port());

    broker.setMetadata(0, broker);
    source.checkConnection();
  }

  @Test
  void reportsNoEndOffsetWhileThePartitionRefusesWrites() throws Exception {
    try (var follower = new FakeBroker(2);
        TestReader reader = createReader(Map.of())) {
      CompletableFuture<Long> endOffset = reader.reader.fetchEndOffset(0);
      waitUntil("a result", () -> endOffset.isDone() || !reader.reader.getStallCause().isEmpty());
      assertThat(reader.reader.getStallCause()).contains("min.insync.replicas");

      follower.setMetadata(0, broker, follower);
      broker.setMetadata(0, broker, follower);
      assertThat(endOffset.get()).isEqualTo(3);
    }
  }

  @Test
  void namesTheErrorOfAnEdgesAppend() throws IOException {
    try (var log =
        new KafkaEdgeLog(unwrapSettings(FakeBroker.createSettings(Map.of(), broker)), TOPIC)) {
      broker.close();
      assertThat(log.getStallCause()).isEmpty();
      var _ = log.appendBatch(0, new byte[1]);
      waitUntil("a cause", () -> log.getStallCause().contains("no broker"));
    }
  }

  /** Partition 1 has a backlog of earlier timestamps. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAPartitionWhileAnothersBrokerIsUnreachable(boolean silent) throws Exception {
    var other = new FakeBroker(2);
    for (FakeBroker each : List.of(broker, other)) {
      each.partitionCount = 2;
      each.setMetadata(0, broker, other);
    }
    broker.batches = offset -> FakeBroker.createBatch(offset, 1_000_000 + offset);
    broker.setRecordCount(0);
    other.setRecordCount(1_000_000);
    try (other;
        TestReader reader = createReader(Map.of())) {
      reader.readValues(1);
      if (silent) {
        other.handlers.remove(ApiKeys.FETCH);
      } else {
        other.close();
      }
      broker.setRecordCount(200);
      reader.pollUntil(() -> reader.nextOffsets.getOrDefault(0, 0L) == 200);
    }
  }

  @Test
  void updatesTheLagWhileTheTaskReadsNothing() throws Exception {
    var largeRecord = new SimpleRecord(0, new byte[256 * 1024]);
    broker.batches = offset -> MemoryRecords.withRecords(offset, Compression.NONE, 0, largeRecord);
    try (TestReader reader = createReader(Map.of())) {
      reader.readValues(1);
      waitUntil("a full queue", () -> reader.reader.getLag() == 2);
      broker.setRecordCount(1000);
      waitUntil("the current lag", () -> reader.reader.getLag() == 999);
      broker.setRecordCount(2000);
      waitUntil("the current lag", () -> reader.reader.getLag() == 1999);
    }
  }

  @Test
  void readsAResponseThatTakesLongerThanTheRequestTimeout() throws Exception {
    broker.fetchByteDelay = Duration.ofMillis(10);
    try (TestReader reader = createReader(Map.of("kafka.request.timeout.ms", "700"))) {
      assertThat(reader.readValues(1)).containsExactly("0");
    }
  }

  @Test
  void passesACompressedRecordThatIsTooLarge() throws Exception {
    MemoryRecords batch =
        MemoryRecords.withRecords(
            0,
            Compression.lz4().build(),
            0,
            new SimpleRecord(0, new byte[] {'a'}),
            new SimpleRecord(0, new byte[17 << 20]),
            new SimpleRecord(0, new byte[] {'b'}));
    broker.batches = _ -> batch;
    try (TestReader reader = createReader(Map.of())) {
      reader.skippedOffset = 1;
      assertThat(reader.readValues(2)).containsExactly("a", "b");
    }
  }

  private TestReader createReader(Map<String, String> parameters) {
    return new TestReader(
        TestReader.createSource(FakeBroker.createSettings(parameters, broker), TOPIC), 0);
  }
}
