package io.weir.connector.kafka;

import io.weir.connector.kafka.client.ClientSettings;
import java.util.Map;

/** How to reach a Kafka cluster. */
public final class KafkaSettings {
  private final ClientSettings clientSettings;

  private KafkaSettings(ClientSettings clientSettings) {
    this.clientSettings = clientSettings;
  }

  /**
   * Reads {@code bootstrap-servers}, and Kafka's client settings with the prefix {@code kafka.}.
   */
  public static KafkaSettings fromParameters(Map<String, String> parameters) {
    return new KafkaSettings(ClientSettings.fromParameters(parameters));
  }

  ClientSettings getClientSettings() {
    return clientSettings;
  }
}
