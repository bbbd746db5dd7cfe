package io.weir.simulation;

import static io.weir.protocol.job.Repair.Action.ACCEPT_LOG;
import static io.weir.protocol.job.Repair.Action.SET_POSITION;
import static io.weir.protocol.job.Repair.Action.SKIP_RECORD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.protocol.job.Repair;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** Checks that each repair of a source's position takes effect once, and changes nothing else. */
@Tag("simulation")
final class PositionRepairTest {
  @TempDir Path directory;
  private ScriptedLogRun run;

  @SeededTest(seedCount = 4)
  void readsAReplacedLogFromItsStart(long seed) {
    startJob(seed);
    run.log.replaceLog();
    run.appendToAll(20);
    assertThat(run.waitForFailure())
        .containsPattern(
            "`weir job repair set-position job --operator input --partition [01] --offset earliest`");

    run.repairSource(SET_POSITION, null, Repair.EARLIEST_OFFSET).join();
    Item item = run.appendExpected(0);
    checkOutputAfterRestart();
    assertThat(run.observedOffsets).containsEntry(item.id(), 20L);
  }

  @SeededTest(seedCount = 4)
  void continuesAnAcceptedLogAtTheSameOffsets(long seed) {
    startJob(seed);
    run.log.replaceLog();
    assertThat(run.waitForFailure()).contains("`weir job repair accept-log job --operator input");
    assertThatThrownBy(run.repairSource(ACCEPT_LOG, null, null)::join)
        .hasMessageContaining("offset=10 is out of range");
    for (int index = 0; index < 20; index++) {
      run.log.appendItem(index % 2);
    }

    run.repairSource(ACCEPT_LOG, null, null).join();
    checkOutputAfterRestart();
    run.log.replaceLog();
    assertThat(run.waitForFailure()).contains("injected replacement");
  }

  @SeededTest(seedCount = 2)
  void keepsTheIdentityThatASourceMergesIntoARepair(long seed) {
    startJob(seed);
    run.log.requiresAcceptLog = true;
    run.log.reachable = false;
    run.log.replaceLog();
    run.repairSource(SET_POSITION, null, Repair.EARLIEST_OFFSET).join();
    run.log.reachable = true;
    assertThat(run.waitForFailure()).contains("injected replacement");

    run.repairSource(ACCEPT_LOG, null, null).join();
    checkOutputAfterRestart();
  }

  @SeededTest(seedCount = 4)
  void skipsOnlyRemovedRecordsAndOnlyOnce(long seed) {
    startJob(seed);
    for (int round = 0; round < 2; round++) {
      run.log.appendItem(0);
      run.log.expireItems(0);
      run.appendToAll(5);
      assertThat(run.waitForFailure())
          .contains("`weir job repair set-position job --operator input --offset skip-removed`");

      run.repairSource(SET_POSITION, null, Repair.SKIP_REMOVED_OFFSET).join();
      checkOutputAfterRestart();
    }
  }

  @SeededTest(seedCount = 4)
  void detectsRetentionInAnAddedPartition(long seed) {
    run = new ScriptedLogRun(seed, directory, time -> time);
    // The log reports an added partition only when the source's time advances.
    run.appendToAll(ScriptedLogRun.CONFIRMING_COUNT);
    run.log.checksStartOffsets = true;
    checkOutputAfterRestart();
    boolean stopsJob = seed % 2 == 0;
    if (stopsJob) {
      run.waitUntil(run.cluster.callLeader(leader -> leader.stopJob("job"))::isDone);
    }
    run.log.addPartition();
    run.log.appendItem(2);
    run.log.expireItems(2);
    run.appendToAll(5);
    if (stopsJob) {
      run.waitUntil(
          run.cluster.callLeader(leader -> leader.updateJob("job", spec -> spec))::isDone);
    }
    assertThat(run.waitForFailure()).contains("skip-removed");

    run.repairSource(SET_POSITION, null, Repair.SKIP_REMOVED_OFFSET).join();
    checkOutputAfterRestart();
  }

