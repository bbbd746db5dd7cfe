package io.weir.coordinator.handover;

import io.weir.api.transport.CheckpointLog;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.JobSpec;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Finds out whether this replica reaches the checkpoint logs that recoveries wait for. All calls
 * run in the coordinator's mailbox.
 */
public final class LogProber {
  private final Scheduler scheduler;
  private final ReplicatedState state;
  private final JobStore store;
  private final Executor mailbox;
  private final Predicate<String> awaitsLog;
  private final Set<String> probingIds = new HashSet<>();
  private final Set<String> unreachableIds = new HashSet<>();

  /** {@code awaitsLog} accepts the id of a region whose fence waits for its log. */
  public LogProber(
      Scheduler scheduler,
      ReplicatedState state,
      JobStore store,
      Executor mailbox,
      Predicate<String> awaitsLog) {
    this.scheduler = scheduler;
    this.state = state;
    this.store = store;
    this.mailbox = mailbox;
    this.awaitsLog = awaitsLog;
  }

  /** Probes the log of each recovering region, and returns those whose last probe has failed. */
  List<JobSpec> probeAllLogs() {
    List<JobSpec> regions = listRecoveringRegions();
    unreachableIds.retainAll(regions.stream().map(JobSpec::id).toList());
    regions.forEach(region -> probeLog(region, () -> {}));
    return regions.stream().filter(region -> unreachableIds.contains(region.id())).toList();
  }

  private List<JobSpec> listRecoveringRegions() {
    return state.listRegions().stream()
        .filter(region -> region.record().state() == RegionRecord.State.RUNNING)
        .filter(region -> CheckpointLogs.isUsed(region.record().deployment()))
        .filter(region -> region.fenced() || awaitsLog.test(region.record().getRegionId()))
        .map(region -> region.record().deployment().job())
        .toList();
  }

  /** Runs {@code listener} if the log answers, unless an earlier probe of it is in progress. */
  void probeLog(JobSpec region, Runnable listener) {
    if (!probingIds.add(region.id())) {
      return;
    }
    scheduler.executeBlocking(
        () -> {
          boolean reached = reachesLog(region);
          mailbox.execute(
              () -> {
                probingIds.remove(region.id());
                if (reached) {
                  unreachableIds.remove(region.id());
                  listener.run();
                } else {
                  unreachableIds.add(region.id());
                }
              });
        });
  }

  private boolean reachesLog(JobSpec region) {
    try (CheckpointLog log = store.openLog(region)) {
      var _ = log.fetchRange();
      return true;
    } catch (IOException | RuntimeException _) {
      return false;
    }
  }
}
