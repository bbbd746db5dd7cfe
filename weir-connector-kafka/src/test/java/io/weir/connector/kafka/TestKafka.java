package io.weir.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import gridcheck.kafka.Broker;
import gridcheck.kafka.Polling;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;

/** Real brokers in this process, on loopback. Broker 1 is also the controller. */
public final class TestKafka implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  public final Admin admin;
  private final Path directory = Files.createTempDirectory("weir-kafka-");
  private final int basePort = TestPorts.reservePorts();
  private final int brokerCount;
  private final IntFunction<Map<String, String>> settingsFunction;
  private final Map<Integer, Broker> brokers = new HashMap<>();

  TestKafka() throws IOException {
    this(1, _ -> Map.of());
  }

  /** {@code settingsFunction} maps a broker's port to further broker settings. */
  public TestKafka(int brokerCount, IntFunction<Map<String, String>> settingsFunction)
      throws IOException {
    this.brokerCount = brokerCount;
    this.settingsFunction = settingsFunction;
    for (int id = 1; id <= brokerCount; id++) {
      startBroker(id);
    }
    admin = Admin.create(createClientConfig(Map.of()));
    waitUntil(
        "all brokers", () -> getResult(admin.describeCluster().nodes()).size() == brokerCount);
  }

  public static void waitUntil(String description, BooleanSupplier condition) {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).as("timeout for " + description).isTrue();
  }

  public static <T> T getResult(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }

  public int getPort(int brokerId) {
    return basePort + brokerId;
  }

  public Map<String, String> getParameters() {
    return Map.of(
        "bootstrap-servers",
        IntStream.rangeClosed(1, brokerCount)
            .mapToObj(id -> "127.0.0.1:" + getPort(id))
            .collect(Collectors.joining(",")));
  }

  /** Returns the settings of this cluster, with further job parameters. */
  public KafkaSettings createSettings(Map<String, String> moreParameters) {
    var parameters = new HashMap<>(getParameters());
    parameters.putAll(moreParameters);
    return KafkaSettings.fromParameters(parameters);
  }

  public BrokerClient createClient() {
    return new BrokerClient(ClientSettings.fromParameters(getParameters()));
  }

  public void startBroker(int id) throws IOException {
    String listener = "PLAINTEXT://127.0.0.1:" + getPort(id);
    var settings = new HashMap<String, String>();
    settings.put("node.id", Integer.toString(id));
    settings.put("process.roles", id == 1 ? "broker,controller" : "broker");
    settings.put("controller.quorum.voters", "1@127.0.0.1:" + basePort);
    settings.put(
        "listeners", id == 1 ? listener + ",CONTROLLER://127.0.0.1:" + basePort : listener);
    settings.put("broker.heartbeat.interval.ms", "100");
    // A restarted broker waits this long for its earlier registration to expire.
    settings.put("broker.session.timeout.ms", brokerCount == 1 ? "9000" : "3000");
    settings.put("log.cleaner.dedupe.buffer.size", "4194304");
    settings.put("log.index.size.max.bytes", "1048576");
    for (String name : List.of("default", "offsets.topic", "transaction.state.log")) {
      settings.put(name + ".replication.factor", Integer.toString(brokerCount));
    }
    settings.putAll(settingsFunction.apply(getPort(id)));
    brokers.put(id, new Broker(directory.resolve("broker-" + id), settings));
  }

  public void stopBroker(int id) {
    brokers.remove(id).close();
  }

  public String createTopic(int partitionCount) {
    return createTopic(partitionCount, Map.of());
  }

  public String createTopic(int partitionCount, Map<String, String> configuration) {
    var topic =
        new NewTopic("topic-" + UUID.randomUUID(), partitionCount, (short) brokerCount)
            .configs(configuration);
    getResult(admin.createTopics(List.of(topic)).all());
    waitForPartitions(topic.name(), partitionCount);
    return topic.name();
  }

  public void deleteTopic(String topic) {
    getResult(admin.deleteTopics(List.of(topic)).all());
    waitUntil("the deletion", () -> !getResult(admin.listTopics().names()).contains(topic));
  }

  /** Returns the first log segment of partition 0 on broker 1. */
  public Path findSegment(String topic) throws IOException {
    try (var files = Files.walk(directory.resolve("broker-1"), 2)) {
      Path partition = files.filter(file -> file.endsWith(topic + "-0")).findAny().orElseThrow();
      return partition.resolve("0".repeat(20) + ".log");
    }
  }

  public void waitForPartitions(String topic, int partitionCount) {
    var request = new HashMap<TopicPartition, OffsetSpec>();
    listPartitions(topic, partitionCount).forEach(each -> request.put(each, OffsetSpec.latest()));
    waitUntil(
        "the partitions of " + topic,
        () ->
            admin
                .listOffsets(request)
                .all()
                .toCompletionStage()
                .handle((_, failure) -> failure == null)
                .toCompletableFuture()
                .join());
  }

  /** Removes the records of a partition that are below {@code offset}, or all if it is -1. */
  public void deleteRecords(String topic, int partition, long offset) {
    getResult(
        admin
            .deleteRecords(
                Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(offset)))
            .all());
  }

  /** Returns the state of each transactional id of the sinks of {@code topic}, in name order. */
  public List<TransactionDescription> describeTransactions(String topic) {
    var descriptions = admin.describeTransactions(listTransactionalIds(topic)).all();
    return List.copyOf(new TreeMap<>(getResult(descriptions)).values());
  }

  public List<String> listTransactionalIds(String topic) {
    return getResult(admin.listTransactions().all()).stream()
        .map(TransactionListing::transactionalId)
        .filter(id -> id.contains(topic))
        .sorted()
        .toList();
  }

  public KafkaProducer<String, String> createProducer(Map<String, ?> settings) {
    var producer =
        new KafkaProducer<>(
            createClientConfig(settings), new StringSerializer(), new StringSerializer());
    if (settings.containsKey("transactional.id")) {
      producer.initTransactions();
    }
    return producer;
  }

  /** Reads through the high watermarks with Kafka's own {@code read_committed} consumer. */
  public List<ConsumerRecord<String, String>> readCommitted(String topic) {
    return readCommitted(topic, IsolationLevel.READ_UNCOMMITTED);
  }

  /** Reads through the end offsets that {@code endIsolation} gives. */
  List<ConsumerRecord<String, String>> readCommitted(String topic, IsolationLevel endIsolation) {
    var records = new ArrayList<ConsumerRecord<String, String>>();
    var config = Map.of("isolation.level", "read_committed", "fetch.max.wait.ms", 10);
    try (var consumer =
        new KafkaConsumer<>(
            createClientConfig(config), new StringDeserializer(), new StringDeserializer())) {
      List<TopicPartition> partitions = listPartitions(topic, consumer.partitionsFor(topic).size());
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      for (TopicPartition partition : partitions) {
        long endOffset = fetchEndOffset(partition, endIsolation);
        waitUntil(
            "the end of all transactions in " + partition,
            () -> {
              consumer.poll(Duration.ofMillis(5)).forEach(records::add);
              return consumer.position(partition) >= endOffset;
            });
      }
    }
    return records;
  }

  private long fetchEndOffset(TopicPartition partition, IsolationLevel isolation) {
    return getResult(
            admin
                .listOffsets(
                    Map.of(partition, OffsetSpec.latest()), new ListOffsetsOptions(isolation))
                .partitionResult(partition))
        .offset();
  }

  Map<String, Object> createClientConfig(Map<String, ?> settings) {
    var config = new HashMap<String, Object>();
    config.put("bootstrap.servers", getParameters().get("bootstrap-servers"));
    config.put("enable.metrics.push", false);
    config.put("retry.backoff.ms", 10);
    config.putAll(settings);
    return config;
  }

  @Override
  public void close() throws IOException {
    admin.close(Duration.ZERO);
    List.copyOf(brokers.keySet()).reversed().forEach(this::stopBroker);
    Utils.delete(directory.toFile());
  }

  static List<TopicPartition> listPartitions(String topic, int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> new TopicPartition(topic, partition))
        .toList();
  }
}
