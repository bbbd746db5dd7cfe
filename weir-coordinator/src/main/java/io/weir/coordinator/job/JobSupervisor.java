package io.weir.coordinator.job;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.commit.SharedSources;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.period.RecordWriter;
import io.weir.coordinator.region.HaltRequest;
import io.weir.coordinator.region.JobStalls;
import io.weir.coordinator.region.Outcome;
import io.weir.coordinator.region.ParentJob;
import io.weir.coordinator.region.RegionStatus;
import io.weir.coordinator.region.RegionSupervisor;
import io.weir.coordinator.state.RecordSizes;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionHistory;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.SourceDirective;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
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
public final class JobSupervisor implements ParentJob {
  /** Creates the supervisor of a region, which puts {@code record} into effect at once. */
  public interface RegionFactory {
    RegionSupervisor createRegion(ParentJob job, RegionRecord record, long durableCheckpointId);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(JobSupervisor.class);

  private final LeadershipPeriod period;
  private final RecordWriter writer;
  private final StateCleaner cleaner;
  private final RegionFactory regionFactory;

  /** By id, so the main region is the first. */
  private final NavigableMap<String, RegionSupervisor> supervisors = new TreeMap<>();

  /** The records of the latest write, which may be in progress. */
  private final Map<String, RegionRecord> records = new TreeMap<>();

  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);
  private @Nullable JointRequest request;

  /** See {@link #findStopError}. */
  private @Nullable JobError stopError;

  private @Nullable String writeError;

  private @Nullable String refusal;

  public JobSupervisor(
      LeadershipPeriod period,
      RecordWriter writer,
      StateCleaner cleaner,
      RegionFactory regionFactory) {
    this.period = period;
    this.writer = writer;
    this.cleaner = cleaner;
    this.regionFactory = regionFactory;
  }

  void addRegion(RegionRecord record, long durableCheckpointId) {
    createRegion(record, durableCheckpointId);
    if (!record.isActive()) {
      scheduleDeletion(record);
    }
  }

  void createRegion(RegionRecord record, long durableCheckpointId) {
    records.putIfAbsent(record.getRegionId(), record);
    supervisors.put(
        record.getRegionId(), regionFactory.createRegion(this, record, durableCheckpointId));
  }

  /** Repeats the deletion of the state of a region that has {@code ended} earlier. */
  void scheduleDeletion(RegionRecord ended) {
    cleaner.scheduleDeletion(ended, false, this::hasActiveRegion);
  }

  /** Returns true once the final records of all regions are in effect. */
  boolean hasEnded() {
    return listRecords().stream().noneMatch(RegionRecord::isActive)
        && records.values().stream().noneMatch(RegionRecord::isActive);
  }

  /** Returns the records in effect, with those of the removed regions. */
  List<RegionRecord> listRecords() {
    return supervisors.values().stream().map(RegionSupervisor::getRecord).toList();
  }

  public RegionSupervisor getMainRegion() {
    return supervisors.firstEntry().getValue();
  }

  public JobSpec getSpec() {
    return getMainRegion().getRecord().deployment().job();
  }

  public String getName() {
    return getSpec().name();
  }

  /** Returns the current or removed region with the {@link JobSpec#id} {@code regionId}. */
  public @Nullable RegionSupervisor findRegion(String regionId) {
    return supervisors.get(regionId);
  }

  /** Returns the current regions, the main one first. */
  public List<RegionSupervisor> listRegions() {
    return supervisors.values().stream()
        .filter(region -> !region.getRecord().isRemovedRegion())
        .toList();
  }

  /** Attempts rise across regions, so that a sink that moves fences its former writers. */
  @Override
  public int getNextAttempt() {
    return 1
        + IntStream.concat(
                records.values().stream().mapToInt(record -> record.deployment().attempt()),
                supervisors.values().stream().mapToInt(RegionSupervisor::getLastAttempt))
            .max()
            .orElseThrow();
  }

  public JobView createView() {
    var stalls =
        new JobStalls(
            Optional.ofNullable(findAwaitedRegion()).map(region -> region.getRole().name()),
            Optional.ofNullable(findUnequalEnd()),
            Optional.ofNullable(writeError));
    return JobView.combineRegions(
        listRegions().stream().map(region -> createRegionView(region, stalls)).toList());
  }

  /** Returns the plan that an update of {@code region} must be compatible with, or null. */
  public @Nullable JobPlan findStatePlan(RegionSupervisor region) {
    return isAtTransfer()
            && listRegions().stream().anyMatch(other -> other.readHistory().isFailing())
        ? requireNonNull(region.getRecord().deployment().base()).plan()
        : region.readHistory().getStatePlan();
  }

