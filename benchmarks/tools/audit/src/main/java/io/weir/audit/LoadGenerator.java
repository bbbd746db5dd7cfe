package io.weir.audit;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Writes skewed input at a fixed rate, and traces what the broker confirms. Not thread-safe. */
final class LoadGenerator {
  /** Phases with few and with many groups alternate, so that combining starts and stops. */
  private static final long PHASE_MILLIS = 15_000;

  /** The first final heartbeat of a partition is a time jump, which the others confirm. */
  static final int FINAL_HEARTBEAT_COUNT = 4;

  private static final int HOT_GROUP_COUNT = 8;
  private static final int RECORDS_PER_READING = 4;

  /** Counts distinct pairs of key and window, given that only two windows are open at a time. */
  private static final class WindowCounter {
    private final long[] lastWindows;
    long windowCount;

    WindowCounter(int keyCount) {
      lastWindows = new long[2 * keyCount];
    }

    void addRecord(int key, long time) {
      long window = time / AuditJob.WINDOW_MILLIS;
      int index = 2 * key + (int) (window % 2);
      windowCount += lastWindows[index] == window ? 0 : 1;
      lastWindows[index] = window;
    }
  }

  private final Trace trace;
  private final int recordsPerSecond;
  private final KafkaProducer<byte[], byte[]> producer;
  private final SplittableRandom random = new SplittableRandom();
  private final long startMillis = System.currentTimeMillis();
  private final WindowCounter keyWindows = new WindowCounter(AuditJob.WINDOW_KEY_COUNT);
  private final WindowCounter speculatedWindows = new WindowCounter(AuditJob.WINDOW_KEY_COUNT);
  private final WindowCounter groupWindows = new WindowCounter(AuditJob.GROUP_COUNT);
  private final AtomicReference<Exception> failure = new AtomicReference<>();
  private final @Nullable ReadingGenerator readings;
  private long timestamp;
  private long recordCount;
  private long versionCount;

  LoadGenerator(
      Map<String, Object> kafkaSettings, Trace trace, int recordsPerSecond, boolean extended) {
    readings = extended ? new ReadingGenerator() : null;
    this.trace = trace;
    this.recordsPerSecond = recordsPerSecond;
    var settings = new HashMap<>(kafkaSettings);
    settings.putAll(
        Map.of("delivery.timeout.ms", Integer.MAX_VALUE, "max.block.ms", Integer.MAX_VALUE));
    // With more, a new partition can refuse the first batch and accept the second, and then never
    // accepts the first.
    settings.put("max.in.flight.requests.per.connection", 1);
    settings.put("batch.size", 256 * 1024);
    producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** Thread-safe. */
  long countDueRecords(long epochMillis) {
    return (epochMillis - startMillis) * recordsPerSecond / 1000;
  }

  void sendDueRecords() {
    timestamp = Math.max(timestamp, System.currentTimeMillis());
    for (; recordCount < countDueRecords(timestamp); recordCount++) {
      sendInput();
    }
    for (int partition = 0; partition < AuditJob.VERSION_PARTITION_COUNT; partition++) {
      sendVersion(partition);
    }
  }

  /** Ends each partition with heartbeats that close all windows, and waits for the broker. */
  void finishInput() {
    if (readings != null) {
      readings.finishInput(this, timestamp - startMillis);
    }
    for (int index = 0; index < FINAL_HEARTBEAT_COUNT; index++) {
      timestamp += index == 0 ? 54_000 : 2_000;
      sendHeartbeats(AuditJob.INPUT_TOPIC, AuditJob.PARTITION_COUNT);
      sendHeartbeats(AuditJob.VERSION_TOPIC, AuditJob.VERSION_PARTITION_COUNT);
    }
    producer.close();
    if (failure.get() != null) {
      throw new IllegalStateException("the broker refused an input record", failure.get());
    }
  }

  void abortInput() {
    producer.close(Duration.ZERO);
  }

  /** Returns the number of input offsets after {@link #finishInput}. */
  long getOffsetCount() {
    return recordCount + (long) FINAL_HEARTBEAT_COUNT * AuditJob.PARTITION_COUNT;
  }

  /** Excludes the output for the readings. */
  long getExpectedOutputCount() {
    return 7 * recordCount
        + keyWindows.windowCount
        + groupWindows.windowCount
        + speculatedWindows.windowCount;
  }

  private void sendInput() {
    int key = (int) (AuditJob.KEY_COUNT * Math.pow(random.nextDouble(), 4));
    int route = random.nextInt(AuditJob.ROUTE_COUNT);
    int group =
        random.nextInt(timestamp / PHASE_MILLIS % 2 == 0 ? HOT_GROUP_COUNT : AuditJob.GROUP_COUNT);
    int amount = random.nextInt(1000);
    long time =
        timestamp - (random.nextBoolean() ? 0 : random.nextInt(AuditJob.LATENESS_MILLIS + 1));
    keyWindows.addRecord(key % AuditJob.WINDOW_KEY_COUNT, time);
    groupWindows.addRecord(group, time);
    if (readings != null && ExtendedGraph.isSpeculated(time, amount)) {
      speculatedWindows.addRecord(key % AuditJob.WINDOW_KEY_COUNT, time);
    }
    if (readings != null && recordCount % RECORDS_PER_READING == 0) {
      readings.sendReading(this, timestamp - startMillis);
    }
    long sentTimestamp = timestamp;
    sendJson(
        AuditJob.INPUT_TOPIC,
        key % AuditJob.PARTITION_COUNT,
        "{\"key\":%s,\"route\":%s,\"group\":\"%s\",\"amount\":%s,\"time\":%s}"
            .formatted(key, route, group, amount, time),
        metadata ->
            new Rows.Written(
                metadata.partition(),
                metadata.offset(),
                sentTimestamp,
                key,
                amount,
                route,
                group,
                time));
  }

  private void sendVersion(int partition) {
    int routesPerPartition = AuditJob.ROUTE_COUNT / AuditJob.VERSION_PARTITION_COUNT;
    int route =
        partition * routesPerPartition
            + (int) (routesPerPartition * Math.pow(random.nextDouble(), 4));
    long number = versionCount++;
    long sentTimestamp = timestamp;
    sendJson(
        AuditJob.VERSION_TOPIC,
        partition,
        "{\"route\":%s,\"number\":%s}".formatted(route, number),
        metadata -> new Rows.WrittenVersion(route, sentTimestamp, number));
  }

  /**
   * {@code createRow} must not use {@link RecordMetadata#timestamp}: the broker confirms a retried
   * duplicate batch with the batch's largest timestamp, while the log keeps each record's own.
   */
  void sendJson(
      String topic, int partition, String json, Function<RecordMetadata, Record> createRow) {
    var _ =
        producer.send(
            new ProducerRecord<>(
                topic, partition, timestamp, null, json.getBytes(StandardCharsets.UTF_8)),
            (metadata, exception) -> {
              if (exception == null) {
                trace.appendRow(createRow.apply(metadata));
              } else {
                failure.set(exception);
              }
            });
  }

  private void sendHeartbeats(String topic, int partitionCount) {
    for (int partition = 0; partition < partitionCount; partition++) {
      var _ = producer.send(new ProducerRecord<>(topic, partition, timestamp, null, new byte[0]));
    }
  }
}
