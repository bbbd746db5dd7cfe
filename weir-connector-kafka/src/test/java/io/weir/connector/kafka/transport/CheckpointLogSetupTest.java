package io.weir.connector.kafka.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.transport.CheckpointLog;
import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.KafkaTransport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a checkpoint log does before its first append. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class CheckpointLogSetupTest {
  private static final long TIMEOUT_MILLIS = 60_000;

  @AutoClose private final FakeBroker broker = new FakeBroker(1);
  @AutoClose private final CheckpointLog log;

  CheckpointLogSetupTest() throws IOException {
    broker.clusterId = UUID.randomUUID().toString();
    broker.handlers.put(ApiKeys.PRODUCE, _ -> confirmAppend());
    log =
        new KafkaTransport()
            .openCheckpointLog(
                "region", Map.of("bootstrap-servers", "127.0.0.1:" + broker.node.port()));
  }

  /** A handshake can take longer than an append may, and each timeout closes the connections. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 9})
  void opensNoConnectionForTheAppendsAfterAProbe(int objectCount) throws IOException {
    var _ = log.ensureLog();
    appendObjects(objectCount);
    log.close();
    assertThat(log.fetchRange()).isPresent();
    broker.connectionFilter = () -> false;

    appendObjects(objectCount);

    assertThat(broker.endOffset).isEqualTo(2L * objectCount);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "2, 2, 2", "3, 3, 2", "5, 3, 2"})
  void createsAsManyReplicasAsTheClusterHasBrokers(
      int brokerCount, short replicaCount, String minInSyncCount) throws IOException {
    var createdTopics = new CopyOnWriteArrayList<CreatableTopic>();
    broker.topicId = Uuid.ZERO_UUID;
    broker.handlers.put(
        ApiKeys.CREATE_TOPICS,
        request -> {
          CreatableTopic topic = ((CreateTopicsRequest) request).data().topics().iterator().next();
          var result = new CreateTopicsResponseData.CreatableTopicResult().setName(topic.name());
          if (topic.replicationFactor() > brokerCount) {
            result.setErrorCode(Errors.INVALID_REPLICATION_FACTOR.code());
          } else {
            createdTopics.add(topic);
            broker.topicId = FakeBroker.TOPIC_ID;
          }
          var response = new CreateTopicsResponseData();
          response.topics().add(result);
          return response;
        });

    var _ = log.ensureLog();

    assertThat(createdTopics)
        .extracting(CreatableTopic::replicationFactor)
        .containsExactly(replicaCount);
    assertThat(createdTopics.getFirst().configs().find("min.insync.replicas").value())
        .isEqualTo(minInSyncCount);
  }

  private void appendObjects(int objectCount) throws IOException {
    log.appendObjects(
        IntStream.range(0, objectCount)
            .mapToObj(index -> Map.entry("object" + index, new byte[1]))
            .iterator(),
        TIMEOUT_MILLIS);
  }

  private synchronized ProduceResponseData confirmAppend() {
    var partition =
        new ProduceResponseData.PartitionProduceResponse().setBaseOffset(broker.endOffset);
    broker.setRecordCount(broker.endOffset + 1);
    var response = new ProduceResponseData();
    response
        .responses()
        .add(
            new ProduceResponseData.TopicProduceResponse()
                .setTopicId(FakeBroker.TOPIC_ID)
                .setPartitionResponses(List.of(partition)));
    return response;
  }
}
