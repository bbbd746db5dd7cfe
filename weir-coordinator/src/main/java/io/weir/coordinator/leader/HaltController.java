package io.weir.coordinator.leader;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.state.JobRecord;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes a job's one pending {@link HaltRequest} through its phases, and completes or refuses it.
 *
 * <p>A request prefers a checkpoint with empty channels and published output. If none comes, all
 * but an update take the last committed one.
 */
final class HaltController {
  private static final long REQUEST_TIMEOUT_MILLIS = 60_000;

  /** After this time, all requests but an update accept channel state. */
  private static final long ALIGNMENT_TIMEOUT_MILLIS = 20_000;

  /** How long sinks may publish nothing while a request needs their output published. */
  private static final long PUBLICATION_TIMEOUT_MILLIS = 10_000;

  /** How long checkpoints halt for a publication that the request can do without. */
  private static final long OPTIONAL_PUBLICATION_MILLIS = 1000;

  /** What the request waits for. */
  private enum Phase {
    /** Sinks that report no error. Checkpoints continue. */
    AWAITING_SINKS,
    /** A committed checkpoint with empty channels, after which the root halts. */
    ALIGNING,
    /** The output of that checkpoint, or an attempt in {@link Deployment.Mode#PUBLISH}. */
    PUBLISHING,
    /** The store's confirmation of a pin. */
    PINNING,
    /** The end of the current attempt. */
    RESTARTING,
    /** The first commit with a repair. */
    REPAIRING
  }

  /**
   * The job outside a transition, or at the start of one.
   *
   * @param checkpoint the last committed one, or null
   * @param error why the attempt has failed, or null
   * @param started true if all workers report the attempt as running
   */
  record Observation(
      JobRecord record,
      Deployment.@Nullable Base checkpoint,
      @Nullable JobError error,
      boolean started) {
    /** Returns true if no further checkpoint can be expected. */
    boolean isStoppedOrFailing() {
      return record.state() == JobRecord.State.STOPPED || (error != null && error.causedByJob());
    }

    boolean onlyPublishes() {
      return record.deployment().mode() == Deployment.Mode.PUBLISH;
    }
  }

  private final LeaderContext context;
  private final JobSpec spec;
  private final Runnable changeListener;
  private @Nullable HaltRequest request;
  private CompletableFuture<Deployment.@Nullable Base> result = new CompletableFuture<>();
  private Phase phase = Phase.ALIGNING;
  private CommitProposal.@Nullable Aligned aligned;
  private int changeCount;
  private long requestMillis;
  private long phaseMillis;
  private long progressMillis;
  private long unpublishedBytes;
  private long pinnedCheckpointId;

  /** Runs {@code changeListener} whenever the root must learn of a change. */
  HaltController(LeaderContext context, JobSpec spec, Runnable changeListener) {
    this.context = context;
    this.spec = spec;
    this.changeListener = changeListener;
  }

  boolean hasRequest() {
    return request != null;
  }

  boolean isPublishing() {
    return isInPhase(Phase.PUBLISHING);
  }

  boolean requiresHalt() {
    return isInPhase(Phase.ALIGNING) || isInPhase(Phase.PUBLISHING);
  }

  /**
   * Returns the highest commit that the root may hear of. After a later one, it could collect the
   * objects of the checkpoint whose pin is being written.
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

  /** The result is the checkpoint of a pin, and otherwise null. */
  CompletableFuture<Deployment.@Nullable Base> startRequest(HaltRequest started, JobPlan plan) {
    if (request != null) {
      throw new RefusalException(
          "job " + spec.name() + " is being changed or saved by another request");
    }
    request = started;
    result = new CompletableFuture<>();
    requestMillis = context.workers.getMillis();
    restartAtPhase(
        switch (started) {
          case HaltRequest.Pin _, HaltRequest.Stop _ -> Phase.ALIGNING;
          case HaltRequest.Update _ ->
              needsPublication(plan) ? Phase.AWAITING_SINKS : Phase.ALIGNING;
          case HaltRequest.Cancel _ -> Phase.AWAITING_SINKS;
          case HaltRequest.ApplyRepair _ -> Phase.RESTARTING;
        });
    return result;
  }

  /** Takes the root's report on the current request. */
  void handleAligned(CommitProposal.Aligned report) {
    if (isInPhase(Phase.ALIGNING)) {
      enterPhase(Phase.PUBLISHING);
    }
    if (isInPhase(Phase.PUBLISHING)) {
      aligned = report;
    }
  }

  /** Takes the steps that are possible now. Returns true if the next one is a transition. */
  boolean advanceRequest(Observation job) {
    if (request == null || phase == Phase.PINNING) {
      return false;
    }
    if (phase == Phase.AWAITING_SINKS) {
      checkSinks(job);
    }
    if (isInPhase(Phase.REPAIRING)) {
      checkRepair(job);
    } else if (request != null && isReady(job)) {
      if (!(request instanceof HaltRequest.Pin pin)) {
        return true;
      }
      pinCheckpoint(describeCheckpoint(job.checkpoint(), job), pin.pinId());
    } else if (isExpired()) {
      refuseRequest(
          "%s within %d s, and continues unchanged"
              .formatted(
                  hasWorkers() ? "reached no checkpoint with empty channels" : "found no worker",
                  REQUEST_TIMEOUT_MILLIS / 1000));
    }
    return false;
  }

