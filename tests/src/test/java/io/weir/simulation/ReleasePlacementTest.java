package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectContent;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.ClusterFormat;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A job runs on four workers of an earlier release than the coordinators'. */
@Tag("simulation")
final class ReleasePlacementTest {
  private static final Release EARLIER = new Release("earlier", FormatVersion.getLatest() - 1);

  private final ScriptedCluster cluster = new ScriptedCluster(0);

  @BeforeEach
  void startJob() throws IOException {
    addWorkers(EARLIER, 4);
    cluster.advanceClock(1000);
    cluster.callLeader(
        leader ->
            leader.submitJob(
                ScriptedCluster.createSpec("job", Map.of(ScriptedWorker.REGION_PARAMETER, "2"))));
    cluster.advanceClock(1000);
    commitAlerts();
    cluster.advanceClock(40_000);
  }

  @Test
  void movesTheSmallRegionLastOnceTheNewWorkersHaveAsManyThreads() {
    addWorkers(Release.CURRENT, 3);
    cluster.advanceClock(60_000);
    assertThat(listAttempts()).containsExactly(1, 1);
    assertThat(cluster.queryLeader(Leader::listExclusions).values())
        .hasSize(3)
        .containsOnly(Exclusion.OTHER_RELEASE);

    addWorkers(Release.CURRENT, 1);
    cluster.advanceClock(14_000);
    assertThat(listReleases()).containsExactly(Release.CURRENT, EARLIER);
    cluster.advanceClock(60_000);
    assertThat(listReleases()).containsOnly(Release.CURRENT);
    assertThat(listAttempts())
        .as("main has also left the small region's worker")
        .containsExactly(4, 3);
  }

  @Test
  void staysOnTheNewReleaseWhenItLosesAWorker() {
    upgradeWorkers();
    cluster.nodes.get(getAlertWorker().id()).killNode();
    cluster.changeLeader();
    cluster.advanceClock(60_000);
    assertThat(listReleases()).containsOnly(Release.CURRENT);
  }

  @Test
  void returnsToTheEarlierReleaseWhenTheNewWorkersAreDrained() {
    upgradeWorkers();
    Set<String> ids =
        cluster.queryLeader(Leader::listWorkers).stream()
            .map(NodeAddress::id)
            .collect(Collectors.toSet());
    cluster.queryLeader(leader -> leader.setDrained(ids, true));
    cluster.advanceClock(20_000);
    assertThat(listReleases()).containsOnly(EARLIER);
  }

  @Test
  void failsOverToTheStandbyWhileTheNewWorkersPrepare() {
    NodeAddress standby = getAlerts().standbys().getFirst();
    addWorkers(Release.CURRENT, 4);
    cluster.workers.stream().skip(4).forEach(worker -> worker.warmUpMillis = 8000);
    cluster.advanceClock(19_000);
    assertThat(listAttempts()).containsExactly(2, 1);
    cluster.nodes.get(getAlertWorker().id()).killNode();
    cluster.advanceClock(900);
    assertThat(getAlertWorker()).isEqualTo(standby);
  }

  @Test
  void switchesWhenThePreparationExceedsItsTimeout() {
    addWorkers(Release.CURRENT, 4);
    cluster.workers.stream().skip(4).forEach(worker -> worker.warmUpMillis = 600_000);
    cluster.advanceClock(40_000);
    assertThat(listReleases()).containsExactly(Release.CURRENT, EARLIER);
    cluster.advanceClock(15_000);
    assertThat(listReleases()).containsOnly(Release.CURRENT);
  }

  @Test
  void finalizesAgainAfterALeaderChangeDuringTheRequest() throws IOException {
    upgradeWorkers();
    List.of(0, 1, 2, 3).forEach(index -> cluster.nodes.get("worker-" + index).killNode());
    cluster.advanceClock(5000);
    var _ =
        cluster.startOperation(
            leader -> leader.finalizeUpgrade(Map.of("coordinator-1", Release.CURRENT)));
    cluster.changeLeader();
    assertThat(finalizeUpgrade(Release.CURRENT)).isEqualTo(Release.CURRENT);
    assertThat(ClusterFormat.findVersion(cluster.store)).hasValue(FormatVersion.getLatest());
  }

  @Test
  void finalizesOnlyWhenAllNodesAnswerWithOneRelease() throws IOException {
    upgradeWorkers();
    assertThatThrownBy(() -> finalizeUpgrade(Release.CURRENT))
        .hasMessageContaining("release=earlier")
        .hasMessageContaining("worker-0, worker-1, worker-2, worker-3");
    List.of(0, 1, 2, 3).forEach(index -> cluster.nodes.get("worker-" + index).killNode());
    cluster.advanceClock(5000);
    assertThatThrownBy(() -> finalizeUpgrade(Release.UNKNOWN))
        .hasMessageContaining("no answer from coordinator-2");
    assertThat(ClusterFormat.findVersion(cluster.store)).isEmpty();

    assertThat(finalizeUpgrade(Release.CURRENT)).isEqualTo(Release.CURRENT);
    assertThat(ClusterFormat.findVersion(cluster.store)).hasValue(FormatVersion.getLatest());
  }

  @Test
  void refusesToFinalizeOnANewLeader() {
    upgradeWorkers();
    cluster.changeLeader();
    assertThatThrownBy(() -> finalizeUpgrade(Release.CURRENT))
        .hasMessageContaining("worker-0, worker-1, worker-2, worker-3");
  }

  private Release finalizeUpgrade(Release followerRelease) {
    return cluster.callLeader(
        leader ->
            leader.finalizeUpgrade(
                Map.of("coordinator-1", Release.CURRENT, "coordinator-2", followerRelease)));
  }

  private void upgradeWorkers() {
    addWorkers(Release.CURRENT, 4);
    cluster.advanceClock(60_000);
    assertThat(listReleases()).containsOnly(Release.CURRENT);
  }

  private void addWorkers(Release release, int workerCount) {
    for (int index = 0; index < workerCount; index++) {
      cluster.addWorker("host-" + cluster.workers.size(), NodeAddress.NO_ZONE, release);
    }
  }

  private void commitAlerts() throws IOException {
    Deployment region = getAlerts().record().deployment();
    long checkpointId = CheckpointIds.getFirstId(region.attempt());
    cluster.store.putObject(
        StoreLayout.getCheckpointObject(region.job().id(), checkpointId, 0),
        ObjectContent.wrapBytes(new byte[0]));
    cluster
        .workers
        .get(Integer.parseInt(getAlertWorker().id().replace("worker-", "")))
        .proposeCommit(checkpointId);
  }

  private JobView getAlerts() {
    return cluster.getJob("job").regions().getLast();
  }

  private NodeAddress getAlertWorker() {
    return getAlerts().record().deployment().placement().workers().getFirst();
  }

  /** The main region is first. */
  private List<Deployment> listDeployments() {
    return cluster.getJob("job").listRegions().stream()
        .map(region -> region.record().deployment())
        .toList();
  }

  private List<Integer> listAttempts() {
    return listDeployments().stream().map(Deployment::attempt).toList();
  }

  private List<Release> listReleases() {
    return listDeployments().stream()
        .flatMap(
            region -> region.placement().workers().stream().map(NodeAddress::release).distinct())
        .toList();
  }
}
