package io.weir.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/** Builds the requests that read and write partitions. */
public final class LogRequests {
  /**
   * The last version that only a leader answers. A former leader would report a record that it has
   * not replicated yet as out of range.
   */
  private static final short FETCH_VERSION = 10;

  /** The first version that a follower answers. A leader may redirect it. */
  private static final short REPLICA_FETCH_VERSION = 11;

  /**
   * The last version of the first transaction protocol, in which a commit does not raise the
   * producer epoch.
   */
  private static final short PRODUCE_VERSION = 11;

  private static final int PRODUCE_TIMEOUT_MILLIS = 30_000;

  private LogRequests() {}

  /** Returns a read_committed fetch from the given offsets, in their order. */
  public static FetchRequest.Builder createFetch(
      String topic, Map<Integer, Long> offsets, int maxWaitMillis, int maxPartitionBytes) {
    return createFetch(FETCH_VERSION, topic, offsets, maxWaitMillis, maxPartitionBytes);
  }

  private static FetchRequest.Builder createFetch(
      short version,
      String topic,
      Map<Integer, Long> offsets,
      int maxWaitMillis,
      int maxPartitionBytes) {
    var partitions = new LinkedHashMap<TopicPartition, FetchRequest.PartitionData>();
    offsets.forEach(
        (partition, offset) ->
            partitions.put(
                new TopicPartition(topic, partition),
                new FetchRequest.PartitionData(
                    Uuid.ZERO_UUID,
                    offset,
                    FetchRequest.INVALID_LOG_START_OFFSET,
                    maxPartitionBytes,
                    Optional.empty())));
    return FetchRequest.Builder.forConsumer(version, maxWaitMillis, 1, partitions)
        .isolationLevel(IsolationLevel.READ_COMMITTED);
  }

  /** Returns the partitions of the response to {@link #createFetch}. */
  public static List<FetchResponseData.PartitionData> getPartitions(
      FetchResponse response, String topic) throws IOException {
    if (response.error() != Errors.NONE) {
      BrokerClient.checkError(response.error().code(), "read topic " + topic);
    }
    // A broker that throttles the client returns no partitions.
    var topics = response.data().responses();
    return topics.isEmpty() ? List.of() : topics.getFirst().partitions();
  }

  /**
   * Fetches up to {@code maxBytes} at {@code offset}, and repeats a throttled fetch until a stop is
   * requested. The connection delays each repetition until the throttle has ended.
   */
  public static FetchResponseData.PartitionData fetchPartition(
      BrokerClient client, Node leader, TopicPartition partition, long offset, int maxBytes)
      throws IOException {
    return fetchPartition(FETCH_VERSION, client, leader, partition, offset, maxBytes);
  }

  /**
   * Like {@link #fetchPartition}, from the broker that serves the source, which may be a follower.
   */
  public static FetchResponseData.PartitionData fetchFromReplica(
      BrokerClient client, Node broker, TopicPartition partition, long offset, int maxBytes)
      throws IOException {
    var data = fetchPartition(REPLICA_FETCH_VERSION, client, broker, partition, offset, maxBytes);
    if (FetchResponse.isPreferredReplica(data)) {
      throw new IOException("broker=" + broker + " now redirects the fetches of " + partition);
    }
    return data;
  }

  private static FetchResponseData.PartitionData fetchPartition(
      short version,
      BrokerClient client,
      Node leader,
      TopicPartition partition,
      long offset,
      int maxBytes)
      throws IOException {
    var request =
        createFetch(version, partition.topic(), Map.of(partition.partition(), offset), 0, maxBytes);
    while (true) {
      FetchResponse response = client.sendRequest(leader, request);
      var partitions = getPartitions(response, partition.topic());
      if (!partitions.isEmpty()) {
        return partitions.getFirst();
      }
      if (response.throttleTimeMs() <= 0) {
        throw new IOException("the fetch response of broker=" + leader + " lacks " + partition);
      }
      if (client.isStopRequested()) {
        throw new IOException("the client has stopped during a throttled fetch of " + partition);
      }
    }
  }

