package io.weir.cluster;

import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A producer that cannot hang a test whose broker has ended. Without metadata, Kafka's own blocks
 * for {@code max.block.ms} in each send, and reports the timeout only in the returned future.
 */
final class TestProducer extends KafkaProducer<String, byte[]> {
  TestProducer(Map<String, Object> config) {
    super(config, new StringSerializer(), new ByteArraySerializer());
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<String, byte[]> record, Callback callback) {
    Future<RecordMetadata> result = super.send(record, callback);
    if (result.state() == Future.State.FAILED) {
      throw new IllegalStateException(
          "cannot send to topic=" + record.topic(), result.exceptionNow());
    }
    return result;
  }

  @Override
  public void close() {
    close(TestCluster.TIMEOUT);
  }
}
