package io.weir.coordinator.leader;

import io.weir.api.connector.StartPosition;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.adoption.RecordAdoption;
import io.weir.coordinator.commit.CommitLog;
import io.weir.coordinator.commit.ReportedCheckpoints;
import io.weir.coordinator.health.CrashHistory;
import io.weir.coordinator.health.LargeWriteProber;
import io.weir.coordinator.health.StoreProber;
import io.weir.coordinator.health.WorkerDraining;
import io.weir.coordinator.health.WorkerLinks;
import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.job.ArchivedJobs;
import io.weir.coordinator.job.CutPolicy;
import io.weir.coordinator.job.JobArchiver;
import io.weir.coordinator.job.JobRepairs;
import io.weir.coordinator.job.JobSupervisor;
import io.weir.coordinator.job.JobTable;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.job.StateCleaner;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.period.RecordWriter;
import io.weir.coordinator.placement.RegionPlacer;
import io.weir.coordinator.planning.JobPlanning;
import io.weir.coordinator.region.ComponentFactory;
import io.weir.coordinator.region.HaltRequest;
import io.weir.coordinator.region.RecordBuilder;
import io.weir.coordinator.region.RegionSupervisor;
import io.weir.coordinator.savepoint.Savepoints;
import io.weir.coordinator.state.ClusterFormat;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.coordinator.state.StoredJobs;
import io.weir.coordinator.update.JobRewind;
import io.weir.coordinator.update.JobUpdate;
import io.weir.coordinator.update.ParallelismPolicy;
import io.weir.coordinator.update.ReleaseUpgrade;
import io.weir.coordinator.update.RewindResult;
import io.weir.coordinator.update.UpdateFactory;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.update.PreviousCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jobs and the operations on them during one leadership period. All calls run in the
 * coordinator's mailbox.
 */