  /**
   * Returns a write of one batch to each partition, which all replicas acknowledge if {@code
   * replicated}.
   */
  public static ProduceRequest.Builder createProduce(
      @Nullable String transactionalId,
      Map<TopicPartition, ByteBuffer> batches,
      boolean replicated) {
    var request =
        new ProduceRequestData()
            .setAcks((short) (replicated ? -1 : 1))
            .setTimeoutMs(PRODUCE_TIMEOUT_MILLIS)
            .setTransactionalId(transactionalId);
    var topics = new LinkedHashMap<String, List<ProduceRequestData.PartitionProduceData>>();
    batches.forEach(
        (partition, batch) ->
            topics
                .computeIfAbsent(partition.topic(), _ -> new ArrayList<>())
                .add(
                    new ProduceRequestData.PartitionProduceData()
                        .setIndex(partition.partition())
                        .setRecords(MemoryRecords.readableRecords(batch))));
    topics.forEach(
        (topic, partitions) ->
            request
                .topicData()
                .add(
                    new ProduceRequestData.TopicProduceData()
                        .setName(topic)
                        .setPartitionData(partitions)));
    return new ProduceRequest.Builder(ApiKeys.PRODUCE.oldestVersion(), PRODUCE_VERSION, request);
  }

  /**
   * Appends a record without a key, which readers must skip. A leader that was elected below {@code
   * min.insync.replicas} raises its high watermark only at an append. A refusal is ignored.
   */
  public static void raiseHighWatermark(BrokerClient client, Node leader, TopicPartition partition)
      throws IOException {
    var writer = new BatchWriter(BatchWriter.MAX_RECORD_OVERHEAD_BYTES);
    writer.addRecord(new byte[0], 0, -1, 0);
    ProduceResponse _ =
        client.sendRequest(
            leader, createProduce(null, Map.of(partition, writer.finishBatch()), true));
  }

  /**
   * Returns the offset at {@code timestamp}, which is one of the constants of {@link
   * ListOffsetsRequest}. The latest offset is the high watermark.
   */
  public static long fetchOffset(
      BrokerClient client, Node leader, TopicPartition partition, long timestamp)
      throws IOException {
    ListOffsetsResponse response =
        client.sendRequest(
            leader, createListOffsets(partition.topic(), Map.of(partition.partition(), timestamp)));
    return requireNonNull(getOffsets(response).get(partition.partition()));
  }

  /** Returns the last epoch up to {@code epoch} in the leader's log, and the offset after it. */
  public static OffsetForLeaderEpochResponseData.EpochEndOffset fetchEpochEnd(
      BrokerClient client, Node leader, TopicPartition partition, int epoch) throws IOException {
    var topics = new OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection();
    topics.add(
        new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
            .setTopic(partition.topic())
            .setPartitions(
                List.of(
                    new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition()
                        .setPartition(partition.partition())
                        .setLeaderEpoch(epoch))));
    OffsetsForLeaderEpochResponse response =
        client.sendRequest(leader, OffsetsForLeaderEpochRequest.Builder.forConsumer(topics));
    var result = response.data().topics().iterator().next().partitions().getFirst();
    BrokerClient.checkError(result.errorCode(), "find leaderEpoch=" + epoch + " of " + partition);
    return result;
  }

  /** Returns a read_uncommitted request for each partition's offset at its timestamp. */
  public static ListOffsetsRequest.Builder createListOffsets(
      String topic, Map<Integer, Long> timestamps) {
    return createListOffsets(topic, timestamps, IsolationLevel.READ_UNCOMMITTED);
  }

  public static ListOffsetsRequest.Builder createListOffsets(
      String topic, Map<Integer, Long> timestamps, IsolationLevel isolation) {
    var request = new ListOffsetsRequestData.ListOffsetsTopic().setName(topic);
    timestamps.forEach(
        (partition, timestamp) ->
            request
                .partitions()
                .add(
                    new ListOffsetsRequestData.ListOffsetsPartition()
                        .setPartitionIndex(partition)
                        .setTimestamp(timestamp)));
    return ListOffsetsRequest.Builder.forConsumer(false, isolation)
        .setTargetTimes(List.of(request));
  }

  /** Returns the offsets in the response to {@link #createListOffsets}, by partition. */
  static Map<Integer, Long> getOffsets(ListOffsetsResponse response) throws IOException {
    var topic = response.topics().getFirst();
    var offsets = new HashMap<Integer, Long>();
    for (var result : topic.partitions()) {
      var partition = new TopicPartition(topic.name(), result.partitionIndex());
      BrokerClient.checkError(result.errorCode(), "list the offsets of " + partition);
      offsets.put(partition.partition(), result.offset());
    }
    return offsets;
  }
}
