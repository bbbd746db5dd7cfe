package io.weir.audit;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The records of the output topics and of the trace. Each is stored as its {@code long} components,
 * so the checker shares no codec with the system that it checks.
 */
final class Rows {
  /** An {@link AuditJob.Input} that the broker has confirmed, with the log's {@code timestamp}. */
  record Written(
      long partition,
      long offset,
      long timestamp,
      long key,
      long amount,
      long route,
      long group,
      long time) {}

  /** An {@link AuditJob.Version} that the broker has confirmed. */
  record WrittenVersion(long route, long timestamp, long number) {}

  /** Output for each input record, with the time of the read that no rollback has undone. */
  interface Read {
    long key();

    long partition();

    long offset();

    long readMillis();
  }

  /** The reads of the main region. */
  record Routed(long key, long partition, long offset, long readMillis) implements Read {}

  /** The reads of the second region. */
  record Regional(long key, long partition, long offset, long readMillis) implements Read {}

  /** An update of a running aggregate, for each input record. */
  record Running(long key, long total, long count) {}

  /** Output for each input record, with a checksum over its key's records so far. */
  record Chained(long key, long partition, long offset, long checksum, long processMillis) {}

  /** Output for each window, with a hash of its key's preceding totals. */
  record Windowed(long key, long start, long total, long historyHash) {}

  /** The keyed temporal join's output for each input record. */
  record Joined(long key, long partition, long offset, long versionNumber) {}

  /** The broadcast join's output for each input record. */
  record Broadcast(long key, long partition, long offset, long versionNumber) {}

  /** The unkeyed sink's output for each input record. */
  record Unkeyed(long key, long partition, long offset) {}

  /** Output for each window of a group, whose accumulators the source's tasks combine. */
  record Combined(long group, long start, long total, long count) {}

  /** An {@link ExtendedGraph.Reading} that the broker has confirmed. */
  record WrittenReading(long key, long offset, long item, long amount, long time) {}

  /** Like {@link Windowed}, with the time of the call that computed it. */
  record Speculated(long key, long start, long total, long historyHash, long callMillis) {}

  /** The result for a calendar day. {@code isFinal} is 0 for an early one. */
  record Daily(long key, long start, long end, long total, long count, long isFinal) {}

  /** The sum of a calendar month's days. */
  record Monthly(long key, long start, long end, long total, long count) {}

  /** Output for each reading, with its item's entry in an expiring map, and that map's size. */
  record Expiring(long key, long offset, long previousOffset, long size) {}

  /** The result of a reading's asynchronous call. */
  record Called(long key, long offset, long amount) {}

  /** A reading with the time of its timer, or that timer's firing if {@code firedMillis} is set. */
  record Timed(long key, long offset, long deadlineMillis, long firedMillis) {}

  /** An offset of the job's consumer group. */
  record Acknowledged(long partition, long nextOffset) {}

  /**
   * A region's status, from a request to one coordinator that started at {@code startMillis}.
   * {@code regionIndex} is 0 for the main region, and 1 for the second.
   */
  record Status(
      long startMillis,
      long nodeIndex,
      long attempt,
      long checkpointId,
      long creditExcessBytes,
      long regionIndex) {}

  /** A time throughout which a fault lasted. */
  interface Interval {
    long startMillis();

    long endMillis();
  }

  /**
   * A time without a coordinator majority. {@code isolated} is 1 if no other fault overlapped, and
   * no tasks were due to move.
   */
  record Outage(long startMillis, long endMillis, long isolated) implements Interval {}

  /** An {@link Outage} without another fault, which is long enough to check each record's flow. */
  record LongOutage(long startMillis, long endMillis) implements Interval {}

  /** A time without the nodes and the broker of one zone, and without another fault. */
  record ZoneLoss(long startMillis, long endMillis) implements Interval {}

  /** A time without the store, and without another fault. */
  record StoreOutage(long startMillis, long endMillis) implements Interval {}

  /**
   * A time without a worker of the second region. The masks have a bit for each worker that was a
   * standby of the region, and for each that then ran it.
   */
  record Failover(long startMillis, long endMillis, long standbyMask, long successorMask)
      implements Interval {}

  /** States that the region with {@code regionIndex} has a checkpoint log. */
  record CheckpointLog(long regionIndex) {}

  /** A worker's peak resident memory, and its {@code --worker-memory}. */
  record Memory(long residentBytes, long limitBytes) {}

  private record Layout(Constructor<?> constructor, List<Method> accessors) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return new Layout(
              type.getDeclaredConstructors()[0],
              Arrays.stream(type.getRecordComponents()).map(RecordComponent::getAccessor).toList());
        }
      };

  private Rows() {}

  static int getLength(Class<?> type) {
    return Long.BYTES * LAYOUTS.get(type).accessors().size();
  }

  static byte[] encodeRow(Record row) {
    var bytes = ByteBuffer.allocate(getLength(row.getClass()));
    try {
      for (Method accessor : LAYOUTS.get(row.getClass()).accessors()) {
        bytes.putLong((Long) accessor.invoke(row));
      }
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot encode " + row, exception);
    }
    return bytes.array();
  }

  static <R extends Record> R decodeRow(Class<R> type, ByteBuffer bytes) {
    Layout layout = LAYOUTS.get(type);
    var components = new Object[layout.accessors().size()];
    Arrays.setAll(components, _ -> bytes.getLong());
    try {
      return type.cast(layout.constructor().newInstance(components));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot decode " + type, exception);
    }
  }
}
