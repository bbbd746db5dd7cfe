package io.weir.coordinator.health;

import io.weir.coordinator.health.WorkerTable.Worker;
import io.weir.protocol.format.Release;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the one release whose workers get tasks. That is the leader's own as soon as its workers
 * have as many threads as those of any other, and otherwise the release with the most threads. See
 * journal/rolling-upgrade.md.
 */
final class ReleaseSelector {
  /** The loss of one worker must not send every region back to the release that it has left. */
  private static final int RUNNING_RELEASE_WEIGHT = 2;

  private ReleaseSelector() {}

  /** Returns those of {@code healthy} that have the selected release, in the same order. */
  static List<Worker> selectWorkers(List<Worker> healthy, Release leaderRelease) {
    if (healthy.stream().allMatch(worker -> getRelease(worker).equals(leaderRelease))) {
      return healthy;
    }
    var threadCounts = new LinkedHashMap<Release, Integer>();
    healthy.forEach(
        worker ->
            threadCounts.merge(getRelease(worker), worker.heartbeat.threadCount(), Integer::sum));
    Map.Entry<Release, Integer> largest =
        Collections.max(threadCounts.entrySet(), Map.Entry.comparingByValue());
    boolean runsTasks =
        healthy.stream()
            .filter(worker -> getRelease(worker).equals(leaderRelease))
            .anyMatch(worker -> !worker.heartbeat.attempts().isEmpty());
    int weightedCount =
        threadCounts.getOrDefault(leaderRelease, 0) * (runsTasks ? RUNNING_RELEASE_WEIGHT : 1);
    return filterByRelease(
        healthy, weightedCount >= largest.getValue() ? leaderRelease : largest.getKey());
  }

  static List<Worker> filterByRelease(List<Worker> workers, Release release) {
    return workers.stream().filter(worker -> getRelease(worker).equals(release)).toList();
  }

  private static Release getRelease(Worker worker) {
    return worker.address.release();
  }
}
