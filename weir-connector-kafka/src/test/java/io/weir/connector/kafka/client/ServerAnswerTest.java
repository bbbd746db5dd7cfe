package io.weir.connector.kafka.client;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static io.weir.connector.kafka.TestSettings.unwrapSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weir.connector.kafka.FakeBroker;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Answers that Kafka gives with fewer permissions, with ZooKeeper, or after a compaction. */
final class ServerAnswerTest {
  @AutoClose private final FakeBroker broker = new FakeBroker(1);

  @AutoClose
  private final BrokerClient client =
      new BrokerClient(unwrapSettings(FakeBroker.createSettings(Map.of(), broker)));

  ServerAnswerTest() throws IOException {}

  @Test
  @ExpectedFailure(value = "denied-reassignments-count-as-data", message = "target replica count")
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
  @ExpectedFailure(
      value = "zookeeper-cluster-holds-watermark",
      message = "NOT_CONTROLLER",
      timingDependent = true)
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

  @Test
  @ExpectedFailure(value = "delete-horizon-paces-backlog", message = "first timestamp")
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
}
