package io.weir.connector.kafka.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.weir.api.transport.CheckpointLog;
import io.weir.connector.kafka.client.BatchWriter;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.connector.kafka.client.LogRequests;
import io.weir.connector.kafka.client.LogScanner;
import io.weir.connector.kafka.client.TopicDefinition;
import io.weir.connector.kafka.client.TopicNames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.DeleteRecordsResponse;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.DeleteTopicsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A topic of one partition, with an object's name as the key of its record. */
public final class KafkaCheckpointLog implements CheckpointLog {
  private static final int REPLICA_COUNT = 3;

  /** Each waits for its replication, and needs a connection. See journal/checkpoint-log.md. */
  private static final int MAX_CONCURRENT_APPENDS = 4;

  private static final int DELETION_TIMEOUT_MILLIS = 5000;
  private static final Map<String, String> TOPIC_CONFIGURATION =
      Map.of(
          TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE,
          TopicConfig.RETENTION_MS_CONFIG, "-1",
          TopicConfig.RETENTION_BYTES_CONFIG, "-1",
          TopicConfig.SEGMENT_BYTES_CONFIG, Integer.toString(256 << 20),
          TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(2 * MAX_OBJECT_BYTES),
          TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, "1",
          TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");

  private final ClientSettings settings;
  private final String topic;
  private final TopicPartition partition;
  private @Nullable BrokerClient client;
  private Node leader = Node.noNode();
  private long minAppendOffset;

  /** The most connections that appends have used, or 0 unless {@link #ensureLog} was called. */
  private int appendConnectionCount;

  public KafkaCheckpointLog(ClientSettings settings, String regionId) {
    this.settings = settings;
    topic = getTopicName(regionId);
    partition = new TopicPartition(topic, 0);
  }

  static String getTopicName(String regionId) {
    return TopicNames.createName("weir-checkpoints", regionId);
  }

  @Override
  public Range ensureLog() throws IOException {
    close(); // An append that has timed out may still occupy the connection.
    ensureTopic(REPLICA_COUNT);
    appendConnectionCount = Math.max(1, appendConnectionCount);
    Range range = fetchRange().orElseThrow(() -> new IOException(this + " does not exist"));
    minAppendOffset = range.endOffset();
    return range;
  }

  @Override
  public Optional<Range> fetchRange() throws IOException {
    if (isAbsent(getClient().fetchMetadata(topic))
        && isAbsent(getClient().fetchConfirmedMetadata(topic, Set.of(), 1))) {
      return Optional.empty();
    }
    TopicDefinition definition = TopicDefinition.fetchDefinition(getClient(), topic);
    leader = definition.leaders().getFirst();
    openAppendConnections();
    Uuid topicId = definition.layout().topicId();
    return Optional.of(
        new Range(
            HexFormat.of().toHexDigits(topicId.getMostSignificantBits())
                + HexFormat.of().toHexDigits(topicId.getLeastSignificantBits()),
            fetchOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP),
            fetchEndOffset(definition)));
  }

  @Override
  public void appendObject(String name, byte[] content, long timeoutMillis) throws IOException {
    appendObjects(List.of(Map.entry(name, content)).iterator(), timeoutMillis);
  }

  @Override
  public void appendObjects(Iterator<Map.Entry<String, byte[]>> objects, long timeoutMillis)
      throws IOException {
    var busyConnections = new BitSet();
    while (objects.hasNext() || !busyConnections.isEmpty()) {
      if (objects.hasNext() && busyConnections.cardinality() < MAX_CONCURRENT_APPENDS) {
        startAppend(objects.next(), busyConnections);
      } else {
        awaitAppend(busyConnections, timeoutMillis);
      }
    }
  }

