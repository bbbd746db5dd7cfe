package io.weir.coordinator.leader;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.SourceDirective;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One job: the supervisors of its regions, their common stored record, and the pending operation.
 * It also keeps the regions that updates have removed, whose workers may still have to stop.
 */
final class JobSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobSupervisor.class);

  private final LeaderContext context;
  private final JobPlanning planning;

  /** By id, so the main region is the first. */
  private final NavigableMap<String, RegionSupervisor> supervisors = new TreeMap<>();

  /** The records of the latest write, which may be in progress. */
  private final Map<String, RegionRecord> records = new TreeMap<>();

  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);
  private @Nullable JointRequest request;

  /** See {@link #findStopError}. */
  private @Nullable JobError stopError;

  private @Nullable String refusal;

  JobSupervisor(LeaderContext context, JobPlanning planning) {
    this.context = context;
    this.planning = planning;
  }

  void addRegion(RegionRecord record, long durableCheckpointId) {
    records.putIfAbsent(record.getRegionId(), record);
    supervisors.put(
        record.getRegionId(),
        new RegionSupervisor(context, planning, this, record, durableCheckpointId));
  }

  RegionSupervisor getMainRegion() {
    return supervisors.firstEntry().getValue();
  }

  JobSpec getSpec() {
    return getMainRegion().getRecord().deployment().job();
  }

  String getName() {
    return getSpec().name();
  }

  /** Returns the current or removed region with the {@link JobSpec#id} {@code regionId}. */
  @Nullable RegionSupervisor findRegion(String regionId) {
    return supervisors.get(regionId);
  }

  /** Returns the current regions, the main one first. */
  List<RegionSupervisor> listRegions() {
    return supervisors.values().stream()
        .filter(region -> !region.getRecord().isRemovedRegion())
        .toList();
  }

  /** Attempts rise across regions, so that a sink that moves fences its former writers. */
  int getNextAttempt() {
    return 1
        + IntStream.concat(
                records.values().stream().mapToInt(record -> record.deployment().attempt()),
                supervisors.values().stream().mapToInt(RegionSupervisor::getLastAttempt))
            .max()
            .orElseThrow();
  }

  JobView createView() {
    return JobView.combineRegions(
        listRegions().stream().map(RegionSupervisor::createView).toList());
  }

  /** Records why this release refuses the code that an earlier one has planned. */
  void setRefusal(String message) {
    refusal = message;
  }

  /** Returns the message of {@link #setRefusal} until an update or the job's end, or null. */
  @Nullable String findRefusal() {
    RegionRecord main = getMainRegion().getRecord();
    return main.isActive() && main.deployment().plan().isOfEarlierRelease() ? refusal : null;
  }

  /** Stops all regions at their last checkpoints, without running any further code of the job. */
  void stopAfterCrashes(JobError error) {
    stopError = error;
  }

  /** Returns why the running regions must stop, or null. An earlier leader may have begun that. */
  @Nullable JobError findStopError() {
    List<RegionSupervisor> regions = listRegions();
    if (regions.stream()
        .noneMatch(region -> region.getRecord().state() == RegionRecord.State.RUNNING)) {
      return null;
    }
    return regions.stream()
        .map(region -> region.readHistory().findStopError())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(stopError);
  }

  void reconcileRegions() {
    JobError error = findStopError();
    JointRequest pending = findRequest();
    if (error != null && pending != null) {
      pending.failRequest(new RefusalException("job " + getName() + ": " + error.message()));
    }
    advanceRequest();
    for (RegionSupervisor region : listRegions()) {
      if (!region.getRecord().isActive()) {
        listRegions().forEach(other -> other.endJob(region.getRecord().state()));
      }
      region.reconcileJob();
    }
  }

  /** Starts {@code shared} in all regions. */
  CompletableFuture<Map<RegionSupervisor, Deployment.Base>> requestHalt(
      HaltRequest shared, JointRequest.Cut cut) {
    return requestHalt(
        listRegions(), _ -> shared, cut, JointRequest.RecordFactory.UNCHANGED_REGIONS);
  }

  /** See {@link JointRequest#result}. */
  CompletableFuture<Map<RegionSupervisor, Deployment.Base>> requestHalt(
      List<RegionSupervisor> regions,
      Function<RegionSupervisor, HaltRequest> requestFactory,
      JointRequest.Cut cut,
      JointRequest.RecordFactory recordFactory) {
    if (findRequest() != null) {
      throw new RefusalException(
          "job " + getName() + " is being changed or saved by another request");
    }
    var requests = new LinkedHashMap<RegionSupervisor, HaltRequest>();
    regions.forEach(region -> requests.put(region, requestFactory.apply(region)));
    var started = new JointRequest(context, this, requests, cut, recordFactory);
    request = started;
    started.advanceRequest();
    return started.result;
  }

  /** The result is false if another operation is in progress, so that the caller must try again. */
  CompletableFuture<Boolean> cancelJob(boolean allowDroppedOutput) {
    long activeCount =
        listRegions().stream().filter(region -> region.getRecord().isActive()).count();
    JointRequest pending = findRequest();
    if (pending != null && !pending.isCancellation()) {
      pending.failRequest(new RefusalException("job " + getName() + " is being cancelled"));
    }
    if (allowDroppedOutput && activeCount > 0) {
      LOGGER.warn("job={} is cancelled without waiting for its output", getName());
      listRegions().forEach(region -> region.endJob(RegionRecord.State.CANCELLED));
    } else if (findRequest() == null && activeCount == listRegions().size()) {
      return requestHalt(new HaltRequest.Cancel(), JointRequest.Cut.UNUSED).thenApply(_ -> true);
    }
    return CompletableFuture.completedFuture(activeCount == 0);
  }

  @Nullable JointRequest findRequest() {
    return request == null || request.result.isDone() ? null : request;
  }

  void advanceRequest() {
    JointRequest pending = findRequest();
    if (pending != null) {
      pending.advanceRequest();
    }
  }

  /**
   * Returns true if an update has moved operators, and no region has committed a checkpoint since.
   * Only then can a rollback move them back without a new cut.
   */
  boolean isAtTransfer() {
    return RegionHistory.isAtTransfer(
        listRegions().stream().map(RegionSupervisor::readHistory).toList());
  }

  /** Returns a region for whose first checkpoint after a transfer all commits wait, or null. */
  @Nullable RegionSupervisor findAwaitedRegion() {
    return isAtTransfer()
        ? listRegions().stream().filter(region -> !region.hasProposed()).findFirst().orElse(null)
        : null;
  }

  /** Returns true if a failing region keeps all others from committing. */
  boolean isBlockedAtTransfer() {
    return isAtTransfer() && listRegions().stream().anyMatch(RegionSupervisor::isStoppedOrFailing);
  }

  /** Returns false while a region's halt must wait for the other regions. */
  boolean allowsTransition() {
    JointRequest pending = findRequest();
    return pending == null || pending.allowsTransition();
  }

  /** Returns why the job must not end although its regions have finished, or null. */
  @Nullable String findUnequalEnd() {
    return new UnequalEnds(this).findUnacceptedEnd();
  }

  boolean isSearchingCut() {
    JointRequest pending = findRequest();
    return pending != null && pending.getSearch().isSearching();
  }

  List<SourceDirective> createDirectives(RegionRole region) {
    if (region.sharedSourceIds().isEmpty()) {
      return List.of();
    }
    JointRequest pending = findRequest();
    return new SharedSources(listRegions().stream().map(RegionSupervisor::describeCopy).toList())
        .createDirectives(region, pending == null ? null : pending.getSearch().getOffsetLimits());
  }

  /** Returns {@code changed}, unless {@link RecordSizes} refuses them. */
  List<RegionRecord> checkSize(List<RegionRecord> changed) {
    var next = new TreeMap<>(records);
    changed.forEach(record -> next.put(record.getRegionId(), record));
    RecordSizes.checkGrowth(records.values(), next.values());
    return changed;
  }

  /**
   * Stores {@code changed} atomically, under the job's next version, puts them into effect, and
   * then runs {@code listener}.
   */
  void saveRecords(List<RegionRecord> changed, Runnable listener) {
    long version = RegionRecord.findMaxVersion(records.values()) + 1;
    List<RegionRecord> next = changed.stream().map(record -> record.withVersion(version)).toList();
    next.forEach(record -> records.put(record.getRegionId(), record));
    List<RegionRecord> all = List.copyOf(records.values());
    lastWrite = lastWrite.thenCompose(_ -> context.saveRecords(all));
    context.continueAfter(
        lastWrite,
        _ -> {
          for (RegionRecord record : next) {
            RegionSupervisor region = findRegion(record.getRegionId());
            if (region != null) {
              region.finishTransition(record);
            } else {
              addRegion(record, 0);
            }
          }
          stopError = findStopError();
          listener.run();
        });
  }
}
