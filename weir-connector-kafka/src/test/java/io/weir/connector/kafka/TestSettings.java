package io.weir.connector.kafka;

import io.weir.connector.kafka.client.ClientSettings;

/** Lets the tests of the connector's packages use the settings of a source or a sink. */
public final class TestSettings {
  private TestSettings() {}

  public static ClientSettings unwrapSettings(KafkaSettings settings) {
    return settings.getClientSettings();
  }
}
