package io.weir.coordinator.health;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Counts how often each worker has ended, fallen silent or starved, so that it waits longer. */
final class AbsenceHistory {
  private static final long RESET_MILLIS = TimeUnit.MINUTES.toMillis(20);
  private static final int MAX_DOUBLING_COUNT = 5;

  private record Absences(int count, long lastMillis) {}

  private final Map<String, Absences> absencesById = new HashMap<>();

  void recordAbsence(String workerId, long nowMillis) {
    absencesById.values().removeIf(absences -> nowMillis - absences.lastMillis() > RESET_MILLIS);
    absencesById.merge(
        workerId,
        new Absences(1, nowMillis),
        (earlier, _) -> new Absences(earlier.count() + 1, nowMillis));
  }

  /** Returns {@code delayMillis}, doubled for each recent absence after the first. */
  long scaleDelay(String workerId, long delayMillis) {
    Absences absences = absencesById.get(workerId);
    return absences == null
        ? delayMillis
        : delayMillis << Math.min(absences.count() - 1, MAX_DOUBLING_COUNT);
  }
}
