package gridcheck.dashboard;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
   * @param windowStart that of the newest window with a score, or -1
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
  private final Map<String, Feeder> feeders = new HashMap<>();
  private long alertCount;
  private long newestReadingMillis;
  private long windowStart = -1;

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

  public synchronized void addWindow(JsonNode window) {
    long start = window.path("start").asLong();
    if (!window.path("score").isNumber() || start < windowStart) {
      return;
    }
    if (start > windowStart) {
      windowStart = start;
      feeders.clear();
    }
    long score = window.path("score").asLong();
    var feeder =
        new Feeder(window.path("feeder").asText(), 1, score, window.path("meter").asText(), score);
    feeders.merge(feeder.feeder(), feeder, Feeder::mergeWith);
  }

  public synchronized Snapshot createSnapshot() {
    return new Snapshot(
        System.currentTimeMillis(),
        alertCount,
        List.copyOf(alerts),
        newestReadingMillis,
        windowStart,
        feeders.values().stream()
            .sorted(
                Comparator.comparingDouble(
                    feeder -> -feeder.scoreSum() / (double) feeder.meterCount()))
            .limit(ROW_COUNT)
            .toList());
  }
}
