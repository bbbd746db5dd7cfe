import com.google.protobuf.Field;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Decoder;
import io.weir.api.io.Encoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.codec.json.Range;
import io.weir.codec.json.Utf8Length;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSource;
import io.weir.format.avro.Avro;
import io.weir.format.protobuf.Protobuf;
import io.weir.format.registry.SchemaRegistry;
import io.weir.testing.server.SchemaRegistryServer;
import java.lang.management.ManagementFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * serve SERVERS PORT: copies the grid job's readings to a topic for each format, with their offsets
 * and timestamps, and then serves their schemas. read SERVERS PORT FORMAT: times a source's reader.
 */
static final JsonNaming NAMING = JsonNaming.SNAKE_CASE;
static final int PARTITION_COUNT = 64;

record Reading(
    @Utf8Length(min = 1, max = 64) String meter,
    @Utf8Length(min = 1, max = 64) String feeder,
    @Range(min = 0) long ts,
    int powerW,
    @Range(min = 0) int voltageMv) {}

void main(String[] arguments) throws Exception {
  String servers = arguments[1];
  var registry =
      SchemaRegistry.fromParameters(Map.of("schema-registry.url", "http://127.0.0.1:" + arguments[2]));
  if (arguments[0].equals("read")) {
    timeReader(KafkaSettings.fromParameters(Map.of("bootstrap-servers", servers)), registry, arguments[3]);
    return;
  }
  try (var _ = new SchemaRegistryServer(Integer.parseInt(arguments[2]))) {
    copyReadings(servers, "json", Json.createEncoder(Reading.class, NAMING));
    copyReadings(servers, "avro", Avro.createEncoder(registry, "avro-value", Reading.class, NAMING));
    copyReadings(
        servers,
        "protobuf",
        Protobuf.createEncoder(registry, "protobuf-value", Field.getDefaultInstance(), this::toMessage));
    IO.println("ready");
    Thread.currentThread().join();
  }
}

/** Protobuf's own Field stands for a generated class with two strings and three integers. */
Field toMessage(Reading reading) {
  return Field.newBuilder()
      .setName(reading.meter())
      .setTypeUrl(reading.feeder())
      .setKindValue((int) (reading.ts() & Integer.MAX_VALUE))
      .setNumber(reading.powerW())
      .setOneofIndex(reading.voltageMv())
      .build();
}

/** JSON is copied too, so that all topics have the batches of one producer. */
void copyReadings(String servers, String topic, Encoder<Reading> encoder) throws Exception {
  Map<String, Object> settings =
      Map.of("bootstrap.servers", servers, "enable.metrics.push", false, "auto.offset.reset", "earliest",
          "max.poll.records", 20_000, "compression.type", "lz4", "batch.size", 262_144, "linger.ms", 1000);
  try (var admin = Admin.create(settings)) {
    admin.createTopics(List.of(new NewTopic(topic, PARTITION_COUNT, (short) 1).configs(Map.of("retention.ms", "-1")))).all().get();
  }
  Decoder<Reading> decoder = Json.createDecoder(Reading.class, NAMING);
  var output = new ByteWriter();
  try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
      var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
    var partitions = IntStream.range(0, PARTITION_COUNT).mapToObj(index -> new TopicPartition("readings", index)).toList();
    consumer.assign(partitions);
    long remainingCount = consumer.endOffsets(partitions).values().stream().mapToLong(Long::longValue).sum();
    while (remainingCount > 0) {
      for (var record : consumer.poll(Duration.ofSeconds(1))) {
        byte[] value = record.value();
        if (value != null && value.length > 0) {
          try {
            output.setPosition(0);
            encoder.encodeValue(decoder.decodeValue(value, 0, value.length), output);
            value = output.toByteArray();
          } catch (MalformedRecordException _) {
            // It is malformed in each format.
          }
        }
        producer.send(new ProducerRecord<>(topic, record.partition(), record.timestamp(), record.key(), value));
        remainingCount--;
      }
    }
  }
}

/** Prints the CPU time of the task's thread, which decompresses, frames and decodes the records. */
void timeReader(KafkaSettings kafka, SchemaRegistry registry, String format) throws Exception {
  Decoder<Reading> json = Json.createDecoder(Reading.class, NAMING);
  KafkaSource<Reading> source =
      switch (format) {
        case "json" -> new KafkaSource<>(kafka, format, Reading.class, json);
        case "avro" -> new KafkaSource<>(kafka, format, Reading.class, Avro.createDecoder(registry, Reading.class, NAMING));
        case "protobuf" ->
            new KafkaSource<>(kafka, format, Reading.class,
                Protobuf.createDecoder(registry, Field.getDefaultInstance(),
                    field -> new Reading(field.getName(), field.getTypeUrl(), field.getKindValue(), field.getNumber(), field.getOneofIndex())));
        default ->
            KafkaSource.ofRecords(kafka, "json", Reading.class,
                record -> record.findHeader("trace") == null && record.copyKey() != null ? record.decodeValue(json) : null);
      };
  var wakeUps = new Semaphore(0);
  var output = new CountingOutput();
  try (var reader = source.toBounded().createReader(new ConnectorContext("formats", "id", 1, 1, "source", 64 << 20), wakeUps::release)) {
    IntStream.range(0, PARTITION_COUNT).forEach(partition -> reader.addPartition(partition, 0));
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    while (output.finishedCount < PARTITION_COUNT) {
      if (!reader.pollRecords(output)) {
        wakeUps.acquire();
      }
    }
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf("reader format=%s recordCount=%d checksum=%d nanosPerRecord=%.0f%n",
        format, output.recordCount, output.checksum, (double) cpuNanos / output.recordCount);
  }
}

static final class CountingOutput implements SourceOutput<Reading> {
  long recordCount;
  long checksum;
  int finishedCount;

  @Override
  public boolean emitRecord(SourceRecord record, Decoder<Reading> decoder) {
    if (record.valueLength > 0) {
      try {
        Reading reading = decoder.decodeValue(record.array, record.valueOffset, record.valueLength);
        checksum += reading.meter().hashCode() + reading.feeder().hashCode() + reading.powerW() + reading.voltageMv();
        recordCount++;
      } catch (MalformedRecordException _) {
        checksum++;
      }
    }
    return true;
  }

  @Override
  public void advanceOffset(int partition, long nextOffset) {}

  @Override
  public void finishPartition(int partition) {
    finishedCount++;
  }

  @Override
  public void updatePartitionCount(int partitionCount) {}
}
