package io.weir.connector.kafka.sink;

import io.weir.connector.kafka.client.BrokerClient;
import java.util.function.LongSupplier;
import org.apache.kafka.common.utils.Time;

/**
 * Keeps a writer's transactions far shorter than their timeout. A transaction consists of writes,
 * each of one or more chunks, and can commit after any of them. A new writer starts with small
 * writes, so a retry never repeats a transaction that was too large.
 */
final class TransactionPacing {
  private static final int MIN_WRITE_BYTES = 64 * 1024;
  private static final int MAX_WRITE_BYTES = 1024 * 1024;
  private static final int GROWTH_FACTOR = 4;
  private static final int MAX_TARGET_MILLIS = 1000;

  /** Consumers read no record of a transaction before its commit. */
  private static final int MAX_COMMITTABLE_MILLIS = 120;

  private final LongSupplier clockMillis;
  private final LongSupplier throttleCount;
  private final long maxMillis;
  private final long targetMillis;
  private int writeBytes = MIN_WRITE_BYTES;
  private long startMillis;
  private long writeStartMillis;
  private long startThrottleCount;

  TransactionPacing(BrokerClient client, int timeoutMillis) {
    this(Time.SYSTEM::hiResClockMs, client::getThrottleCount, timeoutMillis);
  }

  TransactionPacing(LongSupplier clockMillis, LongSupplier throttleCount, int timeoutMillis) {
    this.clockMillis = clockMillis;
    this.throttleCount = throttleCount;
    maxMillis = timeoutMillis / 8;
    targetMillis = Math.min(MAX_TARGET_MILLIS, maxMillis);
  }

  /** Returns the size that a write exceeds only if it has a single chunk. */
  int getWriteBytes() {
    return writeBytes;
  }

  void startTransaction() {
    startMillis = clockMillis.getAsLong();
    startThrottleCount = throttleCount.getAsLong();
  }

  void startWrite() {
    writeStartMillis = clockMillis.getAsLong();
  }

  /** Returns true if writes may overlap, and oblige the transaction to take one more chunk. */
  boolean permitsContinuation() {
    return writeBytes == MAX_WRITE_BYTES;
  }

  /** {@code committable} is true if the checkpoint of the written chunks has committed. */
  boolean admitsWrite(boolean committable) {
    return !wasThrottled()
        && getElapsedMillis()
            < (committable ? Math.min(MAX_COMMITTABLE_MILLIS, maxMillis) : maxMillis);
  }

  /** Lets the next write of a transaction be larger, if the previous one was quick. */
  void continueWrites() {
    if (getWriteMillis() < targetMillis / GROWTH_FACTOR) {
      writeBytes = Math.min(MAX_WRITE_BYTES, writeBytes * GROWTH_FACTOR);
    }
  }

  /** Adapts the size of writes once those of a transaction are acknowledged. */
  void finishWrites() {
    writeBytes =
        wasThrottled() || getWriteMillis() > targetMillis
            ? Math.max(MIN_WRITE_BYTES, writeBytes / GROWTH_FACTOR)
            : Math.min(MAX_WRITE_BYTES, writeBytes * GROWTH_FACTOR);
  }

  boolean wasThrottled() {
    return throttleCount.getAsLong() > startThrottleCount;
  }

  long getElapsedMillis() {
    return clockMillis.getAsLong() - startMillis;
  }

  private long getWriteMillis() {
    return clockMillis.getAsLong() - writeStartMillis;
  }
}
