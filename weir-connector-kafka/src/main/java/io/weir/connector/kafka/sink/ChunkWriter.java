package io.weir.connector.kafka.sink;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.RecordDiverter.RefusedRecord;
import io.weir.connector.kafka.client.BatchFormat;
import io.weir.connector.kafka.sink.BatchChunkBuilder.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Writes the batches that the topic lacks of a shard's chunks, and their progress records. */
final class ChunkWriter {
  private final ConnectorContext context;
  private final String topic;
  private final BatchRepacker repacker;
  private final Transactions transactions;
  private final OutputOffsets offsets;

  /** The position before the current transaction. */
  private ShardPosition position = new ShardPosition(0, Map.of());

  private String metadata = "";

  ChunkWriter(
      ConnectorContext context,
      String topic,
      BatchRepacker repacker,
      Transactions transactions,
      OutputOffsets offsets) {
    this.context = context;
    this.topic = topic;
    this.repacker = repacker;
    this.transactions = transactions;
    this.offsets = offsets;
  }

  void restorePosition(ShardPosition restored, String claimMetadata) {
    metadata = claimMetadata;
    position = restored;
  }

  /** Must precede the writes of a transaction, whose chunks follow {@code previousSequence}. */
  void startTransaction(long previousSequence) {
    position = position.withSequence(previousSequence);
    offsets.startTransaction();
    transactions.getProducer().updateMinTimestamp();
  }

  /**
   * Includes a progress record, so that the transaction can commit without a further write.
   *
   * @param nextChunk one that will be written before the commit
   */
  void startWrite(List<byte[]> chunks, long lastSequence, byte @Nullable [] nextChunk)
      throws IOException {
    var batches = new HashMap<TopicPartition, List<ByteBuffer>>();
    long sequence = lastSequence - chunks.size();
    for (byte[] chunk : chunks) {
      for (Batch batch : readMissingBatches(chunk, ++sequence)) {
        batches
            .computeIfAbsent(new TopicPartition(topic, batch.partition()), _ -> new ArrayList<>())
            .add(batch.bytes());
      }
    }
    var partitionCounts = new HashMap<Node, Integer>();
    batches
        .keySet()
        .forEach(
            partition -> partitionCounts.merge(transactions.getLeader(partition), 1, Integer::sum));
    for (var entry : batches.entrySet()) {
      int partitionCount =
          requireNonNull(partitionCounts.get(transactions.getLeader(entry.getKey())));
      entry.setValue(repacker.repackBatches(entry.getValue(), partitionCount));
      offsets.addPartition(entry.getKey().partition());
    }
    TopicPartition progressPartition = transactions.getProgressPartition();
    batches.put(progressPartition, List.of(createProgressRecord(lastSequence).createBatch()));
    var continued = new HashSet<TopicPartition>();
    if (nextChunk != null) {
      readMissingBatches(nextChunk, lastSequence + 1)
          .forEach(batch -> continued.add(new TopicPartition(topic, batch.partition())));
      continued.add(progressPartition);
    }
    transactions.startWrite(batches, continued);
  }

  /** Writes no progress record, and returns the records that the topic has refused. */
  List<RefusedRecord> writeAcceptedRecords(byte[] chunk, long sequence) throws IOException {
    var refused = new ArrayList<RefusedRecord>();
    for (Batch batch : readMissingBatches(chunk, sequence)) {
      offsets.addPartition(batch.partition());
      writeOrBisectBatch(batch.partition(), batch.bytes(), refused);
    }
    offsets.removeUnwrittenPartitions();
    return refused;
  }

  private List<Batch> readMissingBatches(byte[] chunk, long sequence) {
    List<Batch> batches = BatchChunkBuilder.readBatches(chunk);
    batches.removeIf(batch -> position.containsChunk(batch.partition(), sequence));
    if (batches.stream().anyMatch(batch -> BatchFormat.hasOwnTimestamps(batch.bytes()))) {
      // A recovery cannot find these in the broker's time index.
      transactions.getProducer().clearMinTimestamp();
    }
    return batches;
  }

  private ProgressRecord createProgressRecord(long sequence) {
    var transaction =
        ProgressRecord.Transaction.of(
            transactions.getProducer(), position.sequence(), offsets.getMinOffsets());
    return ProgressRecord.of(
        context, sequence, position, transaction, transactions.describeProducers(), metadata);
  }

  /** Finds the refused records by bisection. A refusal leaves the transaction open. */
  private void writeOrBisectBatch(int partition, ByteBuffer batch, List<RefusedRecord> refused)
      throws IOException {
    try {
      transactions.startWrite(
          Map.of(new TopicPartition(topic, partition), List.of(batch)), Set.of());
      transactions.awaitWrites();
    } catch (BatchRefusedException exception) {
      if (BatchFormat.getRecordCount(batch) == 1) {
        refused.add(
            new RefusedRecord(
                RefusedRecords.formatRecord(topic, partition, batch),
                requireNonNull(exception.getMessage())));
        return;
      }
      for (ByteBuffer part : repacker.splitBatch(batch, 2)) {
        writeOrBisectBatch(partition, part, refused);
      }
    }
  }
}
