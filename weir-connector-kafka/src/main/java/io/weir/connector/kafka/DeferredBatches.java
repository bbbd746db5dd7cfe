package io.weir.connector.kafka;

import io.weir.api.connector.SourceOutput;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds the fetched batches that {@link SourceOutput#shouldDeferRecord} leaves unread. */
final class DeferredBatches {
  /** See {@link SourceOutput#shouldDeferRecord}. */
  @FunctionalInterface
  interface Condition {
    boolean shouldDeferRecord(int partition, long timestamp);
  }

  private final long maxBytes;
  private final Map<Integer, ArrayDeque<FetchedBatches>> queueByPartition = new HashMap<>();

  /** By partition, the next record's timestamp if the first held batch is partly read. */
  private final Map<Integer, Long> resumeTimestamps = new HashMap<>();

  private long byteCount;

  /** Beyond {@code maxBytes}, it returns batches regardless of their time. */
  DeferredBatches(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the part of {@code fetched} that can be read now, if any, and copies the rest. */
  @Nullable FetchedBatches admitBatches(FetchedBatches fetched, Condition condition) {
    ArrayDeque<FetchedBatches> queue =
        queueByPartition.computeIfAbsent(fetched.partition(), _ -> new ArrayDeque<>());
    int readyCount = queue.isEmpty() ? countReadyBatches(fetched, condition) : 0;
    if (queue.isEmpty() && readyCount == fetched.batches().size()) {
      return fetched;
    }
    queue.add(fetched.dropPrefix(readyCount).copyBytes());
    byteCount += queue.getLast().sizeBytes();
    if (readyCount > 0) {
      return fetched.takePrefix(readyCount);
    }
    return byteCount > maxBytes ? pollBatches(condition) : null;
  }

  /** Takes back the unread {@code rest} of returned batches, which starts at {@code timestamp}. */
  void returnBatches(FetchedBatches rest, long timestamp) {
    queueByPartition
        .computeIfAbsent(rest.partition(), _ -> new ArrayDeque<>())
        .addFirst(rest.copyBytes());
    byteCount += rest.sizeBytes();
    resumeTimestamps.put(rest.partition(), timestamp);
  }

  /** Removes and returns some held batches that can be read now, if there are any. */
  @Nullable FetchedBatches pollBatches(Condition condition) {
    for (ArrayDeque<FetchedBatches> queue : queueByPartition.values()) {
      FetchedBatches first = queue.peek();
      if (first == null) {
        continue;
      }
      Long resumeTimestamp = resumeTimestamps.get(first.partition());
      if (resumeTimestamp != null && !isReady(first.partition(), resumeTimestamp, condition)) {
        continue;
      }
      resumeTimestamps.remove(first.partition());
      int readyCount = countReadyBatches(first, condition);
      if (readyCount == first.batches().size()) {
        byteCount -= first.sizeBytes();
        return queue.remove();
      }
      if (readyCount > 0) {
        FetchedBatches ready = queue.remove().takePrefix(readyCount);
        queue.addFirst(first.dropPrefix(readyCount));
        byteCount -= ready.sizeBytes();
        return ready;
      }
    }
    return null;
  }

  /** A batch is ready with its first record, so that no record waits for a later one. */
  private int countReadyBatches(FetchedBatches fetched, Condition condition) {
    int count = 0;
    while (count < fetched.batches().size()
        && isReady(fetched.partition(), fetched.getFirstTimestamp(count), condition)) {
      count++;
    }
    return count;
  }

  private boolean isReady(int partition, long timestamp, Condition condition) {
    return byteCount > maxBytes || !condition.shouldDeferRecord(partition, timestamp);
  }
}
