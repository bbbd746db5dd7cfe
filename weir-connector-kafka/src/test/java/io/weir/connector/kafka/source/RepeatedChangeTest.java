package io.weir.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSource;
import io.weir.connector.kafka.SharedBroker;
import io.weir.connector.kafka.TestKafka;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The events that Debezium repeats change no row, wherever a reader is restored. */
@Tag("process")
final class RepeatedChangeTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  private static final int KEY_COUNT = 6;
  private static final int DELETED = -1;

  record Row(int id, int price) {}

  /** {@code value} is null for a tombstone. */
  private record Event(int id, int price, String value) {}

  private final TestKafka kafka = BROKER.getKafka();
  private final String topic = kafka.createTopic(1);
  private final KafkaSource<Row> source =
      KafkaSource.ofDebezium(
          kafka.createSettings(Map.of()), topic, Row.class, int.class, JsonNaming.SNAKE_CASE);

  @Test
  void keepsEachRowThroughRandomRepetitionsAndRestores() throws Exception {
    var random = new Random(1);
    var originals = new ArrayList<Event>();
    var log = new ArrayList<Event>();
    var table = new HashMap<Integer, Integer>();
    var expectedTables = new ArrayList<Map<Integer, Integer>>();
    long[] positions = random.longs(KEY_COUNT, 1, 1000).toArray();
    for (int index = 0; index < 600; index++) {
      // Concurrent transactions leave only the positions of one row in order.
      int id = random.nextInt(KEY_COUNT);
      positions[id] += random.nextInt(1, 50);
      Event event =
          createEvent(id, random.nextInt(4) == 0 ? DELETED : index, positions[id], index / 8);
      List<Event> events =
          event.price == DELETED ? List.of(event, new Event(id, DELETED, null)) : List.of(event);
      originals.addAll(events);
      log.addAll(events);
      table.put(id, event.price);
      if (random.nextInt(15) == 0) {
        int start = Math.max(0, originals.size() - random.nextInt(1, 60));
        start -= originals.get(start).value == null ? 1 : 0;
        log.addAll(originals.subList(start, originals.size()));
      }
      while (expectedTables.size() < log.size()) {
        expectedTables.add(Map.copyOf(table));
      }
    }
    try (var producer = kafka.createProducer(Map.of())) {
      for (Event event : log) {
        var _ =
            producer.send(new ProducerRecord<>(topic, "{\"id\":" + event.id + "}", event.value));
      }
    }

    var output = new TableOutput();
    while (output.tables.size() < log.size()) {
      readRecords(output, Math.min(log.size(), output.tables.size() + random.nextInt(1, 200)));
    }

    for (int offset = 0; offset < log.size(); offset++) {
      assertThat(output.tables.get(offset))
          .as("offset=%d", offset)
          .isEqualTo(expectedTables.get(offset));
    }
  }

  /** Each repetition has more rows than a reader keeps, and the second one starts in the first. */
  @Test
  void keepsEachRowThroughLongRepetitionsAndRestores() throws Exception {
    var random = new Random(2);
    long startMillis = System.currentTimeMillis() - 3_600_000;
    var originals = new ArrayList<Event>();
    for (int index = 0; index < 80_000; index++) {
      // The ids below 500 change at the start, and again in the middle.
      int id = index % 40_000 < 500 ? index % 40_000 : index;
      int price = random.nextInt(4) == 0 ? DELETED : index;
      originals.add(createEvent(id, price, index + 1, startMillis + index));
      if (price == DELETED) {
        originals.add(new Event(id, DELETED, null));
      }
    }
    var log = new ArrayList<>(originals);
    log.addAll(originals.subList(0, 45_000));
    log.addAll(originals);
    try (var producer = kafka.createProducer(Map.of())) {
      for (Event event : log) {
        var _ =
            producer.send(new ProducerRecord<>(topic, "{\"id\":" + event.id + "}", event.value));
      }
    }
    var output = new TableOutput();
    output.keepsTables = false;
    readRecords(output, originals.size() + 1);
    var expectedTable = new HashMap<Integer, Integer>();
    originals.forEach(event -> expectedTable.put(event.id, event.price));
    assertThat(output.table.equals(expectedTable)).as("the table after the originals").isTrue();

    output.changedIds.clear();
    for (int endOffset : List.of(originals.size() + 300, originals.size() + 45_200, log.size())) {
      readRecords(output, endOffset);
      assertThat(output.changedIds)
          .as("the rows that changed up to offset=%d", endOffset)
          .isEmpty();
    }
  }

  @Test
  void failsAtATruncation() throws Exception {
    try (var producer = kafka.createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, "{\"after\":null,\"op\":\"t\"}")).get();
    }

    assertThatThrownBy(() -> readRecords(new TableOutput(), 1))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("TRUNCATE");
  }

  @Test
  void failsAtADeletionWhoseKeyDoesNotFit() throws Exception {
    try (var producer = kafka.createProducer(Map.of())) {
      String value = createEvent(1, DELETED, 1, 1).value;
      producer.send(new ProducerRecord<>(topic, "{\"id\":1,\"part\":2}", value)).get();
    }

    assertThatThrownBy(() -> readRecords(new TableOutput(), 1))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContainingAll("several columns", "skip-record");
  }

  /** The first event of any partition starts one scan for all, each up to its own position. */
  @Test
  void dropsTheRepetitionsOfAllRestoredPartitions() throws Exception {
    int partitionCount = 5;
    String partitionedTopic = kafka.createTopic(partitionCount);
    try (var producer = kafka.createProducer(Map.of())) {
      for (int id = 0; id < partitionCount; id++) {
        for (int price : List.of(1, 2, 1, 2, 3)) {
          String value = createEvent(id, price, price, price).value;
          var _ =
              producer.send(
                  new ProducerRecord<>(partitionedTopic, id, "{\"id\":" + id + "}", value));
        }
      }
    }
    var output = new TableOutput();
    var wakeUps = new Semaphore(0);
    try (SourceReader<Row> reader =
        KafkaSource.ofDebezium(
                kafka.createSettings(Map.of()),
                partitionedTopic,
                Row.class,
                int.class,
                JsonNaming.SNAKE_CASE)
            .createReader(
                new ConnectorContext("reader", "id", 1, 1, "source", 256 * 1024),
                wakeUps::release)) {
      for (int partition = 0; partition < partitionCount; partition++) {
        reader.addPartition(partition, 2);
      }
      pollRecords(reader, wakeUps, output, 3 * partitionCount);
    }

    for (int partition = 0; partition < partitionCount; partition++) {
      int id = partition;
      assertThat(output.tables.stream().map(table -> table.getOrDefault(id, 2)).distinct())
          .containsExactly(2, 3);
    }
  }

  private static Event createEvent(int id, int price, long position, long commitMillis) {
    String row = price == DELETED ? null : "{\"id\":%d,\"price\":%d}".formatted(id, price);
    return new Event(
        id,
        price,
        "{\"after\":%s,\"source\":{\"ts_ms\":%d,\"lsn\":%d},\"op\":\"%s\"}"
            .formatted(row, commitMillis, position, row == null ? "d" : "u"));
  }

  /** Continues with a new reader. */
  private void readRecords(TableOutput output, int endOffset) throws Exception {
    var wakeUps = new Semaphore(0);
    try (SourceReader<Row> reader =
        source.createReader(
            new ConnectorContext("reader", "id", 1, 1, "source", 256 * 1024), wakeUps::release)) {
      reader.addPartition(0, output.tables.size());
      pollRecords(reader, wakeUps, output, endOffset);
    }
  }

  private static void pollRecords(
      SourceReader<Row> reader, Semaphore wakeUps, TableOutput output, int recordCount)
      throws Exception {
    while (output.tables.size() < recordCount) {
      if (!reader.pollRecords(output)) {
        assertThat(wakeUps.tryAcquire(2, TimeUnit.MINUTES)).isTrue();
      }
    }
  }

  /** Keeps the prices by id after each record, and ends each poll after one. */
  private final class TableOutput implements SourceOutput<Row> {
    final List<Map<Integer, Integer>> tables = new ArrayList<>();
    final Map<Integer, Integer> table = new HashMap<>();
    final List<Integer> changedIds = new ArrayList<>();
    boolean keepsTables = true;

    @Override
    public boolean emitRecord(SourceRecord record, Decoder<Row> decoder) {
      try {
        if (record.valueLength >= 0) {
          Row row = decoder.decodeValue(record.array, record.valueOffset, record.valueLength);
          putPrice(row.id, row.price);
        } else if (record.keyLength >= 0) {
          Decoder<?> keyDecoder = source.getKeyDecoder().decoder();
          putPrice(
              (Integer) keyDecoder.decodeValue(record.array, record.keyOffset, record.keyLength),
              DELETED);
        }
      } catch (MalformedRecordException exception) {
        throw new AssertionError(exception);
      }
      tables.add(keepsTables ? Map.copyOf(table) : Map.of());
      return false;
    }

    private void putPrice(int id, int price) {
      if (!Objects.equals(table.put(id, price), price)) {
        changedIds.add(id);
      }
    }

    @Override
    public void advanceOffset(int partition, long nextOffset) {}

    @Override
    public void finishPartition(int partition) {}

    @Override
    public void updatePartitionCount(int partitionCount) {}
  }
}