  /** Returns a form of {@code spec} under which the job may finish with its present ends. */
  public JobSpec acceptUnequalEnds(JobSpec spec) {
    return new UnequalEnds(getSpec(), listRegions()).recordAcceptance(spec);
  }

  /** Records why this release refuses the code that an earlier one has planned. */
  public void setRefusal(String message) {
    refusal = message;
  }

  /** Returns the message of {@link #setRefusal} until an update or the job's end, or null. */
  public @Nullable String findRefusal() {
    RegionRecord main = getMainRegion().getRecord();
    return main.isActive() && main.deployment().plan().isOfEarlierRelease() ? refusal : null;
  }

  /** Stops all regions at their last checkpoints, without running any further code of the job. */
  public void stopAfterCrashes(JobError error) {
    stopError = error;
  }

  /** An earlier leader may have begun the stop. */
  @Override
  public @Nullable JobError findStopError() {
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

  public void reconcileRegions() {
    JobError error = findStopError();
    JointRequest pending = findRequest();
    if (error != null && pending != null) {
      pending.failRequest(new RefusalException("job " + getName() + ": " + error.message()));
    }
    advanceRequest();
    for (RegionSupervisor region : listRegions()) {
      if (!region.getRecord().isActive()) {
        listRegions().forEach(other -> other.endRegion(region.getRecord().state()));
      }
      region.reconcileRegion();
    }
  }

  /** Starts {@code shared} in all regions. */
  public CompletableFuture<Map<RegionSupervisor, Deployment.Base>> requestHalt(
      HaltRequest shared, CutPolicy cut) {
    return requestHalt(listRegions(), _ -> shared, cut, RecordFactory.UNCHANGED_REGIONS);
  }

  /** See {@link JointRequest#result}. */
  public CompletableFuture<Map<RegionSupervisor, Deployment.Base>> requestHalt(
      List<RegionSupervisor> regions,
      Function<RegionSupervisor, HaltRequest> requestFactory,
      CutPolicy cut,
      RecordFactory recordFactory) {
    JointRequest pending = findRequest();
    if (pending != null && pending.isPreemptible()) {
      pending.failRequest(new RefusalException("job " + getName() + " has another request"));
      // A pin that is being written ends only with that write.
      return pending
          .result
          .exceptionally(_ -> Map.of())
          .thenComposeAsync(_ -> requestHalt(regions, requestFactory, cut, recordFactory), period);
    }
    if (pending != null) {
      throw new RefusalException(
          "job " + getName() + " is being changed or saved by another request");
    }
    var requests = new LinkedHashMap<RegionSupervisor, HaltRequest>();
    regions.forEach(region -> requests.put(region, requestFactory.apply(region)));
    var started = new JointRequest(period::getMillis, this, requests, cut, recordFactory);
    request = started;
    started.advanceRequest();
    return started.result;
  }

  /** The result is false if another operation is in progress, so that the caller must try again. */
  public CompletableFuture<Boolean> cancelJob(boolean allowDroppedOutput) {
    long activeCount =
        listRegions().stream().filter(region -> region.getRecord().isActive()).count();
    JointRequest pending = findRequest();
    if (pending != null && !pending.isCancellation()) {
      pending.failRequest(new RefusalException("job " + getName() + " is being cancelled"));
    }
    if (allowDroppedOutput && activeCount > 0) {
      LOGGER.warn("job={} is cancelled without waiting for its output", getName());
      listRegions().forEach(region -> region.endRegion(RegionRecord.State.CANCELLED));
    } else if (findRequest() == null && activeCount == listRegions().size()) {
      return requestHalt(new HaltRequest.Cancel(), CutPolicy.UNUSED).thenApply(_ -> true);
    }
    return CompletableFuture.completedFuture(activeCount == 0);
  }

  public boolean hasRequest() {
    return findRequest() != null;
  }

  @Override
  public void advanceRequest() {
    JointRequest pending = findRequest();
    if (pending != null) {
      pending.advanceRequest();
    }
  }

  @Override
  public void addOutcome(Outcome outcome) {
    requireNonNull(findRequest()).addOutcome(outcome);
  }

  @Override
  public void handleCommit(RegionSupervisor region) {
    listRegions().stream()
        .filter(other -> !other.equals(region))
        .forEach(RegionSupervisor::refreshDirective);
    CommitProposal.Aligned aligned = region.findAligned();
    if (listRegions().stream().allMatch(RegionSupervisor::hasFinished)
        && findUnequalEnd() == null) {
      listRegions().forEach(finished -> finished.endRegion(RegionRecord.State.FINISHED));
    } else if (aligned != null) {
      if (!isSearchingCut()) {
        region.acceptAligned(aligned);
      }
      reconcileRegions();
    }
  }

  @Override
  public boolean isAtTransfer() {
    return RegionHistory.isAtTransfer(
        listRegions().stream().map(RegionSupervisor::readHistory).toList());
  }

  @Override
  public boolean isBlockedAtTransfer() {
    return isAtTransfer() && listRegions().stream().anyMatch(RegionSupervisor::isStoppedOrFailing);
  }

  @Override
  public boolean allowsCommit() {
    return findAwaitedRegion() == null;
  }

  @Override
  public boolean allowsTransition() {
    JointRequest pending = findRequest();
    return pending == null || pending.allowsTransition();
  }

  @Override
  public List<SourceDirective> createDirectives(RegionRole region) {
    if (region.sharedSourceIds().isEmpty()) {
      return List.of();
    }
    JointRequest pending = findRequest();
    boolean catchingUp = pending != null && pending.requiresCatchUp(region);
    return new SharedSources(listRegions().stream().map(RegionSupervisor::describeCopy).toList())
            .createDirectives(
                region, pending == null ? null : pending.getSearch().getOffsetLimits())
            .stream()
            .map(directive -> directive.withCatchingUp(catchingUp))
            .toList();
  }

  /** Returns {@code changed}, unless {@link RecordSizes} refuses them. */
  List<RegionRecord> checkSize(List<RegionRecord> changed) {
    var next = new TreeMap<>(records);
    changed.forEach(record -> next.put(record.getRegionId(), record));
    RecordSizes.checkGrowth(records.values(), next.values());
    return changed;
  }

  @Override
  public void saveRecords(List<RegionRecord> changed, Runnable listener) {
    long version = RegionRecord.findMaxVersion(records.values()) + 1;
    List<RegionRecord> next = changed.stream().map(record -> record.withVersion(version)).toList();
    for (RegionRecord record : next) {
      records.put(record.getRegionId(), record);
      if (findRegion(record.getRegionId()) instanceof RegionSupervisor region) {
        region.markSaving();
      }
    }
    List<RegionRecord> all = List.copyOf(records.values());
    lastWrite = lastWrite.thenCompose(_ -> writer.saveRecords(all, cause -> writeError = cause));
    period.continueAfter(
        lastWrite,
        _ -> {
          writeError = null;
          next.forEach(this::activateRecord);
          stopError = findStopError();
          listener.run();
        });
  }

  private void activateRecord(RegionRecord record) {
    RegionSupervisor region = findRegion(record.getRegionId());
    if (region == null) {
      addRegion(record, 0);
      return;
    }
    cleaner.deleteUnusedLog(region.getRecord().deployment(), record.deployment());
    region.finishTransition(record);
    if (!record.isActive()) {
      cleaner.scheduleDeletion(record, true, this::hasActiveRegion);
    }
  }

  private JobView createRegionView(RegionSupervisor region, JobStalls stalls) {
    RegionStatus status = region.readStatus(stalls);
    return new JobView(
        region.readHistory().createCurrentRecord(),
        status.running(),
        status.committedCheckpointId(),
        status.commitAgeMillis(),
        Optional.ofNullable(findRefusal()).or(status::stallCause).orElse(null),
        status.missingCores(),
        status.reports().reports(),
        status.standbys(),
        List.of());
  }

  private boolean hasActiveRegion() {
    return listRegions().stream().anyMatch(region -> region.getRecord().isActive());
  }

  private @Nullable JointRequest findRequest() {
    return request == null || request.result.isDone() ? null : request;
  }

  private boolean isSearchingCut() {
    JointRequest pending = findRequest();
    return pending != null && pending.getSearch().isSearching();
  }

  /** Returns a region for whose first checkpoint after a transfer all commits wait, or null. */
  private @Nullable RegionSupervisor findAwaitedRegion() {
    return isAtTransfer()
        ? listRegions().stream().filter(region -> !region.hasProposed()).findFirst().orElse(null)
        : null;
  }

  /** Returns why the job must not end although its regions have finished, or null. */
  private @Nullable String findUnequalEnd() {
    return new UnequalEnds(getSpec(), listRegions()).findUnacceptedEnd();
  }
}
