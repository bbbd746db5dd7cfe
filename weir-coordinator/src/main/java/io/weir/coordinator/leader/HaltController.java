package io.weir.coordinator.leader;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.leader.RequestProgress.Phase;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes a job's one pending {@link HaltRequest} through its phases, and completes or refuses it.
 *
 * <p>A request prefers a checkpoint with empty channels and published output. If none comes, it
 * takes the last committed one, unless that would lose records or output.
 */
final class HaltController {
  private final LeaderContext context;
  private final JobSpec spec;
  private final Runnable changeListener;
  private @Nullable RequestProgress pending;
  private int changeCount;
  private long pinnedCheckpointId;

  /** Runs {@code changeListener} whenever the root must learn of a change. */
  HaltController(LeaderContext context, JobSpec spec, Runnable changeListener) {
    this.context = context;
    this.spec = spec;
    this.changeListener = changeListener;
  }

  boolean hasRequest() {
    return pending != null;
  }

  /** Returns true if the request waits for an attempt that processes no records. */
  boolean awaitsAuxiliaryAttempt() {
    return isPublishing() || isInPhase(Phase.TESTING);
  }

  boolean isResettingSink() {
    return pending != null
        && isInPhase(Phase.RESTARTING)
        && pending.request instanceof HaltRequest.ApplyRepair request
        && request.repair().action() == Repair.Action.RESET_SINK;
  }

  private boolean isPublishing() {
    return isInPhase(Phase.PUBLISHING);
  }

  boolean requiresHalt() {
    return isInPhase(Phase.ALIGNING) || isInPhase(Phase.PUBLISHING);
  }

  /**
   * Returns the highest commit that the root may be notified of. After a later one, it could
   * collect the objects of the checkpoint whose pin is being written.
   */
  long getMaxNotifiedCheckpointId() {
    return isInPhase(Phase.PINNING) ? pinnedCheckpointId : Long.MAX_VALUE;
  }

  /**
   * Returns the id under which the root reports its checkpoint. Each leader writes a new {@code
   * recordVersion}, so the id increases whatever the leaders' clocks show.
   */
  long getRequestId(long recordVersion) {
    return recordVersion << Integer.SIZE | changeCount;
  }

  /**
   * The result is the checkpoint of a pin, and otherwise null.
   *
   * @param stalled true if the job has already stopped committing
   */
  CompletableFuture<Deployment.@Nullable Base> startRequest(
      HaltRequest request, JobPlan plan, boolean stalled) {
    var started = new RequestProgress(request, plan, stalled, context.workers::getMillis);
    pending = started;
    notifyRoot();
    return started.result;
  }

  /** Takes the root's report on the current request. */
  void handleAligned(CommitProposal.Aligned report) {
    requireNonNull(pending).handleAligned(report);
  }

  /** Returns true if the pending request takes the job's last checkpoint now. */
  boolean isReady(RegionObservation job) {
    return pending != null && pending.isReady(job);
  }

  /** Takes the steps that are possible now. Returns true if the next one is a transition. */
  boolean advanceRequest(RegionObservation job) {
    RequestProgress progress = requireNonNull(pending);
    if (isInPhase(Phase.AWAITING_SINKS)) {
      checkSinks(progress, job);
    }
    if (isInPhase(Phase.REPAIRING)) {
      checkRepair(progress, job);
    } else if (progress.isReady(job)) {
      if (!(progress.request instanceof HaltRequest.Pin pin)) {
        return true;
      }
      pinCheckpoint(
          job.record().deployment(), describeCheckpoint(job.checkpoint(), job), pin.pinId());
    } else if (progress.isExpired()) {
      refuseRequest(
          "%s within %d s, and continues unchanged"
              .formatted(
                  job.hasWorkers()
                      ? "reached no checkpoint with empty channels"
                      : "found no worker",
                  RequestProgress.REQUEST_TIMEOUT_MILLIS / 1000));
    }
    return false;
  }

  /** Adds what the workers have confirmed about {@code checkpoint}. */
  Deployment.@Nullable Base describeCheckpoint(
      Deployment.@Nullable Base checkpoint, RegionObservation job) {
    if (checkpoint == null) {
      return null;
    }
    if (pending != null && pending.isAlignedAt(checkpoint)) {
      return checkpoint.withUnaligned(false).withUnpublished(!pending.isAlignedOutputPublished());
    }
    return job.hasPublishedBase() ? checkpoint.withUnpublished(false) : checkpoint;
  }

