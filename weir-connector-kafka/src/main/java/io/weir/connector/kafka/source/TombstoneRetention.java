package io.weir.connector.kafka.source;

import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.Route;
import io.weir.connector.kafka.client.TopicDefinition;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.TopicConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Caches a topic's {@code delete.retention.ms} for all partitions of one fetch thread. */
public final class TombstoneRetention {
  private static final Logger LOGGER = LoggerFactory.getLogger(TombstoneRetention.class);
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  final String topic;
  final TombstoneRefusals refusals;
  private long retentionMillis = Long.MAX_VALUE;
  private long refreshNanos = System.nanoTime();

  TombstoneRetention(String topic, String group) {
    this.topic = topic;
    refusals = new TombstoneRefusals(topic, group);
  }

  /** Fails without the permission {@code DescribeConfigs}. */
  public static long fetchSetting(BrokerClient client, String topic) throws IOException {
    return parseMillis(TopicDefinition.fetchConfiguration(client, topic))
        .orElseThrow(
            () ->
                new IOException(
                    "cannot read delete.retention.ms of topic=%s, which a source with a key decoder needs to detect expired tombstones: grant the permission DescribeConfigs on the topic"
                        .formatted(topic)));
  }

  long fetchMillis(BrokerClient client) throws IOException {
    if (System.nanoTime() - refreshNanos >= 0) {
      retentionMillis = fetchSetting(client, topic);
      refreshNanos = System.nanoTime() + REFRESH_INTERVAL_NANOS;
    }
    return retentionMillis;
  }

  /** Returns the last known setting, or {@link Long#MAX_VALUE} if there is none. */
  long getCachedMillis() {
    return retentionMillis;
  }

  /**
   * Does not block. A failed request leaves {@link #getCachedMillis} unchanged. Without the
   * permission {@code DescribeConfigs} it becomes 0, since any tombstone may have expired.
   */
  void startRefreshIfDue(BrokerClient client, Node broker) {
    if (System.nanoTime() - refreshNanos < 0) {
      return;
    }
    refreshNanos = System.nanoTime() + REFRESH_INTERVAL_NANOS;
    client.startFallibleRequest(
        broker,
        Route.DATA,
        TopicDefinition.createConfigurationRequest(topic),
        outcome -> {
          try {
            retentionMillis =
                parseMillis(TopicDefinition.parseConfiguration(outcome.getResponse(), topic))
                    .orElse(0L);
          } catch (IOException | RuntimeException exception) {
            LOGGER.debug("cannot read delete.retention.ms of topic={}", topic, exception);
          }
        });
  }

  private static Optional<Long> parseMillis(Map<String, String> configuration) {
    return Optional.ofNullable(configuration.get(TopicConfig.DELETE_RETENTION_MS_CONFIG))
        .map(Long::valueOf);
  }
}
