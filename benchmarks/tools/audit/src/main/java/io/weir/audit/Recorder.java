package io.weir.audit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.weir.http.ApiClient;
import io.weir.network.ClusterSecret;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Writes load, and traces the input, the visible output, the acknowledged offsets and the commits.
 * It is an ordinary client of Kafka and of the HTTP API.
 */
final class Recorder implements Closeable {
  private static final List<Class<? extends Record>> BASIC_TYPES =
      List.of(
          Rows.Routed.class,
          Rows.Regional.class,
          Rows.Running.class,
          Rows.Chained.class,
          Rows.Windowed.class,
          Rows.Joined.class,
          Rows.Broadcast.class,
          Rows.Unkeyed.class,
          Rows.Combined.class);
  private static final List<Class<? extends Record>> READING_TYPES =
      List.of(
          Rows.Daily.class,
          Rows.Monthly.class,
          Rows.Expiring.class,
          Rows.Called.class,
          Rows.Timed.class);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  private final Trace trace;
  private final Map<String, Class<? extends Record>> outputTypes;
  private final Admin admin;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final LoadGenerator load;
  private final CompletableFuture<?> loadLoop;
  private final List<CompletableFuture<?>> observerLoops = new ArrayList<>();
  private final Map<Class<?>, Long> readMillisByType = new ConcurrentHashMap<>();
  private volatile boolean loadStopped;
  private volatile boolean closed;
  private volatile long outputCount;
  private volatile long acknowledgedCount;
  private volatile long chainedCount;
  private volatile long secondAttemptStartMillis;
  private volatile JsonNode latestStatus = MissingNode.getInstance();
  private volatile int leaderIndex;

  /** Creates the topics, and starts. */
  Recorder(
      String bootstrapServers,
      List<String> coordinatorUrls,
      ClusterSecret secret,
      Trace trace,
      int recordsPerSecond,
      boolean extended) {
    this.trace = trace;
    Map<String, Object> settings =
        Map.of("bootstrap.servers", bootstrapServers, "enable.metrics.push", false);
    var adminSettings = new HashMap<>(settings);
    adminSettings.put("default.api.timeout.ms", 240_000);
    admin = Admin.create(adminSettings);
    var types = new ArrayList<>(BASIC_TYPES);
    var partitionCounts =
        new HashMap<>(
            Map.of(
                AuditJob.INPUT_TOPIC,
                AuditJob.PARTITION_COUNT,
                AuditJob.VERSION_TOPIC,
                AuditJob.VERSION_PARTITION_COUNT));
    if (extended) {
      types.add(Rows.Speculated.class);
      types.addAll(READING_TYPES);
      partitionCounts.put(ExtendedGraph.READING_TOPIC, ExtendedGraph.READING_PARTITION_COUNT);
    }
    outputTypes = types.stream().collect(Collectors.toMap(AuditJob::getTopic, type -> type));
    outputTypes.keySet().forEach(topic -> partitionCounts.put(topic, AuditJob.PARTITION_COUNT));
    admin
        .createTopics(
            partitionCounts.entrySet().stream()
                .map(
                    topic ->
                        new NewTopic(
                            topic.getKey(),
                            topic.getValue(),
                            CreateTopicsRequest.NO_REPLICATION_FACTOR))
                .toList())
        .all()
        .toCompletionStage()
        .toCompletableFuture()
        .join();
    consumer = openConsumer(settings, outputTypes.keySet());
    load = new LoadGenerator(settings, trace, recordsPerSecond, extended);
    loadLoop = startLoop(() -> loadStopped, Duration.ofMillis(5), load::sendDueRecords);
    observerLoops.add(startLoop(() -> closed, Duration.ZERO, this::recordOutput));
    observerLoops.add(startLoop(() -> closed, SAMPLE_INTERVAL, this::recordAcknowledgments));
    for (int index = 0; index < coordinatorUrls.size(); index++) {
      int nodeIndex = index;
      var client = new ApiClient(List.of(coordinatorUrls.get(index)), secret);
      observerLoops.add(
          startLoop(() -> closed, SAMPLE_INTERVAL, () -> recordStatus(nodeIndex, client)));
    }
  }

  /** Returns a condition that holds once more output is visible than the input so far explains. */
  BooleanSupplier createFreshOutputCondition() {
    long dueCount = load.countDueRecords(System.currentTimeMillis());
    return () -> chainedCount > dueCount;
  }

  /** Returns the number of workers with tasks in the latest status. */
  int getWorkerCount() {
    JsonNode status = latestStatus;
    return status.path("state").asText().equals("RUNNING")
        ? status.path("worker_count").asInt()
        : 0;
  }

  /** Returns the second region's part of the latest status. */
  JsonNode getSecondRegion() {
    return latestStatus
        .path("regions")
        .valueStream()
        .filter(region -> region.path("name").asText().equals(AuditJob.SECOND_REGION))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }

  /** Returns for how long the second region has run its attempt. */
  long getSecondAttemptMillis() {
    return System.currentTimeMillis() - secondAttemptStartMillis;
  }

  /** Returns the latest time of a read whose output of {@code type} is in the trace, or 0. */
  long getReadMillis(Class<? extends Rows.Read> type) {
    return readMillisByType.getOrDefault(type, 0L);
  }

  /** Returns the index of the coordinator that answered last. */
  int getLeaderIndex() {
    return leaderIndex;
  }