  /** Decides what follows the fenced attempt of {@code job}, which has left {@code base}. */
  Successor planSuccessor(RegionObservation job, Deployment.@Nullable Base base) {
    Successor requested = pending == null ? null : planRequest(pending, job, base);
    if (requested != null) {
      return requested.mode() == Deployment.Mode.PROCESS ? requested.asOutcome() : requested;
    }
    if (isPublishing()) {
      requireNonNull(pending).enterPhase(Phase.ALIGNING);
    }
    return Successor.keepJob(job.record(), () -> {});
  }

  /** Ends the pending request of a job that has ended in {@code state}. */
  void handleEnd(RegionRecord.State state) {
    if (isCancelling() || (state == RegionRecord.State.FINISHED && isInPhase(Phase.REPAIRING))) {
      completeRequest();
    } else {
      refuseRequest("is " + state);
    }
  }

  /** Ends the pending request after another region has refused it. Not during a transition. */
  void withdrawRequest() {
    refuseRequest("continues unchanged");
  }

  private void checkSinks(RequestProgress progress, RegionObservation job) {
    if (job.isStoppedOrFailing()
        || job.checkpoint() == null
        || (job.hasWorkers() && job.reports().findPublicationStall() == null)) {
      enterPhase(Phase.ALIGNING);
    } else if (progress.hasPublicationFailed(job)) {
      refuseDroppingOutput(job);
    }
  }

  /** A repair stays pending after its request, if the job cannot commit it yet. */
  private void checkRepair(RequestProgress progress, RegionObservation job) {
    RegionRecord.RepairEntry entry = job.record().repairs().getLast();
    if (entry.state() != RegionRecord.RepairState.PENDING
        || job.isStoppedOrFailing()
        || progress.isExpired()) {
      completeRequest();
    }
  }

  /** Returns null if the request is refused, or waits for a later attempt. */
  private @Nullable Successor planRequest(
      RequestProgress progress, RegionObservation job, Deployment.@Nullable Base base) {
    return switch (progress.request) {
      case HaltRequest.Stop _ -> planEnd(RegionRecord.State.STOPPED, progress, job, base);
      case HaltRequest.Cancel _ -> planEnd(RegionRecord.State.CANCELLED, progress, job, base);
      // A failing job may never reach an aligned checkpoint, and the update may be its fix.
      case HaltRequest.Update(RegionChange change) ->
          job.isStoppedOrFailing()
                  || progress.isAlignedAt(base)
                  || progress.acceptsChannelState(job)
              ? planUpdate(change, job, base)
              : null;
      case HaltRequest.ApplyRepair request -> planRepair(request, progress, job, base);
      case HaltRequest.Pin _ -> null;
    };
  }

  private @Nullable Successor planRepair(
      HaltRequest.ApplyRepair request,
      RequestProgress progress,
      RegionObservation job,
      Deployment.@Nullable Base base) {
    boolean testing = isInPhase(Phase.TESTING);
    if (!testing
        && !isInPhase(Phase.RESTARTING)
        && !progress.isAlignedAt(base)
        && !progress.isReady(job)) {
      return null;
    }
    if (testing && job.isStoppedOrFailing()) {
      refuseRequest(
          "refuses the repair, and continues without it: " + requireNonNull(job.error()).message());
      return null;
    }
    Successor successor =
        request.trial() && !(testing && job.started())
            ? Successor.keepJob(job.record(), () -> enterPhase(Phase.TESTING))
                .withMode(Deployment.Mode.TRIAL)
            : Successor.keepJob(job.record(), () -> enterPhase(Phase.REPAIRING));
    return successor.withRepairs(List.of(request.repair()));
  }

  /** A stopped job keeps unpublished output in its state, and a cancelled one cannot. */
  private @Nullable Successor planEnd(
      RegionRecord.State state,
      RequestProgress progress,
      RegionObservation job,
      Deployment.@Nullable Base base) {
    if (!isPublishing() && !progress.isReady(job)) {
      return null;
    }
    if (base != null && base.unpublished()) {
      boolean stopped = job.record().getTargetState() == RegionRecord.State.STOPPED;
      if ((!stopped || (state == RegionRecord.State.CANCELLED && !job.isStoppedAfterCrashes()))
          && job.hasWorkers()
          && !progress.hasPublicationFailed(job)) {
        return Successor.keepJob(job.record(), () -> enterPhase(Phase.PUBLISHING))
            .withState(RegionRecord.State.RUNNING)
            .withMode(stopped ? Deployment.Mode.PUBLISH_STOPPED : Deployment.Mode.PUBLISH);
      }
      if (state == RegionRecord.State.CANCELLED) {
        refuseDroppingOutput(job);
        return null;
      }
    }
    return Successor.keepJob(job.record(), this::completeRequest).withState(state);
  }

