package io.weir.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.connector.Sink;
import io.weir.api.connector.Source;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Decoder;
import io.weir.api.io.Encoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.testing.connector.Sample;
import io.weir.testing.connector.SinkContract;
import io.weir.testing.connector.SourceContract;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("process")
final class KafkaContractsTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  private final TestKafka kafka = BROKER.getKafka();
  private final KafkaSettings settings = kafka.createSettings(Map.of());
  private final Encoder<Sample> encoder = Json.createEncoder(Sample.class, JsonNaming.SNAKE_CASE);
  private final Decoder<Sample> decoder = Json.createDecoder(Sample.class, JsonNaming.SNAKE_CASE);
  private String topic;

  @Nested
  final class SinkTest extends SinkContract {
    @Override
    protected Sink<Sample> createSink(int shardCount) {
      topic = kafka.createTopic(4);
      return KafkaSink.ofStringKey(settings, topic, Sample::key, encoder)
          .withShardCount(shardCount);
    }

    @Override
    protected void deleteProgress() {
      TestKafka.getResult(kafka.admin.listTopics().names()).stream()
          .filter(name -> name.startsWith("weir-progress.") && name.contains(topic))
          .forEach(kafka::deleteTopic);
    }

    @Override
    protected List<Sample> readOutput() throws MalformedRecordException {
      var committing =
          new ListTransactionsOptions().filterStates(Set.of(TransactionState.PREPARE_COMMIT));
      TestKafka.waitUntil(
          "commit markers",
          () -> TestKafka.getResult(kafka.admin.listTransactions(committing).all()).isEmpty());
      var samples = new ArrayList<Sample>();
      for (var record : kafka.readCommitted(topic, IsolationLevel.READ_COMMITTED)) {
        byte[] value = record.value().getBytes(UTF_8);
        samples.add(decoder.decodeValue(value, 0, value.length));
      }
      return samples;
    }
  }

  @Nested
  final class SourceTest extends SourceContract {
    @Override
    protected Source<Sample> createSource(int partitionCount) {
      topic = kafka.createTopic(partitionCount);
      return new KafkaSource<>(settings, topic, Sample.class, decoder);
    }

    @Override
    protected void replaceLog() {
      kafka.deleteTopic(topic);
      TestKafka.getResult(
          kafka.admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all());
      kafka.waitForPartitions(topic, 1);
    }

    @Override
    protected void addPartition(int partition) {
      var increase = Map.of(topic, NewPartitions.increaseTo(partition + 1));
      TestKafka.getResult(kafka.admin.createPartitions(increase).all());
      kafka.waitForPartitions(topic, partition + 1);
    }

    @Override
    protected void appendRecords(int partition, List<Sample> records) {
      try (var producer = kafka.createProducer(Map.of())) {
        for (Sample sample : records) {
          var value = new ByteWriter();
          encoder.encodeValue(sample, value);
          String text = new String(value.toByteArray(), UTF_8);
          var _ = producer.send(new ProducerRecord<>(topic, partition, sample.key(), text));
        }
      }
    }
  }
}
