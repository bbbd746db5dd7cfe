package io.weir.runtime.operator.join;

import java.util.ArrayList;
import java.util.List;

/** The versions of one key in a range of log time, in ascending order, with one for each time. */
final class VersionSegment {
  final List<Version> versions = new ArrayList<>(1);

  /** The length of the stored list, which also has the replaced versions. */
  int storedCount;

  void addVersion(Version version) {
    insertVersion(version, false);
  }

  /** Replaces any version with the same log time. */
  void putVersion(Version version) {
    insertVersion(version, true);
  }

  private void insertVersion(Version version, boolean replacesAny) {
    storedCount++;
    int count = countVersionsThrough(version.logTime);
    if (count == 0 || versions.get(count - 1).logTime < version.logTime) {
      versions.add(count, version);
    } else if (replacesAny || version.replacesVersion(versions.get(count - 1))) {
      versions.set(count - 1, version);
    }
  }

  /** Returns the versions that affect a lookup from {@code minTime} on. */
  List<Version> selectVersionsFrom(long minTime) {
    int start = Math.max(0, countVersionsThrough(minTime) - 1);
    // A deletion at minTime must still hide the versions at that time that arrive later.
    if (start < versions.size()
        && versions.get(start).isDeletion()
        && versions.get(start).logTime < minTime) {
      start++;
    }
    return versions.subList(start, versions.size());
  }

  int countVersionsThrough(long time) {
    int low = 0;
    int high = versions.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (versions.get(middle).logTime <= time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  long estimateHeapBytes() {
    long sum = 80;
    for (Version version : versions) {
      sum += version.estimateHeapBytes();
    }
    return sum;
  }
}
