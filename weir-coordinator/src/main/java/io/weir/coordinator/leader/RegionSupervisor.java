package io.weir.coordinator.leader;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.Repair;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one region of a job in its desired state. Every transition fences the attempt in the log,
 * finds the newest durable checkpoint in the store, writes the next record to the store and the
 * log, and only then acts.
 */
final class RegionSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegionSupervisor.class);
  private static final long STALL_MILLIS = 3000;
  private static final long LOAD_STALL_MILLIS = 10_000;

  /**
   * Workers stop within a heartbeat. What a paused one writes later is deleted at the next change
   * of leader.
   */
  private static final long DELETION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LeaderContext context;
  private final JobPlanning planning;
  private final String jobId;
  private final JobSupervisor group;
  final HaltController halts;
  private final ConnectionProber prober;
  private final CommitProgress progress;

  /** See {@link RecordAdoption.Adopted}. */
  private final long durableCheckpointId;

  private RegionRecord record;
  private MigrationPolicy migration;
  private Deployer deployer;
  private RootSession root;
  private RestartBackoff backoff = new RestartBackoff();
  private boolean inTransition;
  private @Nullable TransitionSteps lastTransition;
  private int updateCount;

  private long restartMillis;

  /** Why the attempt must be replaced. */
  private RegionRecord.@Nullable Failure failure;

  RegionSupervisor(
      LeaderContext context,
      JobPlanning planning,
      JobSupervisor group,
      RegionRecord record,
      long durableCheckpointId) {
    this.group = group;
    this.durableCheckpointId = durableCheckpointId;
    this.planning = planning;
    this.context = context;
    this.jobId = record.getRegionId();
    halts = new HaltController(context, record.deployment().job(), this::sendDirective);
    prober = new ConnectionProber(context, planning);
    // An adoption raises the record's version.
    progress = new CommitProgress(context.workers.getMillis(), record.version() == 1);
    activateRecord(record, false);
    if (record.state() == RegionRecord.State.RUNNING && getState().fenced()) {
      recordFailure(new JobError("a change of leader interrupted a transition", "", "", "", false));
    }
  }

  RegionRecord getRecord() {
    return record;
  }

  /**
   * The log and the store can have checkpoints of a later attempt than the record's if the store is
   * from a backup.
   */
  int getLastAttempt() {
    int storedAttempt = lastTransition == null ? 0 : lastTransition.getLastStoredAttempt();
    return Math.max(
        Math.max(record.deployment().attempt(), storedAttempt),
        CheckpointIds.getAttempt(getState().committedCheckpointId()));
  }

  RegionRole getRole() {
    return record.deployment().job().region();
  }

  SharedSources.Copy describeCopy() {
    return root.describeCopy();
  }

  boolean isStoppedOrFailing() {
    return record.state() != RegionRecord.State.RUNNING
        || (failure != null && failure.error().causedByJob());
  }

  CommitProposal.@Nullable Aligned findAligned() {
    return inTransition ? null : root.findAligned();
  }

  private String getName() {
    return getRole().qualifyName(record.deployment().job().name());
  }

  @Nullable JobPlan getStatePlan() {
    return group.isAtTransfer()
            && group.listRegions().stream().anyMatch(region -> region.readHistory().isFailing())
        ? requireNonNull(record.deployment().base()).plan()
        : readHistory().getStatePlan();
  }

  /** Returns true if the attempt has a complete checkpoint, and is not being replaced. */
  boolean hasProposed() {
    return !inTransition && root.hasProposed();
  }

  /** Returns true if the job should commit and has not for several seconds. */
  boolean isStalled() {
    return record.state() == RegionRecord.State.RUNNING
        && progress.getLastCommitAgeMillis(context.workers.getMillis())
            > STALL_MILLIS + record.deployment().plan().checkpointIntervalMillis();
  }

  JobView createView() {
    Deployment deployment = record.deployment();
    var reports =
        new TaskReports(deployment.plan(), context.workers.listCurrentReports(deployment));
    return new JobView(
        createCurrentRecord(),
        failure == null
            && !inTransition
            && deployment.mode() == Deployment.Mode.PROCESS
            && deployer.isRunningOnAllMembers(),
        context.reported.selectId(readHistory()),
        progress.findExactCommitAgeMillis(context.workers.getMillis()),
        findCause(reports),
        reports.reports());
  }

  void handleStatus(NodeAddress sender, ControlMessage.AttemptStatus status) {
    Deployment deployment = record.deployment();
    if (record.state() != RegionRecord.State.RUNNING) {
      context.sendMessage(
          sender, new ControlMessage.Stop(jobId, deployment.attempt()).encodeMessage());
    } else if (status.attempt() < deployment.attempt()) {
      deployer.sendDeployMessage(sender);
    } else if (status.attempt() == deployment.attempt() && !inTransition) {
      if (status.failure() != null && failure == null) {
        recordFailure(status.failure());
        group.advanceRequest();
        reconcileJob();
      } else if (status.proposal() != null) {
        if (root.isUpToDate()) {
          progress.recordUpToDate(context.workers.getMillis());
        }
        root.handleProposal(status.proposal(), progress, this::handleCommit);
      } else if (deployment.mode() != Deployment.Mode.PROCESS && deployer.isRunningOnAllMembers()) {
        reconcileJob();
      }
    }
  }

  /** Replaces an attempt that has failed or is badly placed, and repeats lost deployments. */
  void reconcileJob() {
    if (inTransition) {
      return;
    }
    if (halts.hasRequest() && halts.advanceRequest(observeJob()) && group.allowsTransition()) {
      backoff = new RestartBackoff();
      replaceAttempt(record.state() == RegionRecord.State.STOPPED);
    } else if (!inTransition && record.state() == RegionRecord.State.RUNNING) {
      reconcileAttempt();
    }
  }

  /** The result is the checkpoint of a pin, and otherwise null. */
  CompletableFuture<Deployment.@Nullable Base> requestHalt(HaltRequest request) {
    restartMillis = context.workers.getMillis();
    return halts.startRequest(request, record.deployment().plan(), isStalled());
  }

  /** Returns true if the pending request waits for nothing more in this region. */
  boolean isReadyForTransition() {
    return inTransition || halts.isReady(observeJob());
  }

  /** Ends the pending request, unless a transition may still need it. */
  void withdrawRequest() {
    if (!inTransition) {
      halts.withdrawRequest();
    }
  }

  /** Finishes the transition that has led to {@code outcome} as if there had been no request. */
  void discardOutcome(JointRequest.Outcome outcome) {
    saveOutcome(
        new JointRequest.Outcome(this, Successor.keepJob(record, () -> {}), outcome.base(), false));
    halts.withdrawRequest();
  }

  /**
   * Defers rebalancing until {@code update} completes, since it places the tasks anew. It must
   * complete in the mailbox.
   */
  void trackUpdate(CompletableFuture<?> update) {
    updateCount++;
    var _ = update.whenComplete((_, _) -> updateCount--);
  }

  boolean isBeingUpdated() {
    return updateCount > 0;
  }

  /**
   * Ends an active region, unless it is in a transition. Its checkpoints are deleted, so only its
   * record can keep the id of the last one.
   */
  void endJob(RegionRecord.State state) {
    if (record.isActive() && !inTransition) {
      startTransition()
          .fenceAttempt(
              () ->
                  group.saveRecords(
                      List.of(
                          buildRecord(
                              state,
                              record.deployment().withBase(findLastCheckpoint()),
                              List.of())),
                      () -> halts.handleEnd(state)));
    }
  }

  /** Returns the next record. Throws a RefusalException if it needs a worker and none is left. */
  RegionRecord createRecord(JointRequest.Outcome outcome, int attempt) {
    return createRecord(
        outcome, attempt, context.placer.listSmallSiblings(record.deployment().job()));
  }

  /** {@code siblings} are the deployments that the job's other regions will have. */
  RegionRecord createRecord(JointRequest.Outcome outcome, int attempt, List<Deployment> siblings) {
    Successor successor = outcome.successor();
    Deployment next =
        new TransitionSteps(context, record.deployment())
            .createDeployment(successor, outcome.base(), outcome.rebalance(), attempt, siblings);
    if (next == null) {
      throw new RefusalException("no worker is available");
    }
    return buildRecord(
        successor.state(),
        next,
        successor.repairs().stream().map(repair -> repair.withId(attempt)).toList());
  }

  /** Puts a stored record into effect. */
  void finishTransition(RegionRecord next) {
    LOGGER.info(
        "job={} is {} at attempt={} on workerCount={}",
        getName(),
        next.state(),
        next.deployment().attempt(),
        next.deployment().placement().workers().size());
    List<NodeAddress> formerWorkers = record.deployment().placement().workers();
    if (CheckpointLogs.isSelected(record.deployment().job())
        && !CheckpointLogs.isSelected(next.deployment().job())) {
      // A later leader may have turned the log on again.
      var _ =
          context.confirmPeriod().thenRun(new LogRecovery(context, record.deployment())::deleteLog);
    }
    activateRecord(next, true);
    if (next.state() == RegionRecord.State.RUNNING) {
      deployer.notifyFormerMembers(formerWorkers);
    }
  }

  RegionRecord createCurrentRecord() {
    return readHistory().createCurrentRecord();
  }

  private RegionObservation observeJob() {
    return new RegionObservation(
        createCurrentRecord(),
        findLastCheckpoint(),
        failure == null ? null : failure.error(),
        record.deployment().mode() == Deployment.Mode.PROCESS && group.isBlockedAtTransfer(),
        deployer.isRunningOnAllMembers(),
        !context.workers.listAvailable().isEmpty(),
        readReports());
  }

  TaskReports readReports() {
    return new TaskReports(
        record.deployment().plan(), context.workers.listReports(record.deployment()));
  }

  Deployment.@Nullable Base findLastCheckpoint() {
    return readHistory().findLastCheckpoint();
  }

  /** Returns why the region makes no progress, unless an operator has stopped it. */
  private @Nullable String findCause(TaskReports reports) {
    if (group.findRefusal() != null) {
      return group.findRefusal();
    }
    if (record.state() == RegionRecord.State.RUNNING) {
      return findStallCause(reports);
    }
    JobError stopError = readHistory().findStopError();
    return stopError == null ? null : stopError.message();
  }

  private @Nullable String findStallCause(TaskReports reports) {
    boolean hasWorkers = !context.workers.listAvailable().isEmpty();
    if (failure != null && !failure.error().causedByJob() && !hasWorkers) {
      return "no worker is available";
    }
    if (failure != null || backoff.expectsFailure(migration.getAttemptMillis())) {
      RegionRecord.Failure last = readHistory().listErrors().getLast();
      return "attempt " + last.attempt() + " failed: " + last.error().message();
    }
    if (root.verifier.getMismatch() != null) {
      return root.verifier.getMismatch();
    }
    RegionSupervisor awaited = group.findAwaitedRegion();
    if (awaited != null && hasProposed() && isStalled()) {
      return "operators have moved, so no region commits before region %s has completed a checkpoint"
          .formatted(awaited.getRole().name());
    }
    String unequalEnd = group.findUnequalEnd();
    if (unequalEnd != null) {
      return unequalEnd;
    }
    var losses = new LossDetector(context.workers, record.deployment());
    String linkStall = losses.findStallCause();
    if (linkStall != null) {
      return linkStall;
    }
    String taskStall = reports.findStall();
    if (taskStall != null) {
      return taskStall;
    }
    if (!isStalled()) {
      // A loading task takes part in checkpoints.
      if (record.deployment().mode() == Deployment.Mode.PROCESS
          && !deployer.isRunningOnAllMembers()
          && migration.getAttemptMillis() > LOAD_STALL_MILLIS) {
        return "some tasks still start or load their state, and emit nothing until then";
      }
      String repeatedLoss =
          readHistory().findRepeatedLoss(context.services.scheduler().getEpochMillis());
      return repeatedLoss != null
          ? repeatedLoss
          : reports.findWait(record.deployment().job().name());
    }
    if (root.verifier.getStoreError() != null) {
      return root.verifier.getStoreError();
    }
    String unheard = losses.findUnheardMember();
    return !hasWorkers
        ? "no worker is available"
        : "no checkpoint has committed for %d s%s"
            .formatted(
                progress.getLastCommitAgeMillis(context.workers.getMillis()) / 1000,
                unheard == null ? "" : ", and " + unheard);
  }

  private void reconcileAttempt() {
    boolean committed = readHistory().hasCommitted();
    progress.observeAttempt(committed, context.workers.getMillis());
    prober.advanceRound(record.deployment());
    LossDetector.Loss loss =
        failure == null
            ? new LossDetector(context.workers, record.deployment())
                .findLoss(
                    migration.getAttemptMillis(),
                    committed,
                    progress,
                    context.placer.listAvoided(record.deployment().job()))
            : null;
    if (loss != null) {
      if (!loss.networkFault()) {
        progress.recordWorkerLoss(committed);
      }
      recordFailure(new JobError(loss.cause(), "", "", "", false));
    }
    if (group.findStopError() != null) {
      if (failure == null || context.workers.getMillis() >= restartMillis) {
        replaceAttempt(false);
      }
    } else if (failure != null) {
      if (context.workers.getMillis() >= restartMillis && migration.hasEnoughWorkers()) {
        replaceAttempt(false);
      }
    } else if (record.deployment().mode() != Deployment.Mode.PROCESS
        && !halts.awaitsAuxiliaryAttempt()
        && migration.hasEnoughWorkers()) {
      // The request has ended with an earlier leader.
      replaceAttempt(false);
    } else if (!halts.hasRequest() && migration.hasExcludedMember()) {
      replaceAttempt(false);
    } else if (!halts.hasRequest()
        && updateCount == 0
        && migration.needsRebalancing()
        && warmUpWorkers().isDone()) {
      replaceAttempt(true);
    } else if (deployer.isRepetitionDue()) {
      deployer.sendDeployment();
      migration.excludeSlowWorker();
      if (migration.hasJoiningWorker()) {
        var _ = warmUpWorkers();
      }
    }
  }

  private CompletableFuture<?> warmUpWorkers() {
    Deployment deployment = record.deployment();
    return planning.warmUpWorkers(deployment.job(), deployment.plan(), deployment);
  }

  private void handleCommit() {
    group.listRegions().stream()
        .filter(region -> !region.equals(this))
        .forEach(region -> region.root.refreshDirective());
    CommitProposal.Aligned aligned = findAligned();
    if (group.listRegions().stream().allMatch(RegionSupervisor::hasFinished)
        && group.findUnequalEnd() == null) {
      group.listRegions().forEach(region -> region.endJob(RegionRecord.State.FINISHED));
    } else if (aligned != null) {
      if (!group.isSearchingCut()) {
        halts.handleAligned(aligned);
      }
      group.reconcileRegions();
    }
  }

  boolean hasFinished() {
    return !inTransition && root.hasFinished();
  }

  private void sendDirective() {
    root.sendDirective();
  }

  private void recordFailure(JobError error) {
    LOGGER.warn(
        "job={} attempt={} failed: {}", getName(), record.deployment().attempt(), error.message());
    failure =
        new RegionRecord.Failure(
            record.deployment().attempt(), context.services.scheduler().getEpochMillis(), error);
    restartMillis =
        context.workers.getMillis()
            + backoff.computeDelayMillis(
                error.causedByJob(), migration.getAttemptMillis(), root.hasProposed());
  }

  /** Ends the attempt, and continues as the pending request demands. */
  private void replaceAttempt(boolean rebalance) {
    RegionObservation job = observeJob();
    TransitionSteps steps = startTransition();
    steps.fenceAttempt(
        () -> {
          Consumer<Deployment.@Nullable Base> listener =
              found -> {
                Deployment.Base base = halts.describeCheckpoint(found, job);
                var outcome =
                    new JointRequest.Outcome(this, halts.planSuccessor(job, base), base, rebalance);
                if (outcome.successor().outcome()) {
                  requireNonNull(group.findRequest()).addOutcome(outcome);
                } else {
                  saveOutcome(outcome);
                }
              };
          if (group.isAtTransfer()) {
            // A later checkpoint has not committed, and would prevent a rollback.
            listener.accept(record.deployment().base());
            return;
          }
          if (root.verifier.getMismatch() != null) {
            // A later checkpoint may be complete, and refer to objects that only a copy has.
            steps.limitBase(readHistory().getReportedCheckpointId());
          }
          steps.findBase(
              getState().committedCheckpointId(),
              listener,
              cause -> {
                // Without a proposal, the replicated log may be from a backup, and lack commits.
                if (LogRecovery.isMissingObject(cause) && root.hasProposed()) {
                  steps.limitBase(readHistory().getReportedCheckpointId());
                  steps.findBase(
                      getState().committedCheckpointId(),
                      listener,
                      secondCause -> handleBaseFailure(steps, job, secondCause));
                } else {
                  handleBaseFailure(steps, job, cause);
                }
              });
        });
  }

  /** Leaves the attempt fenced until a later transition, unless an operator accepts the loss. */
  private void handleBaseFailure(TransitionSteps steps, RegionObservation job, Throwable cause) {
    var log = new LogRecovery(context, record.deployment());
    if (LogRecovery.isLoss(cause) && halts.isResettingSink()) {
      steps.findStoredBase(
          0,
          base -> {
            Successor successor = halts.planSuccessor(job, base).withRepairs(log.listSinkResets());
            requireNonNull(group.findRequest())
                .addOutcome(new JointRequest.Outcome(this, successor, base, false));
          },
          secondCause -> abortTransition(log.describeFailure(secondCause)));
    } else {
      abortTransition(log.describeFailure(cause));
    }
  }

  private void abortTransition(JobError error) {
    deferTransition(error);
    halts.refuseRequest("cannot change, since " + error.message());
    group.advanceRequest();
  }

  /** The attempt stays fenced, and a later transition replaces it. */
  private void deferTransition(JobError error) {
    inTransition = false;
    recordFailure(error);
    restartMillis = context.workers.getMillis() + LogRecovery.RETRY_MILLIS;
  }

  private void saveStop(Deployment.@Nullable Base base, JobError error) {
    Successor successor = Successor.keepJob(record, () -> {}).withState(RegionRecord.State.STOPPED);
    int attempt = group.getNextAttempt();
    RegionRecord stopped =
        createRecord(new JointRequest.Outcome(this, successor, base, false), attempt);
    var stop =
        new RegionRecord.Failure(attempt, context.services.scheduler().getEpochMillis(), error);
    group.saveRecords(
        List.of(new RegionHistory(stopped, stop, 0, 0).createCurrentRecord()),
        successor.listener());
  }

  private void saveOutcome(JointRequest.Outcome outcome) {
    JobError stopError = group.findStopError();
    if (stopError != null) {
      saveStop(outcome.base(), stopError);
      return;
    }
    try {
      group.saveRecords(
          List.of(createRecord(outcome, group.getNextAttempt())), outcome.successor().listener());
    } catch (RefusalException exception) {
      deferTransition(
          failure != null
              ? failure.error()
              : new JobError(String.valueOf(exception.getMessage()), "", "", "", false));
    }
  }

  private TransitionSteps startTransition() {
    inTransition = true;
    lastTransition = new TransitionSteps(context, record.deployment());
    return lastTransition;
  }

  private RegionRecord buildRecord(
      RegionRecord.State state, Deployment deployment, List<Repair> repairs) {
    return readHistory()
        .createNextRecord(
            state, deployment, repairs, context.services.scheduler().getEpochMillis());
  }

  private void activateRecord(RegionRecord next, boolean wasActive) {
    record = next;
    migration = new MigrationPolicy(context, next.deployment());
    deployer = new Deployer(context, next.deployment());
    inTransition = false;
    failure = null;
    root = new RootSession(context, group, halts, next);
    if (record.state() == RegionRecord.State.RUNNING) {
      deployer.startDeployment();
    } else if (!record.isActive()) {
      scheduleDeletion(wasActive);
    }
  }

  private void scheduleDeletion(boolean includeLog) {
    context
        .services
        .scheduler()
        .scheduleAction(DELETION_DELAY_NANOS, () -> context.execute(() -> deleteState(includeLog)));
  }

  /** The main region's deletion includes the other regions, whose records may end later. */
  private void deleteState(boolean includeLog) {
    if (!getRole().isDeclared()
        && group.listRegions().stream().anyMatch(region -> region.record.isActive())) {
      scheduleDeletion(includeLog);
      return;
    }
    var _ = context.runInStore(() -> context.services.store().deleteState(jobId));
    if (includeLog) {
      new LogRecovery(context, record.deployment()).deleteLog();
    }
  }

  RegionHistory readHistory() {
    return new RegionHistory(
        record, failure, getState().committedCheckpointId(), durableCheckpointId);
  }

  private ReplicatedState.Region getState() {
    return requireNonNull(context.services.state().getRegion(jobId));
  }
}