  /** Returns the id of the broker that leads, or else should lead, the first transaction log. */
  int fetchTransactionCoordinatorId() {
    String topic = Topic.TRANSACTION_STATE_TOPIC_NAME;
    TopicDescription description =
        requireNonNull(admin.describeTopics(List.of(topic)).topicNameValues().get(topic))
            .toCompletionStage()
            .toCompletableFuture()
            .join();
    TopicPartitionInfo partition = description.partitions().getFirst();
    return requireNonNullElse(partition.leader(), partition.replicas().getFirst()).id();
  }

  /** Ends the load, and waits up to {@code timeout} for its output and acknowledgments. */
  void finishLoad(Duration timeout) throws IOException {
    loadStopped = true;
    loadLoop.join();
    load.finishInput();
    long endNanos = System.nanoTime() + timeout.toNanos();
    while (System.nanoTime() - endNanos < 0
        && (outputCount < load.getExpectedOutputCount()
            || acknowledgedCount < load.getOffsetCount()
            || lacksReadingOutput())) {
      LockSupport.parkNanos(SAMPLE_INTERVAL.toNanos());
    }
    // Duplicates may follow.
    LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
  }

  @Override
  public void close() {
    loadStopped = true;
    closed = true;
    load.abortInput();
    admin.close(Duration.ZERO);
    CompletableFuture.allOf(observerLoops.toArray(CompletableFuture<?>[]::new)).join();
    consumer.close();
  }

  private boolean lacksReadingOutput() throws IOException {
    trace.flushRows();
    var report = new Report();
    new ReadingChecker(trace, report, 0).checkOutput();
    return report.listViolatedRules().contains(OutputChecker.COMPLETE);
  }

  private void recordOutput() {
    long count = outputCount;
    long chainedTotal = chainedCount;
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(SAMPLE_INTERVAL)) {
      Record row =
          Rows.decodeRow(
              requireNonNull(outputTypes.get(record.topic())), ByteBuffer.wrap(record.value()));
      trace.appendRow(row);
      count += READING_TYPES.contains(row.getClass()) ? 0 : 1;
      if (row instanceof Rows.Read read) {
        readMillisByType.merge(row.getClass(), read.readMillis(), Math::max);
      }
      chainedTotal += row instanceof Rows.Chained ? 1 : 0;
    }
    outputCount = count;
    chainedCount = chainedTotal;
  }

  private void recordAcknowledgments() {
    try {
      long count = 0;
      for (var entry :
          admin
              .listConsumerGroupOffsets("weir-" + AuditJob.NAME)
              .partitionsToOffsetAndMetadata()
              .get()
              .entrySet()) {
        if (entry.getKey().topic().equals(AuditJob.INPUT_TOPIC)) {
          trace.appendRow(
              new Rows.Acknowledged(entry.getKey().partition(), entry.getValue().offset()));
          count += entry.getValue().offset();
        }
      }
      acknowledgedCount = count;
    } catch (ExecutionException | InterruptedException _) {
      // The broker is down, so nothing is observed.
    }
  }

  private void recordStatus(int nodeIndex, ApiClient client) {
    try {
      long startMillis = System.currentTimeMillis();
      if (client.findLeaderUrl().isPresent()) {
        JsonNode status = client.getJson("/api/jobs/" + AuditJob.NAME);
        long creditExcessBytes =
            status
                .path("edges")
                .valueStream()
                .mapToLong(
                    edge ->
                        edge.required("used_credit_bytes").asLong()
                            - edge.required("credit_bytes").asLong())
                .max()
                .orElse(0);
        for (JsonNode region : status.required("regions")) {
          trace.appendRow(
              new Rows.Status(
                  startMillis,
                  nodeIndex,
                  region.required("attempt").asLong(),
                  region.required("committed_checkpoint").asLong(),
                  creditExcessBytes,
                  region.required("name").asText().equals(AuditJob.SECOND_REGION) ? 1 : 0));
        }
        JsonNode previousAttempt = getSecondRegion().path("attempt");
        latestStatus = status;
        if (!getSecondRegion().path("attempt").equals(previousAttempt)
            || !getSecondRegion().path("state").asText().equals("RUNNING")) {
          secondAttemptStartMillis = System.currentTimeMillis();
        }
        leaderIndex = nodeIndex;
      }
    } catch (IOException | IllegalArgumentException _) {
      // The node no longer leads, or the job has not been submitted yet.
    }
  }

  private static KafkaConsumer<byte[], byte[]> openConsumer(
      Map<String, Object> kafkaSettings, Set<String> topics) {
    var settings = new HashMap<>(kafkaSettings);
    settings.putAll(
        Map.of(
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest",
            "fetch.max.wait.ms",
            20,
            "max.poll.records",
            10_000));
    var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    consumer.assign(
        topics.stream()
            .flatMap(
                topic ->
                    IntStream.range(0, AuditJob.PARTITION_COUNT)
                        .mapToObj(partition -> new TopicPartition(topic, partition)))
            .toList());
    return consumer;
  }

  private static CompletableFuture<?> startLoop(
      BooleanSupplier stopped, Duration interval, Runnable step) {
    return CompletableFuture.runAsync(
        () -> {
          for (; !stopped.getAsBoolean(); LockSupport.parkNanos(interval.toNanos())) {
            step.run();
          }
        },
        Thread.ofPlatform().daemon()::start);
  }
}