  /** Adds what the workers have confirmed about {@code checkpoint}. */
  Deployment.@Nullable Base describeCheckpoint(
      Deployment.@Nullable Base checkpoint, Observation job) {
    if (checkpoint == null) {
      return null;
    }
    if (aligned != null && aligned.checkpointId() == checkpoint.checkpointId()) {
      return checkpoint.withUnaligned(false).withUnpublished(!aligned.published());
    }
    return job.onlyPublishes() && job.started() ? checkpoint.withUnpublished(false) : checkpoint;
  }

  /** Decides what follows the fenced attempt of {@code job}, which has left {@code base}. */
  Successor planSuccessor(Observation job, Deployment.@Nullable Base base) {
    JobChange unchanged = JobChange.keepDeployment(job.record().deployment());
    Successor served =
        switch (request) {
          case HaltRequest.Stop _ when phase == Phase.PUBLISHING || isReady(job) ->
              planEnd(JobRecord.State.STOPPED, job, base);
          case HaltRequest.Cancel _ when phase == Phase.PUBLISHING || isReady(job) ->
              planEnd(JobRecord.State.CANCELLED, job, base);
          case HaltRequest.Update(JobChange change) -> planUpdate(change, job, base);
          case HaltRequest.ApplyRepair(Repair repair) when phase == Phase.RESTARTING ->
              new Successor(
                  job.record().state(),
                  unchanged,
                  Deployment.Mode.PROCESS,
                  repair,
                  () -> enterPhase(Phase.REPAIRING));
          case null, default -> null;
        };
    if (served != null) {
      return served;
    }
    if (isInPhase(Phase.PUBLISHING)) {
      aligned = null;
      enterPhase(Phase.ALIGNING);
    }
    return new Successor(job.record().state(), unchanged, Deployment.Mode.PROCESS, null, () -> {});
  }

  /** Ends the pending request of a job that has ended in {@code state}. */
  void handleEnd(JobRecord.State state) {
    if (request instanceof HaltRequest.Cancel) {
      completeRequest();
    } else {
      refuseRequest("is " + state);
    }
  }

  /** Refuses the pending request in favor of a cancellation, unless it is one. */
  void yieldToCancellation() {
    if (!(request instanceof HaltRequest.Cancel)) {
      refuseRequest("is being cancelled");
    }
  }

  private void checkSinks(Observation job) {
    if (job.isStoppedOrFailing()
        || job.checkpoint() == null
        || (hasWorkers() && readReports(job).findPublicationStall() == null)) {
      restartAtPhase(Phase.ALIGNING);
    } else if (hasElapsed(phaseMillis, PUBLICATION_TIMEOUT_MILLIS)) {
      refuseDroppingOutput(job);
    }
  }

  /** A repair stays pending after its request, if the job cannot commit it yet. */
  private void checkRepair(Observation job) {
    JobRecord.RepairEntry entry = job.record().repairs().getLast();
    if (entry.state() == JobRecord.RepairState.REFUSED) {
      refuseRequest("refuses the repair, and continues without it: " + entry.reason());
    } else if (entry.state() == JobRecord.RepairState.APPLIED
        || job.isStoppedOrFailing()
        || isExpired()) {
      completeRequest();
    }
  }

  private boolean isReady(Observation job) {
    boolean takesAnyCheckpoint = !(request instanceof HaltRequest.Update);
    if (!takesAnyCheckpoint && !hasWorkers()) {
      return false;
    }
    return switch (phase) {
      case ALIGNING ->
          job.isStoppedOrFailing()
              || (request instanceof HaltRequest.Cancel && job.checkpoint() == null)
              || (takesAnyCheckpoint && hasElapsed(requestMillis, ALIGNMENT_TIMEOUT_MILLIS));
      case PUBLISHING ->
          (aligned == null ? job.started() : aligned.published()) || hasPublicationFailed(job);
      case RESTARTING -> hasWorkers() || job.record().state() == JobRecord.State.STOPPED;
      case AWAITING_SINKS, PINNING, REPAIRING -> false;
    };
  }

  private boolean hasPublicationFailed(Observation job) {
    if (job.isStoppedOrFailing() || isExpired()) {
      return true;
    }
    TaskReports reports = readReports(job);
    if (!needsPublication(reports.plan())) {
      return reports.findPublicationStall() != null
          || hasElapsed(phaseMillis, OPTIONAL_PUBLICATION_MILLIS);
    }
    long byteCount = reports.sumUnpublishedBytes();
    if (byteCount != unpublishedBytes) {
      unpublishedBytes = byteCount;
      progressMillis = context.workers.getMillis();
    }
    return hasElapsed(progressMillis, PUBLICATION_TIMEOUT_MILLIS);
  }

