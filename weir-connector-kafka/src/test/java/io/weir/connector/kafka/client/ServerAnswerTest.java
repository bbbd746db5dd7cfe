package io.weir.connector.kafka.client;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static io.weir.connector.kafka.TestSettings.unwrapSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.TestSinks;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that Kafka gives with fewer permissions, with ZooKeeper, or after a compaction. */
final class ServerAnswerTest {
  private static final List<ApiKeys> CONTROLLER_KEYS =
      List.of(
          ApiKeys.CREATE_TOPICS,
          ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
          ApiKeys.LIST_PARTITION_REASSIGNMENTS);

  @AutoClose private final FakeBroker broker = new FakeBroker(1);

  @AutoClose
  private final BrokerClient client =
      new BrokerClient(unwrapSettings(FakeBroker.createSettings(Map.of(), broker)));

  ServerAnswerTest() throws IOException {}

  @Test
  void takesNoReplicaCountFromADeniedRequest() throws IOException {
    broker.handlers.put(
        ApiKeys.LIST_PARTITION_REASSIGNMENTS,
        request ->
            request.getErrorResponse(Errors.CLUSTER_AUTHORIZATION_FAILED.exception()).data());

    assertThat(TopicAdministration.fetchMinTargetReplicaCount(client, client.fetchLayout(TOPIC)))
        .as("target replica count")
        .isEqualTo(Integer.MAX_VALUE);
  }

  /** With ZooKeeper, only the broker that is the controller answers that request. */
  @Test
  void asksTheControllerAfterAnotherBrokerHasRefused() throws IOException {
    try (var controller = new FakeBroker(2)) {
      broker.setMetadata(0, broker, controller);
      controller.setMetadata(0, broker, controller);
      broker.handlers.put(
          ApiKeys.LIST_PARTITION_REASSIGNMENTS,
          _ ->
              new ListPartitionReassignmentsResponseData()
                  .setErrorCode(Errors.NOT_CONTROLLER.code()));
      controller.handlers.put(
          ApiKeys.LIST_PARTITION_REASSIGNMENTS,
          _ -> {
            LockSupport.parkNanos(300_000_000);
            return new ListPartitionReassignmentsResponseData();
          });

      assertThat(catchThrowable(() -> client.fetchCurrentMetadata(TOPIC))).isNull();
    }
  }

  /** Each seed draws the bootstrap server, the controller, and the one that the metadata names. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void sendsEachAdministrativeRequestToTheController(long seed) throws IOException {
    var random = new Random(seed);
    try (var second = new FakeBroker(2);
        var third = new FakeBroker(3)) {
      FakeBroker[] brokers = {broker, second, third};
      FakeBroker controller = brokers[random.nextInt(3)];
      int namedId = random.nextBoolean() ? controller.node.id() : random.nextInt(-1, 4);
      for (FakeBroker each : brokers) {
        each.setMetadata(0, brokers);
        each.topicId = Uuid.ZERO_UUID;
        var describeTopic = each.handlers.get(ApiKeys.METADATA);
        each.handlers.put(
            ApiKeys.METADATA,
            request ->
                ((MetadataResponseData) describeTopic.apply(request)).setControllerId(namedId));
        for (ApiKeys key : CONTROLLER_KEYS) {
          each.handlers.put(
              key,
              request ->
                  each.equals(controller)
                      ? applyRequest(key, brokers)
                      : request.getErrorResponse(Errors.NOT_CONTROLLER.exception()).data());
        }
      }
      var settings =
          unwrapSettings(FakeBroker.createSettings(Map.of(), brokers[random.nextInt(3)]));
      try (var administrator = new BrokerClient(settings)) {
        administrator.ensureTopic(TOPIC, 1, 3, Map.of());
        TopicAdministration.reassignPartitions(administrator, TOPIC, Map.of(0, List.of(1, 2)));
        var _ = administrator.fetchCurrentMetadata(TOPIC);
      }
      assertThat(controller.requests)
          .extracting(AbstractRequest::apiKey)
          .containsAll(CONTROLLER_KEYS);
    }
  }

  @Test
  void reportsThatNoBrokerIsTheController() {
    broker.handlers.put(
        ApiKeys.LIST_PARTITION_REASSIGNMENTS,
        request -> request.getErrorResponse(Errors.NOT_CONTROLLER.exception()).data());

    assertThat(catchThrowable(() -> client.fetchCurrentMetadata(TOPIC)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("NOT_CONTROLLER");
  }

  @Test
  void refusesASinkAtItsPlanningBeforeKafka3() throws IOException {
    var sink = TestSinks.createSink(FakeBroker.createSettings(Map.of(), broker), TOPIC);
    assertThat(sink.fetchPartitionCount()).isEqualTo(1);
    var listVersions = broker.handlers.get(ApiKeys.API_VERSIONS);
    broker.handlers.put(
        ApiKeys.API_VERSIONS,
        request -> {
          var response = (ApiVersionsResponseData) listVersions.apply(request);
          response.apiKeys().remove(response.apiKeys().find(ApiKeys.DESCRIBE_TRANSACTIONS.id));
          return response;
        });

    assertThat(catchThrowable(sink::fetchPartitionCount)).hasMessageContaining("needs Kafka 3.0");
  }

  @Test
  void takesNoDeleteHorizonForATimestamp() {
    long deleteHorizon = 86_400_000;
    var builder =
        new MemoryRecordsBuilder(
            new ByteBufferOutputStream(1024),
            RecordBatch.MAGIC_VALUE_V2,
            Compression.NONE,
            TimestampType.CREATE_TIME,
            0,
            RecordBatch.NO_TIMESTAMP,
            RecordBatch.NO_PRODUCER_ID,
            RecordBatch.NO_PRODUCER_EPOCH,
            RecordBatch.NO_SEQUENCE,
            false,
            false,
            0,
            1024,
            deleteHorizon);
    builder.append(1000, new byte[1], (byte[]) null);
    var data =
        new FetchResponseData.PartitionData()
            .setHighWatermark(1)
            .setLastStableOffset(1)
            .setRecords(builder.build());

    assertThat(FetchedBatches.selectCommitted(data, 0).getFirstTimestamp(0))
        .as("first timestamp")
        .isLessThanOrEqualTo(1000);
  }

  private static ApiMessage applyRequest(ApiKeys key, FakeBroker... brokers) {
    return switch (key) {
      case CREATE_TOPICS -> {
        Stream.of(brokers).forEach(each -> each.topicId = FakeBroker.TOPIC_ID);
        var response = new CreateTopicsResponseData();
        response.topics().add(new CreateTopicsResponseData.CreatableTopicResult().setName(TOPIC));
        yield response;
      }
      case ALTER_PARTITION_REASSIGNMENTS ->
          new AlterPartitionReassignmentsResponseData()
              .setResponses(
                  List.of(new AlterPartitionReassignmentsResponseData.ReassignableTopicResponse()));
      default -> new ListPartitionReassignmentsResponseData();
    };
  }
}
