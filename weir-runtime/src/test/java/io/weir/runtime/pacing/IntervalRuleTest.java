package io.weir.runtime.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.net.TransportScope;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class IntervalRuleTest {
  private final IntervalRule rule = createRule(1, 25);

  /** RisingWave 17646: a job spends at most two thirds of its time on markers. */
  @ParameterizedTest
  @CsvSource({"400, 300, 450", "400, 60, 90", "400, 5, 25", "8, 300, 25"})
  void lengthensTheIntervalOfAWideJobWithSlowMarkers(
      int parallelism, long markerMillis, long expectedMillis) {
    IntervalRule wideRule = createRule(parallelism, 25);
    for (int count = 0; count < 100; count++) {
      wideRule.recordCheckpoint(
          Workload.NONE, wideRule.getMinIntervalNanos(), MILLISECONDS.toNanos(markerMillis), 0);
    }
    assertThat(Math.round(wideRule.getMinIntervalNanos() / 1e6)).isEqualTo(expectedMillis);
  }

  @Test
  void reachesThirtySecondsWithoutRequests() {
    var intervalsMillis = new ArrayList<Long>();
    for (int count = 0; count < 7; count++) {
      intervalsMillis.add(NANOSECONDS.toMillis(rule.getMaxIntervalNanos()));
      rule.recordCheckpoint(Workload.NONE, rule.getMaxIntervalNanos(), 0, 0);
    }
    assertThat(intervalsMillis).containsExactly(25L, 100L, 500L, 2500L, 12_500L, 30_000L, 30_000L);
    assertThat(rule.getMinIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(25));
    assertThat(rule.hasLongBacklog()).isFalse();
  }

  @Test
  void followsTheLeadersLimit() {
    rule.setLimitMillis(125);
    rule.recordCheckpoint(Workload.NONE, rule.getMinIntervalNanos(), 0, 0);
    assertThat(rule.getMinIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(125));

    rule.setLimitMillis(0);
    rule.recordCheckpoint(Workload.NONE, rule.getMinIntervalNanos(), 0, 0);
    assertThat(rule.getMinIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(25));
  }

  @Test
  void keepsAConfiguredIntervalAboveThirtySeconds() {
    IntervalRule slowRule = createRule(1, 60_000);
    slowRule.recordCheckpoint(Workload.NONE, SECONDS.toNanos(60), 0, 0);
    assertThat(slowRule.getMaxIntervalNanos()).isEqualTo(SECONDS.toNanos(60));
  }

  @Test
  void doublesTheIntervalOfARecentBacklogUpToItsLimit() {
    var intervalsMillis = new ArrayList<Long>();
    for (int count = 0; count < 6; count++) {
      rule.recordCheckpoint(createWorkload(10, 1_000_000, 0, 0), rule.getMinIntervalNanos(), 0, 0);
      intervalsMillis.add(NANOSECONDS.toMillis(rule.getMinIntervalNanos()));
    }
    assertThat(intervalsMillis).containsExactly(50L, 100L, 200L, 400L, 700L, 700L);
    assertThat(rule.hasLongBacklog()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1000000, 1000, 700", "3000, 1000, 300", "1000000, 980, 100"})
  void endsTheIntervalOfAReplayWithItsBacklog(long lag, long replayedCount, long expectedMillis) {
    for (int count = 0; count < 2; count++) {
      rule.recordCheckpoint(
          createWorkload(1000, lag, replayedCount, 1), MILLISECONDS.toNanos(100), 0, 0);
    }
    assertThat(rule.getMinIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @ParameterizedTest
  @CsvSource({"1000000, 2000", "1500, 1500"})
  void waitsUpToTwoSecondsForARequestInALongReplay(long lag, long expectedMillis) {
    for (int count = 0; count < 2; count++) {
      rule.recordCheckpoint(createWorkload(1000, lag, 1000, 1), SECONDS.toNanos(1), 0, 0);
    }
    assertThat(rule.hasLongBacklog()).isFalse();
    assertThat(rule.getMinIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(700));
    assertThat(rule.getMaxIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @Test
  void findsNoBacklogInAFewRecordsAfterAnIdleInterval() {
    rule.recordCheckpoint(createWorkload(1, 1, 1, 1), SECONDS.toNanos(20), 0, 0);
    assertThat(rule.getMinIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(25));
  }

  @Test
  void endsTheIntervalOfAReplayWhenItsLastTaskHasCaughtUp() {
    rule.recordCheckpoint(createWorkload(1, 1_000_000, 1, 2), 1, 0, 0);
    rule.recordCaughtUpTask();
    assertThat(rule.getMinIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(700));
    rule.recordCaughtUpTask();
    assertThat(rule.getMinIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(25));
  }

  @Test
  void keepsTheIntervalOfALivePartitionBesideABacklog() {
    SourceLoad backlog = SourceLoad.describeTask(10_000, 10_000_000, 0, Long.MIN_VALUE, 600_000);
    SourceLoad live = SourceLoad.describeTask(1, 0, 600_000, 600_000, 600_000);
    var workload =
        new Workload(
            backlog.mergeWith(live),
            true,
            false,
            false,
            false,
            false,
            Transfer.NONE,
            NextClose.NONE);
    rule.recordCheckpoint(workload, MILLISECONDS.toNanos(25), 0, 0);
    assertThat(rule.getMinIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(25));
  }

  @Test
  void waitsOneSecondWhileNoCoordinatorAnswers() {
    rule.recordCheckpoint(Workload.NONE, 1, 0, SECONDS.toNanos(4));
    assertThat(rule.getMinIntervalNanos()).isEqualTo(SECONDS.toNanos(1));
  }

  @Test
  void keepsTheIntervalInAnOutageWhileATaskLacksMemory() {
    var workload =
        new Workload(
            SourceLoad.NONE, false, false, false, true, false, Transfer.NONE, NextClose.NONE);
    rule.recordCheckpoint(workload, 1, 0, SECONDS.toNanos(4));
    assertThat(rule.getMinIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(25));
  }

  @Test
  void ignoresTheConfiguredIntervalForOneSuchIntervalAfterAPauseForMemory() {
    IntervalRule slowRule = createRule(1, 10_000);
    var paused =
        new Workload(
            SourceLoad.NONE, false, false, false, true, true, Transfer.NONE, NextClose.NONE);
    slowRule.recordCheckpoint(paused, SECONDS.toNanos(10), 0, 0);
    assertThat(slowRule.getMinIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(25));
    slowRule.recordCheckpoint(Workload.NONE, SECONDS.toNanos(9), 0, 0);
    assertThat(slowRule.getMinIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(25));
    slowRule.recordCheckpoint(Workload.NONE, SECONDS.toNanos(1), 0, 0);
    assertThat(slowRule.getMinIntervalNanos()).isEqualTo(SECONDS.toNanos(10));
  }

  private static Workload createWorkload(
      long offsetCount, long lag, long replayedCount, int taskCount) {
    var load = new SourceLoad(offsetCount, lag, replayedCount, taskCount, false);
    return new Workload(load, false, false, false, false, false, Transfer.NONE, NextClose.NONE);
  }

  private static IntervalRule createRule(int parallelism, long intervalMillis) {
    var vertex =
        new JobPlan.Vertex(
            "vertex", JobPlan.VertexKind.KEYED, parallelism, 0, List.of(), List.of());
    var edge = new JobPlan.Edge("edge", 0, 1, JobPlan.Routing.KEYED, "tcp", TransportScope.CLUSTER);
    return new IntervalRule(new JobPlan(List.of(vertex, vertex), List.of(edge), intervalMillis));
  }
}
