package io.weir.coordinator.commit;

import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.SharedPosition;
import io.weir.protocol.job.SourceDirective;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the committed positions of the regions that read the same sources. */
public final class SharedSources {
  /**
   * One region.
   *
   * @param committed the last committed proposal of its attempt, or null
   */
  public record Copy(RegionRole role, @Nullable CommitProposal committed) {}

  private final List<Copy> regions;

  public SharedSources(List<Copy> regions) {
    this.regions = regions;
  }

  /**
   * Returns the directives for the sources of one region.
   *
   * @param offsetLimits by source id, or null outside a cut
   */
  public List<SourceDirective> createDirectives(
      RegionRole region, @Nullable Map<String, Map<Integer, Long>> offsetLimits) {
    return region.sharedSourceIds().stream()
        .map(
            id ->
                createDirective(
                    region,
                    id,
                    offsetLimits == null ? null : offsetLimits.getOrDefault(id, Map.of())))
        .toList();
  }

  /** Returns the highest offset of each partition, by source id. */
  public Map<String, Map<Integer, Long>> findMaxOffsets() {
    var offsets = new TreeMap<String, Map<Integer, Long>>();
    regions.stream()
        .flatMap(SharedSources::streamPositions)
        .filter(position -> position.getCutOffset() >= 0)
        .forEach(
            position ->
                offsets
                    .computeIfAbsent(position.sourceId(), _ -> new TreeMap<>())
                    .merge(position.partition(), position.getCutOffset(), Math::max));
    return offsets;
  }

  /** Returns true if all copies of each source have read the same records. */
  public boolean hasEqualOffsets() {
    Map<String, Map<Integer, Long>> maxOffsets = findMaxOffsets();
    return regions.stream()
        .allMatch(
            region -> {
              Map<String, Map<Integer, Long>> offsets =
                  new SharedSources(List.of(region)).findMaxOffsets();
              return region.role().sharedSourceIds().stream()
                  .allMatch(id -> Objects.equals(offsets.get(id), maxOffsets.get(id)));
            });
  }

  /**
   * Returns true if all copies of each source have sent the same time, which decides the records
   * that a temporal join still holds.
   */
  public boolean hasEqualTimes() {
    var timesBySourceId = new TreeMap<String, Long>();
    for (Copy region : regions) {
      Map<String, Long> times =
          streamPositions(region)
              .collect(
                  Collectors.toMap(SharedPosition::sourceId, SharedPosition::taskTime, Math::min));
      times.forEach(timesBySourceId::putIfAbsent);
      if (!timesBySourceId.entrySet().containsAll(times.entrySet())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns true unless the copies of a partition have different log times, as after skip-record in
   * one.
   */
  public boolean hasEqualLogTimes() {
    return regions.stream()
        .flatMap(SharedSources::streamPositions)
        .filter(position -> position.phase() == SharedPosition.Phase.READING)
        .collect(
            Collectors.groupingBy(position -> List.of(position.sourceId(), position.partition())))
        .values()
        .stream()
        .allMatch(SharedSources::hasConsistentLogTimes);
  }

  /**
   * Release 0.2.0 could set a copy back to its start time after its last record. If all {@code
   * copies} have the same task time, that log time withholds no record and no watermark.
   */
  private static boolean hasConsistentLogTimes(List<SharedPosition> copies) {
    boolean equalTaskTimes = copies.stream().map(SharedPosition::taskTime).distinct().count() == 1;
    return copies.stream()
            .filter(copy -> !(equalTaskTimes && copy.remainsAtStartTime()))
            .map(SharedPosition::logTime)
            .distinct()
            .count()
        <= 1;
  }

  /** Describes each partition that one copy has read beyond the end that another found. */
  public List<String> listUnequalEnds() {
    var descriptions = new TreeSet<String>();
    var endOffsets = new TreeMap<String, Map<Integer, Long>>();
    for (Copy region : regions) {
      for (SharedPosition position : streamPositions(region).toList()) {
        Long endOffset =
            endOffsets
                .computeIfAbsent(position.sourceId(), this::findEndOffsets)
                .get(position.partition());
        if (endOffset != null && position.nextOffset() > endOffset) {
          descriptions.add(
              "partition=%d of source %s grew while it was read, so one region has ended at offset=%d and region %s at offset=%d: submit the job again, or let it finish with job update --allow-unequal-offsets"
                  .formatted(
                      position.partition(),
                      position.sourceId(),
                      endOffset,
                      region.role().name(),
                      position.nextOffset()));
        }
      }
    }
    return List.copyOf(descriptions);
  }

  private Map<Integer, Long> findEndOffsets(String sourceId) {
    return regions.stream()
        .flatMap(SharedSources::streamPositions)
        .filter(
            position ->
                position.sourceId().equals(sourceId)
                    && position.phase() == SharedPosition.Phase.FINISHED
                    && position.nextOffset() >= 0)
        .collect(
            Collectors.toMap(
                SharedPosition::partition, SharedPosition::nextOffset, Math::min, TreeMap::new));
  }

  private SourceDirective createDirective(
      RegionRole region, String sourceId, @Nullable Map<Integer, Long> offsetLimits) {
    List<Copy> copies =
        regions.stream().filter(copy -> copy.role().sharedSourceIds().contains(sourceId)).toList();
    List<Map<Integer, SharedPosition>> positionsByCopy =
        copies.stream()
            .map(
                copy ->
                    streamPositions(copy)
                        .filter(position -> position.sourceId().equals(sourceId))
                        .collect(Collectors.toMap(SharedPosition::partition, position -> position)))
            .toList();
    int partitionCount =
        1
            + positionsByCopy.stream()
                .flatMap(positions -> positions.keySet().stream())
                .reduce(-1, Math::max);
    var committedOffsets = new TreeMap<Integer, Long>();
    var startTimes = new TreeMap<Integer, Long>();
    for (int partition = 0; partition < partitionCount; partition++) {
      long minOffset = Long.MAX_VALUE;
      long maxStartTime = Long.MIN_VALUE;
      boolean proposed = false;
      boolean complete = true;
      for (int index = 0; index < copies.size(); index++) {
        SharedPosition position = positionsByCopy.get(index).get(partition);
        CommitProposal committed = copies.get(index).committed();
        // A region that has finished without the partition starts it at the end of time.
        complete &= position != null || (committed != null && committed.finished());
        proposed |= position != null && position.phase() == SharedPosition.Phase.PROPOSED;
        minOffset = Math.min(minOffset, position == null ? -1 : position.processedOffset());
        maxStartTime =
            Math.max(maxStartTime, position == null ? Long.MAX_VALUE : position.startTime());
      }
      if (minOffset >= 0) {
        committedOffsets.put(partition, minOffset);
      }
      if (proposed && complete) {
        startTimes.put(partition, maxStartTime);
      }
    }
    boolean acknowledges = copies.getFirst().role().equals(region);
    return new SourceDirective(
        sourceId,
        acknowledges ? committedOffsets : Map.of(),
        startTimes,
        findEndOffsets(sourceId),
        partitionCount,
        offsetLimits);
  }

  private static Stream<SharedPosition> streamPositions(Copy region) {
    return region.committed() == null ? Stream.empty() : region.committed().positions().stream();
  }
}
