package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.simulation.WideCloseScenario.Close;
import io.weir.simulation.WideCloseScenario.Shape;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/**
 * Bounds the checkpoints and the idle time of a close on many workers. {@code -Dweir.fullShape}
 * runs 400 workers, which needs minutes and a heap of 6 GB.
 */
@Tag("simulation")
final class WideCloseTest {
  private static final Shape SHAPE =
      Boolean.getBoolean("weir.fullShape") ? Shape.FULL : Shape.SMALL;
  private static final int CLOSE_COUNT = 2;
  private static final int MAX_CHECKPOINT_COUNT = 1;
  private static final int MAX_IDLE_MILLIS = 100;
  private static final int MAX_PUBLICATION_MILLIS = 2000;

  @TempDir Path directory;

  @SeededTest(seedCount = 2)
  void publishesEachCloseAfterFewCheckpoints(long seed) {
    try (var scenario = new WideCloseScenario(seed, directory, SHAPE)) {
      scenario.submitJob();
      for (int windowIndex = 0; windowIndex < CLOSE_COUNT; windowIndex++) {
        Close close = scenario.measureClose(windowIndex);
        System.out.printf("seed=%d %s%n", seed, close);

        assertThat(close.checkpointCount())
            .as("%s", close)
            .isLessThanOrEqualTo(MAX_CHECKPOINT_COUNT);
        assertThat(close.idleMillis()).as("%s", close).isLessThanOrEqualTo(MAX_IDLE_MILLIS);
        assertThat(close.publicationMillis())
            .as("%s", close)
            .isLessThanOrEqualTo(MAX_PUBLICATION_MILLIS);
      }
      assertThat(scenario.getDeployment().attempt()).isEqualTo(1);
    }
  }
}
