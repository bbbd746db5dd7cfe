package io.weir.connector.kafka.sink;

import io.weir.connector.kafka.client.BrokerClient;
import java.util.Collection;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;

/**
 * Checks whether the markers of a shard's small transactions arrive when they are due, and delays
 * the next small transaction as {@link MarkerBackoff} requires. It then has more chunks.
 */
final class TransactionLinger {
  /** A transaction of this size is worth its markers, which also wait for its own replication. */
  private static final int LARGE_TRANSACTION_BYTES = 64 * 1024;

  private final BrokerClient client;
  private final boolean enabled;
  private final MarkerBackoff backoff = new MarkerBackoff();

  /** The producer whose last transaction is the current sample. */
  private @Nullable TransactionalProducer sampled;

  private long dueMillis;

  TransactionLinger(BrokerClient client, boolean enabled) {
    this.client = client;
    this.enabled = enabled;
  }

  /** Returns true if a transaction of {@code chunks} may begin, or else limits the next poll. */
  boolean permitsStart(Collection<byte[]> chunks) {
    long delayMillis = backoff.getDelayMillis(Time.SYSTEM.hiResClockMs());
    if (delayMillis == 0 || isLarge(chunks)) {
      return true;
    }
    client.limitNextPoll(delayMillis);
    return false;
  }

  void recordStart() {
    backoff.recordStart(Time.SYSTEM.hiResClockMs());
  }

  /** Takes a transaction of {@code chunks} whose commit {@code producer} has just confirmed. */
  void recordCommit(TransactionalProducer producer, Collection<byte[]> chunks) {
    if (enabled && sampled == null && !isLarge(chunks)) {
      sampled = producer;
      dueMillis =
          Time.SYSTEM.hiResClockMs()
              + MarkerBackoff.computeDueMillis(producer.getEndLatencyMillis());
    }
  }

  /** Call it before each poll. The check replaces the one before the producer's next use. */
  void checkMarkers() {
    if (sampled == null) {
      return;
    }
    long remainingMillis = dueMillis - Time.SYSTEM.hiResClockMs();
    boolean overdue = sampled.lackedMarkersAt(dueMillis);
    if (remainingMillis > 0) {
      client.limitNextPoll(remainingMillis);
    } else if (overdue || sampled.tryConfirmMarkers()) {
      backoff.recordMarkers(overdue);
      sampled = null;
    }
  }

  private static boolean isLarge(Collection<byte[]> chunks) {
    long byteCount = 0;
    for (byte[] chunk : chunks) {
      byteCount += chunk.length;
      if (byteCount >= LARGE_TRANSACTION_BYTES) {
        return true;
      }
    }
    return false;
  }
}
