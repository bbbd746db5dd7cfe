package gridcheck.delay;

import gridcheck.load.SendListener;
import gridcheck.load.WallClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Records a writer's events on the path of a sample of the alerts, for {@code
 * benchmarks/deployment/alert-path}. Each row ends with its epoch millisecond.
 */
public final class AlertSampler implements SendListener {
  /** Equal to the period of Weir's {@code LogTimeTrace}. */
  private static final long SAMPLE_PERIOD_MS = 53;

  private static final IntegerField TS = new IntegerField("ts");
  private static final IntegerField PARTITION = new IntegerField("partition");

  private final SendListener delegate;
  private final String feederTopic;
  private final Queue<String> rows = new ConcurrentLinkedQueue<>();

  public AlertSampler(SendListener delegate, String feederTopic) {
    this.delegate = delegate;
    this.feederTopic = feederTopic;
  }

  @Override
  public void onLogTimeAdvance(long previous, long current, long sendTimeMs) {
    delegate.onLogTimeAdvance(previous, current, sendTimeMs);
  }

  @Override
  public void onSend(long sendTimeMs) {
    delegate.onSend(sendTimeMs);
  }

  @Override
  public void onAcknowledgment(TopicPartition partition, long sendTimeMs) {
    delegate.onAcknowledgment(partition, sendTimeMs);
    if (partition.topic().equals(feederTopic)) {
      addRow("heartbeat", partition.partition(), sendTimeMs);
    } else if (sendTimeMs % SAMPLE_PERIOD_MS == 0) {
      addRow("reading", partition.partition(), sendTimeMs);
    }
  }

  /** Takes records of {@code alerts} that have just arrived. */
  public void recordAlerts(List<ConsumerRecord<byte[], byte[]>> records) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      long ts = TS.extractValue(record.value());
      if (ts % SAMPLE_PERIOD_MS == 0) {
        addRow(
            "alert",
            PARTITION.extractValue(record.value()),
            ts,
            record.partition(),
            record.offset());
      }
    }
  }

  public void writeRows(Path file) throws IOException {
    Files.write(file, rows);
  }

  private void addRow(String kind, long... values) {
    rows.add(
        LongStream.of(values)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(",", kind + ",", "," + WallClock.getEpochMs())));
  }
}
