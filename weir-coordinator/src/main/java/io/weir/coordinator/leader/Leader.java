package io.weir.coordinator.leader;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.StoredJobs;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.update.PreviousCode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The jobs and the operations on them during one leadership period. All calls run in the
 * coordinator's mailbox.
 */
public final class Leader {
  private final LeaderContext context;
  private final Savepoints savepoints;
  private final JobPlanning planning;
  private final StoreProber prober;
  private final LargeWriteProber largeWriteProber;
  private final JobTable jobs;
  private final JobLauncher launcher;
  private final ReleaseUpgrade releaseUpgrade;
  private final CrashPolicy crashPolicy;
  private boolean ready;

  Leader(LeaderContext context) {
    this.context = context;
    planning = new JobPlanning(context);
    savepoints = new Savepoints(context, planning);
    prober = new StoreProber(context);
    largeWriteProber = new LargeWriteProber(context);
    jobs = new JobTable(context, planning);
    launcher = new JobLauncher(context, planning, savepoints, jobs);
    releaseUpgrade = new ReleaseUpgrade(context, planning);
    crashPolicy = new CrashPolicy(context, planning, jobs);
    RecordAdoption.adoptRecords(context, this::startLeading);
  }

  public List<JobView> listJobs() {
    return jobs.listJobs().stream().map(JobSupervisor::createView).toList();
  }

  public List<NodeAddress> listWorkers() {
    return context.listAvailableWorkers();
  }

  /** Returns the workers that this replica has heard in the last hour, except drained ones. */
  public List<NodeAddress> listKnownWorkers() {
    return context.workers.listKnown();
  }

  /** Returns the job with this id, or else the latest with this name. */
  public JobView getJob(String nameOrId) {
    return jobs.findJob(nameOrId).createView();
  }

  /** Returns the responsive workers that get no tasks. */
  public Map<NodeAddress, Exclusion> listExclusions() {
    return context.workers.listResponsive().stream()
        .filter(worker -> worker.heartbeat.exclusion() != Exclusion.NONE)
        .collect(
            Collectors.toMap(worker -> worker.address, worker -> worker.heartbeat.exclusion()));
  }

  /**
   * Plans and starts a job with empty state. The id and sequence of {@code request} are ignored.
   */
  public CompletableFuture<PlannedJob> submitJob(JobSpec request) {
    return launcher.submitJob(request);
  }

  /**
   * Like {@link #submitJob}, with the state of the savepoint in {@code source}. The job has an id
   * of its own, so its sinks start their own progress.
   *
   * @param linkPrefix that of {@code source} in the cluster's store, to leave the state files
   *     there; null to copy them
   */
  public CompletableFuture<PlannedJob> restoreJob(
      JobSpec request, ObjectStore source, @Nullable String linkPrefix) {
    return restoreJob(request, source, linkPrefix, null);
  }

  /** Also takes the code that wrote a savepoint of an earlier release. */
  public CompletableFuture<PlannedJob> restoreJob(
      JobSpec request,
      ObjectStore source,
      @Nullable String linkPrefix,
      @Nullable PreviousCode previousCode) {
    return launcher.restoreJob(request, source, linkPrefix, previousCode);
  }

  /** Writes a savepoint of a running or stopped job to the empty store {@code target}. */
  public CompletableFuture<Savepoint> createSavepoint(String nameOrId, ObjectStore target) {
    return savepoints.createSavepoint(jobs.findJob(nameOrId), target, jobs.createSequence());
  }

  /** Fails unless {@code target} is empty and writable. The result is true. */
  public CompletableFuture<Boolean> checkSavepointLocation(ObjectStore target) {
    return savepoints.checkLocation(target).thenApply(_ -> true);
  }

  /**
   * Continues a running or stopped job with its state under the spec that {@code update} returns.
   * An incompatible one leaves it untouched.
   */
  public CompletableFuture<PlannedJob> updateJob(String nameOrId, UnaryOperator<JobSpec> update) {
    return updateJob(nameOrId, update, null);
  }

  /** Also takes the code that wrote a state of an earlier release, instead of the stored JAR. */
  public CompletableFuture<PlannedJob> updateJob(
      String nameOrId, UnaryOperator<JobSpec> update, @Nullable PreviousCode previousCode) {
    JobSupervisor job = jobs.findJob(nameOrId);
    JobSpec spec = planning.resolveParallelism(update.apply(job.getSpec()));
    var request = new JobUpdate(context, planning, job, spec, previousCode);
    return releaseUpgrade.prepareUpdate(job, spec).thenCompose(_ -> request.runUpdate());
  }

