package io.weir.runtime.operator.join;

import io.weir.api.io.Codec;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Times;
import io.weir.state.StateKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one key, in segments that load on demand. So the cost of a lookup or an addition
 * does not depend on the history's length. Changes are written through to the storage.
 */
final class VersionHistory {
  private static final int MAX_SEGMENT_LENGTH = 32;

  /** A segment is read whole, so it also ends with the log time at which it reaches this size. */
  private static final int MAX_SEGMENT_BYTES = 256 << 10;

  private static final int MIN_PRUNING_COUNT = 4;
  private static final int OVERHEAD_BYTES = 160;
  private static final int INDEX_ENTRY_BYTES = 12;

  /** The last version whose log time is at most a lookup's time, and the one after it. */
  record Neighbors(@Nullable Version current, @Nullable Version next) {}

  final StateKey key;
  private final VersionStorage storage;

  /** Each segment but the first has a version at its start. */
  private long[] starts;

  private @Nullable VersionSegment[] segments;
  private int segmentCount;
  private long segmentBytes;

  /** The size of the value that {@link RecentLookups} may refer to. */
  private long lookupBytes;

  /** Has those of all versions, in ascending order. It is null until a call needs it. */
  private int @Nullable [] origins;

  VersionHistory(StateKey view, VersionStorage storage) {
    byte[] keyBytes = Arrays.copyOfRange(view.array, view.offset, view.offset + view.length);
    this.key = new StateKey().wrapRange(view.hash, keyBytes, 0, keyBytes.length);
    this.storage = storage;
    starts = storage.readIndex(key);
    segmentCount = starts.length;
    segments = new VersionSegment[segmentCount];
  }

  /** Adds {@code version}. No later lookup is for a time below {@code minLookupTime}. */
  void addVersion(Version version, long minLookupTime) {
    if (origins != null && !hasOrigin(version.origin)) {
      origins = null;
    }
    int index = findSegmentIndex(version.logTime);
    VersionSegment segment = getSegment(index);
    if (index == segmentCount - 1
        && isSegmentFull(segment.versions.size(), segment.storedBytes)
        && version.logTime > segment.versions.getLast().logTime) {
      insertSegment(index + 1, List.of(version));
    } else {
      Version stored = appendVersion(index, segment, version);
      segmentBytes += stored.estimateHeapBytes();
      if (isSplitDue(segment, stored)) {
        splitSegment(index, segment.versions);
      }
    }
    if (isPruningDue(minLookupTime)) {
      pruneVersions(minLookupTime);
    }
  }

  /** Removes the versions that have a log time in the inclusive range and match {@code filter}. */
  void removeVersions(long minTime, long maxTime, Predicate<Version> filter) {
    Predicate<Version> isKept =
        version -> version.logTime < minTime || version.logTime > maxTime || !filter.test(version);
    for (int index = findSegmentIndex(maxTime); index >= findSegmentIndex(minTime); index--) {
      List<Version> versions = peekSegment(index).versions;
      List<Version> kept = versions.stream().filter(isKept).toList();
      if (kept.size() == versions.size()) {
        continue;
      }
      versions.stream().filter(isKept.negate()).forEach(this::removeValue);
      if (index == 0 || (!kept.isEmpty() && kept.getFirst().logTime == starts[index])) {
        replaceSegment(index, kept);
      } else {
        removeSegments(index, index + 1);
        if (!kept.isEmpty()) {
          insertSegment(index, kept);
        }
      }
    }
  }

  /**
   * Returns the value of the last version whose log time is at most {@code time}, and enters it in
   * {@code lookups} under {@code lookupKey}.
   */
  @Nullable Object findValue(
      long time, Codec<Object> codec, StateKey lookupKey, RecentLookups lookups) {
    int index = findSegmentIndex(time);
    VersionSegment segment = getSegment(index);
    int count = segment.countVersionsThrough(time);
    long segmentEnd = index + 1 < segmentCount ? starts[index + 1] : Times.END;
    long untilTime =
        count < segment.versions.size() ? segment.versions.get(count).logTime : segmentEnd;
    if (count == 0) {
      lookups.putValue(lookupKey, Times.UNKNOWN, untilTime, null);
      return null;
    }
    Version version = segment.versions.get(count - 1);
    segmentBytes -= version.estimateHeapBytes();
    Object value = version.getValue(codec, this::resolveReference);
    segmentBytes += version.estimateHeapBytes();
    lookupBytes = version.estimateValueBytes();
    lookups.putValue(lookupKey, version.logTime, untilTime, value);
    return value;
  }

