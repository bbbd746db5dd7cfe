package io.weir.connector.kafka.source;

import io.weir.connector.kafka.client.Route;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the partitions to fetch. A partition waits while it is more than one fetch ahead of
 * another's backlog, because its records would only wait in the job's state. A {@link PartitionRun}
 * may lead by more. If the records would not wait, {@link FetchShare} orders the partitions
 * instead.
 */
final class FetchOrder {
  /** A backlog whose fetch has had no response for this long holds back no other partition. */
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** After this wait a partition gets one small fetch, since its last batch may be misdated. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int SAMPLE_BYTES = 1024;

  /** The targets whose last request was a scan for transaction markers. */
  private final Set<FetchTarget> scannedTargets = new HashSet<>();

  private final PartitionRun run = new PartitionRun();
  private long maxTime = Long.MAX_VALUE;
  private boolean hasCapacity;
  private int rotation;
  private volatile @Nullable FetchShare share;

  void requestFairReads() {
    share = new FetchShare();
  }

  /** Thread-safe. */
  void setPartitionLead(Duration lead) {
    run.setMaxLead(lead.toMillis());
  }

  /** Returns the part of the queue's {@code maxBytes} below which a fetch starts. Thread-safe. */
  long limitBytes(long maxBytes) {
    return Math.min(maxBytes, 2L * getShareBytes());
  }

  /**
   * Returns those {@code readable} partitions that are due. One that has failed is retried even
   * without {@code hasCapacity}, so that its error does not outlast the fault. So is a validation,
   * for which the commits wait, and a scan for markers, which queues nothing.
   */
  List<PartitionCursor> selectCursors(
      List<PartitionCursor> readable, boolean hasCapacity, long nowNanos) {
    this.hasCapacity = hasCapacity;
    if (share instanceof FetchShare fair) {
      fair.recordCapacity(hasCapacity, nowNanos);
    } else {
      List<PartitionCursor> fetchable =
          readable.stream().filter(cursor -> isFetchable(cursor, nowNanos)).toList();
      maxTime =
          fetchable.stream()
              .mapToLong(PartitionCursor::estimateNextTime)
              .min()
              .orElse(Long.MAX_VALUE);
      run.updateRun(fetchable, nowNanos);
    }
    var selected = new ArrayList<PartitionCursor>();
    for (PartitionCursor cursor : readable) {
      boolean due =
          cursor.failure == null
              ? cursor.awaitsValidation()
                  || cursor.isScanning()
                  || (hasCapacity
                      && !cursor.paused
                      && !cursor.suspended
                      && (!mustWait(cursor) || isOverdue(cursor, nowNanos)))
              : nowNanos - cursor.retryNanos >= 0;
      if (due && !cursor.fetching) {
        selected.add(cursor);
      }
    }
    return selected;
  }

  /** Returns true if the last fetch of {@code cursor} started too long ago. */
  static boolean isLate(PartitionCursor cursor, long nowNanos) {
    return nowNanos - cursor.requestNanos > RESPONSE_TIMEOUT_NANOS;
  }

  /**
   * Isolated partitions take turns. A request has one isolation level, so a target's scans
   * alternate with its other fetches.
   */
  List<PartitionCursor> selectRequest(FetchTarget target, List<PartitionCursor> due) {
    if (target.route() == Route.ISOLATED) {
      return new ArrayList<>(
          List.of(Collections.min(due, Comparator.comparingLong(cursor -> cursor.requestNanos))));
    }
    boolean prefersScan = !scannedTargets.remove(target);
    var selected = new ArrayList<>(due);
    if (due.stream().anyMatch(cursor -> cursor.isScanning() == prefersScan)) {
      selected.removeIf(cursor -> cursor.isScanning() != prefersScan);
    }
    if (selected.getFirst().isScanning()) {
      scannedTargets.add(target);
    }
    return selected;
  }

  /**
   * The broker fills the response in this order, so a backlog is read oldest first, in long runs.
   */
  void sortCursors(List<PartitionCursor> selected) {
    if (share instanceof FetchShare fair) {
      fair.startRequest(selected);
      return;
    }
    Collections.rotate(selected, rotation++);
    selected.sort(
        Comparator.comparingLong(cursor -> mustWait(cursor) ? Long.MIN_VALUE : cursor.getTime()));
  }

  int getPartitionBytes(PartitionCursor cursor, int maxBytes) {
    if (cursor.isScanning()) {
      return maxBytes;
    }
    if (mustWait(cursor) || !hasCapacity) {
      return SAMPLE_BYTES;
    }
    return Math.min(maxBytes, getShareBytes());
  }

  /** While partitions may lead, no recent record queues behind a large fetch. */
  private int getShareBytes() {
    return share instanceof FetchShare fair && !run.permitsLead()
        ? fair.getShareBytes()
        : Integer.MAX_VALUE;
  }

  private static boolean isFetchable(PartitionCursor cursor, long nowNanos) {
    return cursor.failure == null
        && !cursor.paused
        && !cursor.suspended
        && !(cursor.fetching && isLate(cursor, nowNanos));
  }

  private boolean mustWait(PartitionCursor cursor) {
    return run.isWaiting(cursor) || (cursor.getTime() > maxTime && !run.isReading(cursor));
  }

  private static boolean isOverdue(PartitionCursor cursor, long nowNanos) {
    return cursor.lag > 0 && nowNanos - cursor.requestNanos > MAX_WAIT_NANOS;
  }
}
