package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Windows;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.protocol.job.Repair;
import io.weir.protocol.net.NodeAddress;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Checks that faults and rescaling neither reorder nor lose early results. */
@Tag("simulation")
final class EarlyResultSimulationTest {
  private static final long WINDOW_MILLIS = 1000;
  private static final Duration DELAY = Duration.ofMillis(300);
  private static final int KEY_COUNT = 400;

  record Count(String group, long count) {}

  @TempDir Path directory;
  private UpdateScenario scenario;
  private final Map<String, Long> expectedCounts = new HashMap<>();

  @SeededTest(seedCount = 30)
  void publishesAscendingCountsAndOneFinalResultUnderFaults(long seed) {
    new Simulation(seed, directory, EarlyResultJob::new).runSimulation();
  }

  /** No window closes, so only early results can complete the output. */
  @SeededTest(seedCount = 12)
  void losesNoCorrectionInKillsAndRescaling(long seed) {
    startJob(seed);
    Random random = scenario.queue.random;
    for (int step = 0; step < 25; step++) {
      appendItems(random.nextInt(random.nextBoolean() ? 10 : 600));
      scenario.advanceClock(random.nextInt(400));
      int action = random.nextInt(8);
      if (action == 0) {
        List<NodeAddress> workers =
            scenario.cluster.getLastRecord().deployment().placement().workers();
        scenario.cluster.restartNode(workers.get(random.nextInt(workers.size())).id(), 100);
      } else if (action == 1) {
        int parallelism = 1 + random.nextInt(4);
        var _ =
            scenario.callLeader(
                leader -> leader.updateJob("job", spec -> spec.withParallelism(parallelism)));
      }
    }
    Map<String, Long> expected = Map.copyOf(expectedCounts);
    scenario.advanceClock(10_000);
    advanceLogTime(0);

    scenario.waitUntil(() -> readCounts().equals(expected));
  }

  /** The edge to a window otherwise sends its records and time only when a window closes. */
  @SeededTest(seedCount = 4)
  void publishesFirstResultsAndCorrectionsPromptly(long seed) {
    startJob(seed);
    scenario.advanceClock(3000);
    for (int round = 0; round < 4; round++) {
      appendItems(50);
      scenario.advanceClock(2000);
      advanceLogTime(0);
      scenario.advanceClock(4000);

      assertThat(readCounts()).isEqualTo(expectedCounts);
    }
  }

  /** The jump closes all windows, so those that open again count only the later records. */
  @SeededTest(seedCount = 4)
  void publishesEarlyResultsOfWindowsThatATimeResetOpens(long seed) {
    startJob(seed);
    scenario.advanceClock(3000);
    appendItems(300);
    scenario.advanceClock(2000);
    advanceLogTime(0);
    scenario.waitUntil(() -> readCounts().equals(expectedCounts));
    var expected = new HashMap<>(expectedCounts);
    expectedCounts.clear();
    advanceLogTime(Duration.ofDays(1).toMillis());
    scenario.advanceClock(3000);

    var repair =
        new Repair(0, Repair.Action.RESET_TIME, "readings", null, null, scenario.queue.getMillis());
    CompletableFuture<?> reset = scenario.callLeader(leader -> leader.repairJob("job", repair));
    scenario.waitUntil(reset::isDone);
    reset.join();
    for (int round = 0; round < 2; round++) {
      appendItems(600);
      scenario.advanceClock(2000);
      advanceLogTime(0);
      scenario.advanceClock(4000);

      expected.putAll(expectedCounts);
      assertThat(readCounts()).isEqualTo(expected);
    }
  }

  private void startJob(long seed) {
    expectedCounts.clear();
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, builder) ->
                builder
                    .readLog(
                        "readings",
                        scenario.readings,
                        EventTime.withBoundedDisorder(
                                EarlyResultSimulationTest::computeTime, Duration.ofHours(1))
                            .withoutJumpConfirmation())
                    .filter(item -> item.timestamp() % 2 == 0)
                    .keyBy(Integer.class, item -> item.id() % KEY_COUNT)
                    .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
                    .aggregate(Aggregation.count())
                    .<Count>processWithEarlyResults(
                        "counts",
                        Count.class,
                        DELAY,
                        (window, count, context) ->
                            context.emit(new Count(context.getKey() + "/" + window.start(), count)),
                        (_, _, _) -> {})
                    .writeTo(
                        "output",
                        FileSink.of(
                                directory.resolve("output/output"), FileFormat.ofCsv(Count.class))
                            .withShards(1, Count::group)));
    scenario.submitJob(Map.of());
  }

  /** Each third counted item belongs to one of the first two windows. */
  private static long computeTime(Item item) {
    return item.id() % 3 == 0 && item.timestamp() % 2 == 0
        ? item.timestamp() % (2 * WINDOW_MILLIS)
        : item.timestamp();
  }

  /** The job counts the items with an even timestamp, and takes only the time of the others. */
  private void appendItems(int count) {
    scenario.readings.clockOffsetMillis = scenario.queue.getMillis() % 2;
    for (int index = 0; index < count; index++) {
      Item item = scenario.readings.appendItem(index % 2);
      long start = computeTime(item) / WINDOW_MILLIS * WINDOW_MILLIS;
      expectedCounts.merge(item.id() % KEY_COUNT + "/" + start, 1L, Long::sum);
    }
  }

  /** {@code jumpMillis} must be even. */
  private void advanceLogTime(long jumpMillis) {
    scenario.readings.clockOffsetMillis = jumpMillis + 1 + scenario.queue.getMillis() % 2;
    scenario.readings.appendItem(0);
    scenario.readings.appendItem(1);
  }

  private Map<String, Long> readCounts() {
    var counts = new HashMap<String, Long>();
    scenario
        .readRows("output")
        .forEach(row -> counts.put(row.get("group"), Long.parseLong(row.get("count"))));
    return counts;
  }
}