  /** Stops a job. It keeps its state, with the records and output that it could not drain. */
  public CompletableFuture<RegionRecord> stopJob(String nameOrId) {
    JobSupervisor job = jobs.findJob(nameOrId);
    RegionSupervisor main = job.getMainRegion();
    // A request confirms the stop of a job that has kept ending workers.
    return main.getRecord().state() == RegionRecord.State.STOPPED
            && main.readHistory().findStopError() == null
        ? CompletableFuture.completedFuture(main.getRecord())
        : job.requestHalt(new HaltRequest.Stop(), JointRequest.Cut.PREFERRED)
            .thenApply(_ -> main.getRecord());
  }

  /**
   * Adds {@code repair}, whose id is ignored, to a running or stopped job. The result is still
   * pending if the job cannot commit a checkpoint now.
   */
  public CompletableFuture<RegionRecord.RepairEntry> repairJob(String nameOrId, Repair repair) {
    return JobRepairs.repairJob(
        jobs.findJob(nameOrId),
        repair.withDefaultTime(context.services.scheduler().getEpochMillis()));
  }

  /**
   * Ends a job and deletes its state, once its committed output is published or if {@code
   * allowDroppedOutput}. The result is false until that has taken effect; the caller repeats the
   * call.
   */
  public CompletableFuture<Boolean> cancelJob(String nameOrId, boolean allowDroppedOutput) {
    return jobs.findJob(nameOrId).cancelJob(allowDroppedOutput);
  }

  /**
   * Moves all tasks off the workers, or lets them take tasks again. Returns false until that has
   * taken effect; the caller repeats the call.
   */
  public boolean setDrained(Set<String> workerIds, boolean drained) {
    return WorkerDraining.setDrained(context, workerIds, drained);
  }

  boolean isReady() {
    return ready;
  }

  void handleStoreReached(NodeAddress sender, ControlMessage.StoreReached reply) {
    prober.handleReply(sender);
    largeWriteProber.handleReport(sender, reply.stalledWriteBytes());
  }

  void handleLargeWriteResult(NodeAddress sender, ControlMessage.LargeWriteResult result) {
    largeWriteProber.handleResult(sender, result);
  }

  void handleCrash(CrashHistory.Crash crash) {
    crashPolicy.handleCrash(crash);
    reconcileJobs();
  }

  void reconcileJobs() {
    planning.reconcileRequests();
    prober.advanceRound(
        () ->
            planning.hasSlowRequest()
                || jobs.listJobs().stream()
                    .flatMap(job -> job.listRegions().stream())
                    .anyMatch(
                        region -> region.isStalled() || region.readReports().findStall() != null));
    largeWriteProber.advanceRound();
    jobs.listJobs().forEach(JobSupervisor::reconcileRegions);
    jobs.listJobs().forEach(releaseUpgrade::advanceJob);
  }

  void handleHeartbeat(NodeAddress sender, ControlMessage.Heartbeat heartbeat) {
    WorkerDraining.announceTerm(context, sender);
    for (ControlMessage.AttemptStatus status : heartbeat.attempts()) {
      RegionSupervisor job = jobs.findRegion(status.jobId());
      if (job != null) {
        job.handleStatus(sender, status);
      }
    }
  }

  void handlePlanResponse(ControlMessage.PlanResponse response) {
    planning.handleResponse(response);
  }

  private void startLeading(StoredJobs stored, List<RecordAdoption.Adopted> adopted) {
    stored.abortedIds().forEach(launcher::discardSubmission);
    for (String jobId : stored.reservedIds()) {
      var _ = context.runInStore(() -> context.services.store().deleteReservation(jobId));
    }
    stored.errorsById().forEach(jobs::addUnusableJob);
    adopted.forEach(job -> jobs.addJob(job.record(), job.durableCheckpointId()));
    adopted.stream()
        .map(RecordAdoption.Adopted::record)
        .filter(RegionRecord::isActive)
        .map(RegionRecord::getRegionId)
        .forEach(savepoints::releaseEarlierPins);
    ready = true;
    // The roots' pending proposals commit without waiting for their next heartbeats.
    context
        .workers
        .listResponsive()
        .forEach(worker -> handleHeartbeat(worker.address, worker.heartbeat));
  }
}
