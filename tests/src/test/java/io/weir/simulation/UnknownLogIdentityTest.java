package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.InputRules;
import io.weir.protocol.job.Repair;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Restores positions that were stored without a log identity. */
@Tag("simulation")
final class UnknownLogIdentityTest {
  @TempDir Path directory;

  @SeededTest(seedCount = 2)
  void continuesWithoutARepairIfItsReaderReportedNoIdentity(long seed) {
    var run = new ScriptedLogRun(seed, directory, time -> time);
    run.log.reportsIdentities = false;
    run.appendToAll(10);
    run.waitForOutput();

    run.cluster.workerIds.forEach(id -> run.cluster.restartNode(id, 50));
    run.log.reportsIdentities = true;
    run.appendToAll(5);

    run.waitForOutput();
  }

  @SeededTest(seedCount = 2)
  void requiresAcceptLogForAPositionOfAnEarlierRelease(long seed) {
    var run = new ScriptedLogRun(seed, directory, time -> time);
    run.log.reportsIdentities = false;
    run.cluster.planning.earlierRules = new InputRules(true, true);
    CompletableFuture<?> update =
        run.cluster.callLeader(leader -> leader.updateJob("job", spec -> spec));
    run.waitUntil(update::isDone);
    assertThat(update).isCompleted();
    run.appendToAll(10);
    run.waitForOutput();

    run.cluster.workerIds.forEach(id -> run.cluster.restartNode(id, 50));
    run.log.reportsIdentities = true;
    run.cluster.expectedErrors.add("without an identity of its log");
    Item unread = run.appendExpected(0);
    run.runFor(60_000);

    assertThat(run.observedOffsets).doesNotContainKey(unread.id());
    assertThat(run.waitForFailure()).contains("`weir job repair accept-log job --operator input`");
    assertThat(run.repairSource(Repair.Action.ACCEPT_LOG, null, null)).isCompleted();
    run.waitForOutput();
  }
}
