package io.weir.coordinator.state;

import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.StoredFormat;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the replicas agree on. The leader's can be ahead by its confirmed commits. Thread-safe. */
public final class ReplicatedState {
  /** One region. {@code fenced} refers to the attempt of {@code record}. */
  public record Region(RegionRecord record, boolean fenced, long committedCheckpointId) {
    private Region raiseCommit(long checkpointId) {
      return new Region(record, fenced, Math.max(committedCheckpointId, checkpointId));
    }
  }

  /** The component keeps its name, by which the stored snapshots of earlier releases are read. */
  record Snapshot(List<Region> jobs) {}

  private final Map<String, Region> regions = new ConcurrentHashMap<>();
  private final EndOrder endOrder = new EndOrder();

  public @Nullable Region getRegion(String regionId) {
    return regions.get(regionId);
  }

  /** Returns the regions in the order of submission. */
  public List<Region> listRegions() {
    return regions.values().stream()
        .sorted(Comparator.comparingLong(region -> region.record().deployment().job().sequence()))
        .toList();
  }

  /** Returns the index of each ended region, by its id, in the order of their ends. */
  public Map<String, Integer> computeEndIndexes() {
    return endOrder.computeIndexes();
  }

  public void applyEntry(LogEntry entry) {
    switch (entry) {
      case LogEntry.Put(RegionRecord record) -> {
        boolean known = regions.containsKey(record.getRegionId());
        Region applied =
            regions.compute(record.getRegionId(), (_, region) -> applyRecord(region, record));
        endOrder.addRecord(applied.record(), known);
      }
      case LogEntry.PutRegions(List<RegionRecord> records) -> applyRegions(records);
      case LogEntry.RemoveRegions(List<String> regionIds) -> {
        regionIds.forEach(regions::remove);
        endOrder.retainRegions(regions.keySet());
      }
      case LogEntry.Fence fence ->
          regions.computeIfPresent(
              fence.jobId(),
              (_, region) ->
                  region.record().deployment().attempt() == fence.attempt()
                      ? new Region(region.record(), true, region.committedCheckpointId())
                      : region);
      case LogEntry.ConfirmedCommits(List<LogEntry.Commit> commits) ->
          commits.forEach(
              commit ->
                  regions.computeIfPresent(
                      commit.jobId(), (_, region) -> region.raiseCommit(commit.checkpointId())));
      case LogEntry.Commit commit ->
          regions.computeIfPresent(
              commit.jobId(),
              (_, region) -> {
                boolean accepted =
                    !region.fenced()
                        && region.record().state() == RegionRecord.State.RUNNING
                        && CheckpointIds.getAttempt(commit.checkpointId())
                            == region.record().deployment().attempt();
                return accepted ? region.raiseCommit(commit.checkpointId()) : region;
              });
    }
  }

  public void clearRegions() {
    regions.clear();
    endOrder.restoreFrom(List.of());
  }

  /** The order of the snapshot's regions is that of {@link EndOrder#restoreFrom}. */
  public byte[] toBytes() {
    Map<String, Integer> endIndexes = computeEndIndexes();
    List<Region> ordered =
        listRegions().stream()
            .sorted(
                Comparator.comparingInt(
                    region ->
                        endIndexes.getOrDefault(region.record().getRegionId(), Integer.MAX_VALUE)))
            .toList();
    return StoredFormat.encodeValue(Snapshot.class, new Snapshot(ordered));
  }

  public void restoreFrom(byte[] bytes) {
    List<Region> ordered = StoredFormat.decodeValue(Snapshot.class, bytes).jobs();
    endOrder.restoreFrom(ordered.stream().map(Region::record).toList());
    Map<String, Region> restored =
        ordered.stream()
            .collect(Collectors.toMap(region -> region.record().getRegionId(), region -> region));
    regions.putAll(restored);
    regions.keySet().retainAll(restored.keySet());
  }

  private void applyRegions(List<RegionRecord> records) {
    records.forEach(record -> applyEntry(new LogEntry.Put(record)));
    // A record from a backup lacks the regions that later updates have added.
    String submissionId = records.getFirst().deployment().job().getSubmissionId();
    List<String> regionIds = records.stream().map(RegionRecord::getRegionId).toList();
    long version = RegionRecord.findMaxVersion(records);
    regions
        .values()
        .removeIf(
            region ->
                region.record().version() < version
                    && region.record().deployment().job().getSubmissionId().equals(submissionId)
                    && !regionIds.contains(region.record().getRegionId()));
  }

  private static Region applyRecord(@Nullable Region region, RegionRecord record) {
    if (region != null && region.record().version() >= record.version()) {
      return region;
    }
    Deployment.Base base = record.deployment().base();
    boolean fenced =
        region != null
            && region.fenced()
            && region.record().deployment().attempt() == record.deployment().attempt();
    return new Region(
        record,
        fenced,
        Math.max(
            region == null ? 0 : region.committedCheckpointId(),
            base == null ? 0 : base.checkpointId()));
  }
}
