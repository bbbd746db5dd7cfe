package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.AttemptReport.CheckpointReport;
import io.weir.simulation.WideCloseScenario.Close;
import io.weir.simulation.WideCloseScenario.Shape;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Checks what the checkpoint of a close waits for, and that each of its waits ends. */
@Tag("simulation")
final class CloseCheckpointTest {
  private static final Shape SHAPE = new Shape(3, 1, 4, 2, 42_000, 1, 60);
  private static final long DUE_MILLIS = WideCloseJob.getDueMillis(0);

  /** Makes a checkpoint longer than the firing of a task's 2,000 keys at 10 per millisecond. */
  private static final long EXTRA_STORE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  @TempDir Path directory;

  @SeededTest(seedCount = 3)
  void waitsForTasksThatStillFire(long seed) {
    try (var scenario = new WideCloseScenario(seed, directory, SHAPE)) {
      scenario.delays.extraStoreNanos = EXTRA_STORE_NANOS;
      scenario.job.speculationMillis = 0;
      scenario.job.keysPerFiringMilli = 10;
      scenario.submitJob();
      Close close = scenario.measureClose(0);

      assertThat(close.outputCheckpointCount()).as("%s", close).isEqualTo(1);
    }
  }

  /** A task holds its results until its snapshot, and 84 tasks share the credit of one shard. */
  @SeededTest(seedCount = 2)
  void waitsForResultsThatLackCredit(long seed) {
    var shape = new Shape(6, 2, 2, 1, 4000, 1, 18_000);
    try (var scenario = new WideCloseScenario(seed, directory, shape)) {
      scenario.delays.extraStoreNanos = EXTRA_STORE_NANOS;
      scenario.job.speculationMillis = 0;
      scenario.submitJob();
      Close close = scenario.measureClose(0);

      assertThat(close.outputCheckpointCount()).as("%s", close).isEqualTo(1);
    }
  }

  @SeededTest(seedCount = 2)
  void splitsALongFiringIntoSeveralCheckpoints(long seed) {
    try (var scenario = new WideCloseScenario(seed, directory, SHAPE)) {
      scenario.job.speculationMillis = 0;
      scenario.job.keysPerFiringMilli = 1;
      scenario.submitJob();
      Close close = scenario.measureClose(0);

      assertThat(close.outputCheckpointCount()).as("%s", close).isGreaterThanOrEqualTo(3);
    }
  }

  @SeededTest(seedCount = 3)
  void continuesToCheckpointWhileASourceStallsBeforeAClose(long seed) {
    try (var scenario = new WideCloseScenario(seed, directory, SHAPE)) {
      scenario.submitJob();
      runUntilMillis(scenario, DUE_MILLIS - 50 - 300 * seed);
      scenario.job.stalledPartition = 1;
      runUntilMillis(scenario, DUE_MILLIS + 5000);
      List<CheckpointReport> checkpoints = scenario.listCheckpoints();
      assertThat(checkpoints)
          .filteredOn(each -> each.startEpochMillis() > DUE_MILLIS)
          .hasSizeGreaterThanOrEqualTo(2);

      scenario.job.stalledPartition = -1;
      scenario.waitUntil(() -> scenario.job.findPublicationMillis(0) != null);
      assertThat(scenario.job.findPublicationMillis(0)).isLessThan(DUE_MILLIS + 8000);
    }
  }

  private static void runUntilMillis(WideCloseScenario scenario, long endMillis) {
    scenario.waitUntil(() -> scenario.queue.getMillis() >= endMillis);
  }
}
