package io.weir.http;

import io.weir.api.connector.StartPosition;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.leader.Coordinator;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.raft.ReplicaStatus;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.update.RewindResult;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.update.PreviousCode;
import io.weir.state.checkpoint.PinnedCheckpoints;
import io.weir.state.checkpoint.PinningStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs operations in a coordinator's mailbox and waits for them. */
public final class LeaderControl implements ClusterControl {
  private final String replicaId;
  private final Coordinator coordinator;
  private final Supplier<List<ReplicaStatus>> replicas;
  private final ObjectStore clusterStore;
  private final String storeLocation;

  public LeaderControl(
      String replicaId,
      Coordinator coordinator,
      Supplier<List<ReplicaStatus>> replicas,
      ObjectStore clusterStore,
      String storeLocation) {
    this.replicaId = replicaId;
    this.clusterStore = clusterStore;
    this.replicas = replicas;
    this.storeLocation = storeLocation;
    this.coordinator = coordinator;
  }

  @Override
  public String getReplicaId() {
    return replicaId;
  }

  @Override
  public boolean isLeader() {
    return coordinator.callLeader(_ -> CompletableFuture.completedFuture(true)).join().isPresent();
  }

  @Override
  public List<JobView> listJobs() {
    return queryLeader(Leader::listJobs);
  }

  @Override
  public List<NodeAddress> listKnownWorkers() {
    return queryLeader(Leader::listKnownWorkers);
  }

  @Override
  public Map<NodeAddress, Integer> countThreads() {
    return queryLeader(Leader::countThreads);
  }

  @Override
  public JobView getJob(String nameOrId) {
    return callLeader(leader -> leader.readJob(nameOrId));
  }

  @Override
  public PlannedJob submitJob(JobSpec spec) {
    return callLeader(leader -> leader.submitJob(spec));
  }

