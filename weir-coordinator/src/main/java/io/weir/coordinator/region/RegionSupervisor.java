package io.weir.coordinator.region;

import io.weir.coordinator.commit.BaseSearch;
import io.weir.coordinator.commit.CommitLog;
import io.weir.coordinator.commit.SharedSources;
import io.weir.coordinator.health.CommitProgress;
import io.weir.coordinator.health.LossDetector;
import io.weir.coordinator.health.TaskReports;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.planning.RegionChange;
import io.weir.coordinator.region.RegionState.AwaitingRestart;
import io.weir.coordinator.region.RegionState.AwaitingSiblings;
import io.weir.coordinator.region.RegionState.Fencing;
import io.weir.coordinator.region.RegionState.FindingBase;
import io.weir.coordinator.region.RegionState.InTransition;
import io.weir.coordinator.region.RegionState.Running;
import io.weir.coordinator.region.RegionState.Saving;
import io.weir.coordinator.region.RegionState.Settled;
import io.weir.coordinator.region.RegionState.Stopped;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionHistory;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one region through the {@link RegionState}s. Every transition fences the attempt in the
 * log, finds the newest durable checkpoint in the store, writes the next record to the store and
 * the log, and only then acts.
 */
public final class RegionSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegionSupervisor.class);

  private final LeadershipPeriod period;
  private final CommitLog commitLog;
  private final RecordBuilder builder;
  private final ComponentFactory components;
  private final ParentJob job;
  private final HaltController halts;
  private final ConnectionProber prober;
  private final CommitProgress progress;

  /** See {@link RegionHistory#durableCheckpointId}. */
  private final long durableCheckpointId;

  private RegionState state;
  private RegionRecord record;
  private Attempt attempt;
  private RestartBackoff backoff = new RestartBackoff();
  private @Nullable BaseSearch lastSearch;
  private int updateCount;

  /**
   * That of the attempt's last update. It may have the only valid settings of the checkpoint log.
   */
  private @Nullable JobSpec updatedSpec;

  public RegionSupervisor(
      LeadershipPeriod period,
      CommitLog commitLog,
      RecordBuilder builder,
      ComponentFactory components,
      ParentJob job,
      RegionRecord record,
      long durableCheckpointId) {
    this.period = period;
    this.commitLog = commitLog;
    this.builder = builder;
    this.components = components;
    this.job = job;
    this.durableCheckpointId = durableCheckpointId;
    halts = components.createHaltController(record.deployment().job().name(), this::sendDirective);
    prober = components.createConnectionProber();
    // An adoption raises the record's version.
    progress = new CommitProgress(period::getMillis, record.version() == 1);
    state = RegionState.createInitialState(record);
    activateRecord(record);
  }

  public RegionRecord getRecord() {
    return record;
  }

  public RegionRole getRole() {
    return record.deployment().job().region();
  }

  public RegionHistory readHistory() {
    return new RegionHistory(
        record,
        state.findFailure().orElse(null),
        commitLog.getCommittedId(record.getRegionId()),
        durableCheckpointId);
  }

  public TaskReports readReports() {
    return attempt.readReports();
  }

  public RegionStatus readStatus(JobStalls stalls) {
    RegionHistory history = readHistory();
    return new RegionStatus(
        state instanceof Settled
            && state.findFailure().isEmpty()
            && attempt.isProcessing()
            && attempt.getDeployer().isRunningOnAllMembers(),
        commitLog.selectReportedId(history),
        progress.findExactCommitAgeMillis(),
        new StallDiagnosis(state, history, attempt, progress, backoff)
            .findCause(stalls, period.getEpochMillis()),
        state instanceof Running ? attempt.getMigrationPolicy().getMissingCores() : 0,
        attempt.readCurrentReports(),
        attempt.getMoves().getStandbys().listPrepared());
  }

  /**
   * The log and the store can have checkpoints of a later attempt than the record's if the store is
   * from a backup.
   */
  public int getLastAttempt() {
    int storedAttempt = lastSearch == null ? 0 : lastSearch.getLastStoredAttempt();
    return Math.max(
        Math.max(record.deployment().attempt(), storedAttempt),
        CheckpointIds.getAttempt(commitLog.getCommittedId(record.getRegionId())));
  }

  public SharedSources.Copy describeCopy() {
    return attempt.getRoot().describeCopy();
  }

  public boolean isStoppedOrFailing() {
    return record.state() != RegionRecord.State.RUNNING
        || state.findFailure().filter(failure -> failure.error().causedByJob()).isPresent();
  }

  /** Returns true if the region should commit, and has not for several seconds. */
  public boolean isStalled() {
    return StallDiagnosis.isStalled(record, progress);
  }

  /** Returns true if the attempt has a complete checkpoint, and is not being replaced. */
  public boolean hasProposed() {
    return state instanceof Settled && attempt.getRoot().hasProposed();
  }

  public boolean hasFinished() {
    return state instanceof Settled && attempt.getRoot().hasFinished();
  }

  /** Returns the checkpoint at which the attempt has halted for the pending request, or null. */
  public CommitProposal.@Nullable Aligned findAligned() {
    return state instanceof Settled ? attempt.getRoot().findAligned() : null;
  }

  /** Returns true if the pending request waits for nothing more in this region. */
  public boolean isReadyForTransition() {
    return state instanceof InTransition || halts.isReady(observeRegion());
  }

  public void handleStatus(NodeAddress sender, ControlMessage.AttemptStatus status) {
    int currentAttempt = record.deployment().attempt();
    if (record.state() != RegionRecord.State.RUNNING) {
      attempt.getDeployer().sendStopMessage(sender);
    } else if (status.attempt() < currentAttempt) {
      attempt.getDeployer().sendDeployMessage(sender);
    } else if (status.attempt() == currentAttempt && state instanceof Settled) {
      if (status.failure() != null && state instanceof Running) {
        failAttempt(status.failure());
        job.advanceRequest();
        reconcileRegion();
      } else if (status.proposal() != null) {
        if (attempt.isUpToDate()) {
          progress.recordUpToDate();
        }
        handleProposal(status.proposal());
      } else if (!attempt.isProcessing() && attempt.getDeployer().isRunningOnAllMembers()) {
        reconcileRegion();
      }
    }
  }

  public void handleProposal(CommitProposal proposal) {
    if (record.state() == RegionRecord.State.RUNNING
        && proposal.attempt() == record.deployment().attempt()
        && state instanceof Settled) {
      attempt.getRoot().handleProposal(proposal, () -> job.handleCommit(this));
    }
  }

  /** Replaces an attempt that has failed or is badly placed, and repeats lost deployments. */
  public void reconcileRegion() {
    if (state instanceof InTransition) {
      return;
    }
    // The end of a request runs the job's listeners, which can change the state.
    if (halts.hasRequest()
        && halts.advanceRequest(observeRegion())
        && job.allowsTransition()
        && allowsRequestedFence()) {
      backoff = new RestartBackoff();
      replaceAttempt(state instanceof Stopped);
    } else if (state instanceof Running || state instanceof AwaitingRestart) {
      reconcileAttempt();
    }
  }

  /** The result is the checkpoint of a pin, and otherwise null. */
  public CompletableFuture<Deployment.@Nullable Base> requestHalt(HaltRequest request) {
    // A pin takes the last checkpoint of a failing region, which a restart would replace.
    boolean keepsBackoff = request instanceof HaltRequest.Pin && isStoppedOrFailing();
    if (state instanceof AwaitingRestart awaiting && !keepsBackoff) {
      enterState(new AwaitingRestart(awaiting.failure(), period.getMillis()));
    }
    if (request instanceof HaltRequest.Update(RegionChange change)) {
      updatedSpec = change.spec();
    }
    attempt.getRecoveryProbe().startRequest();
    return halts.startRequest(request, record.deployment().plan(), isStalled());
  }

  /** Lets the pending request continue with the result of {@link #findAligned}. */
  public void acceptAligned(CommitProposal.Aligned aligned) {
    halts.handleAligned(aligned);
  }

  /** Has the root take another aligned checkpoint for the pending request. */
  public void repeatAlignment() {
    halts.notifyRoot();
  }

  /** Sends a directive to the root if another region's commit has changed it. */
  public void refreshDirective() {
    attempt.getRoot().refreshDirective();
  }

  /** Ends the pending request, unless a transition may still need it. */
  public void withdrawRequest() {
    if (state instanceof Settled) {
      halts.withdrawRequest();
    }
  }

  /** Finishes the transition that has led to {@code outcome} as if there had been no request. */
  public void discardOutcome(Outcome outcome) {
    saveOutcome(new Outcome(this, Successor.keepRegion(record, () -> {}), outcome.base(), false));
    halts.withdrawRequest();
  }

  /**
   * Defers rebalancing until {@code update} completes, since it places the tasks anew. It must
   * complete in the mailbox.
   */
  public void trackUpdate(CompletableFuture<?> update) {
    updateCount++;
    var _ = update.whenComplete((_, _) -> updateCount--);
  }

  /**
   * Has the workers of {@code placement} load the state of an update while a healthy attempt
   * continues. The result completes in the mailbox, and does not fail.
   */
  public CompletableFuture<?> prepareUpdate(RegionChange change, Placement placement) {
    return state instanceof Running && !isStalled()
        ? attempt.getMoves().prepareUpdate(change, placement)
        : CompletableFuture.completedFuture(null);
  }

  /** Returns a placement of {@code change} whose workers have prepared it, or null. */
  @Nullable Placement findPreparedPlacement(RegionChange change) {
    return attempt.getMoves().findPreparedPlacement(change);
  }

  /** Returns true if a fence has recently waited for a checkpoint log that the leader lacks. */
  public boolean awaitsCheckpointLog() {
    return attempt.getRecoveryProbe().hasLogFailure();
  }

  public boolean isBeingUpdated() {
    return updateCount > 0;
  }

  /** Ends an active region in {@code endState}, unless it is in a transition. */
  public void endRegion(RegionRecord.State endState) {
    if (record.isActive() && state instanceof Settled) {
      startTransition(
          _ ->
              job.saveRecords(
                  List.of(builder.createEndRecord(readHistory(), endState)),
                  () -> halts.handleEnd(endState)));
    }
  }

  /** Returns the next record. Throws a RefusalException if it needs a worker and none is left. */
  public RegionRecord createRecord(Outcome outcome, int nextAttempt) {
    return builder.createNextRecord(outcome, nextAttempt);
  }

  /** Call it when the write of the region's next record is queued. */
  public void markSaving() {
    enterState(new Saving(state.getLastSettled()));
  }

  /** Puts a stored record into effect. */
  public void finishTransition(RegionRecord next) {
    LOGGER.info(
        "job={} is {} at attempt={} on workerCount={}",
        getName(),
        next.state(),
        next.deployment().attempt(),
        next.deployment().placement().workers().size());
    List<NodeAddress> formerWorkers = record.deployment().placement().workers();
    attempt.getRoot().closeSession();
    enterState(RegionState.createInitialState(next));
    activateRecord(next);
    if (state instanceof Running) {
      attempt.getDeployer().notifyFormerMembers(formerWorkers);
    }
  }

  private void enterState(RegionState next) {
    assert state.allowsSuccessor(next) : getName() + ": " + state + " cannot lead to " + next;
    LOGGER.debug("job={} enters state={}", getName(), next.getClass().getSimpleName());
    state = next;
  }

  private void activateRecord(RegionRecord next) {
    record = next;
    updatedSpec = halts.hasRequest() ? updatedSpec : null;
    attempt = components.createAttempt(next, job, halts, progress);
    if (next.state() == RegionRecord.State.RUNNING) {
      attempt.getDeployer().startDeployment();
    }
  }

  private void reconcileAttempt() {
    boolean committed = readHistory().hasCommitted();
    progress.observeAttempt(committed);
    prober.advanceRound(record.deployment());
    if (state instanceof Running) {
      attempt.getMoves().advanceStandbys();
    }
    if (state instanceof Running
        && attempt.findLoss(committed, progress) instanceof LossDetector.Loss loss) {
      if (!loss.networkFault()) {
        progress.recordWorkerLoss(committed);
      }
      failAttempt(createClusterError(loss.cause()));
    }
    if (state instanceof Running && !halts.hasRequest()) {
      attempt.getMigrationPolicy().evaluateLoad();
    }
    var policy =
        new ReplacementPolicy(attempt, halts, job.findStopError() != null, this::allowsFence);
    if (state instanceof AwaitingRestart awaiting) {
      if (policy.allowsRestart(awaiting, period.getMillis())) {
        replaceAttempt(false);
      }
    } else if (policy.requiresReplacement(commitLog.isFenced(record.getRegionId()))) {
      replaceAttempt(false);
    } else if (updateCount == 0 && policy.requiresRebalancing()) {
      replaceAttempt(true);
    } else {
      attempt.runPeriodicChecks();
    }
  }

  /** An attempt with a checkpoint log keeps its live workers while it could not be recovered. */
  private boolean allowsFence() {
    return state instanceof Stopped
        || commitLog.isFenced(record.getRegionId())
        || attempt
            .getRecoveryProbe()
            .allowsFence(state instanceof Running, updatedSpec, this::repeatDecision);
  }

  /** Refuses the pending request if the fence stays impossible, so that the attempt continues. */
  private boolean allowsRequestedFence() {
    if (allowsFence()) {
      return true;
    }
    if (attempt.getRecoveryProbe().findRefusal(attempt.isStoreDown()) instanceof String cause) {
      halts.refuseRequest("continues unchanged, since " + cause);
    }
    return false;
  }

  /** A probe's result expires before the next periodic check would ask for the fence again. */
  private void repeatDecision() {
    attempt.getMigrationPolicy().expirePoolCheck();
    reconcileRegion();
  }

  /** Ends the attempt, and continues as the pending request demands. */
  private void replaceAttempt(boolean rebalance) {
    RegionObservation observation = observeRegion();
    startTransition(
        search -> {
          enterState(new FindingBase(state.getLastSettled()));
          if (job.isAtTransfer()) {
            // A later checkpoint has not committed, and would prevent a rollback.
            handleBase(record.deployment().base(), observation, rebalance);
          } else {
            search.findBase(
                attempt.getRoot(),
                this::readHistory,
                base -> handleBase(base, observation, rebalance),
                failure -> handleSearchFailure(search, failure, observation));
          }
        });
  }

  /** Runs {@code listener} once the attempt is fenced. */
  private void startTransition(Consumer<BaseSearch> listener) {
    enterState(new Fencing(state.getLastSettled()));
    BaseSearch search = components.createBaseSearch(record.deployment(), updatedSpec);
    lastSearch = search;
    attempt.getRoot().fenceAttempt(() -> listener.accept(search));
  }

  private void handleBase(
      Deployment.@Nullable Base found, RegionObservation observation, boolean rebalance) {
    Deployment.Base base = halts.describeCheckpoint(found, observation);
    var outcome = new Outcome(this, halts.planSuccessor(observation, base), base, rebalance);
    if (outcome.successor().outcome()) {
      submitOutcome(outcome);
    } else {
      saveOutcome(outcome);
    }
  }

  /** Leaves the attempt fenced until a later transition, unless a user accepts the loss. */
  private void handleSearchFailure(
      BaseSearch search, BaseSearch.Failure failure, RegionObservation observation) {
    if (failure.lost() && halts.isResettingSink()) {
      search.findBaseAfterLoss(
          base -> {
            Successor successor =
                halts.planSuccessor(observation, base).withRepairs(search.listSinkResets());
            submitOutcome(new Outcome(this, successor, base, false));
          },
          secondFailure -> abortTransition(secondFailure.error()));
    } else {
      abortTransition(failure.error());
    }
  }

  private void submitOutcome(Outcome outcome) {
    enterState(new AwaitingSiblings(state.getLastSettled()));
    job.addOutcome(outcome);
  }

  private void saveOutcome(Outcome outcome) {
    JobError stopError = job.findStopError();
    if (stopError != null) {
      job.saveRecords(
          List.of(builder.createStopRecord(outcome, job.getNextAttempt(), stopError)), () -> {});
      return;
    }
    try {
      job.saveRecords(
          List.of(createRecord(outcome, job.getNextAttempt())), outcome.successor().listener());
    } catch (RefusalException exception) {
      deferTransition(
          state
              .findFailure()
              .map(RegionRecord.Failure::error)
              .orElseGet(() -> createClusterError(String.valueOf(exception.getMessage()))));
    }
  }

  private void abortTransition(JobError error) {
    deferTransition(error);
    halts.refuseRequest("cannot change, since " + error.message());
    job.advanceRequest();
  }

  /** The attempt stays fenced, and a later transition replaces it. The backoff only counts it. */
  private void deferTransition(JobError error) {
    var _ = advanceBackoff(error);
    enterFailedState(error, attempt.recordFailedTransition());
  }

  private void failAttempt(JobError error) {
    enterFailedState(error, advanceBackoff(error));
  }

  private long advanceBackoff(JobError error) {
    return backoff.computeDelayMillis(
        error.causedByJob(), attempt.getAgeMillis(), attempt.getRoot().hasProposed());
  }

  private void enterFailedState(JobError error, long delayMillis) {
    int failedAttempt = record.deployment().attempt();
    LOGGER.warn("job={} attempt={} failed: {}", getName(), failedAttempt, error.message());
    var failure = new RegionRecord.Failure(failedAttempt, period.getEpochMillis(), error);
    enterState(state.createFailedState(failure, period.getMillis() + delayMillis));
  }

  private RegionObservation observeRegion() {
    RegionHistory history = readHistory();
    return new RegionObservation(
        history.createCurrentRecord(),
        history.findLastCheckpoint(),
        state.findFailure().map(RegionRecord.Failure::error).orElse(null),
        attempt.isProcessing() && job.isBlockedAtTransfer(),
        attempt.getDeployer().isRunningOnAllMembers(),
        attempt.hasAvailableWorker(),
        readReports());
  }

  private void sendDirective() {
    attempt.getRoot().sendDirective();
  }

  private String getName() {
    return getRole().qualifyName(record.deployment().job().name());
  }

  private static JobError createClusterError(String message) {
    return new JobError(message, "", "", "", false);
  }
}
