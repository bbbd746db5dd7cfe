package io.weir.connector.kafka.sink;

import static io.weir.connector.kafka.TestSinks.createChunk;
import static io.weir.connector.kafka.TestSinks.createContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.SinkWriter;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestSinks;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Commits a transaction in only one partition, as a coordinator with an unreplicated decision does.
 */
@Tag("process")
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
        TestMarkers.writeMarkers(
            kafka, topic, true, each -> each.topic().equals(topic) == marksOutput);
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
}
