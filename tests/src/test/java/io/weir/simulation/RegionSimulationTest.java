package io.weir.simulation;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

/** Runs jobs with regions under random faults and operations. */
final class RegionSimulationTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 80)
  void keepsPromisesUnderFaults(long seed) {
    new Simulation(seed, directory, RegionJob::new).runSimulation();
  }
}
