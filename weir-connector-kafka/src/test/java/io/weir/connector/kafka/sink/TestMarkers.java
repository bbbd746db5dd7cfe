package io.weir.connector.kafka.sink;

import static io.weir.connector.kafka.TestKafka.getResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.TopicNames;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;

/** Writes markers to a test broker, as a coordinator with an unreplicated decision does. */
final class TestMarkers {
  private TestMarkers() {}

  static TopicPartition getProgressPartition(String topic) {
    return new TopicPartition(TopicNames.createName("weir-progress", "job", "sink", "1", topic), 0);
  }

  /** Ends the last written transaction of the sink of {@code topic} in the matching partitions. */
  static void writeMarkers(
      TestKafka kafka, String topic, boolean committed, Predicate<TopicPartition> filter)
      throws IOException {
    TopicPartition progress = getProgressPartition(topic);
    ProducerState producer =
        getResult(kafka.admin.describeProducers(List.of(progress)).partitionResult(progress))
            .activeProducers()
            .stream()
            .max(
                Comparator.comparingLong(state -> state.currentTransactionStartOffset().orElse(-1)))
            .orElseThrow();
    TransactionDescription transaction =
        kafka.describeTransactions(topic).stream()
            .filter(description -> description.producerId() == producer.producerId())
            .findFirst()
            .orElseThrow();
    try (var client = kafka.createClient()) {
      for (TopicPartition partition : transaction.topicPartitions()) {
        if (filter.test(partition)) {
          writeMarker(client, producer, partition, committed);
        }
      }
    }
  }

  private static void writeMarker(
      BrokerClient client, ProducerState producer, TopicPartition partition, boolean committed)
      throws IOException {
    var marker =
        new WriteTxnMarkersRequestData.WritableTxnMarker()
            .setProducerId(producer.producerId())
            .setProducerEpoch((short) producer.producerEpoch())
            .setTransactionResult(committed)
            .setTopics(
                List.of(
                    new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                        .setName(partition.topic())
                        .setPartitionIndexes(List.of(partition.partition()))));
    WriteTxnMarkersResponse response =
        client.sendRequest(
            client.fetchLeaders(partition.topic()).get(partition.partition()),
            new WriteTxnMarkersRequest.Builder(
                new WriteTxnMarkersRequestData().setMarkers(List.of(marker))));
    assertThat(response.errorCounts()).containsOnlyKeys(Errors.NONE);
  }
}