public final class Leader {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leader.class);

  private final LeadershipPeriod period;
  private final JobStore store;
  private final WorkerTable workers;
  private final WorkerDraining draining;
  private final UpdateFactory updates;
  private final Savepoints savepoints;
  private final JobPlanning planning;
  private final StoreProber prober;
  private final LargeWriteProber largeWriteProber;
  private final JobTable jobs;
  private final ArchivedJobs archivedJobs;
  private final JobArchiver archiver;
  private final JobLauncher launcher;
  private final ReleaseUpgrade releaseUpgrade;
  private final ParallelismPolicy parallelismPolicy;
  private final CrashPolicy crashPolicy;
  private final long startMillis;
  private boolean ready;

  Leader(
      LeadershipPeriod period,
      ReplicatedState state,
      JobStore store,
      WorkerTable workers,
      WorkerLinks links) {
    startMillis = period.getMillis();
    this.period = period;
    this.store = store;
    this.workers = workers;
    draining = new WorkerDraining(period, workers, links);
    prober = new StoreProber(workers, links);
    largeWriteProber = new LargeWriteProber(workers, links);
    planning = new JobPlanning(period, workers, links);

    var placer = new RegionPlacer(workers, state);
    var reported = new ReportedCheckpoints(period, state, store);
    var commitLog = new CommitLog(period, state, reported);
    var builder = new RecordBuilder(period, placer);
    var components =
        new ComponentFactory(period, store, commitLog, workers, links, draining, placer, planning);
    JobSupervisor.RegionFactory regionFactory =
        (job, record, durableCheckpointId) ->
            new RegionSupervisor(
                period, commitLog, builder, components, job, record, durableCheckpointId);

    var writer = new RecordWriter(period, store);
    var cleaner = new StateCleaner(period, store);
    Supplier<JobSupervisor> jobFactory =
        () -> new JobSupervisor(period, writer, cleaner, regionFactory);
    jobs = new JobTable(period, jobFactory);
    archivedJobs = new ArchivedJobs(period, store, jobFactory);
    archiver = new JobArchiver(period, state, store, jobs, reported::removeRegion);
    updates = new UpdateFactory(period, store, builder, planning);
    savepoints = new Savepoints(period, store, planning);
    launcher =
        new JobLauncher(period, store, writer, builder, planning, savepoints, jobs, archivedJobs);
    releaseUpgrade = new ReleaseUpgrade(workers, updates, planning);
    parallelismPolicy = new ParallelismPolicy(workers, updates, planning);
    crashPolicy = new CrashPolicy(workers, updates, jobs);
    new RecordAdoption(period, state, store, writer, reported).adoptRecords(this::startLeading);
  }

  /** Omits the archived jobs. */
  public List<JobView> listJobs() {
    return jobs.listJobs().stream().map(JobSupervisor::createView).toList();
  }

  /** See {@link RegionSupervisor#awaitsCheckpointLog}. */
  boolean awaitsCheckpointLog(String regionId) {
    return jobs.findRegion(regionId) instanceof RegionSupervisor region
        && region.awaitsCheckpointLog();
  }

  public List<NodeAddress> listWorkers() {
    return workers.listAvailableAddresses();
  }

  /** Returns the event-loop threads of each available worker. */
  public Map<NodeAddress, Integer> countThreads() {
    return listWorkers().stream()
        .collect(Collectors.toMap(worker -> worker, workers::getThreadCount));
  }

  /** Returns the workers that have sent a heartbeat in the last hour, except drained ones. */
  public List<NodeAddress> listKnownWorkers() {
    return workers.listKnown();
  }

  /** The result is the job with this id, or else the latest with this name. */
  public CompletableFuture<JobView> readJob(String nameOrId) {
    return callJob(nameOrId, job -> CompletableFuture.completedFuture(job.createView()));
  }

  /** Like {@link #readJob}, without the archived jobs. */
  public JobView getJob(String nameOrId) {
    return jobs.findJob(nameOrId)
        .orElseThrow(() -> new RefusalException("there is no job " + nameOrId))
        .createView();
  }

  /** Returns the responsive workers that get no tasks. */
  public Map<NodeAddress, Exclusion> listExclusions() {
    var exclusions = new HashMap<NodeAddress, Exclusion>();
    Release release = workers.findAvailableRelease();
    for (WorkerTable.Worker worker : workers.listResponsive()) {
      if (worker.getHeartbeat().exclusion() != Exclusion.NONE) {
        exclusions.put(worker.address, worker.getHeartbeat().exclusion());
      } else if (!worker.address.release().equals(release)) {
        exclusions.put(worker.address, Exclusion.OTHER_RELEASE);
      }
    }
    return exclusions;
  }

  /**
   * Raises the cluster's format version to that of the release which all nodes run, and returns
   * that release. An earlier one that this check misses ends itself, or cannot start.
   *
   * @param replicaReleases by id, {@link Release#UNKNOWN} for a replica that does not answer
   */
  public CompletableFuture<Release> finalizeUpgrade(Map<String, Release> replicaReleases) {
    var releases = new TreeMap<>(replicaReleases);
    workers
        .listResponsive()
        .forEach(worker -> releases.put(worker.address.id(), worker.address.release()));
    Release release = UpgradeCheck.getCommonRelease(releases);
    return period
        .runInStore(() -> ClusterFormat.raiseVersion(store.getObjectStore(), release))
        .thenApply(_ -> release);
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
    return callJob(
        nameOrId,
        job ->
            savepoints.createSavepoint(
                job, target, new HaltRequest.Pin(jobs.createSequence(), false), false));
  }

  /**
   * Like {@link #createSavepoint}, but fails if another request precedes its checkpoint, or if that
   * would not restore in another site.
   */
  public CompletableFuture<Savepoint> createScheduledSavepoint(
      String nameOrId, ObjectStore target) {
    return callJob(
        nameOrId,
        job ->
            savepoints.createSavepoint(
                job, target, new HaltRequest.Pin(jobs.createSequence(), true), true));
  }

  /** Returns this leader's term, once a majority has confirmed that no later one had begun. */
  public CompletableFuture<Long> confirmTerm() {
    return period.confirmPeriod().thenApply(_ -> period.getTerm());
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
    return callJob(
        nameOrId,
        job -> {
          JobSpec spec = planning.resolveParallelism(update.apply(job.getSpec()));
          JobUpdate request = updates.createUpdate(job, spec, previousCode);
          return releaseUpgrade.prepareUpdate(job, spec).thenCompose(_ -> request.runUpdate());
        });
  }

  /**
   * Restarts all sources of a running or stopped job at {@code position}, with empty state.
   *
   * @param update may change the parameters, as for another Kafka cluster
   * @param dryRun true to return the result's notices and refusal, and change nothing
   */
  public CompletableFuture<RewindResult> rewindJob(
      String nameOrId, UnaryOperator<JobSpec> update, StartPosition position, boolean dryRun) {
    return callJob(
        nameOrId,
        job -> {
          JobRewind rewind =
              updates.createRewind(
                  job, planning.resolveParallelism(update.apply(job.getSpec())), position);
          if (!dryRun) {
            return rewind.runRewind();
          }
          var pin = new HaltRequest.Pin(jobs.createSequence(), true);
          return rewind.previewRewind(action -> savepoints.readCheckpoints(job, pin, action));
        });
  }

  /** Stops a job. It keeps its state, with the records and output that it could not drain. */
  public CompletableFuture<RegionRecord> stopJob(String nameOrId) {
    return callJob(
        nameOrId,
        job -> {
          RegionSupervisor main = job.getMainRegion();
          // A request confirms the stop of a job that has kept ending workers.
          return main.getRecord().state() == RegionRecord.State.STOPPED
                  && main.readHistory().findStopError() == null
              ? CompletableFuture.completedFuture(main.getRecord())
              : job.requestHalt(new HaltRequest.Stop(), CutPolicy.PREFERRED)
                  .thenApply(_ -> main.getRecord());
        });
  }

  /**
   * Adds {@code repair}, whose id is ignored, to a running or stopped job. The result is still
   * pending if the job cannot commit a checkpoint now.
   */
  public CompletableFuture<RegionRecord.RepairEntry> repairJob(String nameOrId, Repair repair) {
    return callJob(
        nameOrId,
        job -> JobRepairs.repairJob(job, repair.withDefaultTime(period.getEpochMillis())));
  }

  /**
   * Ends a job and deletes its state, once its committed output is published or if {@code
   * allowDroppedOutput}. The result is false until that has taken effect; the caller repeats the
   * call.
   */
  public CompletableFuture<Boolean> cancelJob(String nameOrId, boolean allowDroppedOutput) {
    return callJob(nameOrId, job -> job.cancelJob(allowDroppedOutput));
  }

  /**
   * Moves all tasks off the workers, or lets them take tasks again. Returns false until that has
   * taken effect; the caller repeats the call.
   */
  public boolean setDrained(Set<String> workerIds, boolean drained) {
    return draining.setDrained(workerIds, drained);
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
    parallelismPolicy.reconcileJobs(jobs.listJobs());
    archiver.advanceRound();
  }

  void handleHeartbeat(NodeAddress sender, ControlMessage.Heartbeat heartbeat) {
    draining.announceTerm(sender);
    for (ControlMessage.AttemptStatus status : heartbeat.attempts()) {
      RegionSupervisor region = jobs.findRegion(status.jobId());
      if (region != null) {
        region.handleStatus(sender, status);
      } else if (ready) {
        archivedJobs.handleStatus(sender, status);
      }
    }
  }

  void handleProposal(CommitProposal proposal) {
    if (jobs.findRegion(proposal.jobId()) instanceof RegionSupervisor region) {
      region.handleProposal(proposal);
    }
  }

  void handlePlanResponse(ControlMessage.PlanResponse response) {
    planning.handleResponse(response);
  }

  /** Runs {@code operation} at once, unless the job must be read from the archive. */
  private <T> CompletableFuture<T> callJob(
      String nameOrId, Function<JobSupervisor, CompletableFuture<T>> operation) {
    return jobs.findJob(nameOrId)
        .map(operation)
        .orElseGet(() -> archivedJobs.findJob(nameOrId).thenCompose(operation));
  }

  private void startLeading(StoredJobs stored, List<RecordAdoption.Adopted> adopted) {
    stored.abortedIds().forEach(launcher::discardSubmission);
    for (String jobId : stored.reservedIds()) {
      var _ = period.runInStore(() -> store.deleteReservation(jobId));
    }
    stored.errorsById().forEach(jobs::addUnusableJob);
    archiver.setUnadoptedJobs(stored.archivedIds());
    adopted.forEach(region -> jobs.addRegion(region.record(), region.durableCheckpointId()));
    adopted.stream()
        .map(RecordAdoption.Adopted::record)
        .filter(RegionRecord::isActive)
        .map(RegionRecord::getRegionId)
        .forEach(savepoints::releaseEarlierPins);
    ready = true;
    LOGGER.info(
        "this replica leads term={} after adoptionMillis={}",
        period.getTerm(),
        period.getMillis() - startMillis);
    // The roots' pending proposals commit without waiting for their next heartbeats.
    workers
        .listResponsive()
        .forEach(worker -> handleHeartbeat(worker.address, worker.getHeartbeat()));
  }
}
