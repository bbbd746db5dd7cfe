package io.weir.connector.kafka;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.config.TopicConfig;

/** Caches a topic's {@code delete.retention.ms} for all partitions of one fetch thread. */
final class TombstoneRetention {
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Kafka's default, for a reader without the permission {@code DescribeConfigs}. */
  private static final String DEFAULT_RETENTION_MILLIS = "86400000";

  final String topic;
  final TombstoneRefusals refusals;
  private long retentionMillis;
  private long refreshNanos = System.nanoTime();

  TombstoneRetention(String topic, String group) {
    this.topic = topic;
    refusals = new TombstoneRefusals(topic, group);
  }

  long fetchMillis(BrokerClient client) throws IOException {
    if (System.nanoTime() - refreshNanos >= 0) {
      retentionMillis =
          Long.parseLong(
              TopicDefinition.fetchConfiguration(client, topic)
                  .getOrDefault(TopicConfig.DELETE_RETENTION_MS_CONFIG, DEFAULT_RETENTION_MILLIS));
      refreshNanos = System.nanoTime() + REFRESH_INTERVAL_NANOS;
    }
    return retentionMillis;
  }
}