  private @Nullable Successor planUpdate(
      RegionChange change, RegionObservation job, Deployment.@Nullable Base base) {
    RegionChange adapted = change.adaptToBase(base, job.record().deployment().plan());
    String droppedOutput = change.findDroppedOutput(base);
    if (adapted == null && requireNonNull(base).unaligned()) {
      refuseRequest(
          (job.isStopped() ? "has stopped with records in its channels" : "is failing")
              + ", so it accepts only an update that keeps its sources, keyed operators, sinks, state types, parallelism and transports"
              + change.describeRoutingChange(base));
    } else if (adapted == null) {
      refuseRequest("has written other state since the request was planned: repeat it");
    } else if (droppedOutput != null) {
      refuseRequest(droppedOutput);
    } else {
      return Successor.runJob(adapted, this::completeRequest);
    }
    return null;
  }

  private void pinCheckpoint(
      Deployment deployment, Deployment.@Nullable Base checkpoint, long pinId) {
    if (checkpoint == null) {
      refuseRequest("has committed no checkpoint, so it has no state to save");
      return;
    }
    pinnedCheckpointId = checkpoint.checkpointId();
    enterPhase(Phase.PINNING);
    var _ =
        new LogRecovery(context, deployment)
            .storeCheckpoint(checkpoint)
            .thenCompose(
                _ ->
                    context.runInStore(
                        () -> context.services.store().putPin(spec.id(), checkpoint, pinId)))
            .thenCompose(_ -> confirmPin(pinId))
            .whenCompleteAsync(
                (_, error) -> {
                  var _ =
                      error == null
                          ? endRequest().complete(checkpoint)
                          : endRequest().completeExceptionally(error);
                },
                context);
  }

  /**
   * A later leader does not withhold commit notices, so a collector may have missed a pin that was
   * stored after this period. That leader's deletion of earlier pins may have missed it too.
   */
  private CompletableFuture<?> confirmPin(long pinId) {
    return context
        .services
        .log()
        .confirmLeadership(context.term)
        .thenCompose(
            confirmed ->
                context.runInStore(
                    () -> {
                      if (!confirmed || context.end.isDone()) {
                        context.services.store().deletePin(spec.id(), pinId);
                        throw new IOException("this replica no longer leads term=" + context.term);
                      }
                    }));
  }

  private void refuseDroppingOutput(RegionObservation job) {
    String conflict =
        requireNonNull(pending).request instanceof HaltRequest.Update(RegionChange change)
            ? change.describeConflict(change.plan(), job.record().deployment().plan())
            : "";
    String remedy =
        isCancelling() && job.record().getTargetState() == RegionRecord.State.STOPPED
            ? ", or pass --allow-dropped-output. That loses nothing, and needs no repair, if a job from the stopped job's savepoint continues its output"
            : ", or pass --allow-dropped-output";
    refuseRequest(
        "may hold committed output that is not published (%s): repeat the command after its publication%s"
            .formatted(job.describePublicationFailure(), conflict.isEmpty() ? remedy : conflict));
  }

  /**
   * Refuses the pending request, unless its pin is being written.
   *
   * @param reason follows the job's name in the message
   */
  void refuseRequest(String reason) {
    if (pending != null && !isInPhase(Phase.PINNING)) {
      endRequest().completeExceptionally(new RefusalException("job " + spec.name() + " " + reason));
    }
  }

  private void completeRequest() {
    endRequest().complete(null);
  }

  private CompletableFuture<Deployment.@Nullable Base> endRequest() {
    RequestProgress ended = requireNonNull(pending);
    pending = null;
    notifyRoot();
    return ended.result;
  }

  private void enterPhase(Phase next) {
    requireNonNull(pending).enterPhase(next);
    notifyRoot();
  }

  /** Starts a new request id, which makes the root's earlier reports obsolete. */
  void notifyRoot() {
    changeCount++;
    changeListener.run();
  }

  private boolean isInPhase(Phase expected) {
    return pending != null && pending.getPhase() == expected;
  }

  private boolean isCancelling() {
    return pending != null && pending.request instanceof HaltRequest.Cancel;
  }
}