  @SeededTest(seedCount = 2)
  void detectsRetentionAfterARepairToTheEarliestOffset(long seed) {
    startJob(seed);
    run.log.checksStartOffsets = true;
    run.log.reachable = false;
    run.repairSource(SET_POSITION, 0, Repair.EARLIEST_OFFSET).join();
    run.log.expireItems(0);
    restartWorkers();
    run.runFor(20_000);
    run.log.reachable = true;

    assertThat(run.waitForFailure()).contains("skip-removed");
  }

  @SeededTest(seedCount = 2)
  void detectsRetentionInAnUnreadPartitionWithoutAnIdentity(long seed) {
    startJob(seed);
    run.log.reportsIdentities = false;
    run.log.reachable = false;
    run.repairSource(SET_POSITION, 0, Repair.EARLIEST_OFFSET).join();
    run.runFor(20_000);
    run.log.checksStartOffsets = true;
    run.log.expireItems(0);
    restartWorkers();
    run.runFor(20_000);
    run.log.reachable = true;
    assertThat(run.waitForFailure()).contains("skip-removed");

    run.repairSource(SET_POSITION, null, Repair.SKIP_REMOVED_OFFSET).join();
    checkOutputAfterRestart();
  }

  @SeededTest(seedCount = 2)
  void keepsASkippedOffsetWhenItSkipsRemovedRecords(long seed) {
    startJob(seed);
    run.log.reachable = false;
    run.log.appendItem(0);
    run.log.expireItems(0);
    run.poisonId = run.log.appendItem(0).id();

    run.repairSource(SKIP_RECORD, 0, 11L).join();
    run.repairSource(SET_POSITION, null, Repair.SKIP_REMOVED_OFFSET).join();
    run.log.reachable = true;
    checkOutputAfterRestart();
  }

  @SeededTest(seedCount = 4)
  void movesToAnOffsetAndToTheEnd(long seed) {
    startJob(seed);
    run.log.reachable = false;
    run.log.appendItem(0);
    run.appendExpected(0);
    run.log.appendItem(1);

    run.repairSource(SET_POSITION, 0, 11L).join();
    run.repairSource(SET_POSITION, 1, Repair.LATEST_OFFSET).join();
    run.log.reachable = true;
    checkOutputAfterRestart();
  }

  @SeededTest(seedCount = 4)
  void skipsOneRecordAndKeepsThoseBeforeIt(long seed) {
    startJob(seed);
    run.appendExpected(1);
    run.poisonId = run.log.appendItem(1).id();
    run.appendToAll(5);
    assertThat(run.waitForFailure()).contains("injected failure");
    run.log.reachable = false;

    run.repairSource(SKIP_RECORD, 1, 11L).join();
    restartWorkers();
    run.log.reachable = true;
    run.waitForOutput();
  }

  /**
   * The first item is far ahead of the log time, so the source holds it until others confirm it.
   */
  @SeededTest(seedCount = 4)
  void publishesPendingRecordsBeforeThoseOfTheNextLog(long seed) {
    startJobAtTimeJump(seed);
    Item pending = run.appendExpected(0);
    run.runFor(3000);
    assertThat(run.observedOffsets).doesNotContainKey(pending.id());
    run.log.replaceLog();
    run.waitForFailure();

    run.repairSource(SET_POSITION, null, Repair.EARLIEST_OFFSET).join();
    Item next = run.appendExpected(0);
    for (int index = 0; index < 8; index++) {
      run.appendToAll(1);
      run.runFor(2000);
    }
    run.waitForItem(next);
    run.waitForItem(pending);
    assertThat(run.observedOffsets).containsEntry(pending.id(), 10L);
  }

