package io.weir.simulation;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** A reader may report no identity for a position, as the copy of a shared source can at a cut. */
@Tag("simulation")
final class UnknownLogIdentityTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 2)
  void continuesWithoutARepair(long seed) {
    var run = new ScriptedLogRun(seed, directory, time -> time);
    run.log.reportsIdentities = false;
    run.appendToAll(10);
    run.waitForOutput();

    run.cluster.workerIds.forEach(id -> run.cluster.restartNode(id, 50));
    run.log.reportsIdentities = true;
    run.appendToAll(5);

    run.waitForOutput();
  }
}
