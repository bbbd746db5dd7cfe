package gridcheck.dashboard;

import com.fasterxml.jackson.databind.JsonNode;
import gridcheck.job.JobParameters;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What the dispatch dashboard shows, from the job's topics. Thread-safe. */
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
   * @param nextCloseMillis when the window after that one closes, so that its ranking is due
   * @param feeders by descending mean score in that window
   */
  public record Snapshot(
      long nowMillis,
      long alertCount,
      List<JsonNode> alerts,
      long newestReadingMillis,
      long windowStart,
      long nextCloseMillis,
      List<Feeder> feeders) {}

  private static final class PendingWindow {
    final Map<String, Feeder> feeders = new HashMap<>();
    int resultCount;

    /** -1 until the readings have closed the window. */
    int expectedResultCount = -1;
  }

  private final JobParameters parameters;
  private final ArrayDeque<JsonNode> alerts = new ArrayDeque<>();

  /** The incomplete windows after {@link #rankedStart}, by their start. */
  private final TreeMap<Long, PendingWindow> pendingWindows = new TreeMap<>();

  private long rankedStart = -1;
  private List<Feeder> ranking = List.of();
  private long alertCount;
  private long newestReadingMillis;

  public DispatchState(JobParameters parameters) {
    this.parameters = parameters;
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

  public synchronized void addWindow(JsonNode result) {
    updateWindow(
        result.path("start").asLong(),
        window -> {
          window.resultCount++;
          if (result.path("score").isNumber()) {
            long score = result.path("score").asLong();
            String feeder = result.path("feeder").asText();
            window.feeders.merge(
                feeder,
                new Feeder(feeder, 1, score, result.path("meter").asText(), score),
                Feeder::mergeWith);
          }
        });
  }

  /** Takes a count of {@link WindowResultCounter}, before or after the window's results. */
  public synchronized void setExpectedResultCount(long start, int resultCount) {
    updateWindow(start, window -> window.expectedResultCount = resultCount);
  }

  public synchronized Snapshot createSnapshot() {
    return new Snapshot(
        System.currentTimeMillis(),
        alertCount,
        List.copyOf(alerts),
        newestReadingMillis,
        rankedStart,
        parameters.getCloseTime(rankedStart + parameters.windowMs()),
        ranking);
  }

  private void updateWindow(long start, Consumer<PendingWindow> update) {
    if (start <= rankedStart) {
      return;
    }
    PendingWindow window = pendingWindows.computeIfAbsent(start, _ -> new PendingWindow());
    update.accept(window);
    if (window.resultCount == window.expectedResultCount && !window.feeders.isEmpty()) {
      pendingWindows.headMap(start, true).clear();
      rankedStart = start;
      ranking =
          window.feeders.values().stream()
              .sorted(
                  Comparator.comparingDouble(
                      feeder -> -feeder.scoreSum() / (double) feeder.meterCount()))
              .limit(ROW_COUNT)
              .toList();
    }
  }
}
