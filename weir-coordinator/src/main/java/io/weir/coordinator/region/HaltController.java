package io.weir.coordinator.region;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.commit.HaltState;
import io.weir.coordinator.commit.PinWriter;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.planning.RegionChange;
import io.weir.coordinator.region.RequestProgress.Phase;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RewoundPlans;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes a region's one pending {@link HaltRequest} through its phases, and completes or refuses it.
 *
 * <p>A request prefers a checkpoint with empty channels and published output. If none comes, it
 * takes the last committed one, unless that would lose records or output.
 */
final class HaltController implements HaltState {
  private final LeadershipPeriod period;
  private final PinWriter pins;
  private final String jobName;
  private final Runnable changeListener;
  private @Nullable RequestProgress pending;
  private int changeCount;
  private long pinnedCheckpointId;

  /** Runs {@code changeListener} whenever the root must learn of a change. */
  HaltController(LeadershipPeriod period, PinWriter pins, String jobName, Runnable changeListener) {
    this.period = period;
    this.pins = pins;
    this.jobName = jobName;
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

  @Override
  public boolean requiresHalt() {
    return isInPhase(Phase.ALIGNING) || isInPhase(Phase.PUBLISHING);
  }

  @Override
  public long getMaxNotifiedCheckpointId() {
    return isInPhase(Phase.PINNING) ? pinnedCheckpointId : Long.MAX_VALUE;
  }

  @Override
  public long getRequestId(long recordVersion) {
    return recordVersion << Integer.SIZE | changeCount;
  }

  /**
   * The result is the checkpoint of a pin, and otherwise null.
   *
   * @param stalled true if the region has already stopped committing
   */
  CompletableFuture<Deployment.@Nullable Base> startRequest(
      HaltRequest request, JobPlan plan, boolean stalled) {
    var started = new RequestProgress(request, plan, stalled, period::getMillis);
    pending = started;
    notifyRoot();
    return started.result;
  }

  /** Takes the root's report on the current request. */
  void handleAligned(CommitProposal.Aligned report) {
    requireNonNull(pending).handleAligned(report);
  }

  /** Returns true if the pending request takes the region's last checkpoint now. */
  boolean isReady(RegionObservation region) {
    return pending != null && pending.isReady(region);
  }

  /** Takes the steps that are possible now. Returns true if the next one is a transition. */
  boolean advanceRequest(RegionObservation region) {
    RequestProgress progress = requireNonNull(pending);
    if (isInPhase(Phase.AWAITING_SINKS)) {
      checkSinks(progress, region);
    }
    if (isInPhase(Phase.REPAIRING)) {
      checkRepair(progress, region);
    } else if (progress.isReady(region)) {
      if (!(progress.request instanceof HaltRequest.Pin pin)) {
        return true;
      }
      pinCheckpoint(
          region.record().deployment(),
          describeCheckpoint(region.checkpoint(), region),
          pin.pinId());
    } else if (progress.isExpired()) {
      refuseRequest(
          "%s within %d s, and continues unchanged"
              .formatted(
                  region.hasWorkers()
                      ? "reached no checkpoint with empty channels"
                      : "found no worker",
                  HaltRequest.TIMEOUT_MILLIS / 1000));
    }
    return false;
  }

  /** Adds what the workers have confirmed about {@code checkpoint}. */
  Deployment.@Nullable Base describeCheckpoint(
      Deployment.@Nullable Base checkpoint, RegionObservation region) {
    if (checkpoint == null) {
      return null;
    }
    if (pending != null && pending.isAlignedAt(checkpoint)) {
      return checkpoint.withUnaligned(false).withUnpublished(!pending.isAlignedOutputPublished());
    }
    return region.hasPublishedBase() ? checkpoint.withUnpublished(false) : checkpoint;
  }

  /** Decides what follows the fenced attempt of {@code region}, which has left {@code base}. */
  Successor planSuccessor(RegionObservation region, Deployment.@Nullable Base base) {
    Successor requested = pending == null ? null : planRequest(pending, region, base);
    if (requested != null) {
      return requested.mode() == Deployment.Mode.PROCESS ? requested.asOutcome() : requested;
    }
    if (isPublishing()) {
      requireNonNull(pending).enterPhase(Phase.ALIGNING);
    }
    return Successor.keepRegion(region.record(), () -> {});
  }

  /** Ends the pending request of a region that has ended in {@code state}. */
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

  private void checkSinks(RequestProgress progress, RegionObservation region) {
    if (region.isStoppedOrFailing()
        || region.checkpoint() == null
        || (region.hasWorkers() && region.reports().findPublicationStall() == null)) {
      enterPhase(Phase.ALIGNING);
    } else if (progress.hasPublicationFailed(region)) {
      refuseDroppingOutput(region);
    }
  }

  /** A repair stays pending after its request, if the region cannot commit it yet. */
  private void checkRepair(RequestProgress progress, RegionObservation region) {
    RegionRecord.RepairEntry entry = region.record().repairs().getLast();
    if (entry.state() != RegionRecord.RepairState.PENDING
        || region.isStoppedOrFailing()
        || progress.isExpired()) {
      completeRequest();
    }
  }

  /** Returns null if the request is refused, or waits for a later attempt. */
  private @Nullable Successor planRequest(
      RequestProgress progress, RegionObservation region, Deployment.@Nullable Base base) {
    return switch (progress.request) {
      case HaltRequest.Stop _ -> planEnd(RegionRecord.State.STOPPED, progress, region, base);
      case HaltRequest.Cancel _ -> planEnd(RegionRecord.State.CANCELLED, progress, region, base);
      // A failing region may never reach an aligned checkpoint, and the update may be its fix.
      case HaltRequest.Update(RegionChange change) ->
          region.isStoppedOrFailing()
                  || progress.isAlignedAt(base)
                  || progress.acceptsChannelState(region)
              ? planUpdate(change, region, base)
              : null;
      case HaltRequest.ApplyRepair request -> planRepair(request, progress, region, base);
      case HaltRequest.Pin _ -> null;
    };
  }

  private @Nullable Successor planRepair(
      HaltRequest.ApplyRepair request,
      RequestProgress progress,
      RegionObservation region,
      Deployment.@Nullable Base base) {
    boolean testing = isInPhase(Phase.TESTING);
    if (!testing
        && !isInPhase(Phase.RESTARTING)
        && !progress.isAlignedAt(base)
        && !progress.isReady(region)) {
      return null;
    }
    if (testing && region.isStoppedOrFailing()) {
      refuseRequest(
          "refuses the repair, and continues without it: "
              + requireNonNull(region.error()).message());
      return null;
    }
    Successor successor =
        request.trial() && !(testing && region.started())
            ? Successor.keepRegion(region.record(), () -> enterPhase(Phase.TESTING))
                .withMode(Deployment.Mode.TRIAL)
            : Successor.keepRegion(region.record(), () -> enterPhase(Phase.REPAIRING));
    return successor.withRepairs(List.of(request.repair()));
  }

  /** A stopped region keeps unpublished output in its state, and a cancelled one cannot. */
  private @Nullable Successor planEnd(
      RegionRecord.State state,
      RequestProgress progress,
      RegionObservation region,
      Deployment.@Nullable Base base) {
    if (!isPublishing() && !progress.isReady(region)) {
      return null;
    }
    if (base != null && base.unpublished()) {
      boolean stopped = region.record().getTargetState() == RegionRecord.State.STOPPED;
      if ((!stopped || (state == RegionRecord.State.CANCELLED && !region.isStoppedAfterCrashes()))
          && region.hasWorkers()
          && (!progress.hasPublicationFailed(region) || region.hasFailedProcessing())) {
        return Successor.keepRegion(region.record(), () -> enterPhase(Phase.PUBLISHING))
            .withState(RegionRecord.State.RUNNING)
            .withMode(stopped ? Deployment.Mode.PUBLISH_STOPPED : Deployment.Mode.PUBLISH);
      }
      if (state == RegionRecord.State.CANCELLED) {
        refuseDroppingOutput(region);
        return null;
      }
    }
    return Successor.keepRegion(region.record(), this::completeRequest).withState(state);
  }

  private @Nullable Successor planUpdate(
      RegionChange change, RegionObservation region, Deployment.@Nullable Base base) {
    RegionChange adapted = change.adaptToBase(base, region.record().deployment().plan());
    String droppedOutput = change.findDroppedOutput(base);
    if (adapted == null && requireNonNull(base).unaligned()) {
      refuseRequest(
          (region.isStopped() ? "has stopped with records in its channels" : "is failing")
              + ", so it accepts only an update that keeps its sources, keyed operators, sinks, state types, parallelism and transports"
              + change.describeRoutingChange(base));
    } else if (adapted == null) {
      refuseRequest("has written other state since the request was planned: repeat it");
    } else if (droppedOutput != null && region.reports().findPublicationStall() != null) {
      refuseDroppingOutput(region);
    } else if (droppedOutput != null) {
      refuseRequest(droppedOutput);
    } else {
      return Successor.runRegion(adapted, this::completeRequest);
    }
    return null;
  }

  private void pinCheckpoint(
      Deployment deployment, Deployment.@Nullable Base checkpoint, long pinId) {
    if (checkpoint == null) {
      refuseRequest("has committed no checkpoint, so it has no state to save");
      return;
    }
    if (RewoundPlans.isRewound(checkpoint.plan())) {
      refuseRequest("has committed no checkpoint since its rewind, so it has no state to save");
      return;
    }
    pinnedCheckpointId = checkpoint.checkpointId();
    enterPhase(Phase.PINNING);
    var _ =
        pins.writePin(deployment, checkpoint, pinId)
            .whenCompleteAsync(
                (_, error) -> {
                  var _ =
                      error == null
                          ? endRequest().complete(checkpoint)
                          : endRequest().completeExceptionally(error);
                },
                period);
  }

  private void refuseDroppingOutput(RegionObservation region) {
    String conflict =
        requireNonNull(pending).request instanceof HaltRequest.Update(RegionChange change)
            ? change.describeConflict(change.plan(), region.record().deployment().plan())
            : "";
    String remedy =
        isCancelling() && region.record().getTargetState() == RegionRecord.State.STOPPED
            ? ", or pass --allow-dropped-output. That loses nothing, and needs no repair, if a job from the stopped job's savepoint continues its output"
            : ", or pass --allow-dropped-output";
    refuseRequest(
        "may hold committed output that is not published (%s): repeat the command after its publication%s"
            .formatted(
                region.describePublicationFailure(), conflict.isEmpty() ? remedy : conflict));
  }

  /**
   * Refuses the pending request, unless its pin is being written.
   *
   * @param reason follows the region's name in the message
   */
  void refuseRequest(String reason) {
    if (pending != null && !isInPhase(Phase.PINNING)) {
      endRequest().completeExceptionally(new RefusalException("job " + jobName + " " + reason));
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
