package io.weir.runtime.operator.join;

import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * Removes a version when its partition delivers another of the key with a higher offset and a lower
 * log time. Only the records of a refuted time jump are in that order.
 */
final class ReplacedVersions {
  private static final String SECTION = "version-limits";

  /** The stored form. It omits the origins that the versions' time has passed. */
  record State(Map<Integer, Long> maxLogTimes) {}

  private final Map<Integer, Long> maxLogTimes = new HashMap<>();

  ReplacedVersions(OperatorContext context, TimeResets resets) {
    for (var section : context.restored().readSections(SECTION, State.class)) {
      section
          .value()
          .maxLogTimes()
          .forEach(
              (origin, time) ->
                  maxLogTimes.merge(origin, resets.limitLogTime(origin, time), Math::max));
    }
  }

  void removeVersionsReplacedBy(Version version, VersionHistory history) {
    long maxLogTime = maxLogTimes.merge(version.origin, version.logTime, Math::max);
    if (maxLogTime > version.logTime) {
      history.removeVersions(
          version.logTime + 1,
          maxLogTime,
          other -> other.origin == version.origin && other.offset < version.offset);
    }
  }

  void writeSnapshot(SnapshotWriter snapshot, long versionTime) {
    maxLogTimes.values().removeIf(time -> time <= versionTime);
    if (!maxLogTimes.isEmpty()) {
      snapshot.putSection(SECTION, State.class, new State(maxLogTimes));
    }
  }
}
