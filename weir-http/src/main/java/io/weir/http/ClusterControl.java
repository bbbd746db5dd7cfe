package io.weir.http;

import io.weir.api.connector.StartPosition;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.raft.ReplicaStatus;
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
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The operations of {@link Leader} as blocking calls. All but the first two throw {@link
 * HttpException} on a follower, and {@link RefusalException} for an invalid request.
 */
public interface ClusterControl {
  String getReplicaId();

  boolean isLeader();

  List<JobView> listJobs();

  /** Returns the event-loop threads of each available worker. */
  Map<NodeAddress, Integer> countThreads();

  List<NodeAddress> listKnownWorkers();

  JobView getJob(String nameOrId);

  Map<NodeAddress, Exclusion> listExclusions();

  List<ReplicaStatus> listReplicas();

  Release finalizeUpgrade();

  PlannedJob submitJob(JobSpec spec);

  PlannedJob restoreJob(
      JobSpec spec, String savepointLocation, @Nullable PreviousCode previousCode);

  /** A null {@code location} selects one in the cluster's store. */
  SavepointStatus createSavepoint(String jobId, @Nullable String location, boolean pinFiles);

  /** See {@link io.weir.coordinator.leader.Leader#confirmTerm}. */
  long confirmTerm();

  /**
   * See {@link io.weir.coordinator.leader.Leader#createScheduledSavepoint}. A directory must exist.
   */
  void createScheduledSavepoint(String jobId, String location);

  /** Refuses a location to which {@link #createSavepoint} cannot write now. */
  void checkSavepointLocation(String location);

  boolean setDrained(Set<String> workerIds, boolean drained);

  PlannedJob updateJob(
      String jobId, UnaryOperator<JobSpec> update, @Nullable PreviousCode previousCode);

  RewindResult rewindJob(
      String jobId, UnaryOperator<JobSpec> update, StartPosition position, boolean dryRun);

  RegionRecord stopJob(String jobId);

  RegionRecord.RepairEntry repairJob(String jobId, Repair repair);

  boolean cancelJob(String jobId, boolean allowDroppedOutput);
}
