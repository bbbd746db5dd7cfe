package io.weir.connector.kafka.transport;

import io.weir.api.transport.EdgeLog;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.connector.kafka.client.OperationQueue;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** One worker's access to an edge's topic. A target task's batches share a partition. */
public final class KafkaEdgeLog implements EdgeLog {
  private static final int MAX_BATCH_BYTES = 512 * 1024;

  private final EdgeReader reader;
  private final OperationQueue<EdgeAppender.Append, Long> appends;
  private final OperationQueue<Long, byte[]> reads;

  public KafkaEdgeLog(ClientSettings settings, String topic) {
    reader = new EdgeReader(topic);
    appends = new OperationQueue<>(settings, "append", topic, new EdgeAppender(topic));
    reads = new OperationQueue<>(settings, "read", topic, reader);
  }

  @Override
  public CompletableFuture<Long> appendBatch(int targetIndex, byte[] batch) {
    if (batch.length > MAX_BATCH_BYTES) {
      throw new IllegalArgumentException(
          "batchBytes=" + batch.length + " exceeds " + MAX_BATCH_BYTES);
    }
    return appends.submitOperation(
        new EdgeAppender.Append(
            targetIndex % EdgePosition.PARTITION_COUNT, ByteBuffer.wrap(batch)));
  }

  @Override
  public CompletableFuture<byte[]> readBatch(long position) {
    byte[] cached = reader.takeCachedBatch(position);
    return cached == null
        ? reads.submitOperation(position)
        : CompletableFuture.completedFuture(cached);
  }

  @Override
  public String getStallCause() {
    String cause = appends.getStallCause();
    return cause.isEmpty() ? reads.getStallCause() : cause;
  }

  @Override
  public void close() {
    appends.close();
    reads.close();
  }
}
