package io.weir.connector.kafka.sink;

/**
 * What the failures of a sink's writers have shown, so that the next writer does not repeat them.
 * Thread-safe.
 */
public final class LearnedLimits {
  /** The default of a broker's {@code transaction.max.timeout.ms}. */
  private static final int DEFAULT_MAX_TIMEOUT_MILLIS = 900_000;

  private final int configuredTimeoutMillis;
  private int timeoutMillis;
  private int maxTimeoutMillis;
  private int maxUncompressedBytes = BatchRepacker.MAX_UNCOMPRESSED_BYTES;

  public LearnedLimits(int configuredTimeoutMillis) {
    this.configuredTimeoutMillis = configuredTimeoutMillis;
    timeoutMillis = configuredTimeoutMillis;
    maxTimeoutMillis = Math.max(configuredTimeoutMillis, DEFAULT_MAX_TIMEOUT_MILLIS);
  }

  synchronized int getTransactionTimeoutMillis() {
    return timeoutMillis;
  }

  synchronized int getMaxUncompressedBytes() {
    return maxUncompressedBytes;
  }

  /**
   * Records that a batch of at most {@code uncompressedBytes} was too large. The topic's limit may
   * be unreadable, or apply after the broker has changed the compression.
   */
  synchronized void reportOversizedBatch(int uncompressedBytes) {
    maxUncompressedBytes = Math.min(maxUncompressedBytes, uncompressedBytes / 2);
  }

  /** Records that a quota made a transaction outlast {@code expiredMillis}. */
  synchronized void reportExpiry(int expiredMillis) {
    timeoutMillis = Math.clamp(2L * expiredMillis, timeoutMillis, maxTimeoutMillis);
  }

  /** Records a timeout above the broker's limit, and returns false if it is the configured one. */
  synchronized boolean reportRefusedTimeout(int refusedMillis) {
    maxTimeoutMillis = Math.clamp(refusedMillis / 2, configuredTimeoutMillis, maxTimeoutMillis);
    timeoutMillis = Math.min(timeoutMillis, maxTimeoutMillis);
    return refusedMillis > configuredTimeoutMillis;
  }
}
