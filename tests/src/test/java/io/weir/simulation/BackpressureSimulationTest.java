package io.weir.simulation;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Restores checkpoints that were taken while a slow worker blocked its producers. */
@Tag("simulation")
final class BackpressureSimulationTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 45)
  void restoresCombinersBehindPartlySentFrames(long seed) {
    new Simulation(seed, directory, CombiningJob::new).runWithBackpressure();
  }

  @SeededTest(seedCount = 10)
  void restoresTheChannelsOfARandomGraph(long seed) {
    new Simulation(seed, directory).runWithBackpressure();
  }
}
