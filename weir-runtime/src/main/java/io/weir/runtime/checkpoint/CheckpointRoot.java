package io.weir.runtime.checkpoint;

import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.JobHost;
import io.weir.protocol.job.SharedPosition;
import io.weir.protocol.job.SourceDirective;
import io.weir.protocol.job.StoreReference;
import io.weir.runtime.channel.Marker;
import io.weir.runtime.operator.source.BacklogLimits;
import io.weir.runtime.pacing.ByteBudget;
import io.weir.runtime.pacing.CloseRule;
import io.weir.runtime.pacing.DutyCycle;
import io.weir.runtime.pacing.IntervalRule;
import io.weir.runtime.pacing.Transfer;
import io.weir.runtime.pacing.Urgency;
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

  /**
   * The leader repeats a halt with each answer. Tasks may need a snapshot to continue without it.
   */
  private static final long HALT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private enum State {
    /** The next checkpoint starts at the end of the longest interval, or with a close. */
    IDLE,
    /** The next checkpoint starts at the end of the shortest interval. */
    REQUESTED,
    IN_PROGRESS,
    /** An aligned checkpoint is durable, and has not been released. */
    HALTED,
    FINISHED
  }

  /** A request for a last checkpoint with empty channels. */
  private static final class AlignedRequest {
    final long requestId;

    long checkpointId;
    boolean confirming;

    /** The marker of that checkpoint, with the alignment time that applies without the request. */
    @Nullable Marker limitedMarker;

    AlignedRequest(long requestId) {
      this.requestId = requestId;
    }
  }

  private final CheckpointContext context;
  private final Consumer<TreeMessage> tree;
  private final IntervalRule intervalRule;
  private final CloseRule closeRule = new CloseRule();
  private final DutyCycle throttle = new DutyCycle();
  private final ByteBudget budget;
  private final GarbageCollector collector;
  private final CheckpointHistory history;
  private final @Nullable LogMaintenance logMaintenance;
  private long nextCheckpointId;
  private BacklogLimits limits = BacklogLimits.NONE;
  private volatile long durableId;
  private volatile long committedId;
  private List<SharedPosition> durablePositions = List.of();
  private List<StoreReference> durableReferences = List.of();
  private List<SourceDirective> directives = List.of();
  private long triggerNanos;
  private long previousTriggerNanos;
  private long oldestProposalNanos;
  private volatile State state;

  /** The highest of the requests for the next checkpoint. */
  private Urgency urgency = Urgency.NONE;

  private boolean awaitsClose;
  private long suspensionEndNanos;
  private long haltRequestNanos;
  private long lastRequestId = Long.MIN_VALUE;
  private @Nullable AlignedRequest request;
  private CommitProposal.@Nullable Aligned alignedResult;

  CheckpointRoot(CheckpointContext context, Consumer<TreeMessage> tree) {
    this.context = context;
    this.tree = tree;
    history = new CheckpointHistory(context.deployment().job().region().name(), HISTORY_LENGTH);
    intervalRule = new IntervalRule(context.deployment().plan());
    budget = new ByteBudget(context.deployment().placement().countObjects());
    collector =
        new GarbageCollector(context, () -> tree.accept(new TreeMessage.RewriteManifests()));
    logMaintenance =
        CheckpointLogs.isUsed(context.deployment())
            ? new LogMaintenance(context, () -> durableId)
            : null;
    nextCheckpointId = CheckpointIds.getFirstId(context.deployment().attempt());
    state = context.deployment().mode().isPublishing() ? State.FINISHED : State.REQUESTED;
    triggerNanos = context.scheduler().getNanoTime();
    suspensionEndNanos = triggerNanos;
  }

  /** Starts the next checkpoint, unless one is in progress or the attempt has halted. */
  public void startCheckpoint() {
    if (!isWaiting() || isSuspended()) {
      return;
    }
    state = State.IN_PROGRESS;
    previousTriggerNanos = triggerNanos;
    triggerNanos = context.scheduler().getNanoTime();
    long checkpointId = nextCheckpointId++;
    long intervalNanos = intervalRule.getMinIntervalNanos();
    awaitsClose = urgency == Urgency.CLOSE && request == null && closeRule.isEnabled();
    urgency = Urgency.NONE;
    var marker =
        new Marker(
            checkpointId,
            intervalRule.getAlignmentNanos(),
            intervalNanos,
            budget.getBudgetBytes(intervalNanos));
    if (awaitsClose) {
      marker = marker.withCloseTimeout(closeRule.getFiringTimeoutNanos());
    } else if (request != null) {
      request.checkpointId = checkpointId;
      request.limitedMarker = marker;
      marker = marker.withAlignmentNanos(Marker.UNLIMITED_ALIGNMENT);
    }
    intervalRule.recordStart();
    boolean consolidates =
        logMaintenance != null && logMaintenance.scheduleConsolidation(checkpointId);
    tree.accept(new TreeMessage.Trigger(marker, limits, consolidates));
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
    if (request == null && logMaintenance != null) {
      logMaintenance.handleCommit(checkpointId);
      collector.handleCommit(logMaintenance.getCollectableId());
    } else if (request == null) {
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

  /** See {@link JobHost#limitInterval}. */
  public void limitInterval(long minIntervalMillis) {
    intervalRule.setLimitMillis(minIntervalMillis);
  }

  /** See {@link JobHost#throttleTasks}. */
  public void recordThrottle(double taskShare) {
    throttle.setShare(taskShare, context.scheduler().getNanoTime());
  }

  /** See {@link JobHost#notifyVerification}. */
  public void handleVerification(List<String> objectNames) {
    tree.accept(new TreeMessage.Verified(objectNames));
  }

  /** See {@link JobHost#requestAlignedCheckpoint}. */
  public void requestAlignedCheckpoint(long requestId) {
    haltRequestNanos = context.scheduler().getNanoTime();
    if (requestId > lastRequestId) {
      lastRequestId = requestId;
      var next = new AlignedRequest(requestId);
      replaceRequest(next);
      scheduleExpiry(next);
    }
  }

  /** See {@link JobHost#releaseAlignedCheckpoint}. */
  public void releaseAlignedCheckpoint(long requestId) {
    lastRequestId = Math.max(lastRequestId, requestId);
    if (request != null && request.requestId <= requestId) {
      replaceRequest(null);
    }
  }

  /** Passes on the directives that have changed, and what expires unless it is repeated. */
  public void directSources(List<SourceDirective> next) {
    next.stream()
        .filter(directive -> directive.offsetLimits() != null || !directives.contains(directive))
        .forEach(directive -> tree.accept(new TreeMessage.Source(directive)));
    boolean catchingUp = next.stream().anyMatch(SourceDirective::catchingUp);
    if (catchingUp || directives.stream().anyMatch(SourceDirective::catchingUp)) {
      tree.accept(new TreeMessage.CatchUp(catchingUp));
    }
    directives = next;
  }

  /** See {@link JobHost#suspendCheckpoints}. */
  public void suspendCheckpoints() {
    if (!isSuspended()) {
      suspensionEndNanos = context.scheduler().getNanoTime() + SUSPENSION_NANOS;
      context.scheduleAction(SUSPENSION_NANOS, this::startCheckpoint);
    }
  }

  /** Returns true if every checkpoint has committed, and no task needs another. Thread-safe. */
  public boolean isUpToDate() {
    return state == State.IDLE && committedId == durableId;
  }

  /** Thread-safe. */
  public List<AttemptReport.CheckpointReport> getHistory() {
    return history.getReports();
  }

  void closeLog() {
    if (logMaintenance != null) {
      logMaintenance.closeLog();
    }
  }

  void handleResult(TreeMessage message) {
    if (message instanceof TreeMessage.Durable durable) {
      durablePositions = durable.positions();
      durableReferences = durable.logProgress().references();
      if (logMaintenance != null) {
        logMaintenance.handleDurable(
            durable.checkpointId(), durable.logProgress(), durable.summary().sizeBytes());
      }
      handleDurable(durable.checkpointId(), durable.summary(), durable.urgency());
    } else if (message instanceof TreeMessage.Request next
        && next.checkpointId() == durableId
        && isWaiting()) {
      urgency = next.urgency();
      scheduleCheckpoint();
    } else if (message instanceof TreeMessage.CaughtUp caughtUp
        && caughtUp.checkpointId() == nextCheckpointId - 1) {
      intervalRule.recordCaughtUpTask();
      if (state == State.REQUESTED) {
        scheduleCheckpoint();
      }
    } else if (message instanceof TreeMessage.Published published
        && request != null
        && request.checkpointId == published.checkpointId()) {
      alignedResult = new CommitProposal.Aligned(request.requestId, request.checkpointId, true);
      proposeCommit();
    }
  }

  private boolean isWaiting() {
    return state == State.IDLE || state == State.REQUESTED;
  }

  private boolean isSuspended() {
    return context.scheduler().getNanoTime() - suspensionEndNanos < 0;
  }

  private void scheduleExpiry(AlignedRequest halt) {
    context.scheduleAction(
        HALT_TIMEOUT_NANOS / 4,
        () -> {
          if (!halt.equals(request)) {
            return;
          }
          if (state != State.FINISHED
              && context.scheduler().getNanoTime() - haltRequestNanos > HALT_TIMEOUT_NANOS) {
            lastRequestId = halt.requestId - 1; // A repetition starts the request again.
            replaceRequest(null);
          } else {
            scheduleExpiry(halt);
          }
        });
  }

  /** Each end of a request passes here, so no task waits for empty channels without one. */
  private void replaceRequest(@Nullable AlignedRequest next) {
    if (state == State.IN_PROGRESS && request != null && request.limitedMarker != null) {
      tree.accept(new TreeMessage.LimitAlignment(request.limitedMarker));
    }
    request = next;
    alignedResult = null;
    if (state == State.HALTED) {
      state = State.REQUESTED;
    }
    startCheckpoint();
  }

  private void handleDurable(long checkpointId, CheckpointSummary summary, Urgency requested) {
    long nowNanos = context.scheduler().getNanoTime();
    if (committedId == durableId) {
      oldestProposalNanos = nowNanos;
    }
    durableId = checkpointId;
    limits = summary.limits();
    intervalRule.recordCheckpoint(
        summary.load(),
        triggerNanos - previousTriggerNanos,
        summary.snapshotNanos(),
        nowNanos - oldestProposalNanos);
    budget.recordCheckpoint(
        summary.load(),
        new Transfer(summary.sizeBytes(), summary.writeNanos()),
        nowNanos - triggerNanos);
    closeRule.recordCheckpoint(
        summary.load(), intervalRule.hasLongBacklog(), awaitsClose, triggerNanos, nowNanos);
    urgency = requested;
    if (summary.finished()) {
      state = State.FINISHED;
    } else if (request != null) {
      state = request.checkpointId == 0 ? State.REQUESTED : State.HALTED;
    } else {
      // A throttle causes a backlog, whose checkpoints would take the processors that it frees.
      boolean isDue = intervalRule.hasLongBacklog() && !throttle.isLimited(nowNanos);
      state = isDue ? State.REQUESTED : State.IDLE;
    }
    proposeCommit();
    history.recordDurable(
        checkpointId,
        context.scheduler().getEpochMillis()
            - TimeUnit.NANOSECONDS.toMillis(nowNanos - triggerNanos),
        summary,
        nowNanos);
    scheduleCheckpoint();
  }

  private void scheduleCheckpoint() {
    long nowNanos = context.scheduler().getNanoTime();
    long minIntervalNanos = intervalRule.getMinIntervalNanos();
    boolean routine = state == State.IDLE && !urgency.exceeds(Urgency.ROUTINE);
    long intervalNanos =
        routine && urgency == Urgency.NONE ? intervalRule.getMaxIntervalNanos() : minIntervalNanos;
    long dueNanos = nowNanos + Math.max(0, triggerNanos + intervalNanos - nowNanos);
    long startNanos =
        routine ? closeRule.computeRoutineStartNanos(dueNanos, minIntervalNanos) : dueNanos;
    // A checkpoint that waits for a close is not overdue.
    if (state == State.IDLE && urgency != Urgency.NONE && startNanos == dueNanos) {
      state = State.REQUESTED;
    }
    long expectedId = nextCheckpointId;
    context.scheduleAction(
        startNanos - nowNanos,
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
                Math.min(committedId, durableId - 1),
                state == State.FINISHED,
                alignedResult,
                durablePositions,
                durableReferences,
                intervalRule.getLimitMillis()));
  }
}
