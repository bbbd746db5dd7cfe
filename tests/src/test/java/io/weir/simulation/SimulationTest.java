package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs random jobs under random faults. */
@Tag("simulation")
final class SimulationTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 300)
  void keepsPromisesUnderFaults(long seed) {
    new Simulation(seed, directory).runSimulation();
  }

  @SeededTest(seedCount = 40)
  void joinsVersionsFromAnyFlowUnderFaults(long seed) {
    new Simulation(seed, directory, RandomJob::createWithDerivedVersions).runSimulation();
  }

  @SeededTest(seedCount = 40)
  void keepsTheOrderOfEachAcceptedGraphUnderFaults(long seed) {
    new Simulation(seed, directory, RandomJob::createWithOrderMarks).runSimulation();
  }

  @SeededTest(seedCount = 30)
  void firesNoWallClockTimerBeforeItsRecordsUnderFaults(long seed) {
    new Simulation(seed, directory, WallClockJob::new).runSimulation();
  }

  @SeededTest(seedCount = 30)
  void keepsPromisesAroundAsynchronousCallsUnderFaults(long seed) {
    new Simulation(seed, directory, RandomJob::createWithAsyncMaps).runSimulation();
  }

  /** This seed loses the majority on one worker with the least state memory. */
  @Test
  void keepsReadingWithoutAMajorityWhileStateMemoryIsExhausted() {
    new Simulation(393, directory, RandomJob::createWithOrderMarks).runSimulation();
  }

  /** This seed has an interval of 299 ms, and an interval join on the least state memory. */
  @Test
  void keepsPublishingWhileTasksPauseForMemory() {
    new Simulation(108209, directory, RandomJob::createWithOrderMarks).runSimulation();
  }

  /** This seed has a join of one stream with itself, and a reorder buffer with 399 bytes behind. */
  @Test
  void keepsPublishingWhileAReorderBufferAwaitsLogTime() {
    new Simulation(810992, directory, RandomJob::createWithAsyncMaps).runSimulation();
  }

  /** This seed cuts the leader from both followers and from the root for 12 s. */
  @Test
  void keepsItsAttemptIfNoFollowerHearsTheLeader() {
    new Simulation(800451, directory).runSimulation();
  }

  @SeededTest(seedCount = 20)
  void keepsPromisesWithStripedCheckpoints(long seed) {
    new Simulation(seed, directory).runWithStripes();
  }

  @SeededTest(seedCount = 12)
  void publishesEachRecordOnceToUnkeyedSinks(long seed) {
    CheckedJob.Factory factory =
        (queue, commits, sinkFaults) -> {
          var job = new RandomJob(queue, commits, sinkFaults);
          job.outputs.forEach(ExpectedOutput::ignoreOrder);
          return job;
        };
    new Simulation(seed, directory, factory).runSimulation();
  }

  @Test
  void reachesCompactionAndTheCollectionOfItsFiles() {
    assertThat(
            LongStream.range(0, 100)
                .mapToObj(seed -> new Simulation(seed, directory))
                .anyMatch(
                    simulation -> {
                      simulation.runSimulation();
                      return simulation.getCollectedCompactionCount() > 0;
                    }))
        .isTrue();
  }

  @Test
  void repeatsASeedExactly() {
    assertThat(new Simulation(7, directory).runSimulation())
        .isEqualTo(new Simulation(7, directory).runSimulation());
  }
}