  /** With an odd seed, the items before it exceed the heap limit, so the record is spilled. */
  @SeededTest(seedCount = 4)
  void skipsARecordThatIsHeldAtATimeJump(long seed) {
    startJobAtTimeJump(seed);
    int earlierCount = seed % 2 == 0 ? 0 : 600;
    run.log.valueBytes = 8_000;
    for (int index = 0; index < earlierCount; index++) {
      run.appendExpected(0);
    }
    run.poisonId = run.log.appendItem(0).id();
    Item next = run.appendExpected(0);
    run.runFor(3000);
    assertThat(run.observedOffsets).doesNotContainKey(next.id());
    for (int index = 0; index < 8; index++) {
      run.appendToAll(1);
      run.runFor(2000);
    }
    assertThat(run.waitForFailure()).contains("injected failure");

    run.repairSource(SKIP_RECORD, 0, 10L + earlierCount).join();
    restartWorkers();

    run.waitForItem(next);
    assertThat(run.observedOffsets).containsEntry(next.id(), 11L + earlierCount);
  }

  @SeededTest(seedCount = 4)
  void keepsARepairPendingWhileOffsetsAreUnavailable(long seed) {
    startJob(seed);
    run.log.reachable = false;
    run.log.appendItem(0);
    run.log.rangeFailureCount = 2;

    run.repairSource(SET_POSITION, 0, 11L).join();
    run.log.reachable = true;
    checkOutputAfterRestart();
  }

  @SeededTest(seedCount = 4)
  void skipsARecordOfAPartitionThatNoCheckpointHas(long seed) {
    startJobWithUndiscoveredPartition(seed);
    run.appendExpected(2);

    run.repairSource(SKIP_RECORD, 2, 0L).join();
    run.log.reachable = true;
    checkOutputAfterRestart();
  }

  @SeededTest(seedCount = 4)
  void skipsTheBacklogOfAPartitionThatNoCheckpointHas(long seed) {
    startJobWithUndiscoveredPartition(seed);

    run.repairSource(SET_POSITION, null, Repair.LATEST_OFFSET).join();
    run.log.reachable = true;
    checkOutputAfterRestart();
  }

  @SeededTest(seedCount = 2)
  void repairsASourceThatASubmissionWouldRefuse(long seed) {
    startJobWithUndiscoveredPartition(seed);
    run.log.refusesSubmission = true;

    run.repairSource(SET_POSITION, null, Repair.LATEST_OFFSET).join();
    run.log.refusesSubmission = false;
    run.log.reachable = true;
    checkOutputAfterRestart();
  }

  @SeededTest(seedCount = 2)
  void refusesRepairsThatDoNotFit(long seed) {
    startJob(seed);
    assertThatThrownBy(run.repairSource(SET_POSITION, 2, 0L)::join)
        .hasMessageContaining("no partition=2");
    assertThatThrownBy(run.repairSource(SET_POSITION, 1, 11L)::join)
        .hasMessageContaining("startOffset=0 and endOffset=10");
    assertThatThrownBy(run.repairSource(SKIP_RECORD, 1, 9L)::join)
        .hasMessageContaining("already contains");
    checkOutputAfterRestart();
  }

  /** Partition 2 gets one item, which must not be published. */
  private void startJobWithUndiscoveredPartition(long seed) {
    startJob(seed);
    run.log.reachable = false;
    run.log.addPartition();
    run.log.appendItem(2);
  }

  /** Starts a job whose source holds the next items. */
  private void startJobAtTimeJump(long seed) {
    run =
        new ScriptedLogRun(
            seed,
            directory,
            time -> time,
            items ->
                items
                    .map(Item.class, item -> run.checkItem(item))
                    .keyBy(Integer.class, Item::id)
                    .joinTemporal(
                        "join",
                        items.keyBy(Integer.class, Item::id),
                        Item.class,
                        (item, _, context) -> context.emit(item)));
    run.appendToAll(10);
    run.log.clockOffsetMillis = 1_000_000_000_000L;
  }

  private void startJob(long seed) {
    run = new ScriptedLogRun(seed, directory, time -> time);
    run.cluster.expectedErrors.add("RepairException");
    run.appendToAll(10);
    run.waitForOutput();
  }

  private void restartWorkers() {
    run.cluster.workerIds.forEach(id -> run.cluster.restartNode(id, 50));
  }

  private void checkOutputAfterRestart() {
    run.appendToAll(5);
    restartWorkers();
    run.appendToAll(5);
    run.waitForOutput();
  }
}
