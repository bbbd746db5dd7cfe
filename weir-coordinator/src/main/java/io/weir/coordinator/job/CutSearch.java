package io.weir.coordinator.job;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.commit.SharedSources;
import io.weir.coordinator.health.TaskReports;
import io.weir.coordinator.region.RegionSupervisor;
import io.weir.protocol.job.AttemptReport.PartitionReport;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.RegionRole;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Brings regions to a <em>cut</em>: checkpoints with empty channels at equal offsets and times of
 * their shared sources. It pauses the sources, and repeats aligned checkpoints while each region
 * reads up to the highest offsets of the last ones. Only committed positions prove the cut.
 */
final class CutSearch {
  /** The sources pause only if no region is further behind than this. */
  private static final long MAX_LAG_MILLIS = 3000;

  /** Times that differ for this long at equal offsets result from a repair or from other code. */
  private static final long TIME_CONVERGENCE_MILLIS = 5000;

  /** What the search waits for. */
  enum State {
    /** Regions that are close to each other. All of them still read. */
    CATCHING_UP,
    /** Aligned checkpoints at equal offsets. */
    ALIGNING,
    /** A slow region, which empties its channels while all regions read. */
    SUSPENDED,
    REACHED,
    /** Nothing: each region takes a checkpoint of its own. */
    ABANDONED
  }

  private record PartitionId(String sourceId, int partition) {}

  private final List<RegionSupervisor> regions;
  private final boolean requiresEqualTimes;
  private final Map<RegionSupervisor, Long> checkpointIds = new HashMap<>();
  private State state;
  private Map<PartitionId, Long> targetOffsets = Map.of();
  private long targetMillis;

  /** The names of the regions that have not reached {@code targetOffsets}. */
  private List<String> laggingRegionNames = List.of();

  private Map<String, Map<Integer, Long>> offsetLimits = Map.of();

  /** When the regions reached equal offsets, or {@link Long#MAX_VALUE}. */
  private long equalOffsetsMillis = Long.MAX_VALUE;

  private boolean awaitsRecords;

  CutSearch(List<RegionSupervisor> regions, boolean requiresEqualTimes) {
    this.requiresEqualTimes = requiresEqualTimes;
    this.regions =
        regions.stream().filter(region -> !region.getRole().sharedSourceIds().isEmpty()).toList();
    state = this.regions.isEmpty() ? State.ABANDONED : State.CATCHING_UP;
  }

  State getState() {
    return state;
  }

  boolean isSearching() {
    return state == State.CATCHING_UP || state == State.ALIGNING || state == State.SUSPENDED;
  }

  /** Returns true while the sources read on, since only a further record can equalize log times. */
  boolean isAwaitingRecords() {
    return awaitsRecords;
  }

  /** Returns true while the search waits for {@code region} to come close to the others. */
  boolean isBehind(RegionRole region) {
    return state == State.CATCHING_UP && laggingRegionNames.contains(region.name());
  }

  void abandonSearch() {
    state = isSearching() ? State.ABANDONED : state;
  }

  void suspendSearch() {
    state = isSearching() ? State.SUSPENDED : state;
  }

  void restartSearch() {
    state = State.CATCHING_UP;
    offsetLimits = Map.of();
    equalOffsetsMillis = Long.MAX_VALUE;
  }

  /** Returns the limits by source id, or null if the sources read freely. */
  @Nullable Map<String, Map<Integer, Long>> getOffsetLimits() {
    return state == State.ALIGNING ? offsetLimits : null;
  }

  /** Takes the steps that are possible now. */
  void advanceSearch(long nowMillis) {
    awaitsRecords = awaitsRecords && hasDivergentLogTimes();
    if (regions.stream().anyMatch(RegionSupervisor::isStoppedOrFailing)) {
      abandonSearch();
    } else if (state == State.CATCHING_UP && !awaitsRecords && hasCaughtUp(nowMillis)) {
      state = State.ALIGNING;
    } else if (state == State.ALIGNING
        && regions.stream().allMatch(region -> region.findAligned() != null)) {
      compareOffsets(nowMillis);
    }
  }

