package io.weir.coordinator.commit;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Divides a fixed rate of commits equally among the undeclared regions that are committing. Each
 * commit costs the store, the leader and the sinks' servers several requests, and many small jobs
 * at their shortest interval would saturate those for the declared regions too. See
 * journal/many-jobs.md.
 */
final class CommitBudget {
  private static final long COMMITS_PER_SECOND = 300;

  /** A region that commits less often than this, and than each second interval, needs no share. */
  private static final long MIN_IDLE_MILLIS = 100;

  /** The oldest first. */
  private final SequencedMap<String, Long> commitMillisByRegion = new LinkedHashMap<>();

  void recordCommit(String regionId, long nowMillis) {
    commitMillisByRegion.putLast(regionId, nowMillis);
  }

  /** Returns the shortest interval that each of those regions may have now. */
  long computeMinIntervalMillis(long nowMillis) {
    long idleMillis = Math.max(MIN_IDLE_MILLIS, 2 * divideRate());
    while (!commitMillisByRegion.isEmpty()
        && nowMillis - commitMillisByRegion.firstEntry().getValue() > idleMillis) {
      commitMillisByRegion.pollFirstEntry();
    }
    return divideRate();
  }

  private long divideRate() {
    return commitMillisByRegion.size() * 1000L / COMMITS_PER_SECOND;
  }
}
