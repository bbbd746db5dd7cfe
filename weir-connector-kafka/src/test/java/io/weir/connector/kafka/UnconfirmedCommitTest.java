package io.weir.connector.kafka;

import static io.weir.connector.kafka.TestSinks.createChunk;
import static io.weir.connector.kafka.TestSinks.createContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.SinkWriter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Commits a transaction in only one partition, as a coordinator with an unreplicated decision does.
 */
final class UnconfirmedCommitTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesEachRecordOnce(boolean marksOutput) throws IOException {
    try (var kafka = new TestKafka(1, _ -> Map.of("broker.session.timeout.ms", "3000"))) {
      String topic = kafka.createTopic(1);
      KafkaSink<String> sink = TestSinks.createSink(kafka.createSettings(Map.of()), topic);
      List<byte[]> chunks = List.of(createChunk(sink, 1, List.of("a")));
      try (SinkWriter writer = TestSinks.openWriter(sink, createContext(1, 1))) {
        writer.prepareChunks(chunks, 1);
        writeCommitMarker(kafka, topic, name -> name.equals(topic) == marksOutput);
        kafka.stopBroker(1);
        assertThatThrownBy(() -> writer.publishChunks(chunks, 1)).isInstanceOf(IOException.class);
      }
      kafka.startBroker(1);
      try (SinkWriter writer = TestSinks.openWriter(sink, createContext(1, 1))) {
        if (writer.getPublishedSequence() == 0) {
          writer.publishChunks(chunks, 1);
        }
      }
      assertThat(kafka.readCommitted(topic)).extracting(ConsumerRecord::value).containsExactly("a");
    }
  }

  /**
   * Marks the transaction that is open in {@code topic}, in its topic that matches {@code filter}.
   */
  private static void writeCommitMarker(TestKafka kafka, String topic, Predicate<String> filter)
      throws IOException {
    var output = new TopicPartition(topic, 0);
    long producerId =
        TestKafka.getResult(kafka.admin.describeProducers(List.of(output)).partitionResult(output))
            .activeProducers()
            .getFirst()
            .producerId();
    TransactionDescription transaction =
        kafka.describeTransactions(topic).stream()
            .filter(description -> description.producerId() == producerId)
            .findFirst()
            .orElseThrow();
    String markedTopic =
        transaction.topicPartitions().stream()
            .map(TopicPartition::topic)
            .filter(filter)
            .findFirst()
            .orElseThrow();
    var marker =
        new WriteTxnMarkersRequestData.WritableTxnMarker()
            .setProducerId(producerId)
            .setProducerEpoch((short) transaction.producerEpoch())
            .setTransactionResult(true)
            .setTopics(
                List.of(
                    new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                        .setName(markedTopic)
                        .setPartitionIndexes(List.of(0))));
    try (var client = new BrokerClient(kafka.createSettings(Map.of()))) {
      WriteTxnMarkersResponse response =
          client.sendRequest(
              client.fetchLeaders(markedTopic).getFirst(),
              new WriteTxnMarkersRequest.Builder(
                  new WriteTxnMarkersRequestData().setMarkers(List.of(marker))));
      assertThat(response.errorCounts()).containsOnlyKeys(Errors.NONE);
    }
  }
}
