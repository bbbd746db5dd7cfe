package io.weir.connector.kafka;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.FencedException;
import io.weir.api.connector.SinkWriter;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one shard's chunks, in short transactions that also write the shard's progress.
 *
 * <p>Kafka fences in favor of the last producer to initialize, which may be a paused worker of an
 * old attempt. So each new writer reads the committed progress, and stops if a later attempt wrote
 * it.
 */
final class ShardWriter implements SinkWriter {
  private static final int PROGRESS_FORMAT_VERSION = 1;
  private static final byte[] PROGRESS_KEY = "progress".getBytes(StandardCharsets.UTF_8);
  private static final Map<String, String> PROGRESS_CONFIGURATION =
      Map.of("cleanup.policy", "compact", "segment.bytes", "16777216");

  /** The value of a progress record. */
  record Progress(int formatVersion, String jobId, long jobSequence, int attempt, long sequence) {}

  private final BrokerClient client;
  private final ConnectorContext context;
  private final String topic;
  private final TopicPartition progressPartition;
  private final Node progressLeader;
  private final Transactions transactions;
  private final long publishedSequence;

  /** The number of chunks in the open transaction. */
  private int preparedCount;

  ShardWriter(
      BrokerClient client,
      ConnectorContext context,
      String topic,
      int shard,
      int shardCount,
      int transactionTimeoutMillis)
      throws IOException {
    this.client = client;
    this.context = context;
    this.topic = topic;
    // Each shard has its own partition, so that no other shard's open transaction hides its
    // progress.
    progressPartition =
        new TopicPartition(
            TopicNames.createName(
                "weir-progress",
                context.jobName(),
                context.operatorId(),
                Integer.toString(shardCount),
                topic),
            shard);
    var leaders = new HashMap<TopicPartition, Node>();
    for (Node leader : client.fetchLeaders(topic)) {
      leaders.put(new TopicPartition(topic, leaders.size()), leader);
    }
    progressLeader =
        client
            .ensureTopic(progressPartition.topic(), shardCount, PROGRESS_CONFIGURATION)
            .get(shard);
    leaders.put(progressPartition, progressLeader);
    transactions =
        new Transactions(client, progressPartition.toString(), transactionTimeoutMillis, leaders);
    Progress progress = readProgress();
    if (progress != null
        && (progress.jobSequence() > context.jobSequence()
            || (progress.jobId().equals(context.jobId())
                && progress.attempt() > context.attempt()))) {
      throw new FencedException(
          "a later job or attempt of the same name has published to topic "
              + topic
              + ": "
              + progress);
    }
    publishedSequence =
        progress != null && progress.jobId().equals(context.jobId()) ? progress.sequence() : 0;
  }

  @Override
  public long getPublishedSequence() {
    return publishedSequence;
  }

  @Override
  public void prepareChunks(List<byte[]> chunks, long lastSequence) throws IOException {
    writeChunks(chunks, lastSequence);
    preparedCount = chunks.size();
  }

  @Override
  public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
    List<byte[]> unwritten = chunks.subList(preparedCount, chunks.size());
    preparedCount = 0;
    if (!unwritten.isEmpty()) {
      writeChunks(unwritten, lastSequence);
    }
    transactions.endTransaction(true);
  }

  @Override
  public void confirmPublication() throws IOException {
    transactions.awaitMarkers();
  }

  @Override
  public void close() {
    try (client) {
      if (preparedCount > 0) {
        preparedCount = 0;
        transactions.endTransaction(false);
      }
    } catch (IOException _) {
      // The next writer's initialization aborts the transaction, or else its timeout does.
    }
  }

  private void writeChunks(List<byte[]> chunks, long lastSequence) throws IOException {
    var batches = new HashMap<TopicPartition, ArrayDeque<ByteBuffer>>();
    for (byte[] chunk : chunks) {
      BatchChunkBuilder.readBatches(chunk)
          .forEach(
              batch ->
                  batches
                      .computeIfAbsent(
                          new TopicPartition(topic, batch.partition()), _ -> new ArrayDeque<>())
                      .add(batch.bytes()));
    }
    batches.put(progressPartition, new ArrayDeque<>(List.of(createProgressBatch(lastSequence))));
    transactions.writeBatches(batches);
  }

  private ByteBuffer createProgressBatch(long lastSequence) {
    var record = new ByteWriter();
    record.writeBytes(PROGRESS_KEY);
    Json.createEncoder(Progress.class, JsonNaming.SNAKE_CASE)
        .encodeValue(
            new Progress(
                PROGRESS_FORMAT_VERSION,
                context.jobId(),
                context.jobSequence(),
                context.attempt(),
                lastSequence),
            record);
    var batch = new BatchWriter(2 * record.getPosition());
    batch.addRecord(
        record.getArray(), 0, PROGRESS_KEY.length, record.getPosition() - PROGRESS_KEY.length);
    return batch.finishBatch();
  }

  /** Searches backward from the high watermark, so that the time does not grow with the log. */
  private @Nullable Progress readProgress() throws IOException {
    long endOffset =
        LogRequests.fetchOffset(
            client, progressLeader, progressPartition, ListOffsetsRequest.LATEST_TIMESTAMP);
    for (long distance = 16; ; distance *= 8) {
      Progress progress = readLastProgress(Math.max(0, endOffset - distance), endOffset);
      if (progress != null || distance >= endOffset) {
        return progress;
      }
    }
  }

  private @Nullable Progress readLastProgress(long startOffset, long endOffset) throws IOException {
    var records = new RecordDecoder();
    Progress progress = null;
    for (long offset = startOffset; offset < endOffset; ) {
      FetchResponse response =
          client.sendRequest(
              progressLeader,
              LogRequests.createFetch(
                  progressPartition.topic(),
                  Map.of(progressPartition.partition(), offset),
                  1000,
                  1024 * 1024));
      var partitions = LogRequests.getPartitions(response, progressPartition.topic());
      if (partitions.isEmpty()) {
        continue;
      }
      var data = partitions.getFirst();
      BrokerClient.checkError(data.errorCode(), "read " + progressPartition);
      FetchedBatches fetched = FetchedBatches.selectCommitted(data, offset);
      if (fetched.nextOffset() == offset) {
        throw new IOException(
            "a transaction is still open at offset=" + offset + " of " + progressPartition);
      }
      for (records.openBatches(fetched); records.advanceRecord(); ) {
        progress = decodeProgress(records.record);
      }
      offset = fetched.nextOffset();
    }
    return progress;
  }

  private Progress decodeProgress(SourceRecord record) {
    try {
      Progress progress =
          Json.createDecoder(Progress.class, JsonNaming.SNAKE_CASE)
              .decodeValue(record.array, record.valueOffset, record.valueLength);
      if (progress.formatVersion() != PROGRESS_FORMAT_VERSION) {
        throw new MalformedRecordException(
            "formatVersion=" + progress.formatVersion() + " is not " + PROGRESS_FORMAT_VERSION);
      }
      return progress;
    } catch (MalformedRecordException exception) {
      throw new IllegalStateException(
          "cannot read offset="
              + record.offset
              + " of "
              + progressPartition
              + ": "
              + exception.getMessage(),
          exception);
    }
  }
}
