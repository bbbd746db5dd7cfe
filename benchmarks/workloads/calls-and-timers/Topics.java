import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Writes the readings, and checks and times a job's results.
 *
 * <p>A reading is a meter and a sequence. A result has its meter as key, and three longs. Those of
 * a call are its sequence, start and end. Those of an alarm are the meter's reading count, the time
 * at which the first was processed, and the deadline.
 */
final class Topics {
  private static final int PARTITION_COUNT = 8;
  private static final long TIMEOUT_MILLIS = 180_000;

  private final Map<String, Object> settings;
  private final String topic;

  private Topics(String bootstrapServers, String topic) {
    settings = Map.of("bootstrap.servers", bootstrapServers, "enable.metrics.push", false, "isolation.level", "read_committed",
        "auto.offset.reset", "earliest", "max.poll.records", 10_000, "fetch.max.wait.ms", 10, "batch.size", 65_536, "linger.ms", 20);
    this.topic = topic;
  }

  /** Takes SERVERS TOPIC, then create, delete, or write, calls or timers with READING_COUNT METER_COUNT MILLIS. */
  public static void main(String[] arguments) throws Exception {
    var topics = new Topics(arguments[0], arguments[1]);
    if (arguments.length == 3) {
      topics.changeTopic(arguments[2].equals("create"));
      return;
    }
    int meterCount = Integer.parseInt(arguments[4]);
    int[] meters = drawMeters(Integer.parseInt(arguments[3]), meterCount);
    switch (arguments[2]) {
      case "write" -> topics.writeReadings(meters);
      case "calls" -> topics.checkCalls(meters, meterCount);
      default -> topics.checkAlarms(meters, meterCount, Integer.parseInt(arguments[5]));
    }
  }

  /** Returns the meter of each sequence. All report in turn, and a few have a fifth of the readings. */
  private static int[] drawMeters(int readingCount, int meterCount) {
    var random = new SplittableRandom(readingCount);
    return IntStream.range(0, readingCount).map(index -> index % 5 == 4 ? random.nextInt(meterCount / 50) : (index - index / 5) % meterCount).toArray();
  }

  private void changeTopic(boolean creates) throws Exception {
    try (Admin admin = Admin.create(settings)) {
      (creates ? admin.createTopics(List.of(new NewTopic(topic, PARTITION_COUNT, (short) 1))).all() : admin.deleteTopics(List.of(topic)).all()).get();
    }
  }

  private void writeReadings(int[] meters) {
    try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int sequence = 0; sequence < meters.length; sequence++) {
        byte[] value = ByteBuffer.allocate(16).putLong(meters[sequence]).putLong(sequence).array();
        producer.send(new ProducerRecord<>(topic, meters[sequence] % PARTITION_COUNT, null, value));
      }
    }
  }

  /** Prints the calls per second between the first and the last fifth, and the results' delays. */
  private void checkCalls(int[] meters, int meterCount) {
    long[] lastSequences = new long[meterCount];
    Arrays.fill(lastSequences, -1);
    long[][] times = readResults(meters.length, (meter, sequence) -> {
      boolean valid = meters[(int) sequence] == meter && sequence > lastSequences[meter];
      lastSequences[meter] = sequence;
      return valid;
    });
    int fifth = meters.length / 5;
    printFigures(3000.0 * fifth / (times[0][4 * fifth] - times[0][fifth]), times[2]);
  }

  /** Prints the readings per second until the last has been processed, and the alarms' delays. */
  private void checkAlarms(int[] meters, int meterCount, int timeoutMillis) {
    int[] counts = new int[meterCount];
    Arrays.stream(meters).forEach(meter -> counts[meter]++);
    long[][] times = readResults(meterCount, (meter, count) -> {
      boolean valid = counts[meter] == count;
      counts[meter] = 0;
      return valid;
    });
    printFigures(1000.0 * meters.length / (times[1][meterCount - 1] - timeoutMillis - times[0][0]), times[2]);
  }

  private static void printFigures(double rate, long[] delays) {
    System.out.printf("%.0f %d %d%n", rate, delays[delays.length / 2], delays[delays.length / 100 * 99]);
  }

  private interface ResultCheck {
    boolean isValid(int meter, long number);
  }

  /** Returns the sorted starts, ends, and delays from the end until a consumer has the result. */
  private long[][] readResults(int resultCount, ResultCheck check) {
    long[][] times = new long[3][resultCount];
    long deadlineMillis = System.currentTimeMillis() + TIMEOUT_MILLIS;
    try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(IntStream.range(0, PARTITION_COUNT).mapToObj(index -> new TopicPartition(topic, index)).toList());
      for (int index = 0; index < resultCount; ) {
        var records = consumer.poll(Duration.ofMillis(100));
        long nowMillis = System.currentTimeMillis();
        if (nowMillis > deadlineMillis) {
          throw new IllegalStateException("topic=" + topic + " has " + index + " of resultCount=" + resultCount);
        }
        for (var record : records) {
          int meter = (int) ByteBuffer.wrap(record.key()).getLong();
          ByteBuffer value = ByteBuffer.wrap(record.value());
          if (!check.isValid(meter, value.getLong())) {
            throw new IllegalStateException("topic=" + topic + " has a wrong result for meter=" + meter);
          }
          times[0][index] = value.getLong();
          times[1][index] = value.getLong();
          times[2][index] = nowMillis - times[1][index++];
        }
      }
    }
    Arrays.stream(times).forEach(Arrays::sort);
    return times;
  }
}
