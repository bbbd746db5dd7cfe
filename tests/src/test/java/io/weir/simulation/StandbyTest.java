package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectContent;
import io.weir.coordinator.job.JobView;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's choice and use of a small region's standby, with scripted workers. */
@Tag("simulation")
final class StandbyTest {
  /** Includes the slowest steps that the simulated log and store draw for a transition. */
  private static final int TRANSITION_MILLIS = 400;

  private final ScriptedCluster cluster = new ScriptedCluster(0);
  private final Map<String, String> parameters =
      new HashMap<>(Map.of(ScriptedWorker.REGION_PARAMETER, "2"));

  @Test
  void prefersAnotherZoneAndNeedsAnotherMachine() throws IOException {
    startJob("a1", "a1", "a1");
    assertThat(getRegion().standbys()).isEmpty();

    addWorker("a2");
    cluster.advanceClock(3000);
    assertThat(getStandby().hostLabel()).isEqualTo("a2");

    addWorker("b1");
    cluster.advanceClock(3000);
    assertThat(getStandby().hostLabel()).isEqualTo("b1");
    assertThat(getRegion().record().deployment().attempt()).isEqualTo(1);
  }

  @Test
  void movesToTheStandbyHalfASecondAfterTheWorkerFallsSilent() throws IOException {
    startJob("a1", "a2", "b1", "b2", "c1", "c2");
    NodeAddress standby = getStandby();

    pauseNode(getMember().id(), 60_000);
    cluster.advanceClock(550 + TRANSITION_MILLIS);

    assertThat(getMember()).isEqualTo(standby);
  }

  @Test
  void movesToTheStandbyHalfASecondAfterTheWorkerIsStarved() throws IOException {
    startJob("a1", "a2", "b1", "b2", "c1", "c2");
    NodeAddress standby = getStandby();

    cluster.starveNode(getMember().id(), 500 + TRANSITION_MILLIS);

    assertThat(getMember()).isEqualTo(standby);
  }

  @Test
  void keepsAWorkerThatIsStarvedInTurnWithItsStandby() throws IOException {
    startJob("a1", "b1", "c1");

    for (int index = 0; index < 10; index++) {
      cluster.starveNode(getStandby().id(), 600);
      cluster.starveNode(getMember().id(), 600);
    }
    cluster.advanceClock(5000);

    assertThat(getRegion().record().deployment().attempt()).isEqualTo(1);
  }

  @Test
  void keepsAStarvedWorkerUntilAnotherMachineHasProcessors() throws IOException {
    startJob("a1", "b1", "c1");
    NodeAddress member = getMember();
    cluster.workers.forEach(worker -> worker.load.cpuShare = 0.1);
    cluster.advanceClock(4000);

    cluster.starveNode(member.id(), 10_000);
    assertThat(getMember()).isEqualTo(member);

    getWorker(getStandby()).load.cpuShare = 1;
    cluster.starveNode(member.id(), 5000);
    assertThat(getMember()).isNotEqualTo(member);
  }

  @Test
  void toleratesPausesOf300Millis() throws IOException {
    startJob("a1", "b1", "c1");
    for (int index = 0; index < 50; index++) {
      pauseNode(getMember().id(), 300);
      cluster.advanceClock(index < 10 ? 120_007 : 3007);
    }
    assertThat(getRegion().record().deployment().attempt()).isEqualTo(1);
  }

  @Test
  void toleratesLongerPausesAfterShorterOnes() throws IOException {
    startJob("a1", "b1", "c1");
    for (int pauseMillis : List.of(300, 500, 800, 1100, 1100)) {
      pauseNode(getMember().id(), pauseMillis);
      cluster.advanceClock(5000);
    }
    assertThat(getRegion().record().deployment().attempt()).isEqualTo(1);
  }

  @Test
  void keepsAWorkerThatPausesTogetherWithItsStandby() throws IOException {
    startJob("a1", "b1", "c1");
    pauseNode(getStandby().id(), 800);
    pauseNode(getMember().id(), 1000);
    cluster.advanceClock(5000);
    assertThat(getRegion().record().deployment().attempt()).isEqualTo(1);
  }

  @Test
  void usesTheStandbyOfALeaderThatHasFailedWithTheWorker() throws IOException {
    startJob("a1", "a2", "b1", "b2", "c1", "c2");
    NodeAddress standby = getStandby();
    String leaderId = cluster.raft.getLeaderId();
    pauseNode(getMember().id(), 60_000);
    pauseNode(leaderId, 60_000);
    cluster.advanceClock(600);

    while (cluster.raft.getLeaderId().equals(leaderId)) {
      cluster.raft.electLeader();
    }
    cluster.advanceClock(2 * TRANSITION_MILLIS);

    assertThat(getMember()).isEqualTo(standby);
  }

