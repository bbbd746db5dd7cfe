package io.weir.connector.kafka.benchmark;

import com.sun.management.OperatingSystemMXBean;
import gridcheck.kafka.Polling;
import io.weir.connector.kafka.KafkaSettings;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Measures the source, the sink and the transport, alternately with Kafka's own clients. CPU time
 * is that of this process, with garbage collection and without the broker. See
 * benchmarks/workloads/kafka.
 */
record KafkaBenchmark(String servers, Admin admin) {
  private static final int ROUND_COUNT = 3;

  public static void main(String[] arguments) throws Exception {
    String servers = arguments[0];
    try (Admin admin = Admin.create(createConfig(servers, Map.of()))) {
      var benchmark = new KafkaBenchmark(servers, admin);
      if (arguments[1].matches("kill|pause")) {
        new FailoverBenchmark(benchmark)
            .measureClients(
                arguments[1].equals("kill") ? "KILL" : "STOP", Long.parseLong(arguments[2]));
        return;
      }
      for (int round = 0; round <= ROUND_COUNT; round++) {
        System.out.println(round == 0 ? "warm-up" : "round " + round);
        switch (arguments[1]) {
          case "source" -> new SourceBenchmark(benchmark).measureClients();
          case "sink" -> new SinkBenchmark(benchmark).measureClients();
          case "markers" -> new SinkBenchmark(benchmark).measureSharedQueue();
          case "burst" -> new BurstBenchmark(benchmark).measureClients();
          case "close" -> new CloseBenchmark(benchmark).measureClose();
          case "edge" -> new EdgeBenchmark(benchmark).measureClients();
          default -> throw new IllegalArgumentException("unknown part " + arguments[1]);
        }
      }
    }
  }

  Map<String, String> getParameters() {
    return Map.of("bootstrap-servers", servers);
  }

  KafkaSettings createSettings() {
    return KafkaSettings.fromParameters(getParameters());
  }

  String createTopic(int partitionCount) throws Exception {
    var topic =
        new NewTopic(
            "benchmark-" + UUID.randomUUID(), Optional.of(partitionCount), Optional.empty());
    retryRequest(() -> admin.createTopics(List.of(topic)).all());
    var partition = new TopicPartition(topic.name(), partitionCount - 1);
    retryRequest(() -> admin.listOffsets(Map.of(partition, OffsetSpec.latest())).all());
    return topic.name();
  }

  /** Deletes the topics of the benchmark and of its edges. */
  void deleteTopics() throws Exception {
    var names =
        admin.listTopics().names().get().stream().filter(name -> name.contains("benchmark"));
    admin.deleteTopics(names.toList()).all().get();
  }

  KafkaProducer<byte[], byte[]> createProducer(Map<String, ?> settings) {
    var config = createConfig(servers, settings);
    config.putIfAbsent("linger.ms", 0);
    return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** Returns a {@code read_committed} consumer at the start of the first partitions of a topic. */
  KafkaConsumer<byte[], byte[]> createConsumer(String topic, int partitionCount) {
    var config = Map.of("isolation.level", "read_committed", "max.poll.records", 5000);
    var consumer =
        new KafkaConsumer<>(
            createConfig(servers, config),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    List<TopicPartition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    consumer.assign(partitions);
    consumer.seekToBeginning(partitions);
    partitions.forEach(consumer::position);
    return consumer;
  }

  /** Runs {@code transfer}, which returns its number of units. */
  static void printThroughput(String name, String unit, Callable<Long> transfer) throws Exception {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startCpuNanos = system.getProcessCpuTime();
    long startNanos = System.nanoTime();
    double unitCount = transfer.call();
    System.out.printf(
        "  %-34s %7.2f million %ss/s, %6.2f CPU ns/%s%n",
        name,
        unitCount * 1e3 / (System.nanoTime() - startNanos),
        unit,
        (system.getProcessCpuTime() - startCpuNanos) / unitCount,
        unit);
  }

  static void printLatency(String name, Histogram nanos) {
    System.out.printf(
        "  %-34s p50 %.2f ms, p99 %.2f ms, max %.2f ms%n",
        name,
        nanos.getValueAtPercentile(50) / 1e6,
        nanos.getValueAtPercentile(99) / 1e6,
        nanos.getMaxValue() / 1e6);
  }

  /** Waits for brokers that are starting, and for the leaders of a new topic. */
  private static void retryRequest(Supplier<KafkaFuture<?>> request) {
    BooleanSupplier attempt =
        () ->
            request
                .get()
                .toCompletionStage()
                .handle((_, failure) -> failure == null)
                .toCompletableFuture()
                .join();
    if (!Polling.waitUntil(Duration.ofMinutes(1), attempt)) {
      throw new IllegalStateException("the brokers are not ready after a minute");
    }
  }

  private static Map<String, Object> createConfig(String servers, Map<String, ?> settings) {
    var config = new HashMap<String, Object>(settings);
    config.put("bootstrap.servers", servers);
    config.put("enable.metrics.push", false);
    config.put("send.buffer.bytes", -1);
    config.put("receive.buffer.bytes", -1);
    config.put("retry.backoff.ms", 1);
    return config;
  }
}
