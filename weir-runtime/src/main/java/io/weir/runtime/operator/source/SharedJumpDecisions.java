package io.weir.runtime.operator.source;

import io.weir.runtime.operator.OperatorContext;
import io.weir.state.checkpoint.JumpDecisionLog;
import io.weir.state.checkpoint.JumpDecisionLog.Decision;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives the copies of a shared source one wall clock. While the fate of a partition's jump depends
 * on it, the partition is read only as far as a {@link JumpDecisionLog} has decided.
 */
final class SharedJumpDecisions {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** What this copy knows about one partition. Decisions have ordered offsets. */
  private static final class Progress {
    Decision decision = new Decision(0, false, 0);
    long committedOffset;
    @Nullable CompletableFuture<Long> endOffset;
    @Nullable CompletableFuture<Decision> request;
  }

  private final OperatorContext context;
  private final List<SourcePartition> partitions;
  private final Map<Integer, Progress> progressByPartition = new HashMap<>();
  private volatile @Nullable String stallCause;
  private volatile boolean closed;

  SharedJumpDecisions(OperatorContext context, List<SourcePartition> partitions) {
    this.context = context;
    this.partitions = partitions;
  }

  /** Returns the lowest offset of a record that must wait, or {@code Long.MAX_VALUE}. */
  long getLimit(SourcePartition partition) {
    if (!partition.jumps.dependsOnClock()) {
      return Long.MAX_VALUE;
    }
    Decision decision = getProgress(partition).decision;
    long endOffset = decision.endOffset() - (awaitsConfirmation(partition, decision) ? 1 : 0);
    return Math.max(0, endOffset - partition.offsetBase);
  }

  /** Call it if the partition's provisional jump is due, and its log has no further record. */
  void proposeConfirmation(SourcePartition partition) {
    Progress progress = getProgress(partition);
    long offset = getOrderedOffset(partition);
    if (progress.request == null && offset >= progress.decision.endOffset()) {
      requestDecision(partition, offset, offset + 1, true);
    }
  }

  /** Applies the decisions that have arrived, and requests those for which a record waits. */
  void advanceDecisions(LimitedReader reader) {
    for (SourcePartition partition : partitions) {
      if (partition.jumps.dependsOnClock()) {
        advancePartition(partition, reader);
      }
    }
  }

  /**
   * Lets the log delete the decisions before {@code nextOffset}, which all regions have committed.
   */
  void setCommittedOffset(SourcePartition partition, long nextOffset) {
    getProgress(partition).committedOffset = partition.offsetBase + nextOffset;
  }

  @Nullable String getStallCause() {
    return stallCause;
  }

  void close() {
    closed = true;
  }

  private void advancePartition(SourcePartition partition, LimitedReader reader) {
    Progress progress = getProgress(partition);
    if (progress.request != null && progress.request.isDone()) {
      progress.decision = progress.request.join();
      progress.request = null;
      partition.jumps.setAgreedMillis(progress.decision.epochMillis());
      context.wakeUp().run();
    }
    long endOffset = progress.decision.endOffset();
    long waitingOffset = reader.getWaitingOffset(partition.index);
    long offset = getOrderedOffset(partition);
    if (awaitsConfirmation(partition, progress.decision)
        && Math.max(offset, partition.offsetBase + waitingOffset) >= endOffset - 1) {
      partition.jumps.confirmProvisionalTime();
      context.wakeUp().run();
    }
    if (progress.request != null || waitingOffset < getLimit(partition)) {
      progress.endOffset = null;
      return;
    }
    if (progress.endOffset == null) {
      progress.endOffset = reader.fetchEndOffset(partition.index);
      var _ = progress.endOffset.whenComplete((_, _) -> context.wakeUp().run());
    }
    if (progress.endOffset.isDone()) {
      // One decision covers the whole backlog, unless the reader does not know its end.
      long logEndOffset = progress.endOffset.join();
      progress.endOffset = null;
      requestDecision(
          partition,
          Math.max(offset, endOffset),
          partition.offsetBase
              + Math.max(waitingOffset + 1, logEndOffset == Long.MAX_VALUE ? 0 : logEndOffset),
          false);
    }
  }

  private static boolean awaitsConfirmation(SourcePartition partition, Decision decision) {
    return decision.confirmsJump()
        && partition.jumps.getProvisionalTime() != TimeJumpFilter.NO_TIME
        && getOrderedOffset(partition) < decision.endOffset();
  }

  private static long getOrderedOffset(SourcePartition partition) {
    return partition.offsetBase + Math.max(0, partition.nextOffset);
  }

  private Progress getProgress(SourcePartition partition) {
    return progressByPartition.computeIfAbsent(partition.index, _ -> new Progress());
  }

  private void requestDecision(
      SourcePartition partition, long offset, long endOffset, boolean confirmsJump) {
    var log =
        new JumpDecisionLog(
            context.storage().getObjectStore(),
            context.deployment().job().getSubmissionId(),
            context.vertex().id(),
            partition.index);
    var proposal = new Decision(endOffset, confirmsJump, SourceClock.getEpochMillis(context));
    Progress progress = getProgress(partition);
    long committedOffset = progress.committedOffset;
    var request = new CompletableFuture<Decision>();
    progress.request = request;
    var _ = request.whenComplete((_, _) -> context.wakeUp().run());
    callStore(() -> log.decideOffset(offset, proposal, committedOffset), request);
  }

  private interface StoreCall {
    Decision fetchDecision() throws IOException;
  }

  private void callStore(StoreCall call, CompletableFuture<Decision> result) {
    context
        .scheduler()
        .executeBlocking(
            () -> {
              if (closed) {
                return;
              }
              try {
                Decision decision = call.fetchDecision();
                stallCause = null;
                result.complete(decision);
              } catch (IOException | UncheckedIOException exception) {
                stallCause = "cannot store the decision on a time jump: " + exception.getMessage();
                context.scheduler().scheduleAction(RETRY_NANOS, () -> callStore(call, result));
              } catch (RuntimeException exception) {
                result.completeExceptionally(exception);
              }
            });
  }
}
