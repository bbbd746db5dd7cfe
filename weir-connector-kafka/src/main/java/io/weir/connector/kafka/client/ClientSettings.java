package io.weir.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import io.weir.api.Parameters;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ServerIdProvider;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.compress.Compression;
import org.jspecify.annotations.Nullable;

/** The parsed settings of a Kafka cluster, and what their clients have learned about it. */
public final class ClientSettings {
  private static final String SERVERS = "bootstrap-servers";
  private static final String PREFIX = "kafka.";
  private static final String TRANSPORT_PREFIX = "transport.kafka.";
  private static final String COMPRESSION = "compression.type";
  private static final String TRANSACTION_TIMEOUT = "transaction.timeout.ms";

  /** The others would have no effect, or would break a guarantee. */
  private static final List<String> SUPPORTED_SETTINGS =
      List.of(
          "security.*",
          "ssl.*",
          "sasl.*",
          "config.providers*",
          AdminClientConfig.CLIENT_ID_CONFIG,
          AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG,
          AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG,
          AdminClientConfig.SEND_BUFFER_CONFIG,
          AdminClientConfig.RECEIVE_BUFFER_CONFIG,
          ClusterIdentity.SETTING,
          COMPRESSION,
          TRANSACTION_TIMEOUT);

  /** The timeouts bound the delay after a broker stops responding with its connections open. */
  private static final Map<String, String> DEFAULTS =
      Map.of(
          AdminClientConfig.CLIENT_ID_CONFIG, "weir",
          AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, "10000",
          AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, "5000",
          AdminClientConfig.SEND_BUFFER_CONFIG, "-1",
          AdminClientConfig.RECEIVE_BUFFER_CONFIG, "-1");

  private record PoolKey(
      String jobId, int attempt, String operatorId, Map<String, String> properties) {}

  private final Map<String, String> properties;
  private final BrokerAddresses addresses;
  private final ClusterIdentity clusterIdentity;
  private final @Nullable PoolKey poolKey;
  private final PluginLoader pluginLoader;
  private final String compressionName;
  private final int transactionTimeoutMillis;

  /** Reads the settings under {@code prefixes}, of which later ones take precedence. */
  private ClientSettings(Map<String, String> values, String serversName, String... prefixes) {
    var parameters = new Parameters(values);
    String servers = parameters.getString(serversName);
    addresses = new BrokerAddresses(serversName, servers);
    properties = new HashMap<>(DEFAULTS);
    properties.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, servers);
    for (String prefix : prefixes) {
      for (String name : values.keySet()) {
        if (name.startsWith(prefix) && !name.equals(serversName)) {
          properties.put(parseSettingName(name, prefix), parameters.getString(name));
        }
      }
    }
    compressionName =
        parameters.getChoice(PREFIX + COMPRESSION, "auto", "none", "gzip", "snappy", "lz4", "zstd");
    transactionTimeoutMillis = parameters.getInt(PREFIX + TRANSACTION_TIMEOUT, 60_000, 1);
    clusterIdentity =
        new ClusterIdentity(
            properties.getOrDefault(
                ClusterIdentity.SETTING, values.get(ServerIdProvider.PARAMETER_PREFIX + servers)));
    poolKey = null;
    pluginLoader = PluginLoader.ofCurrentThread();
  }

  private ClientSettings(
      ClientSettings original, Map<String, String> properties, @Nullable PoolKey poolKey) {
    this.properties = properties;
    addresses = original.addresses;
    clusterIdentity = original.clusterIdentity;
    pluginLoader = original.pluginLoader;
    compressionName = original.compressionName;
    transactionTimeoutMillis = original.transactionTimeoutMillis;
    this.poolKey = poolKey;
  }

  /**
   * Reads {@code bootstrap-servers}, and Kafka's client settings with the prefix {@code kafka.}.
   */
  public static ClientSettings fromParameters(Map<String, String> parameters) {
    return new ClientSettings(parameters, SERVERS, PREFIX);
  }

  /** Returns the transport's settings. A separate cluster never receives the job's credentials. */
  public static ClientSettings fromTransportParameters(Map<String, String> parameters) {
    return parameters.containsKey(TRANSPORT_PREFIX + SERVERS)
        ? new ClientSettings(parameters, TRANSPORT_PREFIX + SERVERS, TRANSPORT_PREFIX)
        : new ClientSettings(parameters, SERVERS, PREFIX, TRANSPORT_PREFIX);
  }

  /**
   * Returns settings whose clients share connections with the other tasks of the operator in this
   * process. A new attempt has its own, so it reads the credentials again. A declared region has
   * its own client id, and so its own quota.
   */
  public ClientSettings withSharedConnections(ConnectorContext context) {
    Map<String, String> qualified = qualifyClientId(context.declaredRegion());
    return new ClientSettings(
        this,
        qualified,
        new PoolKey(context.jobId(), context.attempt(), context.operatorId(), qualified));
  }

  /** Returns settings whose clients have a quota of their own on the brokers. */
  public ClientSettings withClientIdSuffix(String suffix) {
    return new ClientSettings(this, qualifyClientId(suffix), null);
  }

  /** Implements {@link ServerIdProvider#adoptServerIds}. */
  public void adoptServerIds(Map<String, String> jobParameters) {
    String servers = properties.get(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG);
    clusterIdentity.adoptStoredId(jobParameters.get(ServerIdProvider.PARAMETER_PREFIX + servers));
  }

  /** Returns the cluster's id by its bootstrap servers. */
  public Map<String, String> fetchServerIds() throws IOException {
    String id = clusterIdentity.findId();
    if (id == null) {
      try (var client = new BrokerClient(this)) {
        id = client.fetchClusterId();
      }
    }
    return Map.of(requireNonNull(properties.get(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG)), id);
  }

  /** Resolves config providers, which may read files. */
  AdminClientConfig createConfig() {
    return pluginLoader.callLibrary(() -> new AdminClientConfig(properties));
  }

  PluginLoader getPluginLoader() {
    return pluginLoader;
  }

  /** Returns null if each client has its own connections. */
  @Nullable Object getPoolKey() {
    return poolKey;
  }

  ClusterIdentity getClusterIdentity() {
    return clusterIdentity;
  }

  public BrokerAddresses getAddresses() {
    return addresses;
  }

  public Compression getCompression() {
    return Compressions.getCompression(compressionName);
  }

  public int getTransactionTimeoutMillis() {
    return transactionTimeoutMillis;
  }

  private Map<String, String> qualifyClientId(String suffix) {
    var qualified = new HashMap<>(properties);
    if (!suffix.isEmpty()) {
      qualified.merge(AdminClientConfig.CLIENT_ID_CONFIG, "." + suffix, String::concat);
    }
    return qualified;
  }

  private static String parseSettingName(String parameterName, String prefix) {
    String setting = parameterName.substring(prefix.length());
    if (SUPPORTED_SETTINGS.stream()
        .noneMatch(pattern -> setting.matches(pattern.replace(".", "\\.").replace("*", ".*")))) {
      throw new IllegalArgumentException(
          "parameter "
              + parameterName
              + " is not supported; the Kafka client settings are "
              + String.join(", ", SUPPORTED_SETTINGS));
    }
    return setting;
  }
}