  Neighbors findNeighbors(long time) {
    int index = findSegmentIndex(time);
    VersionSegment segment = getSegment(index);
    int count = segment.countVersionsThrough(time);
    Version current = count == 0 ? null : segment.versions.get(count - 1);
    if (count < segment.versions.size()) {
      return new Neighbors(current, segment.versions.get(count));
    }
    return new Neighbors(
        current, index + 1 < segmentCount ? getSegment(index + 1).versions.getFirst() : null);
  }

  /** Returns the last version of {@code origin} below {@code logTime}, even if it is pruned. */
  @Nullable Version findPreviousVersion(int origin, long logTime) {
    for (int index = findSegmentIndex(logTime); index >= 0; index--) {
      for (Version version : peekSegment(index).versions.reversed()) {
        if (version.origin == origin && version.logTime < logTime) {
          return version;
        }
      }
    }
    return storage.readPrunedPosition(key, origin);
  }

  /** Returns the first version of {@code origin} after {@code time}. */
  @Nullable Version findNextVersion(int origin, long time) {
    for (int index = findSegmentIndex(time); index < segmentCount && hasOrigin(origin); index++) {
      for (Version version : peekSegment(index).versions) {
        if (version.origin == origin && version.logTime > time) {
          return version;
        }
      }
    }
    return null;
  }

  /** Passes each version, with the one after it, to {@code visitor}. */
  void visitVersions(BiConsumer<Version, @Nullable Version> visitor) {
    Version previous = null;
    for (int index = 0; index < segmentCount; index++) {
      for (Version version : peekSegment(index).versions) {
        if (previous != null) {
          visitor.accept(previous, version);
        }
        previous = version;
      }
    }
    if (previous != null) {
      visitor.accept(previous, null);
    }
  }

  private boolean hasOrigin(int origin) {
    if (origins == null) {
      var found = new TreeSet<Integer>();
      visitVersions((version, _) -> found.add(version.origin));
      origins = found.stream().mapToInt(Integer::intValue).toArray();
    }
    return Arrays.binarySearch(origins, origin) >= 0;
  }

  /** Drops the versions that affect no lookup from {@code minTime} on. */
  void pruneVersions(long minTime) {
    int firstIndex = findSegmentIndex(minTime);
    VersionSegment first = getSegment(firstIndex);
    List<Version> kept = first.selectVersionsFrom(minTime, storage.keepsDeletions);
    if (storage.keepsPrunedPositions()) {
      writePrunedPositions(minTime, kept);
    }
    for (int index = 0; index < firstIndex && storage.mayHaveReferences(); index++) {
      peekSegment(index).versions.forEach(this::removeValue);
    }
    first.versions.subList(0, first.versions.size() - kept.size()).forEach(this::removeValue);
    if (firstIndex > 0) {
      removeSegments(1, firstIndex + 1);
    }
    if (firstIndex > 0 || kept.size() < first.storedCount) {
      replaceSegment(0, kept);
    }
  }

  boolean isAffectedBy(TimeResets resets) {
    for (int index = 0; index < segmentCount; index++) {
      if (storage.readPositions(key, starts[index]).stream()
          .anyMatch(
              version -> resets.limitLogTime(version.origin, version.logTime) < version.logTime)) {
        return true;
      }
    }
    return false;
  }

