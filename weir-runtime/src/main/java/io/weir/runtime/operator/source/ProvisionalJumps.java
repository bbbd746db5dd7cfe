package io.weir.runtime.operator.source;

import io.weir.api.connector.SourceReader;
import io.weir.runtime.operator.OperatorContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the jumps that need no successor, once nothing else can question them: they are not
 * ahead of the wall clock, and an end offset that was requested since then shows no successor.
 */
final class ProvisionalJumps {
  private static final long RECHECK_MILLIS = 1_000;

  /** The wall clock says nothing about an old jump, whose producer may still be writing. */
  private static final long MIN_SILENCE_MILLIS = 1_000;

  /** A partition whose last record is a jump, since {@code startNanos}. */
  private static final class PendingJump {
    final long activeOffset;
    final long startNanos;
    final long silenceMillis;
    @Nullable CompletableFuture<Long> endOffset;

    PendingJump(long activeOffset, long startNanos, long silenceMillis) {
      this.activeOffset = activeOffset;
      this.startNanos = startNanos;
      this.silenceMillis = silenceMillis;
    }
  }

  private final OperatorContext context;
  private final SourceReader<?> reader;
  private final @Nullable SharedJumpDecisions decisions;
  private final Map<Integer, PendingJump> pendingByPartition = new HashMap<>();
  private long wakeUpNanos;

  ProvisionalJumps(
      OperatorContext context, SourceReader<?> reader, @Nullable SharedJumpDecisions decisions) {
    this.context = context;
    this.reader = reader;
    this.decisions = decisions;
    wakeUpNanos = context.scheduler().getNanoTime();
  }

  /** Call it after each poll. {@code hasMore} is true if that left records of some partition. */
  void confirmJumps(List<SourcePartition> partitions, boolean hasMore) {
    for (SourcePartition partition : partitions) {
      if (partition.jumps.getProvisionalTime() != TimeJumpFilter.NO_TIME
          && hasNoSuccessor(partition, hasMore)) {
        if (decisions == null) {
          partition.jumps.confirmProvisionalTime();
        } else {
          decisions.proposeConfirmation(partition);
        }
      }
    }
  }

  private boolean hasNoSuccessor(SourcePartition partition, boolean hasMore) {
    long time = partition.jumps.getProvisionalTime();
    long nowNanos = context.scheduler().getNanoTime();
    long nowMillis = context.scheduler().getEpochMillis();
    PendingJump pending = pendingByPartition.get(partition.index);
    if (pending == null || pending.activeOffset != partition.activeOffset) {
      boolean current = time >= nowMillis - MIN_SILENCE_MILLIS && time <= nowMillis;
      pending = new PendingJump(partition.activeOffset, nowNanos, current ? 0 : MIN_SILENCE_MILLIS);
      pendingByPartition.put(partition.index, pending);
    }
    long reachedMillis =
        Math.max(SourceClock.getMinEpochMillis(context), SourceClock.getSubmissionMillis(context));
    long delayMillis =
        Math.max(
            time - Math.max(0, reachedMillis),
            pending.silenceMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos - pending.startNanos));
    if (delayMillis > 0) {
      scheduleWakeUp(nowNanos, Math.min(delayMillis, RECHECK_MILLIS));
      return false;
    }
    CompletableFuture<Long> request = pending.endOffset;
    if (request == null) {
      request = reader.fetchEndOffset(partition.index);
      if (!request.isDone()) {
        pending.endOffset = request;
        var _ = request.whenComplete((_, _) -> context.wakeUp().run());
      } else if (decisions == null && !hasMore && !reader.hasUnreadRecords(partition.index)) {
        // The end of a file can lie behind a line that is never completed.
        return true;
      }
    }
    if (!request.isDone()) {
      return false;
    }
    pending.endOffset = null;
    // The offsets before the end may have no record, and then no further poll is due.
    scheduleWakeUp(nowNanos, RECHECK_MILLIS);
    // A reader that knows neither its end offset nor its lag reports 0.
    return request.join() > 0 ? request.join() <= partition.nextOffset : !hasMore;
  }

  private void scheduleWakeUp(long nowNanos, long delayMillis) {
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
    if (wakeUpNanos - nowNanos <= 0 || wakeUpNanos - nowNanos > 2 * delayNanos) {
      wakeUpNanos = nowNanos + delayNanos;
      context.scheduler().scheduleAction(delayNanos, context.wakeUp());
    }
  }
}
