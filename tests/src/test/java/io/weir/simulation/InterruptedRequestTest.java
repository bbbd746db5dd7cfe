package io.weir.simulation;

import static io.weir.simulation.UpdateScenario.REGION_PARAMETER;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.StoreLayout;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.simulation.UpdateScenario.Counted;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** A request that a cancellation or a crash interrupts is refused only if it takes no effect. */
@Tag("simulation")
final class InterruptedRequestTest {
  private static final Repair SKIP_FIRST_RECORD =
      new Repair(0, Repair.Action.SKIP_RECORD, "readings", 1, 0L, null);

  @TempDir Path directory;
  private UpdateScenario scenario;

  /** The tests call it between two events, where its mailbox could also run the call. */
  private Leader leader;

  @SeededTest(seedCount = 4)
  void confirmsAnUpdateWhoseRecordIsBeingWritten(long seed) {
    startJob(seed, selectRegionSinks(seed));
    CompletableFuture<?> update = startUpdate(selectRegionSinks(seed));
    waitForRecordWrite();

    requestCancellation();

    scenario.waitUntil(update::isDone);
    assertThat(update).isCompleted();
    assertThat(getRecord().deployment().job().parameters()).containsKey("limit");
    checkOutput();
  }

  @SeededTest(seedCount = 2)
  void discardsAnUpdateThatIsRefusedDuringItsStateTransfer(long seed) {
    startJob(seed, selectRegionSinks(seed));
    CompletableFuture<?> update = startUpdate(selectRegionSinks(seed + 1));
    var assembled = new AtomicBoolean();
    scenario.cluster.store.writeListener =
        name ->
            assembled.compareAndSet(
                false,
                name.contains("/checkpoints/")
                    && CheckpointIds.isAssembled(StoreLayout.parseCheckpointId(name)));
    assertThat(scenario.queue.runUntil(30_000, assembled::get)).isTrue();

    requestCancellation();

    scenario.waitUntil(update::isDone);
    assertThat(update.exceptionNow()).hasMessageContaining("is being cancelled");
    checkOutput();
    assertThat(getRecord().deployment().job().parameters()).doesNotContainKey("limit");
  }

  @SeededTest(seedCount = 4)
  void confirmsARepairWhoseRecordIsBeingWritten(long seed) {
    startJob(seed, selectRegionSinks(seed));
    CompletableFuture<?> repair = leader.repairJob("job", SKIP_FIRST_RECORD);
    waitForRecordWrite();

    requestCancellation();

    checkRepair(repair);
  }

  @SeededTest(seedCount = 2)
  void confirmsARepairThatWaitsForItsCommit(long seed) {
    startJob(seed, selectRegionSinks(seed));
    CompletableFuture<?> repair = leader.repairJob("job", SKIP_FIRST_RECORD);
    assertThat(scenario.queue.runUntil(30_000, () -> !getRecord().repairs().isEmpty())).isTrue();
    assertThat(repair).isNotDone();

    var _ = leader.cancelJob("job", false);

    assertThat(repair).isCompleted();
    scenario.waitUntil(() -> getRecord().state() == RegionRecord.State.CANCELLED);
  }

  @SeededTest(seedCount = 2)
  void confirmsARepairOfAJobThatCrashesStop(long seed) {
    startJob(seed, "");
    assertThat(scenario.callLeader(_ -> leader.updateJob("job", spec -> spec.withParallelism(8))))
        .isCompleted();
    crashWorker(0);
    scenario.cluster.store.writeListener =
        name -> {
          if (name.contains("/checkpoints/")) {
            throw new UncheckedIOException(new IOException("injected delay"));
          }
        };
    var repair = leader.repairJob("job", SKIP_FIRST_RECORD);

    crashWorker(1);

    assertThat(getRecord().state()).isEqualTo(RegionRecord.State.STOPPED);
    assertThat(repair)
        .isCompletedWithValueMatching(entry -> entry.state() == RegionRecord.RepairState.PENDING);
  }

  private void crashWorker(int index) {
    scenario.advanceClock(2000);
    String workerId = scenario.cluster.workerIds.get(index);
    CrashPolicyTest.sendReport(
        scenario.cluster.nodes.get(workerId), getRecord().deployment(), false);
    scenario.advanceClock(250);
    scenario.cluster.restartNode(workerId, 500);
    scenario.advanceClock(5000);
  }

  private static String selectRegionSinks(long seed) {
    return seed % 2 == 0 ? "alerts" : "";
  }

  private void startJob(long seed, String regionSinkIds) {
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) -> {
              graph.writeRows(graph.getReadings(), "alerts", Item.class);
              graph.writeRows(
                  graph.countItems(graph.getReadings(), "count"), "counted", Counted.class);
            });
    scenario.submitJob(Map.of(REGION_PARAMETER, regionSinkIds));
    checkOutput();
    leader =
        (Leader)
            ((Optional<?>) scenario.callLeader(CompletableFuture::completedFuture).join())
                .orElseThrow();
  }

  private CompletableFuture<?> startUpdate(String regionSinkIds) {
    return leader.updateJob(
        "job", spec -> spec.withParameters(Map.of(REGION_PARAMETER, regionSinkIds, "limit", "1")));
  }

  private void waitForRecordWrite() {
    var written = new AtomicBoolean();
    scenario.cluster.store.delayFilter =
        name -> {
          written.compareAndSet(false, name.startsWith("coordinator/jobs/"));
          return false;
        };
    assertThat(scenario.queue.runUntil(30_000, written::get)).isTrue();
  }

  private void requestCancellation() {
    assertThat(leader.cancelJob("job", false)).isCompletedWithValue(false);
  }

  private RegionRecord getRecord() {
    return leader.getJob("job").record();
  }

  private void checkRepair(CompletableFuture<?> repair) {
    scenario.waitUntil(repair::isDone);
    assertThat(repair).isCompleted();
    scenario.readings.appendItem(1);
    scenario.appendReading(1);
    checkOutput();
  }

  private void checkOutput() {
    scenario.appendReading(0);
    scenario.checkReadings("alerts");
    scenario.checkReadings("counted");
  }
}
