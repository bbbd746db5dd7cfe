package io.weir.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Runs a range of seeds on all cores: {@code FIRST_SEED SEED_COUNT MAX_FAILURE_COUNT}. */
final class SeedRunner {
  private SeedRunner() {}

  public static void main(String[] arguments) throws IOException {
    long firstSeed = Long.parseLong(arguments[0]);
    long endSeed = firstSeed + Long.parseLong(arguments[1]);
    long maxFailureCount = Long.parseLong(arguments[2]);
    Path directory = Files.createTempDirectory("weir-simulation");
    String selection = System.getenv().getOrDefault("SIMULATION_JOB", "");
    List<CheckedJob.Factory> jobs =
        switch (selection) {
          case "checkpoint-log",
              "store-outage",
              "wait-limit",
              "zones",
              "moves",
              "upgrade",
              "load",
              "backpressure",
              "sink-matching" ->
              List.of();
          case "random" -> List.of(RandomJob::new, RandomJob::createWithDerivedVersions);
          case "versions" -> List.of(RandomJob::createWithDerivedVersions);
          case "wall-clock" -> List.of(WallClockJob::new);
          case "early" -> List.of(EarlyResultJob::new);
          case "expiring-maps" -> List.of(ExpiringMapJob::new);
          case "async" -> List.of(RandomJob::createWithAsyncMaps);
          case "order" -> List.of(RandomJob::createWithOrderMarks);
          case "regions" -> List.of(RegionJob::new, RegionJob::createWithDelayedCounts);
          default ->
              List.of(
                  RandomJob::new,
                  RandomJob::createWithDerivedVersions,
                  RandomJob::createWithOrderMarks,
                  RandomJob::createWithAsyncMaps,
                  WallClockJob::new,
                  RegionJob::new,
                  RegionJob::createWithDelayedCounts);
        };
    var nextSeed = new AtomicLong(firstSeed);
    var passCount = new AtomicLong();
    var failureCount = new AtomicLong();
    var eventCount = new AtomicLong();
    Runnable runSeeds =
        () -> {
          for (long seed = nextSeed.getAndIncrement();
              seed < endSeed && failureCount.get() < maxFailureCount;
              seed = nextSeed.getAndIncrement()) {
            try {
              for (CheckedJob.Factory job : jobs) {
                eventCount.addAndGet(new Simulation(seed, directory, job).runSimulation());
              }
              if (selection.isEmpty() || selection.equals("checkpoint-log")) {
                eventCount.addAndGet(
                    new Simulation(seed, directory, RegionJob::new).runWithCheckpointLog());
              }
              if (selection.isEmpty() || selection.equals("store-outage")) {
                eventCount.addAndGet(
                    new Simulation(seed, directory, RegionJob::new).runWithStoreOutage());
              }
              if (selection.isEmpty() || selection.equals("wait-limit")) {
                eventCount.addAndGet(
                    new Simulation(seed, directory, RandomJob::createWithDerivedVersions)
                        .runWithSmallWaitLimit());
              }
              if (selection.isEmpty() || selection.equals("zones")) {
                eventCount.addAndGet(Simulation.runWithZoneLosses(seed, directory));
              }
              if (selection.isEmpty() || selection.equals("moves")) {
                eventCount.addAndGet(
                    new Simulation(seed, directory, RegionJob::createWithCounters).runWithMoves());
              }
              if (selection.isEmpty() || selection.equals("upgrade")) {
                eventCount.addAndGet(
                    new Simulation(seed, directory, RegionJob::createWithCounters)
                        .runWithRollingUpgrade());
              }
              if (selection.isEmpty() || selection.equals("backpressure")) {
                eventCount.addAndGet(
                    new Simulation(seed, directory, CombiningJob::new).runWithBackpressure());
                eventCount.addAndGet(new Simulation(seed, directory).runWithBackpressure());
              }
              if (selection.isEmpty() || selection.equals("load")) {
                LoadScenario.checkSettling(seed);
              }
              if (selection.equals("sink-matching")) {
                runSinkMatching(seed, directory.resolve("seed-" + seed));
              }
              passCount.incrementAndGet();
            } catch (AssertionError failure) {
              failureCount.incrementAndGet();
              System.out.println(failure.getMessage());
              if (failure.getCause() instanceof RuntimeException cause) {
                cause.printStackTrace(System.out);
              }
            }
          }
        };
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(_ -> runSeeds.run());
    Files.delete(directory);
    System.out.printf(
        "firstSeed=%d passCount=%s failureCount=%s eventCount=%s%n",
        firstSeed, passCount, failureCount, eventCount);
    System.exit(failureCount.get() == 0 ? 0 : 1);
  }

  private static void runSinkMatching(long seed, Path directory) {
    var test = new SinkMatchingPropertyTest();
    test.directory = directory;
    try {
      test.keepsAPrefixOfOneRunAndAcceptsEveryMatchingSavepoint(seed);
    } catch (AssertionError | IOException | RuntimeException failure) {
      throw new AssertionError("seed=%d: %s".formatted(seed, failure), failure);
    } finally {
      new SimulatedDisk(directory).deleteFiles();
    }
  }
}
