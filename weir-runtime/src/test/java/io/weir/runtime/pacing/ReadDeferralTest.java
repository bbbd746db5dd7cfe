package io.weir.runtime.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.runtime.pacing.EdgeDemand.CloseSchedule;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ReadDeferralTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final FiringTasks firingTasks = new FiringTasks(2);
  private int wakeUpCount;

  @Test
  void defersOnlyWhileEveryThreadHasWindowsToFire() {
    ReadDeferral deferral = createDeferral(createDemand(30_000));
    deferral.recordTime(30_000, 0);
    firingTasks.addTask();
    assertThat(deferral.getRemainingNanos(0)).isZero();

    firingTasks.addTask();
    firingTasks.addTask();
    firingTasks.removeTask();
    assertThat(deferral.getRemainingNanos(0)).isEqualTo(2 * SECOND_NANOS);
    assertThat(wakeUpCount).isZero();

    firingTasks.removeTask();
    assertThat(deferral.getRemainingNanos(0)).isZero();
    assertThat(wakeUpCount).isOne();
  }

  @Test
  void defersForAQuarterOfTheShortestPeriodAfterEachClose() {
    ReadDeferral deferral = createDeferral(createDemand(60_000), createDemand(4000));
    firingTasks.addTask();
    firingTasks.addTask();
    deferral.recordTime(1000, 0);

    deferral.recordTime(3999, 3 * SECOND_NANOS);
    assertThat(deferral.getRemainingNanos(3 * SECOND_NANOS)).isZero();

    deferral.recordTime(4000, 3 * SECOND_NANOS);
    assertThat(deferral.getRemainingNanos(3 * SECOND_NANOS)).isEqualTo(SECOND_NANOS);
    deferral.recordTime(4500, 4 * SECOND_NANOS);
    assertThat(deferral.getRemainingNanos(4 * SECOND_NANOS)).isZero();
  }

  @Test
  void neverDefersInputThatCanReachASinkWithoutAWindow() {
    ReadDeferral deferral = createDeferral(createDemand(30_000), new EdgeDemand(true, Set.of()));
    firingTasks.addTask();
    firingTasks.addTask();

    deferral.recordTime(30_000, 0);

    assertThat(deferral.getRemainingNanos(0)).isZero();
  }

  private ReadDeferral createDeferral(EdgeDemand... demands) {
    return new ReadDeferral(List.of(demands), firingTasks, () -> wakeUpCount++, 0);
  }

  private static EdgeDemand createDemand(long periodMillis) {
    return new EdgeDemand(false, Set.of(new CloseSchedule(periodMillis, 0)));
  }
}
