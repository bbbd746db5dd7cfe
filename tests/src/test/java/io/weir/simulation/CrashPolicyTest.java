package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.AttemptId;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader stops the job that keeps ending workers, and no other. */
@Tag("simulation")
final class CrashPolicyTest {
  private final ScriptedCluster cluster = new ScriptedCluster(8);

  @Test
  void stopsOnlyTheJobOfTheFailedThreadsAcrossElections() {
    cluster.submitJob("faulty");
    cluster.submitJob("healthy");
    crashWorker(0, "faulty", false);
    assertThat(listStoppedNames()).isEmpty();
    assertThat(cluster.getJob("healthy").record().errors().getLast().error().message())
        .isEqualTo("the process of worker-0 has ended with an injected crash");

    cluster.changeLeader();
    crashWorker(1, "faulty", false);
    cluster.changeLeader();
    assertThat(listStoppedNames()).containsExactly("faulty");
    assertThat(cluster.getJob("faulty").stallCause()).contains("worker-0", "worker-1", "injected");
    assertThat(cluster.getJob("healthy").running()).isTrue();

    cluster.callLeader(leader -> leader.stopJob("faulty"));
    assertThat(cluster.getJob("faulty").stallCause()).isNull();
    cluster.callLeader(leader -> leader.updateJob("faulty", spec -> spec));
    cluster.advanceClock(2000);
    assertThat(cluster.getJob("faulty").running()).isTrue();
  }

  @Test
  void stopsAllRegionsDuringARequest() {
    cluster.callLeader(
        leader ->
            leader.submitJob(
                ScriptedCluster.createSpec("job", Map.of(ScriptedWorker.REGION_PARAMETER, "1"))));
    cluster.advanceClock(1000);
    var update = cluster.startOperation(leader -> leader.updateJob("job", spec -> spec));
    crashWorker(2, "job", false);
    crashWorker(3, "job", false);

    assertThat(update).isCompletedExceptionally();
    assertThat(cluster.getJob("job").regions())
        .hasSize(2)
        .allMatch(region -> region.record().state() == RegionRecord.State.STOPPED);
    cluster.callLeader(leader -> leader.updateJob("job", spec -> spec));
    cluster.advanceClock(2000);
    assertThat(cluster.getJob("job").running()).isTrue();
  }

  @Test
  void stopsNoJobAfterKillsOrSingleCrashes() {
    cluster.submitJob("first");
    cluster.submitJob("second");
    crashWorker(0, "first", false);
    crashWorker(1, "second", true);
    for (int index = 2; index < 7; index++) {
      cluster.nodes.get("worker-" + index).killNode();
      cluster.advanceClock(300);
    }
    cluster.advanceClock(10_000);
    List<JobView> jobs = cluster.queryLeader(Leader::listJobs);
    assertThat(jobs).allMatch(JobView::running);
  }

  @Test
  void countsAnOldCrashWhileItsWorkerIsDown() {
    cluster.submitJob("job");
    crashWorker(0, "job", true);
    cluster.advanceClock(700_000);
    crashWorker(1, "job", true);
    assertThat(listStoppedNames()).containsExactly("job");
  }

  @Test
  void resumesASuspectWhoseStopDoesNotEndTheCrashes() {
    cluster.submitJob("faulty");
    cluster.submitJob("healthy");
    crashWorker(0, "healthy", true);
    crashWorker(1, null, true);
    assertThat(listStoppedNames()).containsExactly("healthy");
    crashWorker(2, null, true);
    assertThat(listStoppedNames()).containsExactly("faulty");
  }

  @Test
  void resumesASuspectWithoutRepartitioningItsSinks() {
    cluster.submitJob("faulty");
    var parameters = Map.of(RuntimeParameters.REPARTITION_SINKS, "true", "limit", "1");
    cluster.callLeader(
        leader -> leader.submitJob(ScriptedCluster.createSpec("healthy", parameters)));
    crashWorker(0, "healthy", true);
    crashWorker(1, null, true);
    crashWorker(2, null, true);

    assertThat(listStoppedNames()).containsExactly("faulty");
    assertThat(cluster.getJob("healthy").record().deployment().job().parameters())
        .containsOnlyKeys("limit");
  }

