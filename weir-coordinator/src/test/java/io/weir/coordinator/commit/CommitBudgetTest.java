package io.weir.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CommitBudgetTest {
  private static final int INTERVAL_MILLIS = 25;
  private static final int SPARSE_INTERVAL_MILLIS = 2000;
  private static final int WARM_UP_SECONDS = 20;
  private static final int MEASURED_SECONDS = 20;

  /** Busy regions commit as often as they may, and sparse ones every 2 s. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, 38, 40",
    "7, 0, 266, 280",
    "50, 0, 280, 305",
    "1000, 0, 280, 305",
    "1, 100, 38, 40",
    "50, 100, 180, 255"
  })
  void limitsTheBusyRegionsToWhatTheSparseOnesLeave(
      int busyCount, int sparseCount, int expectedMinRate, int expectedMaxRate) {
    var budget = new CommitBudget();
    long[] nextMillis =
        new Random(1).longs(busyCount + sparseCount, 0, SPARSE_INTERVAL_MILLIS).toArray();
    int busyCommitCount = 0;
    for (long nowMillis = 0;
        nowMillis < 1000L * (WARM_UP_SECONDS + MEASURED_SECONDS);
        nowMillis++) {
      for (int index = 0; index < nextMillis.length; index++) {
        if (nextMillis[index] == nowMillis) {
          boolean busy = index < busyCount;
          budget.recordCommit("job-" + index, nowMillis);
          nextMillis[index] +=
              Math.max(
                  busy ? INTERVAL_MILLIS : SPARSE_INTERVAL_MILLIS,
                  budget.computeMinIntervalMillis(nowMillis));
          busyCommitCount += busy && nowMillis >= 1000L * WARM_UP_SECONDS ? 1 : 0;
        }
      }
    }

    assertThat(busyCommitCount / MEASURED_SECONDS).isBetween(expectedMinRate, expectedMaxRate);
  }
}
