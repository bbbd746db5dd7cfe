package io.weir.connector.kafka.source;

import io.weir.api.connector.SourceOutput;
import io.weir.connector.kafka.client.FetchedBatches;
import io.weir.connector.kafka.client.RecordDecoder;
import java.io.IOException;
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

  /** Where the bytes of returned batches are. */
  private enum Storage {
    RESPONSE_BUFFER,
    COPY
  }

  /** The next record's timestamp in a partly read batch, and what the decoder retains of it. */
  private record ResumePoint(long timestamp, int retainedBytes) {}

  private final long maxBytes;
  private final Map<Integer, ArrayDeque<FetchedBatches>> queueByPartition = new HashMap<>();

  private final Map<Integer, ResumePoint> resumePoints = new HashMap<>();
  private Storage lastStorage = Storage.RESPONSE_BUFFER;
  private long byteCount;

  /** Beyond {@code maxBytes}, it returns batches regardless of their time. */
  DeferredBatches(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the part of {@code fetched} that can be read now, if any, and copies the rest. */
  @Nullable FetchedBatches admitBatches(FetchedBatches fetched, Condition condition) {
    ArrayDeque<FetchedBatches> queue =
        queueByPartition.computeIfAbsent(fetched.partition(), _ -> new ArrayDeque<>());
    lastStorage = Storage.RESPONSE_BUFFER;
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

  /**
   * Takes back the unread {@code rest} of the last returned batches, which starts with the current
   * record of {@code decoder}.
   */
  void returnBatches(FetchedBatches rest, RecordDecoder decoder) throws IOException {
    queueByPartition
        .computeIfAbsent(rest.partition(), _ -> new ArrayDeque<>())
        .addFirst(lastStorage == Storage.COPY ? rest : rest.copyBytes());
    byteCount += rest.sizeBytes();
    int retainedBytes = decoder.suspendBatch(maxBytes - byteCount);
    byteCount += retainedBytes;
    resumePoints.put(rest.partition(), new ResumePoint(decoder.record.timestamp, retainedBytes));
  }

  /** Returns true if the partition's next fetch could only be held behind a deferred record. */
  boolean holdsDeferredRecord(int partition, Condition condition) {
    ArrayDeque<FetchedBatches> queue = queueByPartition.get(partition);
    if (queue == null || queue.isEmpty()) {
      return false;
    }
    FetchedBatches last = queue.getLast();
    return (!last.batches().isEmpty()
            && !isReady(partition, last.getFirstTimestamp(last.batches().size() - 1), condition))
        || (resumePoints.get(partition) instanceof ResumePoint resumePoint
            && !isReady(partition, resumePoint.timestamp, condition));
  }

  /** Returns true if the rest of the limit is needed for the fetches that have already begun. */
  boolean isHalfFull() {
    return byteCount > maxBytes / 2;
  }

  long countOffsets() {
    long count = 0;
    for (ArrayDeque<FetchedBatches> queue : queueByPartition.values()) {
      count += countOffsets(queue);
    }
    return count;
  }

  /** Adds {@link #countOffsets()} by partition. */
  void addLags(Map<Integer, Long> lags) {
    queueByPartition.forEach(
        (partition, queue) -> lags.merge(partition, countOffsets(queue), Long::sum));
  }

  private static long countOffsets(ArrayDeque<FetchedBatches> queue) {
    return queue.isEmpty() ? 0 : queue.getLast().nextOffset() - queue.getFirst().startOffset();
  }

  /** Removes and returns some held batches that can be read now, if there are any. */
  @Nullable FetchedBatches pollBatches(Condition condition) {
    lastStorage = Storage.COPY;
    for (ArrayDeque<FetchedBatches> queue : queueByPartition.values()) {
      FetchedBatches first = queue.peek();
      if (first == null) {
        continue;
      }
      ResumePoint resumePoint = resumePoints.get(first.partition());
      if (resumePoint != null && !isReady(first.partition(), resumePoint.timestamp, condition)) {
        continue;
      }
      int readyCount = countReadyBatches(first, condition);
      if (resumePoint != null && readyCount > 0) {
        resumePoints.remove(first.partition());
        byteCount -= resumePoint.retainedBytes;
      }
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
