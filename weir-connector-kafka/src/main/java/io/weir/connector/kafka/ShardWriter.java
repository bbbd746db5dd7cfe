package io.weir.connector.kafka;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;

/**
 * Publishes one shard's chunks, in short transactions that also write the shard's progress.
 *
 * <p>Kafka fences in favor of the last producer to initialize, which may be a paused worker of an
 * old attempt. So each new writer reads the committed progress, and stops if a later attempt wrote
 * it.
 */
final class ShardWriter implements SinkWriter {
  private final BrokerClient client;
  private final ConnectorContext context;
  private final String topic;
  private final ProgressLog progressLog;
  private final Transactions transactions;
  private final long publishedSequence;

  /** The number of chunks in the open transaction. */
  private int preparedCount;

  ShardWriter(
      KafkaSettings settings,
      BrokerClient client,
      ConnectorContext context,
      String topic,
      int shard,
      int shardCount,
      ShardClaim claim)
      throws IOException {
    this.client = client;
    this.context = context;
    this.topic = topic;
    String progressTopic =
        TopicNames.createName(
            "weir-progress",
            context.jobName(),
            context.operatorId(),
            Integer.toString(shardCount),
            topic);
    TopicDefinition output = TopicDefinition.fetchDefinition(client, topic);
    Node progressLeader =
        ProgressTopic.ensureTopic(settings, client, progressTopic, shardCount, output)
            .leaders()
            .get(shard);
    progressLog = new ProgressLog(client, new TopicPartition(progressTopic, shard), progressLeader);
    Map<TopicPartition, Node> leaders = output.getLeadersByPartition();
    leaders.put(progressLog.getPartition(), progressLeader);
    transactions =
        new Transactions(client, progressLog, settings.getTransactionTimeoutMillis(), leaders);
    SinkProgress current = progressLog.findProgress(_ -> true);
    publishedSequence =
        claim.resolveSequence(
            current,
            jobSequence -> progressLog.findProgress(each -> each.jobSequence() == jobSequence));
    if (current == null
        || current.jobSequence() != context.jobSequence()
        || current.sequence() != publishedSequence) {
      writeChunks(List.of(), publishedSequence);
      transactions.endTransaction(true);
    }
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
    batches.put(
        progressLog.getPartition(),
        new ArrayDeque<>(List.of(progressLog.createBatch(context, lastSequence))));
    transactions.writeBatches(batches);
  }
}