  private boolean needsPublication(JobPlan plan) {
    return request instanceof HaltRequest.Update(JobChange change)
        ? !change.listSinksToPublish(plan).isEmpty()
        : !(request instanceof HaltRequest.Pin);
  }

  /** A stopped job keeps unpublished output in its state, and a cancelled one cannot. */
  private @Nullable Successor planEnd(
      JobRecord.State state, Observation job, Deployment.@Nullable Base base) {
    JobChange unchanged = JobChange.keepDeployment(job.record().deployment());
    if (base != null && base.unpublished()) {
      if (job.record().state() == JobRecord.State.RUNNING
          && hasWorkers()
          && !(phase == Phase.PUBLISHING && hasPublicationFailed(job))) {
        return new Successor(
            JobRecord.State.RUNNING,
            unchanged,
            Deployment.Mode.PUBLISH,
            null,
            () -> restartAtPhase(Phase.PUBLISHING));
      }
      if (state == JobRecord.State.CANCELLED) {
        refuseDroppingOutput(job);
        return null;
      }
    }
    return new Successor(state, unchanged, Deployment.Mode.PROCESS, null, this::completeRequest);
  }

  /** A failing job may never reach an aligned checkpoint, and the update may be its fix. */
  private @Nullable Successor planUpdate(
      JobChange change, Observation job, Deployment.@Nullable Base base) {
    if (!job.isStoppedOrFailing() && (aligned == null || base == null || base.unaligned())) {
      return null;
    }
    JobChange adapted = change.adaptToBase(base, job.record().deployment().plan());
    String droppedOutput = change.findDroppedOutput(base);
    if (adapted == null && requireNonNull(base).unaligned()) {
      refuseRequest(
          (job.error() == null ? "has stopped with records in its channels" : "is failing")
              + ", so it accepts only an update that keeps its sources, keyed operators, sinks, state types, parallelism and transports");
    } else if (adapted == null) {
      refuseRequest("has written other state since the request was planned: repeat it");
    } else if (droppedOutput != null) {
      refuseRequest(droppedOutput);
    } else {
      return Successor.runJob(adapted, this::completeRequest);
    }
    return null;
  }

  private void pinCheckpoint(Deployment.@Nullable Base checkpoint, long pinId) {
    if (checkpoint == null) {
      refuseRequest("has committed no checkpoint, so it has no state to save");
      return;
    }
    pinnedCheckpointId = checkpoint.checkpointId();
    restartAtPhase(Phase.PINNING);
    var _ =
        context
            .runInStore(() -> context.services.store().putPin(spec.id(), checkpoint, pinId))
            .whenCompleteAsync(
                (_, error) -> {
                  var _ =
                      error == null
                          ? endRequest().complete(checkpoint)
                          : endRequest().completeExceptionally(error);
                },
                context);
  }

  private void refuseDroppingOutput(Observation job) {
    refuseRequest(
        "may hold committed output that is not published (%s), and is unchanged: repeat the command once it is, or pass --allow-dropped-output"
            .formatted(describePublicationFailure(job)));
  }

  private String describePublicationFailure(Observation job) {
    if (job.record().state() == JobRecord.State.STOPPED) {
      return "job resume publishes it";
    }
    if (job.error() != null) {
      return job.error().message();
    }
    return Objects.requireNonNullElse(
        readReports(job).findPublicationStall(),
        hasWorkers() ? "its sinks did not finish in time" : "no worker is available");
  }

  /**
   * Refuses the pending request, unless its pin is being written.
   *
   * @param reason follows the job's name in the message
   */
  private void refuseRequest(String reason) {
    if (request != null && phase != Phase.PINNING) {
      endRequest().completeExceptionally(new RefusalException("job " + spec.name() + " " + reason));
    }
  }

  private void completeRequest() {
    endRequest().complete(null);
  }

  private CompletableFuture<Deployment.@Nullable Base> endRequest() {
    request = null;
    notifyRoot();
    return result;
  }

  private void restartAtPhase(Phase next) {
    enterPhase(next);
    notifyRoot();
  }

  /** Starts a new request id, which makes the root's earlier reports obsolete. */
  private void notifyRoot() {
    aligned = null;
    changeCount++;
    changeListener.run();
  }

  private void enterPhase(Phase next) {
    phase = next;
    phaseMillis = context.workers.getMillis();
    progressMillis = phaseMillis;
  }

  private boolean isInPhase(Phase expected) {
    return request != null && phase == expected;
  }

  private boolean isExpired() {
    return hasElapsed(requestMillis, REQUEST_TIMEOUT_MILLIS);
  }

  private boolean hasElapsed(long startMillis, long durationMillis) {
    return context.workers.getMillis() - startMillis > durationMillis;
  }

  private boolean hasWorkers() {
    return !context.workers.listAvailable().isEmpty();
  }

  private TaskReports readReports(Observation job) {
    Deployment deployment = job.record().deployment();
    return new TaskReports(deployment.plan(), context.workers.listReports(deployment));
  }
}
