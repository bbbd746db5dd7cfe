package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Checks that a source's positions and times follow from its log, whatever happens to that. */
@Tag("simulation")
final class SourceSimulationTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 6)
  void acceptsPunctualRecordsOfAddedPartitions(long seed) {
    var run = new ScriptedLogRun(seed, directory, time -> time);
    run.appendToAll(ScriptedLogRun.CONFIRMING_COUNT);
    for (int round = 0; round < 4; round++) {
      run.appendToAll(100);
      run.log.addPartition();
      if (run.queue.random.nextInt(3) == 0) {
        run.cluster.restartNode(run.cluster.workerIds.getFirst(), 50);
      }
    }
    long lastTime = run.queue.getMillis();
    run.appendToAll(1);

    run.waitForOutput();
    run.waitUntil(() -> run.getWatermark() == lastTime);
  }

  @SeededTest(seedCount = 1)
  void requestsNoCountOfFixedPartitions(long seed) {
    var run = new ScriptedLogRun(seed, directory, EventTime::withFixedPartitions);
    run.appendToAll(ScriptedLogRun.CONFIRMING_COUNT);
    long lastTime = run.queue.getMillis();
    run.appendToAll(1);

    run.waitUntil(() -> run.getWatermark() == lastTime);
    assertThat(run.log.requestCount).isZero();
  }

  @SeededTest(seedCount = 6)
  void judgesOnlyAReachablePartitionIdle(long seed) {
    var run =
        new ScriptedLogRun(seed, directory, time -> time.withIdleTimeout(Duration.ofSeconds(2)));
    run.appendToAll(ScriptedLogRun.CONFIRMING_COUNT);
    run.waitForOutput();
    run.log.reachable = false;
    long outageMillis = run.appendExpected(0).timestamp();
    run.runFor(10_000);
    run.log.reachable = true;
    run.runFor(1900);
    assertThat(run.getWatermark()).isBetween(0L, outageMillis);

    run.waitForOutput();
    run.waitUntil(() -> run.getWatermark() > outageMillis + 10_000);
  }

  @SeededTest(seedCount = 4)
  void failsInEveryAttemptAfterTheLogWasReplaced(long seed) {
    var run = new ScriptedLogRun(seed, directory, time -> time);
    run.appendToAll(10);
    run.waitForOutput();
    run.log.replaceLog();
    for (int round = 0; round < 3; round++) {
      for (int index = 0; index < 16; index++) {
        run.log.appendItem(index % 2);
      }
      assertThat(run.waitForFailure()).contains("source=input", "injected replacement");
    }
  }
}
