package io.weir.http;

import io.weir.api.connector.StartPosition;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.raft.ReplicaStatus;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.update.RewindResult;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.Repair;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.update.PreviousCode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator with one running job, which refuses submissions as a job that fails to plan would.
 */
final class FakeControl implements ClusterControl {
  volatile boolean leader = true;
  volatile long term;

  /** Runs during each stop. */
  volatile Runnable stopListener = () -> {};

  /** Responsive workers without tasks. */
  volatile List<NodeAddress> idleWorkers = List.of();

  volatile List<NodeAddress> knownWorkers = List.of();

  volatile List<ReplicaStatus> replicas = List.of();

  /** Gets the location of each savepoint. */
  volatile Consumer<String> savepointListener = _ -> {};

  /** Runs during each query of a job. */
  volatile Runnable queryListener = () -> {};

  /** Runs during each check of the leadership. */
  volatile Runnable leadershipListener = () -> {};

  private final SampleJob job;
  private final AtomicLong elapsedSeconds = new AtomicLong();

  FakeControl(SampleJob job) {
    this.job = job;
  }

  @Override
  public String getReplicaId() {
    return "c1";
  }

  @Override
  public boolean isLeader() {
    leadershipListener.run();
    return leader;
  }

  @Override
  public List<JobView> listJobs() {
    return List.of(getJob("sample"));
  }

  @Override
  public Map<NodeAddress, Integer> countThreads() {
    return listWorkers().stream().collect(Collectors.toMap(worker -> worker, _ -> 4));
  }

  @Override
  public List<NodeAddress> listKnownWorkers() {
    return knownWorkers;
  }

  private List<NodeAddress> listWorkers() {
    return Stream.concat(
            getJob("sample").record().deployment().placement().workers().stream(),
            idleWorkers.stream())
        .toList();
  }

  @Override
  public JobView getJob(String nameOrId) {
    queryListener.run();
    if (!leader) {
      throw HttpException.createNoLeader();
    }
    if (!List.of("sample", "sample-1").contains(nameOrId)) {
      throw new RefusalException("there is no job " + nameOrId);
    }
    return job.createView(elapsedSeconds.incrementAndGet());
  }

  @Override
  public PlannedJob submitJob(JobSpec spec) {
    throw new RefusalException("cannot connect with " + spec.parameters().values());
  }

  @Override
  public PlannedJob restoreJob(
      JobSpec spec, String savepointLocation, @Nullable PreviousCode previousCode) {
    return submitJob(spec);
  }

  @Override
  public SavepointStatus createSavepoint(String jobId, String location, boolean pinFiles) {
    return new SavepointStatus(location, 1, false, List.of());
  }

  @Override
  public long confirmTerm() {
    if (!leader) {
      throw HttpException.createNoLeader();
    }
    return term;
  }

  @Override
  public void createScheduledSavepoint(String jobId, String location) {
    savepointListener.accept(location);
  }

  @Override
  public void checkSavepointLocation(String location) {}

  @Override
  public Map<NodeAddress, Exclusion> listExclusions() {
    return Map.of();
  }

  @Override
  public List<ReplicaStatus> listReplicas() {
    return replicas;
  }

  @Override
  public boolean setDrained(Set<String> workerIds, boolean drained) {
    return drained;
  }

  @Override
  public PlannedJob updateJob(
      String jobId, UnaryOperator<JobSpec> update, @Nullable PreviousCode previousCode) {
    return submitJob(update.apply(getJob(jobId).record().deployment().job()));
  }

  @Override
  public RewindResult rewindJob(
      String jobId, UnaryOperator<JobSpec> update, StartPosition position, boolean dryRun) {
    return new RewindResult(updateJob(jobId, update, null), null);
  }

  @Override
  public RegionRecord.RepairEntry repairJob(String jobId, Repair repair) {
    return new RegionRecord.RepairEntry(repair, 0, RegionRecord.RepairState.APPLIED, "");
  }

  @Override
  public RegionRecord stopJob(String jobId) {
    stopListener.run();
    throw new IllegalStateException("this replica no longer leads");
  }

  @Override
  public boolean cancelJob(String jobId, boolean allowDroppedOutput) {
    return true;
  }

  @Override
  public Release finalizeUpgrade() {
    return Release.CURRENT;
  }
}
