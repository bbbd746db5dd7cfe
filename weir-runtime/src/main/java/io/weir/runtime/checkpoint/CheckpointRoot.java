package io.weir.runtime.checkpoint;

import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.runtime.channel.Marker;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts an attempt's checkpoints one at a time and proposes them. It continues without a
 * coordinator.
 */
public final class CheckpointRoot {
  private static final int HISTORY_LENGTH = 64;
  private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A request for a last checkpoint with empty channels. */
  private static final class AlignedRequest {
    final long requestId;

    long checkpointId;
    boolean confirming;

    AlignedRequest(long requestId) {
      this.requestId = requestId;
    }
  }

  private final CheckpointContext context;
  private final Consumer<TreeMessage> tree;
  private final CheckpointPacing pacing;
  private final CheckpointDeferral deferral = new CheckpointDeferral();
  private final GarbageCollector collector;
  private final CheckpointHistory history = new CheckpointHistory(HISTORY_LENGTH);
  private long nextCheckpointId;
  private BacklogLimits limits = BacklogLimits.NONE;
  private long durableId;
  private long committedId;
  private long triggerNanos;
  private long pacedIntervalNanos;
  private long oldestProposalNanos;
  private boolean inProgress;
  private boolean finished;
  private boolean suspended;
  private long lastRequestId = Long.MIN_VALUE;
  private @Nullable AlignedRequest request;
  private CommitProposal.@Nullable Aligned alignedResult;

  CheckpointRoot(CheckpointContext context, Consumer<TreeMessage> tree) {
    this.context = context;
    this.tree = tree;
    pacing = new CheckpointPacing(context.deployment().plan());
    collector = new GarbageCollector(context);
    nextCheckpointId = CheckpointIds.getFirstId(context.deployment().attempt());
    finished = context.deployment().mode() == Deployment.Mode.PUBLISH;
  }

  /** Starts the next checkpoint, unless one is in progress or the attempt has halted. */
  public void startCheckpoint() {
    if (inProgress || finished || suspended || (request != null && request.checkpointId != 0)) {
      return;
    }
    inProgress = true;
    deferral.recordStart();
    triggerNanos = context.scheduler().getNanoTime();
    long checkpointId = nextCheckpointId++;
    long alignmentNanos = pacing.getAlignmentNanos();
    if (request != null && request.checkpointId == 0) {
      request.checkpointId = checkpointId;
      alignmentNanos = Marker.UNLIMITED_ALIGNMENT;
    }
    tree.accept(new TreeMessage.Trigger(new Marker(checkpointId, alignmentNanos), limits));
  }

  public void handleCommit(long checkpointId) {
    if (checkpointId <= committedId
        || checkpointId > durableId
        || CheckpointIds.getAttempt(checkpointId) != context.deployment().attempt()) {
      return;
    }
    committedId = checkpointId;
    oldestProposalNanos = context.scheduler().getNanoTime();
    history.recordCommit(checkpointId, oldestProposalNanos);
    tree.accept(new TreeMessage.Commit(checkpointId, false));
    if (request == null) {
      collector.handleCommit(checkpointId);
    } else if (request.checkpointId != 0
        && request.checkpointId <= checkpointId
        && !request.confirming) {
      request.confirming = true;
      alignedResult = new CommitProposal.Aligned(request.requestId, request.checkpointId, false);
      proposeCommit();
      tree.accept(new TreeMessage.Commit(request.checkpointId, true));
    }
  }

  /** See {@link JobHost#requestAlignedCheckpoint}. */
  public void requestAlignedCheckpoint(long requestId) {
    if (requestId > lastRequestId) {
      lastRequestId = requestId;
      request = new AlignedRequest(requestId);
      alignedResult = null;
      startCheckpoint();
    }
  }

  /** See {@link JobHost#releaseAlignedCheckpoint}. */
  public void releaseAlignedCheckpoint(long requestId) {
    lastRequestId = Math.max(lastRequestId, requestId);
    if (request != null && request.requestId <= requestId) {
      request = null;
      alignedResult = null;
      startCheckpoint();
    }
  }

  /** See {@link JobHost#suspendCheckpoints}. */
  public void suspendCheckpoints() {
    if (!suspended) {
      suspended = true;
      context.scheduleAction(
          SUSPENSION_NANOS,
          () -> {
            suspended = false;
            startCheckpoint();
          });
    }
  }

  /** Thread-safe. */
  public List<AttemptReport.CheckpointReport> getHistory() {
    return history.getReports();
  }

  void handleResult(TreeMessage message) {
    if (message instanceof TreeMessage.Durable durable) {
      handleDurable(durable.checkpointId(), durable.summary());
    } else if (message instanceof TreeMessage.Request next
        && next.checkpointId() == nextCheckpointId - 1) {
      long previousNanos = getIntervalNanos();
      deferral.recordRequest(next);
      if (!inProgress && getIntervalNanos() < previousNanos) {
        scheduleCheckpoint();
      }
    } else if (message instanceof TreeMessage.Published published
        && request != null
        && request.checkpointId == published.checkpointId()) {
      alignedResult = new CommitProposal.Aligned(request.requestId, request.checkpointId, true);
      proposeCommit();
    }
  }

  private void handleDurable(long checkpointId, CheckpointSummary summary) {
    long nowNanos = context.scheduler().getNanoTime();
    if (committedId == durableId) {
      oldestProposalNanos = nowNanos;
    }
    inProgress = false;
    durableId = checkpointId;
    limits = summary.limits();
    finished = summary.finished();
    proposeCommit();
    history.recordDurable(
        checkpointId,
        context.scheduler().getEpochMillis()
            - TimeUnit.NANOSECONDS.toMillis(nowNanos - triggerNanos),
        summary,
        nowNanos);
    pacedIntervalNanos = pacing.updateInterval(summary, nowNanos - oldestProposalNanos);
    deferral.recordDurable(summary.activity());
    scheduleCheckpoint();
  }

  private long getIntervalNanos() {
    return Math.max(pacedIntervalNanos, deferral.getIntervalNanos());
  }

  private void scheduleCheckpoint() {
    long delayNanos = triggerNanos + getIntervalNanos() - context.scheduler().getNanoTime();
    long expectedId = nextCheckpointId;
    context.scheduleAction(
        Math.max(0, delayNanos),
        () -> {
          if (nextCheckpointId == expectedId) {
            startCheckpoint();
          }
        });
  }

  private void proposeCommit() {
    context
        .coordinator()
        .proposeCommit(
            new CommitProposal(
                context.deployment().job().id(),
                context.deployment().attempt(),
                durableId,
                finished,
                alignedResult));
  }
}
