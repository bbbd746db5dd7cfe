package io.weir.simulation;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks windows, joins and aggregates against their definitions, under faults and rescaling. */
@Tag("simulation")
final class WindowSimulationTest {
  @TempDir Path directory;

  static Stream<Arguments> listCases() {
    return SeedRange.listSeeds(24)
        .boxed()
        .flatMap(
            seed -> Arrays.stream(WindowJob.Kind.values()).map(kind -> Arguments.of(kind, seed)));
  }

  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("listCases")
  void matchesReferenceUnderFaults(WindowJob.Kind kind, long seed) {
    new Simulation(
            seed,
            directory,
            (queue, commits, faults) -> new WindowJob(kind, false, queue, commits, faults))
        .runSimulation();
  }

  @SeededTest(seedCount = 6)
  void expiresMapEntriesUnderFaults(long seed) {
    new Simulation(seed, directory, ExpiringMapJob::new).runSimulation();
  }

  static Stream<Arguments> listCalendarCases() {
    return SeedRange.listSeeds(8)
        .boxed()
        .flatMap(
            seed ->
                Stream.of(
                        WindowJob.Kind.SLIDING,
                        WindowJob.Kind.WINDOW_ALL,
                        WindowJob.Kind.CO_GROUP,
                        WindowJob.Kind.WINDOW_JOIN)
                    .map(kind -> Arguments.of(kind, seed)));
  }

  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("listCalendarCases")
  void matchesCalendarWindowsUnderFaults(WindowJob.Kind kind, long seed) {
    new Simulation(
            seed,
            directory,
            (queue, commits, faults) -> new WindowJob(kind, true, queue, commits, faults))
        .runSimulation();
  }
}
