package io.weir.api.transport;

import java.util.concurrent.CompletableFuture;

/**
 * The durable log of one edge. Thread-safe, non-blocking, and retries transient errors. The runtime
 * passes positions from sender to receiver, so a checkpoint stores positions instead of batches.
 */
public interface EdgeLog extends AutoCloseable {
  /**
   * Appends a batch of at most 512 KiB for the task {@code targetIndex}, and returns its position
   * once it is durable.
   */
  CompletableFuture<Long> appendBatch(int targetIndex, byte[] batch);

  /** Reads the batch at {@code position}. Fails if retention has removed it. */
  CompletableFuture<byte[]> readBatch(long position);

  /** Returns the error after which pending appends or reads are retried, or "". */
  default String getStallCause() {
    return "";
  }

  @Override
  void close();
}
