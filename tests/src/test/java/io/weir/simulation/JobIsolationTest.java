package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.StoreLayout;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One job's error stops only that job, and its status names the cause. */
@Tag("simulation")
final class JobIsolationTest {
  private static final Map<String, String> LARGE_PARAMETERS =
      Map.of(ScriptedWorker.REGION_PARAMETER, "1", "table", "x".repeat(3 << 20));

  @TempDir Path directory;

  @Test
  void refusesASubmissionAndAnUpdateThatExceedALogEntry() {
    var cluster = new ScriptedCluster(2);
    JobSpec large = ScriptedCluster.createSpec("job", LARGE_PARAMETERS);
    assertThatThrownBy(() -> cluster.callLeader(leader -> leader.submitJob(large)))
        .hasMessageContaining("above the limit");

    String jobId = cluster.submitJob("job");
    cluster.callLeader(leader -> leader.stopJob(jobId));
    assertThatThrownBy(
            () ->
                cluster.callLeader(
                    leader ->
                        leader.updateJob(jobId, spec -> spec.withParameters(LARGE_PARAMETERS))))
        .hasMessageContaining("above the limit");
    assertThat(cluster.getJob(jobId).record().deployment().job().parameters()).isEmpty();
  }

  @Test
  void startsAnotherJobWhileTheStoreLacksACommittedCheckpoint() throws IOException {
    var cluster = new ScriptedCluster(2);
    String jobId = cluster.submitJob("job");
    cluster.commitCheckpoint(jobId, 1);
    cluster.store.hideObject(StoreLayout.getCheckpointObject(jobId, 1, 1));
    cluster.nodes.get("worker-1").killNode();
    cluster.advanceClock(5000);

    assertThat(cluster.getJob(jobId).stallCause()).contains("lacks the committed checkpoint=1");
    String otherId = cluster.submitJob("other");
    cluster.store.revealObjects();
    cluster.advanceClock(5000);
    assertThat(cluster.getJob(otherId).running()).isTrue();
    assertThat(cluster.getJob(jobId).running()).isTrue();
    assertThat(cluster.getJob(jobId).record().deployment().base().checkpointId()).isEqualTo(1);
  }

  @Test
  void leadsWhileTheCheckpointsOfOneJobAreUnreadable() {
    var cluster = new ScriptedCluster(2);
    String jobId = cluster.submitJob("job");
    cluster.store.listingErrorFilter = prefix -> prefix.startsWith(StoreLayout.getJobPrefix(jobId));
    cluster.changeLeader();
    cluster.nodes.get("worker-1").killNode();
    cluster.advanceClock(5000);

    assertThat(cluster.getJob(jobId).stallCause()).contains("injected denial");
    assertThat(cluster.listActiveIds()).contains(jobId);
  }

  @Test
  void leadsWhileTheRecordOfOneJobIsUnwritable() {
    var cluster = new ScriptedCluster(2);
    String jobId = cluster.submitJob("job");
    String otherId = cluster.submitJob("other");
    cluster.store.delayFilter = name -> name.startsWith("coordinator/jobs/" + jobId + "/");

    cluster.changeLeader();

    assertThat(cluster.listActiveIds()).containsExactly(otherId);
    assertThatThrownBy(() -> cluster.getJob("job")).hasMessageContaining("cannot write its record");
    assertThatThrownBy(() -> cluster.submitJob("job")).hasMessageContaining("cannot write");
    cluster.store.delayFilter = _ -> false;
    cluster.advanceClock(5000);
    assertThat(cluster.listActiveIds()).containsExactly(jobId, otherId);
  }

  @Test
  void keepsItsPeriodWhileTheRecordsOfARecoveryAndASubmissionAreUnwritable() {
    var cluster = new ScriptedCluster(2);
    String jobId = cluster.submitJob("job");
    Leader leader = cluster.callLeader(CompletableFuture::completedFuture);
    cluster.store.delayFilter = name -> name.startsWith("coordinator/jobs/");

    cluster.nodes.get("worker-1").killNode();
    assertThatThrownBy(() -> cluster.submitJob("other")).hasMessageContaining("cannot write");
    cluster.advanceClock(5000);

    assertThat(cluster.getJob(jobId).stallCause()).contains("cannot write the job's record");
    assertThatThrownBy(() -> cluster.submitJob("other")).hasMessageContaining("exists");
    cluster.store.delayFilter = _ -> false;
    cluster.advanceClock(5000);
    assertThat(cluster.getJob(jobId).running()).isTrue();
    assertThat(cluster.getJob("other").running()).isTrue();
    assertThat(cluster.<Leader>callLeader(CompletableFuture::completedFuture)).isSameAs(leader);
  }

