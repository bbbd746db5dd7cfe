package io.weir.connector.kafka.client;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static io.weir.connector.kafka.TestKafka.waitUntil;
import static io.weir.connector.kafka.TestSettings.unwrapSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.fail;

import io.weir.api.connector.SourceReader;
import io.weir.api.transport.CheckpointLog;
import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSource;
import io.weir.connector.kafka.TestReader;
import io.weir.connector.kafka.transport.EdgePosition;
import io.weir.connector.kafka.transport.KafkaCheckpointLog;
import io.weir.connector.kafka.transport.KafkaEdgeLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The first bootstrap server has lost its controller. It still leads the partition in its own
 * metadata, with 2 records, while its successor has 5.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class StaleBrokerTest {
  @AutoClose private final FakeBroker stale = new FakeBroker(1);
  @AutoClose private final FakeBroker leader = new FakeBroker(2);
  @AutoClose private final FakeBroker follower = new FakeBroker(3);
  private final KafkaSettings settings = FakeBroker.createSettings(Map.of(), stale);
  private final KafkaSource<String> source = TestReader.createSource(settings, TOPIC);

  StaleBrokerTest() throws IOException {
    stale.setMetadata(0, stale, leader, follower);
    stale.setRecordCount(2);
    leader.setMetadata(1, leader, follower);
    leader.setRecordCount(5);
    follower.setMetadata(1, leader, follower);
  }

  @Test
  void endsABoundedReadAtTheCurrentLeadersOffset() throws Exception {
    try (var reader = new TestReader(source.toBounded(), SourceReader.EARLIEST_OFFSET)) {
      reader.pollUntil(() -> reader.finishedPartitions.contains(0));
      assertThat(reader.entries).hasSize(5);
    }
  }

  @Test
  void endsABoundedReadOnlyAtACurrentHighWatermark() throws Exception {
    leader.highWatermark = 3;
    KafkaSource<String> direct =
        TestReader.createSource(FakeBroker.createSettings(Map.of(), leader), TOPIC);
    try (var reader = new TestReader(direct.toBounded(), 0)) {
      reader.reader.pollRecords(reader);
      waitUntil(
          "two requests",
          () ->
              leader.countRequests(ApiKeys.LIST_OFFSETS) + leader.countRequests(ApiKeys.FETCH) > 1);
      leader.highWatermark = 5;
      reader.pollUntil(() -> reader.finishedPartitions.contains(0));
      assertThat(reader.entries).hasSize(5);
    }
  }

  @Test
  void takesTheEndOffsetFromTheCurrentLeader() throws Exception {
    try (var reader = new TestReader(source, 0)) {
      assertThat(reader.reader.fetchEndOffset(0).get()).isEqualTo(5);
    }
  }

  @Test
  void reportsNoEndOffsetOrTruncationWhileOnlyTheFormerLeaderResponds() throws Exception {
    leader.close();
    follower.close();
    try (var reader = new TestReader(source, 4)) {
      CompletableFuture<Long> endOffset = reader.reader.fetchEndOffset(0);
      assertThat(reader.reader.pollRecords(reader)).isFalse();
      waitUntil("a cause", () -> reader.reader.getStallCause().contains("cannot confirm"));
      assertThat(reader.reader.pollRecords(reader)).isFalse();
      assertThat(endOffset).isNotDone();
    }
  }

  /** Broker 2 was down when the controller was lost, and may lead an added partition by now. */
  @Test
  void takesNoPartitionCountFromABrokerWithoutAController() throws Exception {
    stale.setMetadata(0, stale);
    var controller = stale.handlers.remove(ApiKeys.LIST_PARTITION_REASSIGNMENTS);
    var shortTimeout = FakeBroker.createSettings(Map.of("kafka.request.timeout.ms", "300"), stale);
    try (var reader = new TestReader(TestReader.createSource(shortTimeout, TOPIC), 0)) {
      CompletableFuture<Integer> count = reader.reader.fetchPartitionCount();
      waitUntil(
          "a cause", () -> count.isDone() || reader.reader.getStallCause().contains("controller"));
      stale.partitionCount = 2;
      stale.handlers.put(ApiKeys.LIST_PARTITION_REASSIGNMENTS, controller);
      assertThat(count.get()).isEqualTo(2);
    }
  }

  /** Brokers 1 to 3 have all lost the controller, and broker 4 has joined since. */
  @Test
  void takesNoPartitionCountWhileNoKnownBrokerReachesTheController() throws Exception {
    for (FakeBroker broker : List.of(stale, leader, follower)) {
      broker.setMetadata(0, stale, leader, follower);
      broker.handlers.remove(ApiKeys.LIST_PARTITION_REASSIGNMENTS);
    }

    try (var reader = new TestReader(source, 0)) {
      CompletableFuture<Integer> count = reader.reader.fetchPartitionCount();
      waitUntil(
          "a cause", () -> count.isDone() || reader.reader.getStallCause().contains("controller"));
      assertThat(count).isNotDone();
    }
  }

  @Test
  void stopsTakingPartitionCountsOnceAllBrokersHaveLostTheController() throws Exception {
    List<FakeBroker> brokers = List.of(stale, leader, follower);
    brokers.forEach(broker -> broker.setMetadata(0, stale, leader, follower));
    var shortTimeout = FakeBroker.createSettings(Map.of("kafka.request.timeout.ms", "300"), stale);
    try (var reader = new TestReader(TestReader.createSource(shortTimeout, TOPIC), 0)) {
      assertThat(reader.reader.fetchPartitionCount().get()).isOne();
      var controller = stale.handlers.get(ApiKeys.LIST_PARTITION_REASSIGNMENTS);
      brokers.forEach(broker -> broker.handlers.remove(ApiKeys.LIST_PARTITION_REASSIGNMENTS));
      waitUntil(
          "a cause",
          () -> {
            var _ = reader.reader.fetchPartitionCount();
            return reader.reader.getStallCause().contains("controller");
          });

      CompletableFuture<Integer> count = reader.reader.fetchPartitionCount();
      brokers.forEach(broker -> broker.partitionCount = 2);
      leader.handlers.put(ApiKeys.LIST_PARTITION_REASSIGNMENTS, controller);
      assertThat(count.get()).isEqualTo(2);
    }
  }

  @Test
  void takesThePartitionCountFromBrokersThatCannotListReassignments() throws Exception {
    for (FakeBroker broker : List.of(stale, leader, follower)) {
      var versions =
          (ApiVersionsResponseData) broker.handlers.get(ApiKeys.API_VERSIONS).apply(null);
      versions.apiKeys().removeIf(key -> key.apiKey() == ApiKeys.LIST_PARTITION_REASSIGNMENTS.id);
      broker.handlers.put(ApiKeys.API_VERSIONS, _ -> versions);
    }
    try (var reader = new TestReader(source, 0)) {
      assertThat(reader.reader.fetchPartitionCount().get()).isOne();
    }
  }

  @Test
  void readsAnEdgesBatchFromTheCurrentLeader() throws Exception {
    byte[] batch = "4".getBytes(StandardCharsets.UTF_8);
    try (var log = new KafkaEdgeLog(unwrapSettings(settings), TOPIC)) {
      assertThat(log.readBatch(EdgePosition.createPosition(0, 4, batch)).get()).isEqualTo(batch);
    }
  }

  @Test
  void routesASinkToTheCurrentLeader() throws IOException {
    try (var client = new BrokerClient(unwrapSettings(settings))) {
      assertThat(TopicDefinition.fetchDefinition(client, TOPIC).leaders())
          .containsExactly(leader.node);
    }
  }

  @Test
  void findsACheckpointLogThatTheStaleBrokerLacks() throws IOException {
    stale.topicId = Uuid.ZERO_UUID;
    try (CheckpointLog log = new KafkaCheckpointLog(unwrapSettings(settings), "region")) {
      assertThat(log.fetchRange().orElseThrow().endOffset()).isEqualTo(5);
      leader.close();
      follower.close();
      assertThatIOException().isThrownBy(log::fetchRange).withMessageContaining("cannot confirm");
    }
  }

  @Test
  void raisesTheHighWatermarkOfACheckpointLog() throws IOException {
    holdHighWatermarkUntilAnAppend();
    try (CheckpointLog log = new KafkaCheckpointLog(unwrapSettings(settings), "region")) {
      assertThatIOException().isThrownBy(log::fetchRange);
      CheckpointLog.Range range = log.fetchRange().orElseThrow();
      assertThat(range.endOffset()).isEqualTo(6);
      log.readObjects(range, (name, _) -> fail("a record without a key has name=" + name));
    }
  }

  @Test
  void raisesTheHighWatermarkOfAnEdge() throws Exception {
    holdHighWatermarkUntilAnAppend();
    readsAnEdgesBatchFromTheCurrentLeader();
  }

  private void holdHighWatermarkUntilAnAppend() {
    leader.highWatermark = 3;
    leader.handlers.put(
        ApiKeys.PRODUCE,
        _ -> {
          leader.setRecordCount(leader.endOffset + 1);
          return new ProduceResponseData();
        });
  }

  @Test
  void followsARecreatedTopicWhoseEpochsAreLower() throws IOException {
    stale.topicId = new Uuid(3, 4);
    stale.setMetadata(7, stale, leader, follower);
    try (var client = new BrokerClient(unwrapSettings(settings))) {
      assertThat(client.fetchLayout(TOPIC).topicId()).isEqualTo(FakeBroker.TOPIC_ID);
    }
  }
}
