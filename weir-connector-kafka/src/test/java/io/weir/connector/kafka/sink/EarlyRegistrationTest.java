package io.weir.connector.kafka.sink;

import static io.weir.connector.kafka.TestSinks.createContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.PipelinedWriter;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.SharedBroker;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestSinks;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.TransactionState;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Counts the transactions that a shard begins before it has their records. */
@Timeout(120)
@Tag("process")
final class EarlyRegistrationTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  private static final int MAX_CHUNK_COUNT = 100;

  private final TestKafka kafka = BROKER.getKafka();
  private final String topic = kafka.createTopic(1);
  private final KafkaSink<String> sink =
      TestSinks.createSink(kafka.createSettings(Map.of()), topic);

  @Test
  void beginsTwoTransactionsAheadWhileTheyOverlap() throws IOException {
    try (var writer = (PipelinedWriter) TestSinks.openWriter(sink, createContext(1, 1))) {
      long sequence = 0;
      // The previous transaction of an id may still lack its markers, so not every commit shows it.
      while (countOpenTransactions() < 3 && ++sequence <= MAX_CHUNK_COUNT) {
        writer.announceChunk(createChunk(sequence + 1), sequence + 1);
        writer.publishChunks(List.of(createChunk(sequence)), sequence);
      }
      assertThat(sequence).isLessThanOrEqualTo(MAX_CHUNK_COUNT);

      writer.confirmPublication();
      assertThat(countOpenTransactions()).isZero();
      assertThat(kafka.readCommitted(topic)).hasSize((int) sequence);
    }
  }

  private long countOpenTransactions() {
    return kafka.describeTransactions(topic).stream()
        .filter(transaction -> transaction.state() == TransactionState.ONGOING)
        .count();
  }

  private byte[] createChunk(long sequence) {
    return TestSinks.createChunk(sink, 1, List.of("0 " + sequence));
  }
}
