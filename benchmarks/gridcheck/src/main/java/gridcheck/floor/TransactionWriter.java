package gridcheck.floor;

import gridcheck.kafka.Cluster;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Kafka's stock transactional producer, with settings for a low delay. */
final class TransactionWriter implements AutoCloseable {
  private final KafkaProducer<byte[], byte[]> producer;

  TransactionWriter(Cluster cluster) {
    Map<String, Object> config = cluster.createClientConfig();
    config.put("transactional.id", "floor-" + UUID.randomUUID());
    config.put("retry.backoff.ms", 1);
    config.put("compression.type", "zstd");
    config.put("compression.zstd.level", 1);
    // A commit flushes, so lingering delays nothing.
    config.put("linger.ms", 100);
    config.put("batch.size", 256 << 10);
    config.put("send.buffer.bytes", -1);
    producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    producer.initTransactions();
  }

  void commitRecords(List<ProducerRecord<byte[], byte[]>> records) {
    producer.beginTransaction();
    records.forEach(
        record -> {
          // A failed send fails the commit.
          var _ = producer.send(record);
        });
    producer.commitTransaction();
  }

  @Override
  public void close() {
    producer.close();
  }
}
