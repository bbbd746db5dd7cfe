package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.codec.Codecs;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.simulation.WideCloseScenario.Close;
import io.weir.simulation.WideCloseScenario.Shape;
import io.weir.state.KeyHash;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Closes in which one task has several times its even share of the byte budget. */
@Tag("simulation")
final class ByteBudgetSimulationTest {
  private static final Shape SHAPE = new Shape(1, 16, 2, 4, 11_200, 2, 60);
  private static final int TASK_COUNT = 112;

  /** The tasks share an initial budget of 45 MB, and the chunks of the large one have 3 MB. */
  private static final int LARGE_PADDING_BYTES = 180_000;

  @TempDir Path directory;

  @SeededTest(seedCount = 3)
  void releasesSpeculatedResultsBeyondTheBudget(long seed) {
    try (var scenario = new WideCloseScenario(seed, directory, SHAPE)) {
      scenario.job.paddingBytes = ByteBudgetSimulationTest::getPaddingBytes;
      scenario.submitJob();
      Close close = scenario.measureClose(0);
      System.out.printf("seed=%d %s%n", seed, close);

      assertThat(close.outputCheckpointCount()).as("%s", close).isEqualTo(1);
    }
  }

  private static int getPaddingBytes(int key) {
    byte[] bytes = Codecs.forType(Integer.class).toBytes(key);
    int taskIndex =
        KeyGroupRange.getTaskIndex(KeyHash.computeHash(bytes, 0, bytes.length), TASK_COUNT);
    return taskIndex == 0 ? LARGE_PADDING_BYTES : SHAPE.paddingBytes();
  }
}
