package gridcheck.dashboard;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** What the dispatch dashboard shows, from the job's output topics. Thread-safe. */
public final class DispatchState {
  private static final int ROW_COUNT = 12;

  /** The scored meters of one feeder in one window. */
  public record Feeder(
      String feeder, long meterCount, long scoreSum, String worstMeter, long worstScore) {
    Feeder mergeWith(Feeder other) {
      Feeder worse = other.worstScore > worstScore ? other : this;
      return new Feeder(
          feeder,
          meterCount + other.meterCount,
          scoreSum + other.scoreSum,
          worse.worstMeter,
          worse.worstScore);
    }
  }

  /**
   * One refresh of the page.
   *
   * @param alerts newest first
   * @param newestReadingMillis the latest time of an alert's reading, which is at most that of the
   *     alert's arrival
   * @param windowStart that of the newest complete window with a score, or -1
   * @param feeders by descending mean score in that window
   */
  public record Snapshot(
      long nowMillis,
      long alertCount,
      List<JsonNode> alerts,
      long newestReadingMillis,
      long windowStart,
      List<Feeder> feeders) {}

  private final ArrayDeque<JsonNode> alerts = new ArrayDeque<>();

  /** The feeders of the newest complete window and of the later ones, by the window's start. */
  private final TreeMap<Long, Map<String, Feeder>> feedersByStart = new TreeMap<>();

  /** The start of the newest window in each partition of the topic. */
  private final long[] newestStarts;

  private long alertCount;
  private long newestReadingMillis;

  public DispatchState(int windowPartitionCount) {
    newestStarts = new long[windowPartitionCount];
    Arrays.fill(newestStarts, Long.MIN_VALUE);
  }

  public synchronized void addAlert(JsonNode alert) {
    alertCount++;
    newestReadingMillis =
        Math.max(
            newestReadingMillis, Math.min(alert.path("ts").asLong(), System.currentTimeMillis()));
    alerts.addFirst(alert);
    if (alerts.size() > ROW_COUNT) {
      alerts.removeLast();
    }
  }

  public synchronized void addWindow(int partition, JsonNode window) {
    long start = window.path("start").asLong();
    newestStarts[partition] = Math.max(newestStarts[partition], start);
    if (!window.path("score").isNumber()) {
      return;
    }
    long score = window.path("score").asLong();
    var feeder =
        new Feeder(window.path("feeder").asText(), 1, score, window.path("meter").asText(), score);
    feedersByStart
        .computeIfAbsent(start, _ -> new HashMap<>())
        .merge(feeder.feeder(), feeder, Feeder::mergeWith);
    feedersByStart.headMap(findCompleteWindow().getKey()).clear();
  }

  /**
   * The topic marks no window's end, and its partitions are published independently. So a window
   * counts as complete once each partition has a later one.
   */
  private Map.Entry<Long, Map<String, Feeder>> findCompleteWindow() {
    return Objects.requireNonNullElse(
        feedersByStart.lowerEntry(Arrays.stream(newestStarts).min().orElseThrow()),
        Map.entry(-1L, Map.of()));
  }

  public synchronized Snapshot createSnapshot() {
    Map.Entry<Long, Map<String, Feeder>> window = findCompleteWindow();
    return new Snapshot(
        System.currentTimeMillis(),
        alertCount,
        List.copyOf(alerts),
        newestReadingMillis,
        window.getKey(),
        window.getValue().values().stream()
            .sorted(
                Comparator.comparingDouble(
                    feeder -> -feeder.scoreSum() / (double) feeder.meterCount()))
            .limit(ROW_COUNT)
            .toList());
  }
}