  @Test
  void namesTheWayOnForAJobThatWasRestoredAfterTheBackupOfTheStore() {
    var scenario = new RescueScenario(1, directory);
    SimulatedCluster cluster = scenario.cluster;
    String earlierId = cluster.getLastRecord().getRegionId();
    Runnable restoreBackup = cluster.store.createBackup();
    scenario.advanceClock(1000);
    var savepoint = new MemoryStore(() -> {});
    scenario.callLeader(leader -> leader.stopJob("job"));
    scenario.callLeader(leader -> leader.createSavepoint("job", savepoint));
    scenario.callLeader(leader -> leader.cancelJob("job", false));
    String laterId =
        scenario
            .callLeader(leader -> leader.restoreJob(RescueScenario.createSpec(3), savepoint, null))
            .jobId();
    scenario.advanceClock(3000);
    cluster.nodes.keySet().forEach(id -> cluster.restartNode(id, 100));
    restoreBackup.run();
    scenario.advanceClock(5000);
    Function<String, String> getStallCause =
        id ->
            scenario.callLeader(
                leader -> CompletableFuture.completedFuture(leader.getJob(id).stallCause()));

    assertThat(getStallCause.apply(earlierId)).contains("reset-sink " + earlierId);
    assertThat(getStallCause.apply(laterId)).contains("job cancel " + laterId);
    var reset = new Repair(0, Repair.Action.RESET_SINK, "healthy", null, null, null);
    assertThatThrownBy(() -> scenario.callLeader(leader -> leader.repairJob(laterId, reset)))
        .hasMessageContaining("job cancel " + laterId);
    scenario.waitUntil(() -> scenario.callLeader(leader -> leader.cancelJob(laterId, true)));
    assertThat(scenario.getView().record().getRegionId()).isEqualTo(earlierId);
  }

  @Test
  void refusesASavepointOfACheckpointWhosePlanTheBackupLacks() throws IOException {
    var scenario = new RescueScenario(1, directory);
    SimulatedCluster cluster = scenario.cluster;
    Runnable restoreBackup = cluster.store.createBackup();
    scenario.callLeader(leader -> leader.updateJob("job", spec -> spec.withParallelism(5)));
    scenario.advanceClock(2000);
    cluster.nodes.keySet().forEach(id -> cluster.restartNode(id, 100));
    Runnable restoreLaterStore = cluster.store.createBackup();
    var laterObjects = new TreeMap<String, byte[]>();
    for (var object : cluster.store.listObjects("jobs/", "")) {
      laterObjects.put(object.name(), cluster.store.readObject(object.name()));
    }
    restoreBackup.run();
    for (var object : laterObjects.entrySet()) {
      cluster.store.putIfAbsent(object.getKey(), object.getValue());
    }
    scenario.advanceClock(5000);

    assertThatThrownBy(
            () ->
                scenario.callLeader(
                    leader -> leader.createSavepoint("job", new MemoryStore(() -> {}))))
        .hasMessageContaining("lacks the job record");
    assertThat(scenario.getView().stallCause()).contains("the whole later store");

    cluster.nodes.keySet().forEach(id -> cluster.restartNode(id, 100));
    restoreLaterStore.run();
    scenario.finishJob();
  }

  @Test
  void reusesNoAttemptThatHasACheckpointInTheStore() throws IOException {
    var scenario = new RescueScenario(1, directory);
    RegionRecord record = scenario.getView().record();
    int storedAttempt = record.deployment().attempt() + 3;
    // A backup that is not atomic has such an object.
    scenario.cluster.store.putIfAbsent(
        StoreLayout.getCheckpointObject(
            record.getRegionId(), CheckpointIds.getFirstId(storedAttempt) + 100, 0),
        new byte[0]);

    scenario.cluster.restartNode(scenario.cluster.workerIds.getFirst(), 100);
    scenario.waitUntil(
        () ->
            scenario.cluster.getLastRecord().deployment().attempt()
                > record.deployment().attempt());

    assertThat(scenario.cluster.getLastRecord().deployment().attempt())
        .isGreaterThan(storedAttempt);
    scenario.finishJob();
  }

