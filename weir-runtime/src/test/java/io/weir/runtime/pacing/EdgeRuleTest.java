package io.weir.runtime.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.runtime.plan.WindowBounds;
import io.weir.runtime.record.Times;
import java.util.ArrayList;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The windows close at the log times 5,000, 65,000 and so on. */
final class EdgeRuleTest {
  @ParameterizedTest
  @CsvSource({
    "32, 25, 64999, 116",
    "2800, 25, 64999, 1500",
    "2800, 25, 65000, 50",
    "32, 700, 65000, 1400"
  })
  void delaysAFlushByItsChannelsUnlessAWindowCloses(
      int channelCount, long intervalMillis, long time, long expectedMillis) {
    EdgeRule rule = createRule(false, channelCount, intervalMillis);
    rule.recordProgress(1, time);
    assertThat(rule.awaitsMarker()).isFalse();
    assertThat(rule.getFlushDelayNanos(0)).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @ParameterizedTest
  @CsvSource({
    "ALIGNED_WINDOWS, 16, 32, 116",
    "ALIGNED_WINDOWS, 16, 2800, 4480",
    "FINAL_WINDOWS, 16, 32, 266",
    "SINK, 2800, 32, 8960",
    "WAITING_OPERATOR, 2800, 32, 116"
  })
  void delaysAFlushByAllChannelsOfTheEdgeIfNoRecordWaitsForIt(
      EdgeRule.Consumer consumer, int producerCount, int channelCount, long expectedMillis) {
    var demand = new EdgeDemand(false, Set.of());
    var rule = new EdgeRule(demand, consumer, producerCount, channelCount, 1, 0);
    rule.recordProgress(0, 10_000);
    assertThat(rule.getFlushDelayNanos(0)).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @Test
  void flushesACloseAtOnceAfterAPeriodicFlush() {
    EdgeRule rule = createRule(false, 2800, 300);
    long nowNanos = MILLISECONDS.toNanos(1500);
    rule.recordProgress(1, 64_999);
    rule.recordFlush(true, nowNanos);
    rule.recordProgress(1, 65_000);
    assertThat(rule.getFlushDelayNanos(nowNanos)).isZero();
  }

  /** The earlier markers have carried a close, which no flush has confirmed. */
  @ParameterizedTest
  @CsvSource({"25, 10", "225, 300", "600, 50", "600, 1100", "700, 300"})
  void flushesACloseAtOnceAfterAMarker(long intervalMillis, long markerAgeMillis) {
    EdgeRule rule = createRule(false, 2800, intervalMillis);
    for (long time = 60_000; time <= 125_000 - markerAgeMillis; time += 10) {
      rule.recordProgress(time, time);
      rule.recordMarker(MILLISECONDS.toNanos(intervalMillis), MILLISECONDS.toNanos(time));
    }
    rule.recordProgress(125_000, 125_000);
    assertThat(rule.getFlushDelayNanos(MILLISECONDS.toNanos(125_000))).isZero();
  }

  @Test
  void leavesTheClosesOfAReplayToItsMarkers() {
    EdgeRule rule = createRule(false, 2800, 700);
    for (long millis = 1; millis < 10_000; millis++) {
      rule.recordProgress(millis, 60_000 * millis);
      if (millis % 700 == 0) {
        rule.recordMarker(MILLISECONDS.toNanos(700), MILLISECONDS.toNanos(millis));
      }
      assertThat(rule.getFlushDelayNanos(MILLISECONDS.toNanos(millis))).isPositive();
    }
  }

  @Test
  void defersTheFlushesIntoFinalWindowsUntilACloseIsDue() {
    var demand =
        new EdgeDemand(
            false,
            Set.of(
                new EdgeDemand.CloseSchedule(WindowBounds.createTumblingBounds(60_000), 65_000)));
    var rule = new EdgeRule(demand, EdgeRule.Consumer.FINAL_WINDOWS, 16, 16, 1, 0);
    rule.recordProgress(1, 64_999);
    rule.recordFlush(true, 0);
    assertThat(rule.canDeferFlush()).isTrue();
    rule.recordProgress(1, 65_000);
    rule.recordFlush(false, 0);
    assertThat(rule.canDeferFlush()).isFalse();
    rule.recordFlush(true, 0);
    assertThat(rule.canDeferFlush()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"10", "700", "2000"})
  void reportsTheTimeToASinkAtMultiplesOfTheInterval(long flushMillis) {
    var rule = new EdgeRule(new EdgeDemand(true, Set.of()), EdgeRule.Consumer.SINK, 1, 2, 1, 0);
    long nowNanos = MILLISECONDS.toNanos(flushMillis);
    rule.recordFlush(true, nowNanos);
    rule.recordProgress(0, 10_000);
    assertThat(nowNanos + rule.getFlushDelayNanos(nowNanos)).isEqualTo(MILLISECONDS.toNanos(2001));
  }

  @Test
  void repeatsAFlushUntilEveryChannelHadCredit() {
    EdgeRule rule = createRule(false, 2800, 25);
    rule.recordProgress(1, 65_000);
    rule.recordFlush(false, 0);
    assertThat(rule.getFlushDelayNanos(0)).isEqualTo(MILLISECONDS.toNanos(50));
    rule.recordFlush(true, 0);
    assertThat(rule.getFlushDelayNanos(0)).isEqualTo(RequestRule.NEVER);
  }

  @Test
  void awaitsAMarkerForARecordButNotForProgress() {
    EdgeRule rule = createRule(true, 32, 25);
    rule.recordProgress(0, 20_000);
    assertThat(rule.awaitsMarker()).isFalse();
    assertThat(rule.getFlushDelayNanos(0)).isEqualTo(MILLISECONDS.toNanos(116));
    rule.recordProgress(1, 20_000);
    assertThat(rule.awaitsMarker()).isTrue();
    assertThat(rule.getFlushDelayNanos(0)).isEqualTo(RequestRule.NEVER);
  }

  @Test
  void requestsCheckpointsAtShrinkingIntervalsBeforeAClose() {
    EdgeRule rule = createRule(false, 32, 25);
    var requestTimes = new ArrayList<Long>();
    for (long time = 10_100; time < 70_000; time += 100) {
      long nowNanos = MILLISECONDS.toNanos(time - 10_000);
      rule.recordProgress(10 * time, time);
      if (rule.needsCheckpointBeforeClose(nowNanos)) {
        requestTimes.add(time);
        rule.recordMarker(1, nowNanos);
      }
    }
    assertThat(requestTimes).containsExactly(59_000L, 63_500L, 64_700L);
  }

  @ParameterizedTest
  @CsvSource({
    "10000, 60000, 58999, false",
    "10000, 60000, 59000, true",
    "10000, 59999, 59000, false",
    "59000, 15000, 63499, false",
    "59000, 15000, 63500, true",
    "59000, 14999, 63500, false",
    "63500, 3000, 64699, false",
    "63500, 3000, 64700, true",
    "63500, 2999, 64700, false",
    "64700, 1000000, 64999, false"
  })
  void requestsACheckpointFromALeadTimeAndItsRecordCount(
      long markerTime, long recordCount, long time, boolean expected) {
    EdgeRule rule = createRule(false, 32, 25);
    rule.recordProgress(0, markerTime);
    rule.recordMarker(1, 0);
    rule.recordProgress(recordCount, time);
    assertThat(rule.needsCheckpointBeforeClose(MILLISECONDS.toNanos(5000))).isEqualTo(expected);
  }

  @Test
  void acceptsAMarkerShortlyBeforeALeadTime() {
    EdgeRule rule = createRule(false, 32, 25);
    rule.recordProgress(1, 63_400);
    rule.recordMarker(1, 0);
    rule.recordProgress(1_000_000, 64_600);
    assertThat(rule.needsCheckpointBeforeClose(MILLISECONDS.toNanos(1200))).isFalse();
  }

  @Test
  void flushesTheStartOfASpeculationAtOnceExceptInAReplay() {
    var schedule =
        new EdgeDemand.CloseSchedule(WindowBounds.createTumblingBounds(60_000), 5000, 4500);
    var demand = new EdgeDemand(false, Set.of(schedule));
    var rule = new EdgeRule(demand, EdgeRule.Consumer.FINAL_WINDOWS, 16, 2800, 1, 0);
    rule.recordProgress(1, 10_000);
    rule.recordFlush(true, 0);
    long nowNanos = MILLISECONDS.toNanos(50_000);
    rule.recordProgress(2, 60_498);
    rule.recordFlush(true, nowNanos);
    rule.recordProgress(3, 60_499);
    assertThat(rule.getFlushDelayNanos(nowNanos)).isPositive();

    rule.recordProgress(3, 60_500);
    assertThat(rule.getFlushDelayNanos(nowNanos)).isZero();
    assertThat(rule.canDeferFlush()).isFalse();
    assertThat(rule.getMillisUntilClose()).isEqualTo(4500);
    rule.recordFlush(false, nowNanos);
    assertThat(rule.canDeferFlush()).isFalse();
    rule.recordFlush(true, nowNanos);

    rule.recordProgress(4, 65_000);
    rule.recordFlush(true, nowNanos);
    rule.recordProgress(5, 120_500);
    assertThat(rule.getFlushDelayNanos(nowNanos)).isPositive();
  }

  @Test
  void findsTheFirstCloseAfterAnyTime() {
    var random = new Random(1);
    for (int count = 0; count < 10_000; count++) {
      long periodMillis = random.nextLong(1, 1000);
      long phaseMillis = random.nextLong(100_000);
      long time = random.nextLong(-100_000, 100_000);
      var demand =
          new EdgeDemand(
              false,
              Set.of(
                  new EdgeDemand.CloseSchedule(
                      WindowBounds.createTumblingBounds(periodMillis), phaseMillis)));
      long closeTime = demand.findCloseAfter(time);
      assertThat(closeTime).isBetween(time + 1, time + periodMillis);
      assertThat((closeTime - phaseMillis) % periodMillis).isZero();
      assertThat(demand.findCloseAfter(Times.END)).isEqualTo(Times.END);
    }
  }

  private static EdgeRule createRule(boolean needsMarker, int channelCount, long intervalMillis) {
    var demand =
        new EdgeDemand(
            needsMarker,
            Set.of(
                new EdgeDemand.CloseSchedule(WindowBounds.createTumblingBounds(60_000), 65_000)));
    var rule = new EdgeRule(demand, EdgeRule.Consumer.OTHER_OPERATOR, 16, channelCount, 1, 0);
    rule.recordProgress(0, 10_000);
    rule.recordMarker(MILLISECONDS.toNanos(intervalMillis), 0);
    rule.recordFlush(true, 0);
    return rule;
  }
}