  /** Returns {@code bases}, marked as having equal offsets if all are the cut's checkpoints. */
  Map<RegionSupervisor, Deployment.Base> markCut(Map<RegionSupervisor, Deployment.Base> bases) {
    var marked = new LinkedHashMap<>(bases);
    if (state == State.REACHED
        && checkpointIds.entrySet().stream()
            .allMatch(
                cut ->
                    bases.containsKey(cut.getKey())
                        && bases.get(cut.getKey()).checkpointId() == cut.getValue())) {
      marked.replaceAll((_, base) -> base.withUnequalOffsets(false));
    }
    return marked;
  }

  private void compareOffsets(long nowMillis) {
    var sources = new SharedSources(regions.stream().map(RegionSupervisor::describeCopy).toList());
    boolean equalOffsets = sources.hasEqualOffsets();
    equalOffsetsMillis = equalOffsets ? Math.min(equalOffsetsMillis, nowMillis) : Long.MAX_VALUE;
    boolean timedOut = equalOffsets && nowMillis - equalOffsetsMillis > TIME_CONVERGENCE_MILLIS;
    if (equalOffsets
        && ((sources.hasEqualTimes() && sources.hasEqualLogTimes())
            || (!requiresEqualTimes && timedOut))) {
      state = State.REACHED;
      for (RegionSupervisor region : regions) {
        CommitProposal.Aligned aligned = requireNonNull(region.findAligned());
        checkpointIds.put(region, aligned.checkpointId());
        region.acceptAligned(aligned);
      }
    } else if (timedOut && !sources.hasEqualLogTimes() && hasDivergentLogTimes()) {
      awaitsRecords = true;
      restartSearch();
    } else {
      offsetLimits = sources.findMaxOffsets();
      regions.forEach(RegionSupervisor::repeatAlignment);
    }
  }

  /** Returns true if two copies of a partition report different log times at the same offset. */
  private boolean hasDivergentLogTimes() {
    return regions.stream()
        .flatMap(region -> readPartitions(region.readReports()).entrySet().stream())
        .collect(
            Collectors.groupingBy(
                partition -> Map.entry(partition.getKey(), partition.getValue().nextOffset()),
                Collectors.mapping(
                    partition -> partition.getValue().logTime(), Collectors.toSet())))
        .values()
        .stream()
        .anyMatch(logTimes -> logTimes.size() > 1);
  }

  private boolean hasCaughtUp(long nowMillis) {
    Map<String, Map<PartitionId, Long>> offsetsByRegion = new HashMap<>();
    for (RegionSupervisor region : regions) {
      TaskReports reports = region.readReports();
      if (reports.reports().stream().anyMatch(report -> report == null || !report.running())) {
        return false;
      }
      offsetsByRegion.put(region.getRole().name(), readOffsets(reports));
    }
    if (targetOffsets.isEmpty() || nowMillis - targetMillis > MAX_LAG_MILLIS) {
      targetMillis = nowMillis;
      targetOffsets =
          offsetsByRegion.values().stream()
              .flatMap(offsets -> offsets.entrySet().stream())
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max));
    }
    laggingRegionNames =
        offsetsByRegion.entrySet().stream()
            .filter(region -> !hasReachedTarget(region.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    return laggingRegionNames.isEmpty();
  }

  private boolean hasReachedTarget(Map<PartitionId, Long> offsets) {
    return offsets.entrySet().stream()
        .allMatch(
            offset ->
                offset.getValue() >= targetOffsets.getOrDefault(offset.getKey(), Long.MIN_VALUE));
  }

  private static Map<PartitionId, Long> readOffsets(TaskReports reports) {
    return readPartitions(reports).entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().nextOffset()));
  }

  private static Map<PartitionId, PartitionReport> readPartitions(TaskReports reports) {
    var partitions = new HashMap<PartitionId, PartitionReport>();
    reports
        .streamTasks()
        .forEach(
            task ->
                task.partitions()
                    .forEach(
                        partition ->
                            partitions.put(
                                new PartitionId(
                                    reports.getVertex(task).id(), partition.partition()),
                                partition)));
    return partitions;
  }
}
