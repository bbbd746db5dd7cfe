package io.weir.simulation;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link UpdateOrderJob} under random faults. */
@Tag("simulation")
final class UpdateOrderTest {
  @SeededTest(seedCount = 60)
  void keepsTheOrderOfUpdatesAndOfOffsets(long seed, @TempDir Path directory) {
    new Simulation(seed, directory, UpdateOrderJob::new).runSimulation();
  }
}