  @ParameterizedTest
  @ValueSource(strings = {"killed", "silent", "failing", "drained"})
  void replacesAStandbyWithoutARollbackOfTheRegion(String fault) throws IOException {
    startJob("a1", "b1", "c1", "d1");
    NodeAddress first = getStandby();
    switch (fault) {
      case "killed" -> cluster.nodes.get(first.id()).killNode();
      case "silent" -> pauseNode(first.id(), 60_000);
      case "failing" -> getWorker(first).failsWarmUp = true;
      default -> cluster.queryLeader(leader -> leader.setDrained(Set.of(first.id()), true));
    }
    cluster.advanceClock(8000);

    assertThat(getStandby()).isNotEqualTo(first);
    assertThat(getRegion().record().deployment().attempt()).isEqualTo(1);
  }

  @Test
  void keepsTheLongerTimeoutWhileNoStandbyCanReadTheState() throws IOException {
    startJob("a1", "b1", "c1");
    cluster.workers.forEach(worker -> worker.failsWarmUp = true);
    cluster.advanceClock(2000);
    pauseNode(getMember().id(), 1000);
    cluster.advanceClock(5000);
    assertThat(getRegion().record().deployment().attempt()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {210, 250, 290})
  void toleratesAPauseOf300MillisDuringTheVerdictOnAnotherJob(int delayMillis) throws IOException {
    startJob("a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2");
    NodeAddress first = getMember();
    // The other job then avoids this standby, which is the witness of the verdict.
    getWorker(getStandby()).load.cpuShare = 0.5;
    cluster.advanceClock(4000);
    submitJob("other");
    NodeAddress other = getDeployment("other").placement().workers().getFirst();
    assertThat(other).isNotIn(first, getStandby());

    pauseNode(first.id(), 60_000);
    cluster.advanceClock(delayMillis);
    pauseNode(other.id(), 300);
    cluster.advanceClock(2000);

    assertThat(getMember()).isNotEqualTo(first);
    assertThat(getDeployment("other").placement().workers()).containsExactly(other);
    assertThat(cluster.getJob("other").regions().getLast().record().errors()).isEmpty();
  }

  @Test
  void keepsItsStandbyWhileTheLeaderCannotListTheStore() throws IOException {
    parameters.put(RuntimeParameters.CHECKPOINT_LOG, SimulatedLogTransport.NAME);
    startJob("a1", "a2", "b1", "b2");
    NodeAddress standby = getStandby();

    cluster.store.startErrors(20_000, 1);
    for (int second = 0; second < 40; second++) {
      cluster.advanceClock(1000);
      assertThat(getStandby()).isEqualTo(standby);
    }
  }

  @Test
  void returnsToAnotherZoneAfterTheFailuresOfAStandbyHaveEnded() throws IOException {
    startJob("a1", "b1", "b2", "b3");
    NodeAddress standby = getStandby();
    assertThat(standby.zone()).isEqualTo("a");
    getWorker(standby).failsWarmUp = true;
    cluster.advanceClock(10_000);
    assertThat(getStandby().zone()).isEqualTo("b");

    getWorker(standby).failsWarmUp = false;
    cluster.advanceClock(130_000);
    assertThat(getStandby()).isEqualTo(standby);
  }

  @Test
  void keepsAWorkerWhoseStarvationEndedBeforeTheStoreAllowedAFence() throws IOException {
    parameters.put(RuntimeParameters.CHECKPOINT_LOG, SimulatedLogTransport.NAME);
    startJob("a1", "a2", "b1", "b2");
    cluster.store.startErrors(60_000, 1);
    cluster.advanceClock(500);
    cluster.starveNode(getMember().id(), 1500);
    cluster.advanceClock(120_000);
    assertThat(getRegion().record().deployment().attempt()).isEqualTo(1);

    NodeAddress member = getMember();
    cluster.starveNode(member.id(), 3000);
    assertThat(getMember()).isNotEqualTo(member);
  }

  @Test
  void replacesOnlyTheLostOneOfSeveralWorkers() throws IOException {
    parameters.put(RuntimeParameters.SMALL_REGION_MIN_WORKERS, "2");
    startJob("a1", "a2", "a3", "b1", "b2", "b3");
    List<NodeAddress> members = getRegion().record().deployment().placement().workers();
    List<NodeAddress> standbys = getRegion().standbys();
    assertThat(standbys)
        .hasSize(2)
        .noneMatch(each -> each.zone().equals(members.getFirst().zone()));

    pauseNode(members.getLast().id(), 60_000);
    cluster.advanceClock(550 + TRANSITION_MILLIS);

    assertThat(getRegion().record().deployment().placement().workers())
        .containsExactly(members.getFirst(), standbys.getLast());
  }

  @Test
  void replacesAllWorkersOfASilentZoneInOneStep() throws IOException {
    parameters.put(RuntimeParameters.SMALL_REGION_MIN_WORKERS, "2");
    startJob("a1", "a2", "a3", "b1", "b2", "b3");
    List<NodeAddress> members = getRegion().record().deployment().placement().workers();
    List<NodeAddress> standbys = getRegion().standbys();

    pauseNode(members.getFirst().id(), 60_000);
    cluster.advanceClock(100);
    pauseNode(members.getLast().id(), 60_000);
    cluster.advanceClock(450 + TRANSITION_MILLIS);

    assertThat(getRegion().record().deployment().placement().workers()).isEqualTo(standbys);
  }

  @Test
  void hasNoStandbyIfTheJobDisablesIt() throws IOException {
    parameters.put(RuntimeParameters.STANDBY, "false");
    startJob("a1", "b1", "c1");
    assertThat(getRegion().standbys()).isEmpty();
  }

  @Test
  void leavesADrainedWorkerOnlyOnceItsSuccessorIsPrepared() throws IOException {
    parameters.put(RuntimeParameters.STANDBY, "false");
    startJob("a1", "b1", "c1");
    NodeAddress first = getMember();
    cluster.workers.forEach(worker -> worker.warmUpMillis = 4000);
    cluster.queryLeader(leader -> leader.setDrained(Set.of(first.id()), true));
    cluster.advanceClock(3000);
    cluster.workers.forEach(worker -> worker.warmUpMillis = 100);

    assertThat(getMember()).isEqualTo(first);
    cluster.advanceClock(2500);
    assertThat(getMember()).isNotEqualTo(first);
  }

  @Test
  void leavesADrainedWorkerAlthoughItsSuccessorNeverAnswers() throws IOException {
    startJob("a1", "b1", "c1");
    NodeAddress first = getMember();
    cluster.workers.forEach(worker -> worker.warmUpMillis = 1_000_000);
    cluster.queryLeader(leader -> leader.setDrained(Set.of(first.id()), true));
    cluster.advanceClock(32_000);
    assertThat(getMember()).isNotEqualTo(first);
  }

  /** The first letter of a host label is its zone. */
  private void startJob(String... hostLabels) throws IOException {
    List.of(hostLabels).forEach(this::addWorker);
    cluster.advanceClock(1000);
    submitJob("job");
  }

  private void submitJob(String name) throws IOException {
    cluster.callLeader(leader -> leader.submitJob(ScriptedCluster.createSpec(name, parameters)));
    cluster.advanceClock(1000);
    Deployment region = getDeployment(name);
    long checkpointId = CheckpointIds.getFirstId(region.attempt());
    for (int index = 0; index < region.placement().countObjects(); index++) {
      cluster.store.putObject(
          StoreLayout.getCheckpointObject(region.job().id(), checkpointId, index),
          ObjectContent.wrapBytes(new byte[0]));
    }
    getWorker(region.placement().workers().getFirst()).proposeCommit(checkpointId);
    cluster.advanceClock(40_000);
  }

  private void addWorker(String hostLabel) {
    cluster.addWorker(hostLabel, hostLabel.substring(0, 1));
  }

  private ScriptedWorker getWorker(NodeAddress address) {
    return cluster.workers.get(Integer.parseInt(address.id().replace("worker-", "")));
  }

  private void pauseNode(String id, int durationMillis) {
    cluster.nodes.get(id).pausedUntilNanos =
        cluster.queue.getNanos() + TimeUnit.MILLISECONDS.toNanos(durationMillis);
  }

  private JobView getRegion() {
    return cluster.getJob("job").regions().getLast();
  }

  private Deployment getDeployment(String jobName) {
    return cluster.getJob(jobName).regions().getLast().record().deployment();
  }

  private NodeAddress getMember() {
    return getRegion().record().deployment().placement().workers().getFirst();
  }

  private NodeAddress getStandby() {
    assertThat(getRegion().standbys()).hasSize(1);
    return getRegion().standbys().getFirst();
  }
}
