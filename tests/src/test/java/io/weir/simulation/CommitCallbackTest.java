package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

@Tag("simulation")
final class CommitCallbackTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 4)
  void runsTheCallbackOfAnIdleReader(long seed) {
    var run = new ScriptedLogRun(seed, directory, time -> time);
    run.appendToAll(10);
    run.waitForOutput();
    run.runFor(60_000);
    long startMillis = run.queue.getMillis();

    run.runFor(60_000);

    assertThat(run.log.committedSnapshotMillis).isGreaterThan(startMillis);
  }
}
