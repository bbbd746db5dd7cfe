package io.weir.coordinator.commit;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionHistory;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.StoreLayout;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The commits that the status shows for regions with a checkpoint log. Each is first recorded in
 * the store, since a leader that has lost its disk may be unable to read the log.
 */
public final class ReportedCheckpoints {
  private static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final class Region {
    long committedId;
    long recordedId;
    boolean writing;
  }

  private final LeadershipPeriod period;
  private final ReplicatedState state;
  private final JobStore store;
  private final Map<String, Region> regionsById = new HashMap<>();

  public ReportedCheckpoints(LeadershipPeriod period, ReplicatedState state, JobStore store) {
    this.period = period;
    this.state = state;
    this.store = store;
  }

  /** Reads what earlier leaders have reported. It never fails, and completes in the mailbox. */
  public CompletableFuture<?> adoptRegion(Deployment deployment, long committedId) {
    String regionId = deployment.job().id();
    return !CheckpointLogs.isUsed(deployment)
        ? CompletableFuture.completedFuture(null)
        : period
            .callStore(() -> recordId(regionId, committedId))
            // A store that fails for this job alone must not delay the others.
            .exceptionally(_ -> committedId)
            .thenAcceptAsync(id -> getRegion(regionId).recordedId = id, period);
  }

  public void removeRegion(String regionId) {
    regionsById.remove(regionId);
  }

  void handleCommit(Deployment deployment, long committedId) {
    if (CheckpointLogs.isUsed(deployment)) {
      getRegion(deployment.job().id()).committedId = committedId;
      startWrite(deployment.job().id());
    }
  }

  /** Returns the checkpoint id for a region's status. */
  long selectId(RegionHistory history) {
    Deployment deployment = history.record().deployment();
    if (!CheckpointLogs.isUsed(deployment) || !history.record().isActive()) {
      return history.getReportedCheckpointId();
    }
    long baseId = deployment.base() == null ? 0 : deployment.base().checkpointId();
    return Math.max(
        Math.max(baseId, history.durableCheckpointId()),
        getRegion(deployment.job().id()).recordedId);
  }

  private Region getRegion(String regionId) {
    return regionsById.computeIfAbsent(regionId, _ -> new Region());
  }

  private void startWrite(String regionId) {
    Region region = getRegion(regionId);
    long committedId = region.committedId;
    if (region.writing || committedId <= region.recordedId || !isActive(regionId)) {
      return;
    }
    region.writing = true;
    var _ =
        period
            .callStore(() -> recordId(regionId, committedId))
            .whenCompleteAsync(
                (id, failure) -> {
                  region.recordedId = failure == null ? id : region.recordedId;
                  Runnable next =
                      () -> {
                        region.writing = false;
                        startWrite(regionId);
                      };
                  period.scheduleAction(WRITE_INTERVAL_NANOS, next);
                },
                period);
  }

  private boolean isActive(String regionId) {
    ReplicatedState.Region region = state.getRegion(regionId);
    return region != null && region.record().isActive();
  }

  /** Returns the highest recorded id, and deletes the others. Blocks. */
  private long recordId(String regionId, long committedId) throws IOException {
    ObjectStore objects = store.getObjectStore();
    String prefix = StoreLayout.getJobPrefix(regionId) + "reported/";
    objects.putObject(
        prefix + StoreLayout.formatId(committedId), ObjectContent.wrapBytes(new byte[0]));
    List<String> names = objects.listObjects(prefix, "").stream().map(ObjectInfo::name).toList();
    if (names.isEmpty()) {
      return committedId;
    }
    try {
      objects.deleteObjects(names.subList(0, names.size() - 1));
    } catch (IOException _) {
      // The next call deletes them.
    }
    return Math.max(committedId, StoreLayout.parseCheckpointId(names.getLast()));
  }
}
