package io.weir.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/outages} through a blackout, a kill, a long stop and a rescaling. */
@Tag("process")
final class OutageExampleTest {
  private static final int PARTITION_COUNT = 3;
  private static final int METER_COUNT = 300;
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  private final Map<Integer, Long> lastTimeByMeter = new ConcurrentHashMap<>();

  /** The meters of the lower partitions are silent. */
  private volatile int firstActivePartition;

  @Test
  void reportsEachSilentMeterOnceAndNoOther(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster(2, 1);
      var topics = new TestTopics(cluster.bootstrapServers);
      topics.createTopics(PARTITION_COUNT, "readings", "outages");
      try (var producer = topics.createProducer();
          var executor = Executors.newSingleThreadScheduledExecutor()) {
        var _ =
            executor.scheduleWithFixedDelay(
                () -> sendReadings(producer), 0, 100, TimeUnit.MILLISECONDS);
        cluster
            .runWeir(
                "job submit %s --name outages --param bootstrap-servers=%s --param timeout-seconds=%d --param weir.max-reconnect-ms=2000"
                    .formatted(
                        TestCluster.ROOT.resolve("examples/outages/target/outages.jar"),
                        cluster.bootstrapServers,
                        TIMEOUT.toSeconds()))
            .requireSuccess();
        cluster.waitForCommit("outages");

        firstActivePartition = 1;
        cluster.restartBusiestWorker();
        assertOutages(topics);

        // Every timer becomes overdue, and the readings that move it are in the backlog.
        cluster.runWeir("job stop outages").requireSuccess();
        Thread.sleep(TIMEOUT.plusSeconds(1));
        cluster.runWeir("job resume outages").requireSuccess();
        cluster.runWeir("job rescale outages --parallelism 3").requireSuccess();
        cluster.waitForCommit("outages");

        firstActivePartition = PARTITION_COUNT;
        assertOutages(topics);
      }
    }
  }

  private void sendReadings(KafkaProducer<String, byte[]> producer) {
    long time = System.currentTimeMillis();
    for (int meter = 0; meter < METER_COUNT; meter++) {
      if (meter % PARTITION_COUNT >= firstActivePartition) {
        byte[] value = "{\"meter_id\":\"m%d\",\"time\":%d}".formatted(meter, time).getBytes(UTF_8);
        var _ =
            producer.send(
                new ProducerRecord<>("readings", meter % PARTITION_COUNT, "m" + meter, value));
        lastTimeByMeter.put(meter, time);
      }
    }
  }

  /** Requires one outage for each silent meter, with the time of its last reading. */
  private void assertOutages(TestTopics topics) throws IOException {
    List<String> actual =
        topics.readRecords("outages", METER_COUNT / PARTITION_COUNT * firstActivePartition).stream()
            .map(record -> new String(record.value(), UTF_8))
            .toList();
    assertThat(actual)
        .containsExactlyInAnyOrderElementsOf(
            lastTimeByMeter.entrySet().stream()
                .filter(last -> last.getKey() % PARTITION_COUNT < firstActivePartition)
                .map(
                    last ->
                        "{\"meter_id\":\"m%d\",\"last_reading_time\":%d}"
                            .formatted(last.getKey(), last.getValue()))
                .toList());
  }
}
