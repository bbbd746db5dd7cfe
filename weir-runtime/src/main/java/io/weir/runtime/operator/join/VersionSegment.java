package io.weir.runtime.operator.join;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one key in a range of log time, in ascending order of time and origin, with one
 * for each pair. The last of a time is in effect; the others are once it is removed.
 */
final class VersionSegment {
  final List<Version> versions = new ArrayList<>(1);

  /** The length of the stored list, which also has the replaced versions. */
  int storedCount;

  /** The size of the encoded values in that list. */
  long storedBytes;

  void addVersion(Version version) {
    storedCount++;
    storedBytes += version.getEncodedLength();
    int index = countVersionsThrough(version.logTime);
    for (; index > 0 && versions.get(index - 1).logTime == version.logTime; index--) {
      Version other = versions.get(index - 1);
      if (other.origin == version.origin) {
        if (!version.isBefore(other)) {
          versions.set(index - 1, version);
        }
        return;
      }
      if (other.origin < version.origin) {
        break;
      }
    }
    versions.add(index, version);
  }

  /** Returns the version with the log time and origin of {@code version}, or null. */
  @Nullable Version findCounterpart(Version version) {
    for (int index = countVersionsThrough(version.logTime) - 1;
        index >= 0
            && versions.get(index).logTime == version.logTime
            && versions.get(index).origin >= version.origin;
        index--) {
      if (versions.get(index).origin == version.origin) {
        return versions.get(index);
      }
    }
    return null;
  }

  /** Returns true if another origin has a version with the log time of {@code version}. */
  boolean hasTie(Version version) {
    for (int index = countVersionsThrough(version.logTime) - 1;
        index >= 0 && versions.get(index).logTime == version.logTime;
        index--) {
      if (versions.get(index).origin != version.origin) {
        return true;
      }
    }
    return false;
  }

  /** Returns the versions that affect a lookup from {@code minTime} on. */
  List<Version> selectVersionsFrom(long minTime, boolean keepsDeletion) {
    int start = Math.max(0, countVersionsThrough(minTime) - 1);
    // A deletion at minTime must still hide the versions at that time that arrive later.
    if (!keepsDeletion
        && start < versions.size()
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
