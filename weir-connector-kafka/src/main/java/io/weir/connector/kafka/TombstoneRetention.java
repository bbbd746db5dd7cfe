package io.weir.connector.kafka;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.TopicConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Caches a topic's {@code delete.retention.ms} for all partitions of one fetch thread. */
final class TombstoneRetention {
  private static final Logger LOGGER = LoggerFactory.getLogger(TombstoneRetention.class);
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Kafka's default, for a reader without the permission {@code DescribeConfigs}. */
  private static final String DEFAULT_RETENTION_MILLIS = "86400000";

  final String topic;
  final TombstoneRefusals refusals;
  private long retentionMillis = Long.MAX_VALUE;
  private long refreshNanos = System.nanoTime();

  TombstoneRetention(String topic, String group) {
    this.topic = topic;
    refusals = new TombstoneRefusals(topic, group);
  }

  long fetchMillis(BrokerClient client) throws IOException {
    if (System.nanoTime() - refreshNanos >= 0) {
      retentionMillis = parseMillis(TopicDefinition.fetchConfiguration(client, topic));
      refreshNanos = System.nanoTime() + REFRESH_INTERVAL_NANOS;
    }
    return retentionMillis;
  }

  /** Returns the last known setting, or {@link Long#MAX_VALUE} if there is none. */
  long getCachedMillis() {
    return retentionMillis;
  }

  /** Does not block. A failed request leaves {@link #getCachedMillis} unchanged. */
  void startRefreshIfDue(BrokerClient client, Node broker) {
    if (System.nanoTime() - refreshNanos < 0) {
      return;
    }
    refreshNanos = System.nanoTime() + REFRESH_INTERVAL_NANOS;
    client.startFallibleRequest(
        broker,
        TopicDefinition.createConfigurationRequest(topic),
        outcome -> {
          try {
            retentionMillis =
                parseMillis(TopicDefinition.parseConfiguration(outcome.getResponse(), topic));
          } catch (IOException | RuntimeException exception) {
            LOGGER.debug("cannot read delete.retention.ms of topic={}", topic, exception);
          }
        });
  }

  private static long parseMillis(Map<String, String> configuration) {
    return Long.parseLong(
        configuration.getOrDefault(
            TopicConfig.DELETE_RETENTION_MS_CONFIG, DEFAULT_RETENTION_MILLIS));
  }
}
