package io.weir.connector.kafka.client;

import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Configures the client library's network layer, with its TLS and SASL. */
final class NetworkClients {
  private static final int MAX_IN_FLIGHT_REQUESTS = 5;
  private static final long RECONNECT_BACKOFF_MILLIS = 20;

  /** {@link ConnectionSet} applies the timeouts. */
  private static final int NO_TIMEOUT_MILLIS = Integer.MAX_VALUE;

  /**
   * Exceeds the largest batch that a broker accepts, whose requests have at most 100 MiB by
   * default. The first bytes of a TLS alert or of text read as a larger size, which would be
   * allocated.
   */
  private static final int MAX_RESPONSE_BYTES = 128 * 1024 * 1024;

  private NetworkClients() {}

  static Selector createSelector(
      AdminClientConfig config, Metrics metrics, MemoryPool responseBuffers) {
    checkJaasConfig(config);
    var logContext = new LogContext();
    return new Selector(
        MAX_RESPONSE_BYTES,
        Selector.NO_IDLE_TIMEOUT_MS,
        metrics,
        Time.SYSTEM,
        "weir",
        Map.of(),
        false,
        false,
        ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext),
        responseBuffers,
        logContext);
  }

  static NetworkClient createClient(
      AdminClientConfig config, Selector selector, HostResolver resolver) {
    return new NetworkClient(
        new ManualMetadataUpdater(),
        null,
        selector,
        config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
        MAX_IN_FLIGHT_REQUESTS,
        RECONNECT_BACKOFF_MILLIS,
        RECONNECT_BACKOFF_MILLIS,
        config.getInt(AdminClientConfig.SEND_BUFFER_CONFIG),
        config.getInt(AdminClientConfig.RECEIVE_BUFFER_CONFIG),
        NO_TIMEOUT_MILLIS,
        NO_TIMEOUT_MILLIS,
        NO_TIMEOUT_MILLIS,
        Time.SYSTEM,
        true,
        new ApiVersions(),
        null,
        new LogContext(),
        resolver,
        null,
        Long.MAX_VALUE,
        MetadataRecoveryStrategy.NONE,
        BootstrapConfiguration.DISABLED,
        false);
  }

  /** Drops the parser's exception, whose message can quote a part of the password. */
  private static void checkJaasConfig(AdminClientConfig config) {
    try {
      if (config.getPassword(SaslConfigs.SASL_JAAS_CONFIG) != null) {
        JaasContext.loadClientContext(config.values());
      }
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException(
          SaslConfigs.SASL_JAAS_CONFIG
              + " is not of the form 'LOGIN_MODULE required NAME=\"VALUE\"...;',"
              + " or names a login module that Kafka disallows");
    }
  }
}
