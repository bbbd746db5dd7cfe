package io.weir.connector.kafka.sink;

import static java.util.Objects.requireNonNullElse;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.SinkProgress;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Decoder;
import io.weir.api.io.Encoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.client.BatchWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The value of a record in the progress topic. Version 1 lacks the nullable components.
 *
 * @param sequence the last chunk that its transaction has written
 * @param partitionSequences see {@link ShardPosition}
 * @param producers null in a record of release 0.2.0
 * @param metadata see {@link SinkProgress#metadata}; null in a record of release 0.2.0
 */
record ProgressRecord(
    int formatVersion,
    String jobId,
    long jobSequence,
    int attempt,
    long sequence,
    @Nullable Map<String, Long> partitionSequences,
    @Nullable Transaction transaction,
    @Nullable Producers producers,
    @Nullable String metadata) {
  private static final int FORMAT_VERSION = 2;
  private static final Encoder<ProgressRecord> ENCODER =
      Json.createEncoder(ProgressRecord.class, JsonNaming.SNAKE_CASE);
  private static final Decoder<ProgressRecord> DECODER =
      Json.createDecoder(ProgressRecord.class, JsonNaming.SNAKE_CASE);

  /**
   * Locates a transaction's batches in the output topic.
   *
   * @param previousSequence the last chunk before the transaction
   * @param minTimestamp at most the timestamp of each batch
   * @param minOffsets for each written partition, an offset that follows the producer's earlier
   *     batches and does not exceed that of the transaction's first
   */
  record Transaction(
      long producerId,
      int producerEpoch,
      long previousSequence,
      long minTimestamp,
      Map<String, Long> minOffsets) {
    static Transaction of(
        TransactionalProducer producer, long previousSequence, Map<Integer, Long> minOffsets) {
      return new Transaction(
          producer.getProducerId(),
          producer.getProducerEpoch(),
          previousSequence,
          producer.getMinTimestamp(),
          convertKeys(minOffsets, String::valueOf));
    }

    Map<Integer, Long> getMinOffsets() {
      return convertKeys(minOffsets, Integer::valueOf);
    }
  }

  /**
   * The producers of the record's writer, whose output may reach Kafka without its progress record.
   *
   * @param ids in ascending order
   * @param unconfirmedIds those whose previous transaction may still lack a marker
   */
  record Producers(List<Long> ids, List<Long> unconfirmedIds) {}

  static ProgressRecord of(
      ConnectorContext context,
      long sequence,
      ShardPosition start,
      Transaction transaction,
      Producers producers,
      String metadata) {
    return new ProgressRecord(
        FORMAT_VERSION,
        context.jobId(),
        context.jobSequence(),
        context.attempt(),
        sequence,
        convertKeys(start.partitionSequences(), String::valueOf),
        transaction,
        producers,
        metadata);
  }

  static ProgressRecord decodeValue(byte[] value) throws MalformedRecordException {
    ProgressRecord record = DECODER.decodeValue(value, 0, value.length);
    if (record.formatVersion < 1 || record.formatVersion > FORMAT_VERSION) {
      throw new MalformedRecordException(
          "formatVersion=" + record.formatVersion + " is not from 1 to " + FORMAT_VERSION);
    }
    return record;
  }

  /** The key names the job, so that compaction keeps the last committed record of each. */
  ByteBuffer createBatch() {
    var record = new ByteWriter();
    record.writeBytes(("progress-" + jobSequence).getBytes(StandardCharsets.UTF_8));
    int keyLength = record.getPosition();
    ENCODER.encodeValue(this, record);
    var batch = new BatchWriter(2 * record.getPosition());
    batch.addRecord(record.getArray(), 0, keyLength, record.getPosition() - keyLength);
    return batch.finishBatch();
  }

  String getMetadata() {
    return requireNonNullElse(metadata, "");
  }

  boolean hasOutput() {
    return transaction != null && !transaction.minOffsets.isEmpty();
  }

  /** Returns the position if all partitions have the chunks up to {@code commonSequence}. */
  ShardPosition toPosition(long commonSequence) {
    Map<String, Long> sequences = requireNonNullElse(partitionSequences, Map.of());
    return new ShardPosition(commonSequence, convertKeys(sequences, Integer::valueOf));
  }

  SinkProgress toProgress(long commonSequence) {
    return new SinkProgress(jobSequence, attempt, commonSequence, getMetadata());
  }

  private static <K, R> Map<R, Long> convertKeys(Map<K, Long> map, Function<K, R> converter) {
    var result = new LinkedHashMap<R, Long>();
    map.forEach((key, value) -> result.put(converter.apply(key), value));
    return result;
  }
}
