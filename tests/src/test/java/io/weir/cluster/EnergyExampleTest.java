package io.weir.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.http.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/energy} over a day of 25 hours, through two kills and a rescaling. */
@Tag("process")
final class EnergyExampleTest {
  private static final ZoneId ZONE = ZoneId.of("Europe/Helsinki");
  private static final int PARTITION_COUNT = 3;
  private static final int METER_COUNT = 120;
  private static final Duration INTERVAL = Duration.ofMinutes(5);

  private record Reading(int meter, Instant time, long energyWh) {}

  private record Day(int meter, LocalDate date) {}

  private final Random random = new Random(1);
  private final List<Reading> bufferedReadings = new ArrayList<>();
  private final List<Reading> duplicates = new ArrayList<>();
  private final Map<Day, Long> energyByDay = new HashMap<>();
  private Instant time = Instant.parse("2026-10-24T15:00:00Z");
  private KafkaProducer<String, byte[]> producer;
  private TestTopics topics;

  @Test
  void correctsEachDayUntilItEqualsABatchComputation(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster(2, 1);
      topics = new TestTopics(cluster.bootstrapServers);
      topics.createTopics(PARTITION_COUNT, "readings", "daily-energy", "rejects");
      try (var opened = topics.createProducer()) {
        producer = opened;
        cluster
            .runWeir(
                "job submit %s --name energy --parallelism 2 --param bootstrap-servers=%s"
                    .formatted(
                        TestCluster.ROOT.resolve("examples/energy/target/energy.jar"),
                        cluster.bootstrapServers))
            .requireSuccess();
        sendReadingsUntil("2026-10-24T19:00:00Z", 0);
        sendReadingsUntil("2026-10-24T22:00:00Z", METER_COUNT / 4);
        assertDays("2026-10-24", "2026-10-23");

        sendBufferedReadings();
        cluster.restartBusiestWorker();
        sendReadingsUntil("2026-10-24T23:00:00Z", 0);
        assertDays("2026-10-24", "2026-10-23");

        sendReadingsUntil("2026-10-25T20:30:00Z", 0);
        sendReadingsUntil("2026-10-25T23:00:00Z", METER_COUNT / 2);
        sendBufferedReadings();
        cluster.runWeir("job rescale energy --parallelism 3").requireSuccess();
        sendReadingsUntil("2026-10-26T00:00:00Z", 0);
        assertDays("2026-10-25", "2026-10-24");

        sendReadingsUntil("2026-10-26T05:00:00Z", 0);
        cluster.restartBusiestWorker();
        assertDays("2026-10-25", "2026-10-25");
      }
    }
  }

  /** The first {@code offlineCount} meters buffer their readings. */
  private void sendReadingsUntil(String end, int offlineCount) {
    for (; time.isBefore(Instant.parse(end)); time = time.plus(INTERVAL)) {
      for (int meter = 0; meter < METER_COUNT; meter++) {
        var reading = new Reading(meter, time, 1 + random.nextInt(500));
        if (meter < offlineCount) {
          bufferedReadings.add(reading);
          continue;
        }
        sendNewReading(reading);
        if (random.nextInt(20) == 0) {
          duplicates.add(reading);
        }
      }
    }
    producer.flush();
  }

  /** Also repeats some readings that are still within the lateness. */
  private void sendBufferedReadings() {
    bufferedReadings.forEach(this::sendNewReading);
    duplicates.removeIf(reading -> reading.time().isBefore(time.minus(Duration.ofHours(5))));
    duplicates.forEach(this::sendReading);
    bufferedReadings.clear();
    producer.flush();
  }

  private void sendNewReading(Reading reading) {
    sendReading(reading);
    var day = new Day(reading.meter(), LocalDate.ofInstant(reading.time(), ZONE));
    energyByDay.merge(day, reading.energyWh(), Long::sum);
  }

  private void sendReading(Reading reading) {
    String value =
        "{\"meter_id\":\"m%d\",\"time\":\"%s\",\"energy_wh\":%d}"
            .formatted(reading.meter(), reading.time(), reading.energyWh());
    var _ =
        producer.send(
            new ProducerRecord<>(
                "readings", reading.meter() % PARTITION_COUNT, null, value.getBytes(UTF_8)));
  }

  /** Waits until the last record of each key has the sum of the readings that have been sent. */
  private void assertDays(String lastDate, String lastFinalDate) throws Exception {
    var expected = new HashMap<String, String>();
    energyByDay.forEach(
        (day, energyWh) -> {
          if (!day.date().isAfter(LocalDate.parse(lastDate))) {
            boolean isFinal = !day.date().isAfter(LocalDate.parse(lastFinalDate));
            expected.put(
                "m" + day.meter() + "/" + day.date(),
                "{\"meter_id\":\"m%d\",\"date\":\"%s\",\"energy_wh\":%d,\"is_final\":%b}"
                    .formatted(day.meter(), day.date(), energyWh, isFinal));
          }
        });
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the rows up to " + lastDate + " differ from the batch computation",
        () -> readRows().equals(expected));
  }

  private Map<String, String> readRows() throws IOException {
    var rows = new HashMap<String, String>();
    for (var record : topics.readRecords("daily-energy", METER_COUNT)) {
      String previous = rows.put(record.key(), new String(record.value(), UTF_8));
      assertThat(String.valueOf(previous)).doesNotContain("\"is_final\":true");
    }
    return rows;
  }
}
