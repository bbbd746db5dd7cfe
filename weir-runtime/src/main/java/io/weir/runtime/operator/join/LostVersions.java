package io.weir.runtime.operator.join;

import io.weir.runtime.record.Times;
import io.weir.runtime.record.VersionGap;
import io.weir.state.StateKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a join has and the log has lost, although no later version can have replaced
 * them in its compaction. The record that has done so may be among the unread ones.
 */
final class LostVersions {
  /** The version is unknown for the lookups from {@code firstTime} until {@code endTime}. */
  record Entry(long keyHash, int origin, long offset, long firstTime, long endTime) {
    boolean describesVersion(int otherOrigin, long otherOffset) {
      return origin == otherOrigin && offset == otherOffset;
    }

    Entry withEndTime(long time) {
      return new Entry(keyHash, origin, offset, firstTime, Math.min(endTime, time));
    }
  }

  private final Map<Long, List<Entry>> entriesByKeyHash = new HashMap<>();

  boolean isEmpty() {
    return entriesByKeyHash.isEmpty();
  }

  boolean hasKey(StateKey key) {
    return entriesByKeyHash.containsKey(key.hash);
  }

  /** An entry of the same version keeps its first time. */
  void addEntry(Entry added) {
    List<Entry> entries = entriesByKeyHash.computeIfAbsent(added.keyHash, _ -> new ArrayList<>(1));
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (entry.describesVersion(added.origin, added.offset)) {
        entries.set(
            index,
            entry.firstTime <= added.firstTime
                ? entry.withEndTime(added.endTime)
                : added.withEndTime(entry.endTime));
        return;
      }
    }
    entries.add(added);
  }

  /** Adds the versions of {@code history} that the retained offsets of {@code gaps} lack. */
  void compareVersions(VersionHistory history, List<VersionGap> gaps) {
    history.visitVersions(
        (version, next) -> {
          long endTime = next == null ? Times.END : next.logTime;
          for (VersionGap gap : gaps) {
            if (version.origin == gap.origin()
                && !version.isDeletion()
                && endTime > gap.firstTime()
                && gap.retained().lacksOffset(version.offset)
                && !MissingVersions.mayBeReplacement(gap, next)) {
              addEntry(
                  new Entry(
                      history.key.hash, version.origin, version.offset, gap.firstTime(), endTime));
            }
          }
        });
  }

  /** Returns true if {@code current}, which a lookup at {@code time} has found, is unknown. */
  boolean checkVersion(StateKey key, long time, @Nullable Version current) {
    if (current == null || !(entriesByKeyHash.get(key.hash) instanceof List<Entry> entries)) {
      return false;
    }
    entries.replaceAll(
        entry ->
            current.logTime > entry.firstTime
                    && current.origin == entry.origin
                    && current.offset > entry.offset
                ? entry.withEndTime(current.logTime)
                : entry);
    return entries.stream()
        .anyMatch(
            entry ->
                entry.describesVersion(current.origin, current.offset) && time >= entry.firstTime);
  }

  /** Drops the entries that affect no lookup from {@code minLookupTime} on. */
  void pruneEntries(long minLookupTime) {
    entriesByKeyHash
        .values()
        .forEach(entries -> entries.removeIf(entry -> entry.endTime <= minLookupTime));
    entriesByKeyHash.values().removeIf(List::isEmpty);
  }

  List<Entry> listEntries() {
    return entriesByKeyHash.values().stream().flatMap(List::stream).toList();
  }
}