  @Test
  void continuesFromABackupOfTheStoreAfterAReset() {
    var scenario = new RescueScenario(1, directory);
    SimulatedCluster cluster = scenario.cluster;
    Runnable restoreBackup = cluster.store.createBackup();
    scenario.callLeader(leader -> leader.updateJob("job", spec -> spec.withParallelism(2)));
    scenario.callLeader(leader -> leader.updateJob("job", spec -> spec.withParallelism(4)));
    scenario.advanceClock(2000);
    scenario.sinkAvailable = false;
    cluster.acceptsLostCommits = true;
    cluster.nodes.keySet().forEach(id -> cluster.restartNode(id, 100));
    restoreBackup.run();
    scenario.advanceClock(5000);

    JobView stalled = scenario.getView();
    assertThat(stalled.stallCause()).contains("lacks the committed checkpoint", "reset-sink");
    CompletableFuture<?> answer =
        cluster.callLeader(
            leader ->
                leader.repairJob(
                    "job", new Repair(0, Repair.Action.RESET_SINK, "healthy", null, null, null)));
    assertThat(scenario.queue.runUntil(5000, () -> !cluster.getLastRecord().repairs().isEmpty()))
        .isTrue();
    assertThat(cluster.getLastRecord().deployment().attempt())
        .isGreaterThan(CheckpointIds.getAttempt(stalled.committedCheckpointId()));
    assertThat(cluster.getLastRecord().deployment().repairs()).hasSize(2);

    // Without workers, the request ends with the repair pending.
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 600_000));
    scenario.waitUntil(answer::isDone);
    var entry = (RegionRecord.RepairEntry) ((Optional<?>) answer.join()).orElseThrow();
    assertThat(entry.repair().operatorId()).isEqualTo("healthy");
  }

  @Test
  void advisesAResetIfTheBackupLacksOnlyTheCollectedBaseAndLaterCheckpoints() throws IOException {
    var scenario = new RescueScenario(1, directory);
    SimulatedCluster cluster = scenario.cluster;
    scenario.callLeader(leader -> leader.updateJob("job", spec -> spec.withParallelism(2)));
    RegionRecord record = cluster.getLastRecord();
    String basePrefix =
        StoreLayout.getCheckpointPrefix(record.getRegionId())
            + StoreLayout.formatId(record.deployment().base().checkpointId());
    while (!cluster.store.listObjects(basePrefix, "").isEmpty()) {
      assertThat(cluster.getLastRecord().state()).isEqualTo(RegionRecord.State.RUNNING);
      scenario.advanceClock(100);
    }
    Runnable restoreBackup = cluster.store.createBackup();
    scenario.advanceClock(2000);
    cluster.nodes.keySet().forEach(id -> cluster.restartNode(id, 100));
    restoreBackup.run();
    scenario.advanceClock(5000);

    assertThat(scenario.getView().stallCause())
        .contains("lacks the committed checkpoint", "reset-sink")
        .doesNotContain("job cancel");
  }

  @Test
  void namesTheAbsenceOfWorkersAfterAllHaveEnded() {
    var cluster = new ScriptedCluster(2);
    String jobId = cluster.submitJob("job");
    cluster.advanceClock(1000);
    cluster.nodes.get("worker-0").killNode();
    cluster.queue.scheduleAfterMillis(1, cluster.nodes.get("worker-1")::killNode);
    cluster.advanceClock(10_000);

    JobView view = cluster.getJob(jobId);
    assertThat(view.stallCause()).isEqualTo("no worker is available");
    assertThat(view.record().errors())
        .noneMatch(failure -> failure.error().message().contains("change of leader"));
    cluster.addWorker();
    cluster.advanceClock(5000);
    assertThat(cluster.getJob(jobId).running()).isTrue();
  }

  @SeededTest(seedCount = 6)
  void recoversFromACheckpointThatPrecedesTheWritesToACopy(long seed) {
    var scenario = new RescueScenario(seed, directory);
    SimulatedStore store = scenario.cluster.store;
    store.writeListener = store::hideObject;
    scenario.advanceClock(1500);
    store.writeListener = _ -> {};
    scenario.advanceClock(seed % 2 == 0 ? 0 : 1500);
    long committedId = scenario.getView().committedCheckpointId();
    scenario.cluster.workerIds.forEach(id -> scenario.cluster.restartNode(id, 100));
    scenario.waitUntil(() -> scenario.cluster.getLastRecord().deployment().attempt() > 1);
    assertThat(scenario.cluster.getLastRecord().deployment().base().checkpointId())
        .isEqualTo(committedId);
    scenario.finishJob();
  }

  @Test
  void keepsAJobThatIsNewerThanTheBackupOfTheStore() throws IOException {
    var cluster = new ScriptedCluster(2);
    Runnable restoreBackup = cluster.store.createBackup();
    String jobId = cluster.submitJob("job");
    cluster.commitCheckpoint(jobId, 1);
    restoreBackup.run();
    cluster.changeLeader();
    cluster.nodes.get("worker-1").killNode();
    cluster.advanceClock(5000);

    assertThat(cluster.listActiveIds()).containsExactly(jobId);
    assertThat(cluster.getJob(jobId).stallCause()).contains("lacks the committed checkpoint=1");
  }
}
