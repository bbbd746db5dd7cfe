package gridcheck.kafka;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;

/** A KRaft Kafka broker in this process. Restarting in the same directory keeps the data. */
public final class Broker implements AutoCloseable {
  private static final Uuid CLUSTER_ID = new Uuid(1, 1);

  private static final int REPLICA_COUNT = 3;

  private final KafkaRaftServer server;

  public Broker(Path directory, String host, int port, int controllerPort) throws IOException {
    this(directory, createListenerSettings(host, port, controllerPort));
  }

  /** Starts a tuned node whose {@code settings} name its listeners and override the defaults. */
  public Broker(Path directory, Map<String, String> settings) throws IOException {
    this(directory, settings, true);
  }

  /** Unless {@code tuned}, what {@code settings} omit has Kafka's default for a single node. */
  public Broker(Path directory, Map<String, String> settings, boolean tuned) throws IOException {
    Path dataDirectory = Files.createDirectories(directory.resolve("data")).toAbsolutePath();
    Properties properties = new Properties();
    properties.setProperty("process.roles", "broker,controller");
    properties.setProperty("node.id", "1");
    properties.setProperty("controller.listener.names", "CONTROLLER");
    properties.setProperty(
        "listener.security.protocol.map", "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT");
    properties.putAll(createReplicationSettings(1));
    if (tuned) {
      try (var tuning = Broker.class.getResourceAsStream("/broker-tuning.properties")) {
        properties.load(tuning);
      }
    }
    properties.setProperty("log.dirs", dataDirectory.toString());
    properties.putAll(settings);
    Path configFile = directory.resolve("server.properties");
    try (Writer writer = Files.newBufferedWriter(configFile)) {
      properties.store(writer, "Effective configuration, rewritten at every start");
    }
    if (!Files.exists(dataDirectory.resolve("meta.properties"))) {
      formatStorage(configFile);
    }
    server = new KafkaRaftServer(KafkaConfig.fromProps(properties, false), Time.SYSTEM);
    server.startup();
  }

  /** Returns the settings of a single node whose controller listens on loopback. */
  public static Map<String, String> createListenerSettings(
      String host, int port, int controllerPort) {
    return Map.of(
        "listeners",
        "PLAINTEXT://" + host + ":" + port + ",CONTROLLER://127.0.0.1:" + controllerPort,
        "advertised.listeners",
        "PLAINTEXT://" + host + ":" + port,
        "controller.quorum.voters",
        "1@127.0.0.1:" + controllerPort);
  }

  /**
   * Returns the settings of the member at {@code index} of {@code addresses}, each HOST:PORT. The
   * first three members are also controllers, on their next port. With three or more members,
   * topics have three replicas, of which two acknowledge a write.
   */
  public static Map<String, String> createMemberSettings(List<String> addresses, int index) {
    int replicaCount = Math.min(REPLICA_COUNT, addresses.size());
    String listener = "PLAINTEXT://" + addresses.get(index);
    boolean controller = index < replicaCount;
    var settings = new HashMap<>(createReplicationSettings(replicaCount));
    settings.put("node.id", String.valueOf(index + 1));
    settings.put("process.roles", controller ? "broker,controller" : "broker");
    settings.put("advertised.listeners", listener);
    settings.put(
        "listeners",
        controller
            ? listener + ",CONTROLLER://" + getControllerAddress(addresses.get(index))
            : listener);
    settings.put(
        "controller.quorum.voters",
        IntStream.range(0, replicaCount)
            .mapToObj(voter -> (voter + 1) + "@" + getControllerAddress(addresses.get(voter)))
            .collect(Collectors.joining(",")));
    return settings;
  }

  public void waitForShutdown() {
    server.awaitShutdown();
  }

  @Override
  public void close() {
    server.shutdown();
    server.awaitShutdown();
  }

  private static String getControllerAddress(String address) {
    return Utils.getHost(address) + ":" + (Utils.getPort(address) + 1);
  }

  /** Log flushing stays at Kafka's default: no fsync per write. */
  private static Map<String, String> createReplicationSettings(int replicaCount) {
    String replicas = String.valueOf(replicaCount);
    String majority = String.valueOf(replicaCount / 2 + 1);
    return Map.of(
        "default.replication.factor", replicas,
        "min.insync.replicas", majority,
        "offsets.topic.replication.factor", replicas,
        "transaction.state.log.replication.factor", replicas,
        "transaction.state.log.min.isr", majority,
        "share.coordinator.state.topic.replication.factor", replicas,
        "share.coordinator.state.topic.min.isr", majority);
  }

  private static void formatStorage(Path configFile) throws IOException {
    String[] arguments = {
      "format", "--config", configFile.toString(), "--cluster-id=" + CLUSTER_ID
    };
    int exitCode = StorageTool.execute(arguments, new PrintStream(OutputStream.nullOutputStream()));
    if (exitCode != 0) {
      throw new IOException(
          "storage format with config=" + configFile + " returned exitCode=" + exitCode);
    }
  }
}
