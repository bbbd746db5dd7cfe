package io.weir.runtime.operator.source;

import io.weir.api.connector.PartitionProbe;
import io.weir.protocol.format.FormatVersion;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The intervals in which a source task's log may have refused writes, and after which producers can
 * still hold records. See journal/wall-clock-timers.md.
 */
final class LogOutages {
  private static final String SECTION = "wall-clock";
  private static final String EPOCH_SECTION = "leader-epochs";

  /** The time since the restored answer counts as unobserved, so a snapshot must be this recent. */
  private static final long SNAPSHOT_INTERVAL_MILLIS = 1000;

  /** An unchanged leader epoch rules out a failover, but not a longer cut of the network. */
  private static final long MAX_SHORT_GAP_MILLIS = 5000 + SNAPSHOT_INTERVAL_MILLIS;

  /** The stored form. Format 4 has the end of the wait after a short gap in resumeMillis. */
  record State(long responseMillis, long resumeMillis, List<Gap> failovers) {}

  record LeaderEpochs(Map<Integer, String> epochByPartition) {}

  /**
   * Records from {@code startMillis} on can arrive until maxReconnectMillis after the end. The next
   * answer ends a gap whose {@code endMillis} is {@link Times#END}, also in a later attempt.
   */
  record Gap(long startMillis, long endMillis) {}

  private final long maxReconnectMillis;
  private final List<Gap> gaps = new ArrayList<>();
  private final Map<Integer, String> epochByPartition = new TreeMap<>();

  /** When the log last answered a probe. */
  private long responseMillis;

  private long snapshotResponseMillis;
  private boolean hasUnstoredGap;

  LogOutages(
      RestoredState restored, List<Integer> partitions, long nowMillis, long maxReconnectMillis) {
    this.maxReconnectMillis = maxReconnectMillis;
    responseMillis = nowMillis;
    var storedEpochs = new HashMap<Integer, String>();
    restored
        .readSections(EPOCH_SECTION, LeaderEpochs.class)
        .forEach(section -> storedEpochs.putAll(section.value().epochByPartition()));
    for (RestoredState.Section<State> section : restored.readSections(SECTION, State.class)) {
      State state = section.value();
      responseMillis = Math.min(responseMillis, state.responseMillis());
      // Each task of a rescaling restores the gaps of all.
      state.failovers().stream().filter(gap -> !gaps.contains(gap)).forEachOrdered(gaps::add);
      if (state.resumeMillis() > state.responseMillis()) {
        gaps.add(new Gap(Times.UNKNOWN, state.resumeMillis() - maxReconnectMillis));
      }
      // Without a stored epoch, nothing rules out a failover.
      partitions.forEach(
          partition -> epochByPartition.put(partition, storedEpochs.getOrDefault(partition, "")));
    }
    snapshotResponseMillis = responseMillis;
  }

  /** Records an outage before its end, which this attempt may not see. */
  void recordWait(long requestMillis, long waitMillis) {
    if (waitMillis > IdlenessDetector.MIN_OUTAGE_MILLIS
        && gaps.stream().noneMatch(gap -> gap.endMillis() == Times.END)) {
      gaps.add(new Gap(Math.min(responseMillis, requestMillis), Times.END));
      hasUnstoredGap = true;
    }
  }

  /**
   * Returns the time, up to {@code requestMillis}, for which producers had delivered all records.
   *
   * @param waitMillis how long the task was running while the log did not answer
   */
  long recordAnswers(
      long requestMillis, long nowMillis, long waitMillis, Map<Integer, PartitionProbe> answers) {
    boolean hasNewLeader = false;
    boolean hasRetried = false;
    for (Map.Entry<Integer, PartitionProbe> answer : answers.entrySet()) {
      String epoch = answer.getValue().leaderEpoch();
      String previousEpoch = epochByPartition.put(answer.getKey(), epoch);
      hasNewLeader |= previousEpoch != null && !previousEpoch.equals(epoch);
      hasRetried |= answer.getValue().hasRetried();
    }
    long startMillis = Math.min(responseMillis, requestMillis);
    long gapMillis = nowMillis - responseMillis;
    responseMillis = nowMillis;
    if (hasNewLeader || waitMillis > MAX_SHORT_GAP_MILLIS) {
      // Producers may not have recovered from the earlier gaps either.
      var merged = new Gap(findFirstStart(startMillis), nowMillis);
      gaps.clear();
      gaps.add(merged);
    } else if (hasRetried
        || waitMillis > IdlenessDetector.MIN_OUTAGE_MILLIS
        || gapMillis > MAX_SHORT_GAP_MILLIS) {
      gaps.add(new Gap(startMillis, nowMillis));
      hasUnstoredGap = true;
    } else if (gapMillis > IdlenessDetector.MIN_OUTAGE_MILLIS) {
      // The producers' backoff has grown at most with the gap, so they get as long again.
      gaps.add(new Gap(startMillis, nowMillis + gapMillis - maxReconnectMillis));
    }
    // A clock that was ahead must not prolong the waits.
    gaps.replaceAll(gap -> new Gap(gap.startMillis(), Math.min(gap.endMillis(), nowMillis)));
    gaps.removeIf(gap -> requestMillis >= gap.endMillis() + maxReconnectMillis);
    return findFirstStart(requestMillis);
  }

  /** Returns true if a gap that began over {@code millis} before the last answer still counts. */
  boolean hasGapOlderThan(long millis) {
    return findFirstStart(responseMillis) < responseMillis - millis;
  }

  boolean needsSnapshot() {
    return hasUnstoredGap
        || Math.abs(responseMillis - snapshotResponseMillis) >= SNAPSHOT_INTERVAL_MILLIS;
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    snapshotResponseMillis = responseMillis;
    hasUnstoredGap = false;
    snapshot.putSection(SECTION, State.class, new State(responseMillis, Times.UNKNOWN, gaps));
    if (FormatVersion.isActive(5)) {
      snapshot.putSection(EPOCH_SECTION, LeaderEpochs.class, new LeaderEpochs(epochByPartition));
    }
  }

  private long findFirstStart(long maxMillis) {
    return gaps.stream().mapToLong(Gap::startMillis).reduce(maxMillis, Math::min);
  }
}