  /** Retains one segment at a time, and one version for each time that versions move to. */
  void applyResets(TimeResets resets) {
    int firstIndex = findSegmentIndex(resets.limitWatermark(Times.END));
    long[] storedStarts = Arrays.copyOfRange(starts, firstIndex, segmentCount);
    unloadSegments();
    removeStarts(firstIndex + 1, segmentCount);
    var movedByTime = new TreeMap<Long, Version>();
    for (long start : storedStarts) {
      var kept = new ArrayList<Version>();
      for (Version version : storage.readSegment(key, start).versions) {
        long logTime = resets.limitLogTime(version.origin, version.logTime);
        if (logTime == version.logTime) {
          kept.add(version);
        } else {
          // Of the versions that move to one time, the latest wins whatever its partition.
          movedByTime.put(logTime, resolveReference(version).withLogTime(logTime));
          removeValue(version);
        }
      }
      storage.removeSegment(key, start);
      if (start == storedStarts[0]) {
        splitSegment(firstIndex, kept);
      } else if (!kept.isEmpty()) {
        insertSegments(segmentCount, kept);
      }
      unloadSegments();
    }
    for (Version version : movedByTime.values()) {
      removeVersions(version.logTime, version.logTime, _ -> true);
      addVersion(version, Times.UNKNOWN);
      unloadSegments();
    }
  }

  void unloadSegments() {
    Arrays.fill(segments, null);
    segmentBytes = 0;
  }

  /** Stops counting the value of the last lookup if it exceeds {@code maxBytes}, and says so. */
  boolean releaseLookupAbove(long maxBytes) {
    boolean exceeds = lookupBytes > maxBytes;
    lookupBytes = exceeds ? 0 : lookupBytes;
    return exceeds;
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES
        + key.length
        + (long) INDEX_ENTRY_BYTES * starts.length
        + lookupBytes
        + segmentBytes;
  }

  /**
   * Stores the position of each origin's last version through {@code minTime}, unless it is kept.
   */
  private void writePrunedPositions(long minTime, List<Version> kept) {
    var lastByOrigin = new HashMap<Integer, Version>();
    int lastIndex = findSegmentIndex(minTime);
    for (int index = 0; index <= lastIndex; index++) {
      VersionSegment segment = peekSegment(index);
      segment
          .versions
          .subList(0, segment.countVersionsThrough(minTime))
          .forEach(version -> lastByOrigin.put(version.origin, version));
    }
    lastByOrigin.remove(Origins.NONE);
    if (!kept.isEmpty()) {
      lastByOrigin.remove(kept.getFirst().origin, kept.getFirst());
    }
    lastByOrigin.values().forEach(version -> storage.writePrunedPosition(key, version));
  }

  /** Returns true if about half of the history is obsolete. */
  private boolean isPruningDue(long minTime) {
    if (segmentCount > 1) {
      return starts[segmentCount / 2] <= minTime;
    }
    VersionSegment only = getSegment(0);
    return only.storedCount >= MIN_PRUNING_COUNT
        && only.versions.get(only.versions.size() / 2).logTime <= minTime;
  }

  private int findSegmentIndex(long time) {
    int index = Arrays.binarySearch(starts, 0, segmentCount, time);
    return index >= 0 ? index : -index - 2;
  }

  private VersionSegment getSegment(int index) {
    VersionSegment segment = segments[index];
    if (segment == null) {
      segment = storage.readSegment(key, starts[index]);
      cacheSegment(index, segment);
    }
    return segment;
  }

  /** Caches nothing, since a scan can cover more than the heap holds. */
  private VersionSegment peekSegment(int index) {
    VersionSegment cached = segments[index];
    return cached != null ? cached : storage.readSegment(key, starts[index]);
  }

  private void cacheSegment(int index, @Nullable VersionSegment segment) {
    VersionSegment previous = segments[index];
    segmentBytes -= previous == null ? 0 : previous.estimateHeapBytes();
    segmentBytes += segment == null ? 0 : segment.estimateHeapBytes();
    segments[index] = segment;
  }

  private static boolean isSegmentFull(int versionCount, long sizeBytes) {
    return versionCount >= MAX_SEGMENT_LENGTH || sizeBytes >= MAX_SEGMENT_BYTES;
  }

  /**
   * A large segment is due when {@code added} has raised its size past a power of two, so that one
   * that cannot be split is not rewritten for each addition.
   */
  private static boolean isSplitDue(VersionSegment segment, Version added) {
    long previousBytes = segment.storedBytes - added.getEncodedLength();
    return segment.storedCount % (2 * MAX_SEGMENT_LENGTH) == 0
        || Long.highestOneBit(segment.storedBytes) > Math.max(previousBytes, MAX_SEGMENT_BYTES);
  }

