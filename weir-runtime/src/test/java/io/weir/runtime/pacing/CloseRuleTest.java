package io.weir.runtime.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each checkpoint starts at the time 0, which is 10 s before a close. */
final class CloseRuleTest {
  private static final NextClose NEXT_CLOSE = new NextClose(60_000, 10_000);
  private static final Workload WINDOWED = createWorkload(SourceLoad.NONE, false, false);

  @ParameterizedTest
  @CsvSource({
    "1000, 25, 8400, 8400",
    "1000, 25, 8600, 11500",
    "1000, 25, 11000, 11500",
    "1000, 25, 11600, 11600",
    "10, 600, 9500, 10600",
    "10, 25, 9900, 9900",
    "60000, 25, 6900, 6900",
    "60000, 25, 7100, 13000"
  })
  void defersARoutineCheckpointNearACloseUntilATimeout(
      long durationMillis, long intervalMillis, long dueMillis, long expectedMillis) {
    long startNanos =
        createRule(WINDOWED, false, durationMillis)
            .computeRoutineStartNanos(
                MILLISECONDS.toNanos(dueMillis), MILLISECONDS.toNanos(intervalMillis));
    assertThat(Math.round(startNanos / 1e6)).isEqualTo(expectedMillis);
  }

  @Test
  void limitsTheDeferralForEveryCheckpointInterval() {
    var random = new Random(1);
    for (int count = 0; count < 1000; count++) {
      CloseRule rule = createRule(WINDOWED, false, random.nextInt(1 << random.nextInt(16)));
      long dueNanos = MILLISECONDS.toNanos(random.nextInt(60_000));
      long intervalNanos = MILLISECONDS.toNanos(random.nextInt(1 << random.nextInt(21)));
      assertThat(rule.computeRoutineStartNanos(dueNanos, intervalNanos) - dueNanos)
          .isBetween(0L, MILLISECONDS.toNanos(6000));
    }
  }

  @Test
  void delaysNoDirectOutputBacklogOrReleaseOfMemory() {
    var replay = new SourceLoad(100, 100, 100, 1, false);
    long dueNanos = MILLISECONDS.toNanos(9900);
    assertThat(
            List.of(
                createRule(WINDOWED, true, 1000),
                createRule(createWorkload(replay, false, false), false, 1000),
                createRule(createWorkload(SourceLoad.NONE, true, false), false, 1000),
                createRule(createWorkload(SourceLoad.NONE, false, true), false, 1000)))
        .allMatch(rule -> !rule.isEnabled())
        .allMatch(rule -> rule.computeRoutineStartNanos(dueNanos, 0) == dueNanos);
  }

  @Test
  void defersNothingWithoutWindows() {
    assertThat(createRule(Workload.NONE, false, 1000).computeRoutineStartNanos(7, 1)).isEqualTo(7);
  }

  @Test
  void neverRaisesTheTimeoutByTheTimeThatACloseHasWaited() {
    CloseRule rule = createRule(WINDOWED, false, 100);
    long timeoutNanos = rule.getFiringTimeoutNanos();
    rule.recordCheckpoint(WINDOWED, false, true, 0, 3 * timeoutNanos);
    assertThat(rule.getFiringTimeoutNanos()).isEqualTo(timeoutNanos);
    rule.recordCheckpoint(WINDOWED, false, true, 0, timeoutNanos / 2);
    assertThat(rule.getFiringTimeoutNanos()).isLessThan(timeoutNanos);
  }

  @Test
  void expectsTheEarliestCloseWithItsSlowestTask() {
    var slowest = new NextClose(60_000, 900);
    var tasks = List.of(new NextClose(120_000, 59_000), slowest, new NextClose(60_000, 100));
    assertThat(tasks.stream().reduce(NextClose.NONE, NextClose::mergeWith)).isEqualTo(slowest);
    assertThat(tasks.reversed().stream().reduce(NextClose.NONE, NextClose::mergeWith))
        .isEqualTo(slowest);
  }

  private static CloseRule createRule(Workload workload, boolean hasBacklog, long durationMillis) {
    var rule = new CloseRule();
    for (int count = 0; count < 30; count++) {
      rule.recordCheckpoint(workload, hasBacklog, false, 0, MILLISECONDS.toNanos(durationMillis));
    }
    return rule;
  }

  private static Workload createWorkload(
      SourceLoad load, boolean sentDirectOutput, boolean lacksMemory) {
    return new Workload(
        load, true, sentDirectOutput, false, lacksMemory, false, Transfer.NONE, NEXT_CLOSE);
  }
}
