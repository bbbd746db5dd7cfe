package gridcheck.floor;

import static java.nio.charset.StandardCharsets.UTF_8;

import gridcheck.job.FeederEvent;
import gridcheck.job.Reading;
import gridcheck.job.RecordKey;
import gridcheck.job.Topic;
import gridcheck.json.MalformedValueException;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.TopicReader;
import gridcheck.load.WallClock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Reads the measured load, holds each alert until the feeder events have passed its log time, and
 * writes the alerts in transactions. It classifies a reading on arrival with the feeder's latest
 * event, so it has the join's delay but not its exact result.
 */
public final class AlertRelay {
  private static final int READER_THREAD_COUNT = 2;

  /** Where the measured load's readings have their feeder id. */
  private static final int FEEDER_OFFSET = "{\"meter\":\"M00000000\",\"feeder\":\"".length();

  private static final int FEEDER_LENGTH = "F00000".length();

  private record HeldAlert(long logTime, ProducerRecord<byte[], byte[]> record) {}

  private final Cluster cluster;
  private final Map<String, FeederEvent> events = new ConcurrentHashMap<>();
  private final long[] feederLogTimes;
  private final PriorityQueue<HeldAlert> held =
      new PriorityQueue<>(Comparator.comparingLong(HeldAlert::logTime));

  /** By output partition: a transaction waits for one replicated write per broker that it adds. */
  private final List<BlockingQueue<ProducerRecord<byte[], byte[]>>> released = new ArrayList<>();

  public AlertRelay(Cluster cluster) {
    this.cluster = cluster;
    feederLogTimes = new long[cluster.getPartitionCount(Topic.FEEDER_EVENTS)];
    for (int count = cluster.getPartitionCount(Topic.ALERTS); count > 0; count--) {
      released.add(new LinkedBlockingQueue<>());
    }
  }

  /** Returns the number of alerts written. */
  public long relayAlertsUntil(long exitMs) throws InterruptedException, ExecutionException {
    try (var executor = Executors.newCachedThreadPool();
        var _ = TopicReader.followTopic(cluster, Topic.FEEDER_EVENTS, 1, this::applyEvents);
        var _ =
            TopicReader.followTopic(
                cluster,
                Topic.READINGS,
                READER_THREAD_COUNT,
                (_, records) -> records.forEach(this::checkReading))) {
      long alertCount = 0;
      for (var count :
          released.stream()
              .map(queue -> executor.submit(() -> writeAlertsUntil(queue, exitMs)))
              .toList()) {
        alertCount += count.get();
      }
      return alertCount;
    }
  }

  private long writeAlertsUntil(BlockingQueue<ProducerRecord<byte[], byte[]>> queue, long exitMs)
      throws InterruptedException {
    long alertCount = 0;
    try (var writer = new TransactionWriter(cluster)) {
      while (WallClock.getEpochMs() < exitMs) {
        var first = queue.poll(100, TimeUnit.MILLISECONDS);
        if (first != null) {
          var alerts = new ArrayList<>(List.of(first));
          queue.drainTo(alerts);
          writer.commitRecords(alerts);
          alertCount += alerts.size();
        }
      }
    }
    return alertCount;
  }

  private synchronized void applyEvents(
      int partition, List<ConsumerRecord<byte[], byte[]>> records) {
    for (var record : records) {
      feederLogTimes[partition] = Math.max(feederLogTimes[partition], record.timestamp());
      if (record.value() != null) {
        try {
          FeederEvent event = FeederEvent.parseValue(record.value());
          events.put(event.feeder(), event);
        } catch (MalformedValueException exception) {
          throw new IllegalStateException("the measured load has no malformed event", exception);
        }
      }
    }
    releaseAlerts();
  }

  private void checkReading(ConsumerRecord<byte[], byte[]> record) {
    byte[] value = record.value();
    if (value == null || value[value.length - 1] != '}') {
      return;
    }
    FeederEvent event = events.get(new String(value, FEEDER_OFFSET, FEEDER_LENGTH, UTF_8));
    String kind = event == null ? null : event.getAlertKind(parseLastInteger(value));
    if (kind == null) {
      return;
    }
    try {
      Reading reading = Reading.parseValue(value);
      // Any other ts of the measured load is late or in the future.
      if (reading.ts() == record.timestamp()) {
        holdAlert(new HeldAlert(record.timestamp(), createAlert(record, reading, kind)));
      }
    } catch (MalformedValueException exception) {
      throw new IllegalStateException("the measured load only truncates readings", exception);
    }
  }

  private ProducerRecord<byte[], byte[]> createAlert(
      ConsumerRecord<byte[], byte[]> record, Reading reading, String kind) {
    String json =
        "{\"meter\":\""
            + reading.meter()
            + "\",\"feeder\":\""
            + reading.feeder()
            + "\",\"ts\":"
            + reading.ts()
            + ",\"kind\":\""
            + kind
            + "\",\"voltage_mv\":"
            + reading.voltageMv()
            + ",\"partition\":"
            + record.partition()
            + ",\"offset\":"
            + record.offset()
            + "}";
    return new ProducerRecord<>(
        cluster.getTopicName(Topic.ALERTS), record.key(), json.getBytes(UTF_8));
  }

  private synchronized void holdAlert(HeldAlert alert) {
    held.add(alert);
    releaseAlerts();
  }

  private void releaseAlerts() {
    long feederLogTime = Arrays.stream(feederLogTimes).min().orElseThrow();
    while (!held.isEmpty() && held.peek().logTime() < feederLogTime) {
      var record = held.remove().record();
      released.get(new RecordKey(record.key()).getPartition(released.size())).add(record);
    }
  }

  private static long parseLastInteger(byte[] value) {
    long result = 0;
    long factor = 1;
    for (int index = value.length - 2; value[index] != ':'; index--, factor *= 10) {
      result += (value[index] - '0') * factor;
    }
    return result;
  }
}
