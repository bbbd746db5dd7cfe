package io.weir.runtime.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ByteBudgetTest {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  private final ByteBudget budget = new ByteBudget(4);

  @ParameterizedTest
  @CsvSource({
    "false, 1000, 200, 90",
    "false, 200, 1000, 90",
    "false, 1000, 10, 45",
    "true, 1000, 200, 12"
  })
  void followsTheSlowerOfWritingAndPublishing(
      boolean hasDirectOutput, long writeRate, long publishRate, long expectedMegabytes) {
    var workload =
        new Workload(
            SourceLoad.NONE,
            hasDirectOutput,
            false,
            false,
            false,
            false,
            createTransfer(publishRate),
            NextClose.NONE);
    for (int count = 0; count < 50; count++) {
      budget.recordCheckpoint(workload, createTransfer(writeRate), MILLISECONDS.toNanos(40));
    }
    assertThat(budget.getBudgetBytes(INTERVAL_NANOS))
        .isCloseTo(expectedMegabytes * 1_000_000, withinPercentage(1));
  }

  @Test
  void ignoresSmallTransfersAndTheDurationsOfAClose() {
    long expectedBytes = budget.getBudgetBytes(INTERVAL_NANOS);
    var workload =
        new Workload(
            SourceLoad.NONE, true, false, true, false, false, createTransfer(1), NextClose.NONE);
    for (int count = 0; count < 20; count++) {
      budget.recordCheckpoint(workload, createTransfer(1), MILLISECONDS.toNanos(100));
    }
    assertThat(budget.getBudgetBytes(INTERVAL_NANOS)).isEqualTo(expectedBytes);
  }

  @Test
  void growsWithEachCheckpointOfAClose() {
    long initialBytes = 180_000_000;
    for (double expectedFactor : new double[] {1, 1.5, 2.25, 3.33, 3.33, 1}) {
      var workload =
          new Workload(
              SourceLoad.NONE,
              false,
              false,
              expectedFactor > 1,
              false,
              false,
              Transfer.NONE,
              NextClose.NONE);
      budget.recordCheckpoint(workload, Transfer.NONE, INTERVAL_NANOS);
      assertThat(budget.getBudgetBytes(INTERVAL_NANOS))
          .isCloseTo((long) (expectedFactor * initialBytes), withinPercentage(1));
    }
  }

  private static Transfer createTransfer(long megabytesPerSecond) {
    return new Transfer(megabytesPerSecond * 1_000_000, MILLISECONDS.toNanos(1000));
  }
}
