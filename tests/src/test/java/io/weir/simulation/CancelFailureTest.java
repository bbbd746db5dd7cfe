package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.state.RegionRecord;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

/** A source fails at a random moment of a cancellation. */
final class CancelFailureTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 60)
  void publishesTheOutputAndEndsTheJob(long seed) {
    var run = new ScriptedLogRun(seed, directory, time -> time);
    run.appendToAll(20);
    run.runFor(2000);
    run.appendToAll(5);

    var cancellation = run.cluster.callLeader(leader -> leader.cancelJob("job", false));
    run.runFor(run.queue.random.nextInt(40));
    run.log.replaceLog();
    run.waitUntil(cancellation::isDone);

    assertThat(cancellation).isCompleted();
    assertThat(run.cluster.getLastRecord().state()).isEqualTo(RegionRecord.State.CANCELLED);
    assertThat(run.cluster.getLastRecord().deployment().base().unpublished()).isFalse();
  }
}