  @Test
  void ignoresALateCrashOfAStoppedAttempt() {
    cluster.submitJob("job");
    crashWorker(0, "job", false);
    Deployment faulty = cluster.getJob("job").record().deployment();
    crashWorker(1, "job", false);
    cluster.callLeader(leader -> leader.updateJob("job", spec -> spec));
    sendReport(cluster.nodes.get("worker-2"), faulty, false);
    cluster.advanceClock(3000);
    assertThat(listStoppedNames()).isEmpty();
  }

  @Test
  void stopsNoneOfSeveralJobsWithoutEvidence() {
    cluster.submitJob("first");
    cluster.submitJob("second");
    crashWorker(0, null, false);
    crashWorker(1, null, false);
    assertThat(listStoppedNames()).isEmpty();
  }

  @Test
  void attributesALibraryThreadOnlyToOwnersThatStillRun() {
    String ownerId = cluster.submitJob("owner");
    cluster.submitJob("faulty");
    crashWorker(0, null, true, ownerId);
    crashWorker(1, null, true, ownerId);
    assertThat(listStoppedNames()).containsExactly("owner");
    cluster.callLeader(leader -> leader.stopJob("owner"));

    crashWorker(2, null, true, ownerId);
    crashWorker(3, null, true, ownerId);
    assertThat(listStoppedNames()).containsExactlyInAnyOrder("owner", "faulty");
  }

  @SeededTest(seedCount = 8)
  void continuesExactlyAfterTheStop(long seed, @TempDir Path directory) {
    var scenario = new RescueScenario(seed, directory);
    SimulatedCluster simulated = scenario.cluster;
    for (int count = 0;
        scenario.getView().record().state() == RegionRecord.State.RUNNING;
        count++) {
      assertThat(count).isLessThan(2);
      Deployment deployment = scenario.getView().record().deployment();
      String workerId = deployment.placement().workers().getFirst().id();
      sendReport(simulated.nodes.get(workerId), deployment, false);
      scenario.advanceClock(250);
      simulated.restartNode(workerId, 2000);
      scenario.waitUntil(
          () -> simulated.getLastRecord().deployment().attempt() > deployment.attempt());
      scenario.advanceClock(8000);
    }
    scenario.advanceClock(5000);
    scenario.callLeader(leader -> leader.updateJob("job", spec -> spec));
    scenario.finishJob();
  }

  /** {@code jobName} is that of the failed thread, or null. */
  private void crashWorker(
      int index, String jobName, boolean outOfMemory, String... threadOwnerIds) {
    cluster.advanceClock(1000);
    SimulatedNode node = cluster.nodes.get("worker-" + index);
    sendReport(
        node,
        jobName == null ? null : cluster.getJob(jobName).record().deployment(),
        outOfMemory,
        threadOwnerIds);
    cluster.advanceClock(100);
    node.killNode();
    cluster.advanceClock(3000);
  }

  static void sendReport(
      SimulatedNode node, Deployment deployment, boolean outOfMemory, String... threadOwnerIds) {
    var report =
        new ControlMessage.CrashReport(
            node.getLocalAddress().id(),
            deployment == null ? null : new AttemptId(deployment.job().id(), deployment.attempt()),
            List.of(),
            List.of(threadOwnerIds),
            outOfMemory,
            "an injected crash",
            "");
    for (String id : SimulatedCluster.COORDINATOR_IDS) {
      node.getLink(new NodeAddress(id, 0, id, Map.of()), Network.AUTO_TRANSPORT)
          .sendMessage(report.encodeMessage());
    }
  }

  private List<String> listStoppedNames() {
    return cluster.queryLeader(Leader::listJobs).stream()
        .map(JobView::record)
        .filter(record -> record.state() == RegionRecord.State.STOPPED)
        .map(record -> record.deployment().job().name())
        .toList();
  }
}
