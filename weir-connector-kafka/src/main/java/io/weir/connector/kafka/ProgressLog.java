package io.weir.connector.kafka;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Decoder;
import io.weir.api.io.Encoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * One shard's partition of the progress topic. No other shard's open transaction can hide its
 * records. Their keys name the job, so that compaction keeps the last record of each.
 */
final class ProgressLog {
  private static final int FORMAT_VERSION = 1;

  /** The value of a progress record. */
  record Progress(int formatVersion, String jobId, long jobSequence, int attempt, long sequence) {}

  private final Encoder<Progress> encoder =
      Json.createEncoder(Progress.class, JsonNaming.SNAKE_CASE);
  private final Decoder<Progress> decoder =
      Json.createDecoder(Progress.class, JsonNaming.SNAKE_CASE);
  private final BrokerClient client;
  private final TopicPartition partition;
  private final Node leader;

  /** The log is known to have reached this offset. */
  private long endOffset;

  ProgressLog(BrokerClient client, TopicPartition partition, Node leader) {
    this.client = client;
    this.partition = partition;
    this.leader = leader;
  }

  TopicPartition getPartition() {
    return partition;
  }

  ByteBuffer createBatch(ConnectorContext context, long sequence) {
    var record = new ByteWriter();
    record.writeBytes(("progress-" + context.jobSequence()).getBytes(StandardCharsets.UTF_8));
    int keyLength = record.getPosition();
    encoder.encodeValue(
        new Progress(
            FORMAT_VERSION, context.jobId(), context.jobSequence(), context.attempt(), sequence),
        record);
    var batch = new BatchWriter(2 * record.getPosition());
    batch.addRecord(record.getArray(), 0, keyLength, record.getPosition() - keyLength);
    return batch.finishBatch();
  }

  /** Checks that a record that was appended at {@code offset} follows all known records. */
  void checkAppend(long offset) throws IOException {
    if (offset < endOffset) {
      throw new IOException(
          "%s was truncated or recreated: it assigned offset=%d after endOffset=%d"
              .formatted(partition, offset, endOffset));
    }
    endOffset = offset + 1;
  }

  /**
   * Returns the last committed progress that matches {@code filter}. Searches backward from the
   * high watermark, so that the time does not grow with the log. No transaction may be open.
   */
  @Nullable SinkProgress findProgress(Predicate<SinkProgress> filter) throws IOException {
    long startOffset =
        LogRequests.fetchOffset(client, leader, partition, ListOffsetsRequest.EARLIEST_TIMESTAMP);
    endOffset =
        LogRequests.fetchOffset(client, leader, partition, ListOffsetsRequest.LATEST_TIMESTAMP);
    SinkProgress progress = null;
    for (long end = endOffset, distance = 16;
        progress == null && end > startOffset;
        end -= distance, distance *= 8) {
      progress = readLastProgress(Math.max(startOffset, end - distance), end, filter);
    }
    return progress;
  }

  private @Nullable SinkProgress readLastProgress(
      long start, long end, Predicate<SinkProgress> filter) throws IOException {
    var records = new RecordDecoder();
    SinkProgress last = null;
    for (long offset = start; offset < end; ) {
      FetchResponse response =
          client.sendRequest(
              leader,
              LogRequests.createFetch(
                  partition.topic(), Map.of(partition.partition(), offset), 1000, 1024 * 1024));
      var partitions = LogRequests.getPartitions(response, partition.topic());
      if (partitions.isEmpty()) {
        continue;
      }
      var data = partitions.getFirst();
      BrokerClient.checkError(data.errorCode(), "read " + partition);
      FetchedBatches fetched = FetchedBatches.selectCommitted(data, offset);
      if (fetched.nextOffset() == offset) {
        throw new IOException(
            "a transaction is still open at offset=" + offset + " of " + partition);
      }
      for (records.openBatches(fetched); records.advanceRecord(); ) {
        SinkProgress progress = decodeProgress(records.record);
        last = filter.test(progress) ? progress : last;
      }
      offset = fetched.nextOffset();
    }
    return last;
  }

  private SinkProgress decodeProgress(SourceRecord record) {
    try {
      Progress progress =
          decoder.decodeValue(record.array, record.valueOffset, Math.max(0, record.valueLength));
      if (progress.formatVersion() != FORMAT_VERSION) {
        throw new MalformedRecordException(
            "formatVersion=" + progress.formatVersion() + " is not " + FORMAT_VERSION);
      }
      return new SinkProgress(progress.jobSequence(), progress.attempt(), progress.sequence());
    } catch (MalformedRecordException exception) {
      throw new IllegalStateException(
          "cannot read offset=%d of %s: %s"
              .formatted(record.offset, partition, exception.getMessage()),
          exception);
    }
  }
}
