package io.weir.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.transport.EdgeLog;
import io.weir.api.transport.LogEdge;
import io.weir.api.transport.LogTransportProvider;
import io.weir.connector.kafka.transport.EdgePosition;
import io.weir.testing.transport.LogTransportContract;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("process")
final class KafkaTransportTest extends LogTransportContract {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  private final TestKafka kafka = BROKER.getKafka();

  @Override
  protected LogTransportProvider createProvider() {
    return new KafkaTransport();
  }

  @Override
  protected Map<String, String> getParameters() {
    return kafka.getParameters();
  }

  @Override
  protected void runDuringOutage(Runnable action) throws IOException {
    kafka.stopBroker(1);
    try {
      action.run();
    } finally {
      kafka.startBroker(1);
    }
  }

  @Override
  protected void expireBatches(LogEdge edge) {
    kafka.deleteRecords(KafkaTransport.getTopicName(edge), 0, -1);
  }

  @Test
  void rejectsAnotherBatchAtTheOffsetOfALostOne() throws IOException {
    var edge = new LogEdge("recreated", "a->b", getParameters());
    long lostPosition = appendToNewTopic(edge, new byte[] {1});
    kafka.deleteTopic(KafkaTransport.getTopicName(edge));
    createProvider().prepareEdge(edge);
    try (EdgeLog log = createProvider().openLog(edge)) {
      assertThatThrownBy(log.readBatch(lostPosition)::join).hasMessageContaining("Kafka lost it");
    }
    long position = appendToNewTopic(edge, new byte[] {2});

    assertThat(EdgePosition.getOffset(position)).isEqualTo(EdgePosition.getOffset(lostPosition));
    try (EdgeLog log = createProvider().openLog(edge)) {
      assertThatThrownBy(log.readBatch(lostPosition)::join).hasMessageContaining("Kafka lost data");
    }
  }

  @Test
  void refusesAnEdgeWithoutBootstrapServers() {
    assertThatThrownBy(() -> createProvider().prepareEdge(new LogEdge("job", "a->b", Map.of())))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("bootstrap-servers");
  }

  private long appendToNewTopic(LogEdge edge, byte[] batch) throws IOException {
    createProvider().prepareEdge(edge);
    try (EdgeLog log = createProvider().openLog(edge)) {
      return log.appendBatch(0, batch).join();
    }
  }
}