  @Override
  public void readObjects(Range range, BiConsumer<String, byte[]> visitor) throws IOException {
    try {
      new LogScanner(getClient(), TopicDefinition.fetchDefinition(getClient(), topic))
          .scanBatches(
              Map.of(0, range.startOffset()),
              Map.of(0, range.endOffset()),
              (_, batch) -> {
                batch.ensureValid();
                for (var record : batch) {
                  if (record.hasKey()) {
                    visitor.accept(Utils.utf8(record.key()), Utils.toArray(record.value()));
                  }
                }
                return true;
              });
    } catch (IllegalStateException exception) {
      // A concurrent deleteBefore may have removed the start of the range.
      long startOffset = fetchOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP);
      if (startOffset <= range.startOffset()) {
        throw exception;
      }
      readObjects(new Range(range.logId(), startOffset, range.endOffset()), visitor);
    }
  }

  @Override
  public void deleteBefore(long offset) throws IOException {
    var records =
        new DeleteRecordsRequestData.DeleteRecordsTopic()
            .setName(topic)
            .setPartitions(
                List.of(new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(offset)));
    DeleteRecordsResponse response =
        getClient()
            .sendRequest(
                leader,
                new DeleteRecordsRequest.Builder(
                    new DeleteRecordsRequestData()
                        .setTopics(List.of(records))
                        .setTimeoutMs(DELETION_TIMEOUT_MILLIS)));
    BrokerClient.checkError(
        response.data().topics().iterator().next().partitions().iterator().next().errorCode(),
        "delete records of " + this);
  }

  @Override
  public void deleteLog() throws IOException {
    var _ = getClient().fetchMetadata(topic); // Finds the brokers that reach the controller.
    DeleteTopicsResponse response =
        getClient()
            .sendToAnyBroker(
                new DeleteTopicsRequest.Builder(
                    new DeleteTopicsRequestData()
                        .setTopicNames(List.of(topic))
                        .setTimeoutMs(DELETION_TIMEOUT_MILLIS)));
    short errorCode = response.data().responses().iterator().next().errorCode();
    if (errorCode != Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
      BrokerClient.checkError(errorCode, "delete " + this);
    }
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
      client = null;
    }
  }

  @Override
  public String toString() {
    return "topic " + topic;
  }

  /** Takes fewer replicas only for a lack of brokers, since a cluster's default is often one. */
  private void ensureTopic(int replicaCount) throws IOException {
    var configuration = new HashMap<>(TOPIC_CONFIGURATION);
    configuration.put(
        TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, Integer.toString(Math.min(2, replicaCount)));
    try {
      getClient().ensureTopic(topic, 1, replicaCount, configuration);
    } catch (IllegalStateException exception) {
      if (replicaCount == 1
          || !(exception.getCause() instanceof InvalidReplicationFactorException)) {
        throw exception;
      }
      ensureTopic(replicaCount - 1);
    }
  }

  /** A handshake with TLS and SASL can take longer than the timeout of an append. */
  private void openAppendConnections() throws IOException {
    for (int index = 0; index < appendConnectionCount; index++) {
      getClient().startParallelRequest(leader, index, new ApiVersionsRequest.Builder(), _ -> {});
    }
    getClient().awaitResponses();
  }

  /** Occupies the lowest free index of {@code busyConnections} until the append is confirmed. */
  private void startAppend(Map.Entry<String, byte[]> object, BitSet busyConnections) {
    int connectionIndex = busyConnections.nextClearBit(0);
    appendConnectionCount = Math.max(appendConnectionCount, connectionIndex + 1);
    long minOffset = minAppendOffset;
    ByteBuffer batch = createBatch(object.getKey(), object.getValue());
    busyConnections.set(connectionIndex);
    getClient()
        .<ProduceResponse>startParallelRequest(
            leader,
            connectionIndex,
            LogRequests.createProduce(null, Map.of(partition, batch), true),
            response -> {
              confirmAppend(response, minOffset);
              busyConnections.clear(connectionIndex);
            });
  }

  private void confirmAppend(ProduceResponse response, long minOffset) throws IOException {
    var result = response.data().responses().iterator().next().partitionResponses().getFirst();
    BrokerClient.checkError(result.errorCode(), "append to " + this);
    if (result.baseOffset() < minOffset) {
      throw new IOException(
          "%s was recreated or truncated: an append has offset=%d instead of at least %d"
              .formatted(this, result.baseOffset(), minOffset));
    }
    minAppendOffset = Math.max(minAppendOffset, result.baseOffset() + 1);
  }

  /** Returns once at least one of {@code busyConnections} is free. */
  private void awaitAppend(BitSet busyConnections, long timeoutMillis) throws IOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    int busyCount = busyConnections.cardinality();
    while (busyConnections.cardinality() == busyCount) {
      long remainingMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
      getClient().pollResponses(Math.max(0, remainingMillis));
      if (busyConnections.cardinality() == busyCount && remainingMillis <= 0) {
        throw new IOException("an append to " + this + " exceeded timeoutMillis=" + timeoutMillis);
      }
    }
  }

  private boolean isAbsent(MetadataResponse metadata) {
    return metadata.errors().get(topic) == Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }

  private static ByteBuffer createBatch(String name, byte[] content) {
    byte[] key = name.getBytes(UTF_8);
    byte[] record = ByteBuffer.allocate(key.length + content.length).put(key).put(content).array();
    var writer = new BatchWriter(record.length + BatchWriter.MAX_RECORD_OVERHEAD_BYTES);
    writer.addRecord(record, 0, key.length, content.length);
    return writer.finishBatch();
  }

  private long fetchEndOffset(TopicDefinition definition) throws IOException {
    try {
      return requireNonNull(
          new LogScanner(getClient(), definition).fetchEndOffsets(Set.of(0)).get(0));
    } catch (IOException exception) {
      if (exception.getCause() instanceof OffsetNotAvailableException) {
        LogRequests.raiseHighWatermark(getClient(), leader, partition);
      }
      throw exception;
    }
  }

  private long fetchOffset(long timestamp) throws IOException {
    return LogRequests.fetchOffset(getClient(), leader, partition, timestamp);
  }

  private BrokerClient getClient() {
    if (client == null) {
      client = new BrokerClient(settings);
    }
    return client;
  }
}
