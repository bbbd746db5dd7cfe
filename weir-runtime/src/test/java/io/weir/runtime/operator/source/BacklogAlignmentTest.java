package io.weir.runtime.operator.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.plan.SourceAlignment;
import io.weir.runtime.record.Times;
import java.lang.reflect.InvocationHandler;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class BacklogAlignmentTest {
  private static final BacklogLimits LIMITS =
      new BacklogLimits(Map.of("source", new BacklogLimits.Limit(100_000, 100_000)));

  private long nowNanos;
  private final InvocationHandler clock = (_, _, _) -> nowNanos;
  private final BacklogAlignment alignment =
      new BacklogAlignment(
          new SourceAlignment("source", Set.of("source"), Set.of()),
          TestTasks.createStub(Scheduler.class, Map.of("getNanoTime", clock)),
          () -> {});

  @Test
  void continuesWhileOneOfItsPartitionsHoldsTheWatermark() {
    var _ = alignment.reportLimit(900_000, Times.UNKNOWN, 900_000, 1);
    alignment.applyLimits(LIMITS);
    assertThat(alignment.mustPause(Times.UNKNOWN)).isFalse();
    assertThat(alignment.mustPause(100_000)).isFalse();
    assertThat(alignment.mustPause(100_001)).isTrue();
  }

  @Test
  void setsNoLimitUntilItHasMeasuredItsRate() {
    assertThat(reportSlowestTime(1_000, 1)).isEqualTo(Times.END);
    assertThat(reportSlowestTime(2_000, 2)).isEqualTo(32_000);
    assertThat(reportSlowestTime(72_000, 3)).isEqualTo(352_000);
  }

  @Test
  void measuresNoRateWhileItPauses() {
    alignment.applyLimits(LIMITS);
    assertThat(reportSlowestTime(900_000, 1)).isEqualTo(Times.END);
    alignment.applyLimits(BacklogLimits.NONE);
    assertThat(reportSlowestTime(900_000, 1)).isEqualTo(Times.END);
    assertThat(reportSlowestTime(1_000_000, 2)).isEqualTo(1_400_000);
  }

  @Test
  void keepsItsLimitWhileItPauses() {
    var _ = reportSlowestTime(0, 1);
    assertThat(reportSlowestTime(100_000, 2)).isEqualTo(500_000);
    alignment.applyLimits(LIMITS);
    assertThat(reportSlowestTime(101_000, 3)).isEqualTo(501_000);
  }

  @Test
  void keepsItsLeadThroughShortIntervalsUntilThePeakExpires() {
    var _ = reportSlowestTime(0, 1);
    assertThat(reportSlowestTime(100_000, 2)).isEqualTo(500_000);
    nowNanos += TimeUnit.MILLISECONDS.toNanos(25);
    assertThat(reportSlowestTime(101_000, 3)).isEqualTo(501_000);
    nowNanos += TimeUnit.SECONDS.toNanos(3);
    assertThat(reportSlowestTime(111_000, 4)).isEqualTo(151_000);
  }

  @Test
  void resumesIfNoFurtherLimitArrives() {
    alignment.applyLimits(LIMITS);
    assertThat(alignment.mustPause(900_000)).isTrue();
    nowNanos += TimeUnit.SECONDS.toNanos(10);
    assertThat(alignment.mustPause(900_000)).isFalse();
  }

  @Test
  void addsTheLeadOfItsFastestPartitionUpToThePermittedOne() {
    alignment.setPartitionLead(150_000);
    var _ = reportSlowestTime(0, 1);
    assertThat(alignment.reportLimit(0, 0, 50_000, 2).getLimit("source").slowestTime())
        .isEqualTo(80_000);
    assertThat(alignment.reportLimit(0, 0, 900_000, 3).getLimit("source").slowestTime())
        .isEqualTo(180_000);
  }

  @Test
  void needsLimitsAtOnceBehindAnAwaitedSource() {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(700);
    alignment.applyLimits(LIMITS);
    assertThat(alignment.needsLimits(100_000)).isFalse();
    assertThat(alignment.needsLimits(100_001)).isTrue();
  }

  @Test
  void needsLimitsOnlyAfterTwoIntervalsAheadOfItsLookups() {
    var versions =
        new BacklogAlignment(
            new SourceAlignment("versions", Set.of("versions"), Set.of("source")),
            TestTasks.createStub(Scheduler.class, Map.of("getNanoTime", clock)),
            () -> {});
    nowNanos += TimeUnit.MILLISECONDS.toNanos(700);
    versions.applyLimits(LIMITS);
    nowNanos += TimeUnit.MILLISECONDS.toNanos(1399);
    assertThat(versions.mustPause(100_001)).isTrue();
    assertThat(versions.needsLimits(100_001)).isFalse();
    nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
    assertThat(versions.needsLimits(100_001)).isTrue();
  }

  private long reportSlowestTime(long time, long recordCount) {
    return alignment.reportLimit(time, time, time, recordCount).getLimit("source").slowestTime();
  }
}
