package io.weir.connector.kafka.transport;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.SourceRecord;
import io.weir.connector.kafka.client.BatchFormat;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.FetchedBatches;
import io.weir.connector.kafka.client.LogOffsets;
import io.weir.connector.kafka.client.LogRequests;
import io.weir.connector.kafka.client.OperationQueue;
import io.weir.connector.kafka.client.OperationQueue.Operation;
import io.weir.connector.kafka.client.RecordDecoder;
import io.weir.connector.kafka.client.TopicLayout;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** Reads an edge's batches by position, and caches the others that the same fetch returns. */
final class EdgeReader implements OperationQueue.RoundExecutor<Long, byte[]> {
  private static final int MAX_PARTITION_BYTES = EdgeAppender.MAX_GROUP_BYTES + BatchFormat.RECORDS;
  private static final int MAX_PARTITIONS_PER_ROUND = 8;
  private static final int MAX_CACHE_BYTES = 4 * 1024 * 1024;
  private static final int CACHE_ENTRY_OVERHEAD_BYTES = 96;
  private static final String REMEDY =
      ". The checkpoint needs it, so replace the job by `weir job submit --savepoint`";

  private final String topic;
  private final RecordDecoder records = new RecordDecoder();

  /** Batches by position, oldest first. Guarded by {@code this}. */
  private final LinkedHashMap<Long, byte[]> cache = new LinkedHashMap<>();

  private long cacheBytes;

  EdgeReader(String topic) {
    this.topic = topic;
  }

  /** Removes and returns the batch at {@code position}, if it is cached. Thread-safe. */
  synchronized byte @Nullable [] takeCachedBatch(long position) {
    byte[] batch = cache.remove(position);
    if (batch != null) {
      cacheBytes -= batch.length + CACHE_ENTRY_OVERHEAD_BYTES;
    }
    return batch;
  }

  @Override
  public void executeRound(
      BrokerClient client, TopicLayout layout, List<Operation<Long, byte[]>> operations)
      throws IOException {
    var reads = new HashMap<Long, Operation<Long, byte[]>>();
    // The oldest read comes first, because only a fetch's first partition may exceed the size
    // limit.
    var firstPositions = new LinkedHashMap<Integer, Long>();
    for (Operation<Long, byte[]> operation : operations) {
      long position = operation.input();
      int partition = EdgePosition.getPartition(position);
      byte[] cached = takeCachedBatch(position);
      if (cached != null) {
        operation.result().complete(cached);
      } else if (firstPositions.size() < MAX_PARTITIONS_PER_ROUND
          || firstPositions.containsKey(partition)) {
        reads.putIfAbsent(position, operation);
        firstPositions.merge(
            partition,
            position,
            BinaryOperator.minBy(Comparator.comparingLong(EdgePosition::getOffset)));
      }
    }
    var requests = new HashMap<Node, Map<Integer, Long>>();
    firstPositions.forEach(
        (partition, position) ->
            requests
                .computeIfAbsent(layout.leaders().get(partition), _ -> new LinkedHashMap<>())
                .put(partition, EdgePosition.getOffset(position)));
    for (Map.Entry<Node, Map<Integer, Long>> request : requests.entrySet()) {
      client.<FetchResponse>startRequest(
          request.getKey(),
          LogRequests.createFetch(topic, request.getValue(), 0, MAX_PARTITION_BYTES),
          response -> {
            for (var data : LogRequests.getPartitions(response, topic)) {
              completeReads(
                  client,
                  layout,
                  data,
                  requireNonNull(firstPositions.get(data.partitionIndex())),
                  reads);
            }
          });
    }
    client.awaitResponses();
  }

  private void completeReads(
      BrokerClient client,
      TopicLayout layout,
      FetchResponseData.PartitionData data,
      long firstPosition,
      Map<Long, Operation<Long, byte[]>> reads)
      throws IOException {
    long offset = EdgePosition.getOffset(firstPosition);
    String location =
        "topic=" + topic + " partition=" + data.partitionIndex() + " offset=" + offset;
    CompletableFuture<byte[]> firstResult = requireNonNull(reads.get(firstPosition)).result();
    if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()
        || LogOffsets.isBeyondLog(client, layout, data, offset)) {
      client.confirmLeaders(layout, Set.of(data.partitionIndex()), 1);
      firstResult.completeExceptionally(
          new IllegalStateException(
              "the edge's batch at "
                  + location
                  + " is out of range: retention removed it or Kafka lost it"
                  + REMEDY));
      return;
    }
    BrokerClient.checkError(data.errorCode(), "read " + location);
    if (data.highWatermark() <= offset) {
      LogRequests.raiseHighWatermark(
          client,
          layout.leaders().get(data.partitionIndex()),
          new TopicPartition(topic, data.partitionIndex()));
      throw new IOException(
          "highWatermark=" + data.highWatermark() + " has not passed " + location);
    }
    FetchedBatches fetched = FetchedBatches.selectCommitted(data, offset);
    for (records.openBatches(fetched); records.advanceRecord(); ) {
      SourceRecord record = records.record;
      byte[] batch =
          Arrays.copyOfRange(
              record.array,
              record.valueOffset,
              record.valueOffset + Math.max(0, record.valueLength));
      long position = EdgePosition.createPosition(record.partition, record.offset, batch);
      Operation<Long, byte[]> read = reads.get(position);
      if (read == null) {
        cacheBatch(position, batch);
      } else {
        read.result().complete(batch);
      }
    }
    if (fetched.nextOffset() > offset && !firstResult.isDone()) {
      client.confirmLeaders(layout, Set.of(data.partitionIndex()), 1);
      firstResult.completeExceptionally(
          new IllegalStateException(
              "the record at "
                  + location
                  + " is not the edge's batch: Kafka lost data or the topic was recreated"
                  + REMEDY));
    }
  }

  private synchronized void cacheBatch(long position, byte[] batch) {
    if (cache.putIfAbsent(position, batch) == null) {
      cacheBytes += batch.length + CACHE_ENTRY_OVERHEAD_BYTES;
    }
    while (cacheBytes > MAX_CACHE_BYTES) {
      takeCachedBatch(cache.firstEntry().getKey());
    }
  }
}
