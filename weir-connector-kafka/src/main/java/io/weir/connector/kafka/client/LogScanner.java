package io.weir.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/**
 * Reads a topic's batches and transaction markers, from all its leaders in parallel. It reads
 * {@code read_uncommitted}, so another producer's open transaction hides nothing.
 */
public final class LogScanner {
  private static final int MAX_FETCH_BYTES = 2 * 1024 * 1024;

  public interface BatchVisitor {
    /** Returns false to end the scan of {@code partition}. */
    boolean visitBatch(int partition, RecordBatch batch);
  }

  private final BrokerClient client;
  private final TopicDefinition topic;

  public LogScanner(BrokerClient client, TopicDefinition topic) {
    this.client = client;
    this.topic = topic;
  }

  /** Returns high watermarks that cover every write that all in-sync replicas have acknowledged. */
  public Map<Integer, Long> fetchEndOffsets(Set<Integer> partitions) throws IOException {
    client.confirmLeaders(topic.layout(), partitions, topic.getMinAckCount());
    return fetchOffsets(partitions, ListOffsetsRequest.LATEST_TIMESTAMP);
  }

  /** Returns each partition's offset at {@code timestamp}, or -1 if it has no record that late. */
  public Map<Integer, Long> fetchOffsets(Set<Integer> partitions, long timestamp)
      throws IOException {
    List<ListOffsetsResponse> responses =
        sendToLeaders(
            partitions.stream().collect(Collectors.toMap(each -> each, _ -> timestamp)),
            timestamps -> LogRequests.createListOffsets(topic.name(), timestamps));
    var offsets = new HashMap<Integer, Long>();
    for (ListOffsetsResponse response : responses) {
      offsets.putAll(LogRequests.getOffsets(response));
    }
    return offsets;
  }

  /** Visits each partition's batches in order. No end offset may exceed the high watermark. */
  public void scanBatches(
      Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets, BatchVisitor visitor)
      throws IOException {
    scanBatches(startOffsets, endOffsets, () -> true, visitor);
  }

  /** The same, but sends no further request once {@code continuesScan} is false. */
  public void scanBatches(
      Map<Integer, Long> startOffsets,
      Map<Integer, Long> endOffsets,
      BooleanSupplier continuesScan,
      BatchVisitor visitor)
      throws IOException {
    var offsets = new HashMap<>(startOffsets);
    while (continuesScan.getAsBoolean()) {
      offsets
          .entrySet()
          .removeIf(entry -> entry.getValue() >= requireNonNull(endOffsets.get(entry.getKey())));
      if (offsets.isEmpty()) {
        return;
      }
      List<FetchResponse> responses = sendToLeaders(offsets, this::createFetch);
      for (FetchResponse response : responses) {
        for (var data : LogRequests.getPartitions(response, topic.name())) {
          int partition = data.partitionIndex();
          long offset = requireNonNull(offsets.get(partition));
          long endOffset = requireNonNull(endOffsets.get(partition));
          offsets.put(partition, visitBatches(data, offset, endOffset, visitor));
        }
      }
    }
  }

  private AbstractRequest.Builder<?> createFetch(Map<Integer, Long> offsets) {
    return LogRequests.createFetch(topic.name(), offsets, 0, MAX_FETCH_BYTES)
        .setMaxBytes(MAX_FETCH_BYTES)
        .isolationLevel(IsolationLevel.READ_UNCOMMITTED);
  }

  /** Returns the offset of the next fetch. */
  private long visitBatches(
      FetchResponseData.PartitionData data, long offset, long endOffset, BatchVisitor visitor)
      throws IOException {
    var partition = new TopicPartition(topic.name(), data.partitionIndex());
    BrokerClient.checkError(data.errorCode(), "read " + partition);
    if (data.highWatermark() < endOffset) {
      throw new IOException(
          "highWatermark=%d of %s has fallen below endOffset=%d"
              .formatted(data.highWatermark(), partition, endOffset));
    }
    long nextOffset = offset;
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      if (batch.baseOffset() >= endOffset || !visitor.visitBatch(partition.partition(), batch)) {
        return endOffset;
      }
      nextOffset = batch.nextOffset();
    }
    return nextOffset;
  }

  private <R extends AbstractResponse> List<R> sendToLeaders(
      Map<Integer, Long> valuesByPartition,
      Function<Map<Integer, Long>, AbstractRequest.Builder<?>> requestFactory)
      throws IOException {
    var requests = new HashMap<Node, AbstractRequest.Builder<?>>();
    topic
        .groupByLeader(valuesByPartition)
        .forEach((leader, values) -> requests.put(leader, requestFactory.apply(values)));
    return client.sendRequests(requests);
  }
}
