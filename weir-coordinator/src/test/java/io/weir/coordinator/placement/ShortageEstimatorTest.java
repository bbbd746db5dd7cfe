package io.weir.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.health.WorkerLoad;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One saturated core reads a backlog. */
final class ShortageEstimatorTest {
  private static final long LAG = 360_000_000;

  private final ShortageEstimator estimator = new ShortageEstimator();

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 10})
  void takesNoNewlyReportedBacklogForInput(int jumpIndex) {
    for (int index = 0; index < 20; index++) {
      recordWindow(100_000, index == jumpIndex ? LAG / 2.0 : 200_000);
      assertThat(estimator.getMissingCores()).isIn(0, 2);
    }

    assertThat(estimator.getMissingCores()).isEqualTo(2);
  }

  @Test
  void reportsNothingWhileTheLagFalls() {
    for (int index = 0; index < 20; index++) {
      recordWindow(100_000, index == 0 ? LAG / 2.0 : -50_000);
      assertThat(estimator.getMissingCores()).isZero();
    }
  }

  @Test
  void limitsTheExtrapolationFromFewRecords() {
    for (int index = 0; index < 20; index++) {
      recordWindow(10, 300_000);
    }

    assertThat(estimator.getMissingCores()).isEqualTo(31);
  }

  private void recordWindow(double readRate, double lagGrowth) {
    var input = new RegionLoad.Input(readRate, LAG, lagGrowth, true);
    var task = new RegionLoad.Task(0, 0, 1, 0, readRate, 0, 0, input);
    var worker = new RegionLoad.Worker(1, new WorkerLoad.Usage(1, 1, 1), List.of(task));
    estimator.recordWindow(new RegionLoad(List.of(worker)), false);
  }
}