  @Override
  public PlannedJob restoreJob(
      JobSpec spec, String savepointLocation, @Nullable PreviousCode previousCode) {
    String linkPrefix =
        "true".equals(spec.parameters().get(RuntimeParameters.LINK_SAVEPOINT))
            ? SavepointLocations.getPrefix(storeLocation, savepointLocation)
            : null;
    if (linkPrefix != null) {
      SavepointLocations.checkUnmanaged(savepointLocation, storeLocation);
      if (SavepointSeries.isScheduled("/" + linkPrefix)) {
        throw new RefusalException(
            "--link-savepoint needs a savepoint that stays, and a schedule may delete this one: rename it, or restore it without that option");
      }
    }
    try (ObjectStore source = SavepointLocations.openLocation(savepointLocation, false)) {
      checkFormatVersion(source);
      boolean pinned = !source.listObjects(PinnedCheckpoints.OBJECT_NAME, "").isEmpty();
      if (pinned && linkPrefix != null) {
        throw new RefusalException(
            "--link-savepoint needs a savepoint with its own state files, and this one was created with --pin");
      }
      String pinPrefix =
          pinned ? SavepointLocations.getPrefix(storeLocation, savepointLocation) : null;
      return callWithSavepoint(
          source,
          pinPrefix,
          (leader, store) -> leader.restoreJob(spec, store, linkPrefix, previousCode));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public SavepointStatus createSavepoint(
      String jobId, @Nullable String location, boolean pinFiles) {
    String target =
        location != null
            ? location
            : SavepointLocations.createDefault(
                storeLocation,
                getJob(jobId).record().deployment().job().name(),
                System.currentTimeMillis());
    String pinPrefix = pinFiles ? SavepointLocations.getPrefix(storeLocation, target) : null;
    try (ObjectStore store = openTarget(target)) {
      Savepoint savepoint =
          callWithSavepoint(
              store, pinPrefix, (leader, view) -> leader.createSavepoint(jobId, view));
      return new SavepointStatus(
          target,
          savepoint.checkpointId(),
          savepoint.jobStopped(),
          SavepointStatus.listWarnings(
              Savepoint.readRegions(store).values().stream().map(Savepoint::createBase).toList()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public long confirmTerm() {
    return callLeader(Leader::confirmTerm);
  }

  @Override
  public void createScheduledSavepoint(String jobId, String location) {
    SavepointLocations.checkUnmanaged(location, storeLocation);
    try (ObjectStore store = SavepointLocations.openLocation(location, false)) {
      var _ = callLeader(leader -> leader.createScheduledSavepoint(jobId, store));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void checkSavepointLocation(String location) {
    try (ObjectStore store = openTarget(location)) {
      var _ = callLeader(leader -> leader.checkSavepointLocation(store));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public Map<NodeAddress, Exclusion> listExclusions() {
    return queryLeader(Leader::listExclusions);
  }

  @Override
  public List<ReplicaStatus> listReplicas() {
    return queryLeader(_ -> replicas.get());
  }

  @Override
  public Release finalizeUpgrade() {
    Map<String, Release> releases =
        listReplicas().stream()
            .collect(
                Collectors.toMap(
                    ReplicaStatus::id,
                    replica -> replica.responsive() ? replica.release() : Release.UNKNOWN));
    Release release = callLeader(leader -> leader.finalizeUpgrade(releases));
    FormatVersion.raiseActive(release.formatVersion());
    return release;
  }

  @Override
  public boolean setDrained(Set<String> workerIds, boolean drained) {
    return queryLeader(leader -> leader.setDrained(workerIds, drained));
  }

  @Override
  public PlannedJob updateJob(
      String jobId, UnaryOperator<JobSpec> update, @Nullable PreviousCode previousCode) {
    return callLeader(leader -> leader.updateJob(jobId, update, previousCode));
  }

  @Override
  public RewindResult rewindJob(
      String jobId, UnaryOperator<JobSpec> update, StartPosition position, boolean dryRun) {
    return callLeader(leader -> leader.rewindJob(jobId, update, position, dryRun));
  }

  @Override
  public RegionRecord stopJob(String jobId) {
    return callLeader(leader -> leader.stopJob(jobId));
  }

  @Override
  public RegionRecord.RepairEntry repairJob(String jobId, Repair repair) {
    return callLeader(leader -> leader.repairJob(jobId, repair));
  }

  @Override
  public boolean cancelJob(String jobId, boolean allowDroppedOutput) {
    return callLeader(leader -> leader.cancelJob(jobId, allowDroppedOutput));
  }

  /** The state of a later version would end the way back of an upgrade unnoticed. */
  private static void checkFormatVersion(ObjectStore savepoint) throws IOException {
    int version = Savepoint.readFormatVersion(savepoint);
    if (!FormatVersion.isActive(version)) {
      throw new RefusalException(
          "the savepoint has formatVersion=%d, and the cluster has formatVersion=%d: upgrade the cluster, and run `weir cluster finalize`"
              .formatted(version, FormatVersion.getActive()));
    }
  }

  private ObjectStore openTarget(String location) {
    SavepointLocations.checkUnmanaged(location, storeLocation);
    return SavepointLocations.openLocation(location, true);
  }

  /** {@code pinPrefix} locates a savepoint with pinned files in the cluster's store. */
  private <T> T callWithSavepoint(
      ObjectStore savepoint,
      @Nullable String pinPrefix,
      BiFunction<Leader, ObjectStore, CompletableFuture<T>> operation)
      throws IOException {
    if (pinPrefix == null) {
      return callLeader(leader -> operation.apply(leader, savepoint));
    }
    PinnedCheckpoints.collectGarbage(clusterStore);
    var pinning = new PinningStore(savepoint, clusterStore, pinPrefix);
    return callLeader(leader -> operation.apply(leader, pinning));
  }

  private <T> T queryLeader(Function<Leader, T> query) {
    return callLeader(leader -> CompletableFuture.completedFuture(query.apply(leader)));
  }

  private <T> T callLeader(Function<Leader, CompletableFuture<T>> operation) {
    try {
      return coordinator.callLeader(operation).join().orElseThrow(HttpException::createNoLeader);
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }
}
