package io.weir.coordinator.state;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The order in which the regions of a log have ended, which their records do not say. It dates an
 * end by the highest job sequence so far. Thread-safe.
 */
final class EndOrder {
  /** The order of insertion decides between equal values. */
  private final Map<String, Long> endSequenceByRegionId = new LinkedHashMap<>();

  private long maxSequence;

  /**
   * Notes the present {@code record} of a region.
   *
   * @param known false if the log had no earlier record. Then an ended region, such as one of a
   *     backup, counts as having ended at its submission.
   */
  synchronized void addRecord(RegionRecord record, boolean known) {
    long sequence = record.deployment().job().sequence();
    maxSequence = Math.max(maxSequence, sequence);
    if (record.isActive()) {
      endSequenceByRegionId.remove(record.getRegionId());
    } else {
      endSequenceByRegionId.putIfAbsent(record.getRegionId(), known ? maxSequence : sequence);
    }
  }

  /** {@code records} has the ended regions in order, followed by the active ones. */
  synchronized void restoreFrom(List<RegionRecord> records) {
    endSequenceByRegionId.clear();
    maxSequence = 0;
    records.forEach(record -> addRecord(record, true));
  }

  synchronized void retainRegions(Collection<String> regionIds) {
    endSequenceByRegionId.keySet().retainAll(regionIds);
  }

  /** Returns the index of each ended region in the order. */
  synchronized Map<String, Integer> computeIndexes() {
    var indexByRegionId = new LinkedHashMap<String, Integer>();
    endSequenceByRegionId.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEachOrdered(entry -> indexByRegionId.put(entry.getKey(), indexByRegionId.size()));
    return indexByRegionId;
  }
}