  /** The versions of one log time stay in one segment. */
  private void splitSegment(int index, List<Version> versions) {
    int end = findSegmentEnd(versions, 0);
    replaceSegment(index, versions.subList(0, end));
    insertSegments(index + 1, versions.subList(end, versions.size()));
  }

  private void insertSegments(int index, List<Version> versions) {
    int end = 0;
    for (int nextIndex = index; end < versions.size(); nextIndex++) {
      int start = end;
      end = findSegmentEnd(versions, start);
      insertSegment(nextIndex, versions.subList(start, end));
    }
  }

  private static int findSegmentEnd(List<Version> versions, int start) {
    int end = start;
    long sizeBytes = 0;
    while (end < versions.size()
        && (!isSegmentFull(end - start, sizeBytes)
            || versions.get(end).logTime == versions.get(end - 1).logTime)) {
      sizeBytes += versions.get(end).getEncodedLength();
      end++;
    }
    return end;
  }

  private void insertSegment(int index, List<Version> versions) {
    if (segmentCount == starts.length) {
      starts = Arrays.copyOf(starts, segmentCount + segmentCount / 2 + 1);
      segments = Arrays.copyOf(segments, starts.length);
    }
    System.arraycopy(starts, index, starts, index + 1, segmentCount - index);
    System.arraycopy(segments, index, segments, index + 1, segmentCount - index);
    segmentCount++;
    starts[index] = versions.getFirst().logTime;
    segments[index] = null;
    storage.appendStart(key, starts[index]);
    writeSegment(index, versions);
  }

  /** Removes the segments from {@code fromIndex}, which is at least 1, until {@code toIndex}. */
  private void removeSegments(int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      storage.removeSegment(key, starts[index]);
      cacheSegment(index, null);
    }
    removeStarts(fromIndex, toIndex);
  }

  /** Removes uncached segments from the index only. */
  private void removeStarts(int fromIndex, int toIndex) {
    System.arraycopy(starts, toIndex, starts, fromIndex, segmentCount - toIndex);
    System.arraycopy(segments, toIndex, segments, fromIndex, segmentCount - toIndex);
    segmentCount -= toIndex - fromIndex;
    starts = Arrays.copyOf(starts, segmentCount);
    segments = Arrays.copyOf(segments, segmentCount);
    storage.removeIndex(key);
    for (int index = 1; index < segmentCount; index++) {
      storage.appendStart(key, starts[index]);
    }
  }

  private void replaceSegment(int index, List<Version> versions) {
    storage.removeSegment(key, starts[index]);
    writeSegment(index, versions);
  }

  private void writeSegment(int index, List<Version> versions) {
    var segment = new VersionSegment();
    for (Version version : versions) {
      appendVersion(index, segment, version);
    }
    cacheSegment(index, segment);
  }

  /**
   * Returns the stored form of {@code version}. No split separates the versions of one log time, so
   * in a full segment they are references, as is each large version.
   */
  private Version appendVersion(int index, VersionSegment segment, Version version) {
    boolean isLarge = version.getEncodedLength() > VersionStorage.VALUE_PART_BYTES;
    // Nothing reads the value of a version that is already replaced.
    Version stored = isLarge ? version.toReference() : version;
    Version previous = segment.findCounterpart(version);
    if (previous == null || !version.isBefore(previous)) {
      if (previous != null) {
        removeValue(previous);
      }
      if (isLarge
          || (segment.storedBytes >= MAX_SEGMENT_BYTES
              && version.getEncodedLength() > 0
              && segment.hasTie(version))) {
        stored = storage.writeValue(key, version);
      }
    }
    segment.addVersion(stored);
    storage.appendVersion(key, starts[index], stored);
    return stored;
  }

  private Version resolveReference(Version version) {
    return storage.resolveReference(key, version);
  }

  private void removeValue(Version version) {
    storage.removeValue(key, version);
  }
}
