package io.weir.runtime.operator.join;

import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.record.Origins;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * Removes a version when its partition delivers another of the key with a higher offset and a lower
 * log time, before or after it. Only the records of a refuted time jump are in that order.
 */
final class ReplacedVersions {
  private static final String SECTION = "version-limits";

  /** The stored form. It omits the origins that the versions' time has passed. */
  record State(Map<Integer, Long> maxLogTimes) {}

  private final Map<Integer, Long> maxLogTimes;

  ReplacedVersions(RestoredState restored, TimeResets resets) {
    maxLogTimes = readMaxLogTimes(restored);
    maxLogTimes.replaceAll(resets::limitLogTime);
  }

  static void copySection(RestoredState restored, SnapshotWriter snapshot) {
    snapshot.putSection(SECTION, State.class, new State(readMaxLogTimes(restored)));
  }

  void removeVersionsReplacedBy(Version version, VersionHistory history) {
    if (version.origin == Origins.NONE) {
      return;
    }
    long maxLogTime = maxLogTimes.merge(version.origin, version.logTime, Math::max);
    if (maxLogTime > version.logTime) {
      history.removeVersions(
          version.logTime + 1,
          maxLogTime,
          other -> other.origin == version.origin && other.offset < version.offset);
    }
  }

  /**
   * Returns true if a version that replaces {@code version} has arrived before it. The kept
   * versions of an origin ascend in log time and offset, so the nearest one decides.
   */
  static boolean isReplaced(Version version, VersionHistory history) {
    return version.origin != Origins.NONE
        && history.findPreviousVersion(version.origin, version.logTime) instanceof Version previous
        && previous.offset > version.offset;
  }

  void writeSnapshot(SnapshotWriter snapshot, long versionTime) {
    maxLogTimes.values().removeIf(time -> time <= versionTime);
    if (!maxLogTimes.isEmpty()) {
      snapshot.putSection(SECTION, State.class, new State(maxLogTimes));
    }
  }

  private static Map<Integer, Long> readMaxLogTimes(RestoredState restored) {
    var merged = new HashMap<Integer, Long>();
    for (var section : restored.readSections(SECTION, State.class)) {
      section
          .value()
          .maxLogTimes()
          .forEach((origin, time) -> merged.merge(origin, time, Math::max));
    }
    return merged;
  }
}
