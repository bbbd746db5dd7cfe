package io.weir.coordinator.leader;

import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.CheckpointLogs;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the reads of a recovery ahead of time, so that no failover waits for the classes of the
 * store's and the checkpoint log's clients. It writes nothing. See journal/standby.md.
 */
public final class ReplicaWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaWarmUp.class);

  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final ReplicatedState state;
  private final JobStore store;

  /** The code is the same for all regions with a checkpoint log, and for all without one. */
  private final Set<Boolean> finishedKinds = new HashSet<>();

  public ReplicaWarmUp(Scheduler scheduler, ReplicatedState state, JobStore store) {
    this.scheduler = scheduler;
    this.state = state;
    this.store = store;
  }

  public void scheduleRound() {
    scheduler.scheduleAction(INTERVAL_NANOS, () -> scheduler.executeBlocking(this::runRound));
  }

  private void runRound() {
    for (ReplicatedState.Region region : state.listRegions()) {
      boolean usesLog = CheckpointLogs.isUsed(region.record().deployment());
      if (region.record().state() == RegionRecord.State.RUNNING
          && region.committedCheckpointId() > 0
          && !finishedKinds.contains(usesLog)
          && tryRehearsal(region.record())) {
        finishedKinds.add(usesLog);
      }
    }
    scheduleRound();
  }

  private boolean tryRehearsal(RegionRecord record) {
    try {
      return store.rehearseRecovery(record);
    } catch (IOException | RuntimeException exception) {
      // The message may contain secret parameters.
      LOGGER.debug(
          "the warm-up with job={} failed: {}", record.getRegionId(), exception.getClass());
      return false;
    }
  }
}
