package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.net.NodeAddress;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader lacks the store or a link, and a follower can have a further fault. */
@Tag("simulation")
final class LeaderHandoverTest {
  private static final long END_NANOS = Long.MAX_VALUE / 2;

  @TempDir Path directory;

  @SeededTest(seedCount = 4)
  void countsTheVoteOfAFollowerThatCannotLead(long seed) {
    var scenario = new RescueScenario(seed, directory);
    SimulatedCluster cluster = scenario.cluster;
    String leaderId = cluster.raft.getLeaderId();
    List<String> followerIds = listFollowerIds(cluster);
    String affectedId = followerIds.getFirst();
    for (String peerId : seed % 2 == 0 ? cluster.workerIds : List.of(leaderId)) {
      cluster.nodes.get(affectedId).cutUntilNanos.put(peerId, END_NANOS);
      cluster.nodes.get(peerId).cutUntilNanos.put(affectedId, END_NANOS);
    }
    scenario.advanceClock(5000);

    cluster.nodes.get(leaderId).storeOutageUntilNanos = END_NANOS;
    scenario.advanceClock(10_000);

    assertThat(cluster.raft.getLeaderId()).isEqualTo(followerIds.getLast());
    scenario.finishJob();
  }

  @Test
  void keepsItsLeaderIfNoMajorityCanVote() {
    var scenario = new RescueScenario(1, directory);
    SimulatedCluster cluster = scenario.cluster;
    String leaderId = cluster.raft.getLeaderId();
    cluster.nodes.get(leaderId).storeOutageUntilNanos = END_NANOS;
    cluster.nodes.get(listFollowerIds(cluster).getFirst()).storeOutageUntilNanos = END_NANOS;

    scenario.advanceClock(15_000);

    assertThat(cluster.raft.getLeaderId()).isEqualTo(leaderId);
  }

  @SeededTest(seedCount = 6)
  void keepsTheAttemptIfAFollowerReachesItsRoot(long seed) {
    var scenario = new RescueScenario(seed, directory);
    SimulatedCluster cluster = scenario.cluster;
    String leaderId = cluster.raft.getLeaderId();
    List<String> followerIds = listFollowerIds(cluster);
    String rootId = listMembers(cluster).getFirst().id();
    cluster.nodes.get(followerIds.getFirst()).cutUntilNanos.put(rootId, END_NANOS);
    // A silent worker without peers cannot be told from a lost one.
    if (seed % 2 == 0 || listMembers(cluster).size() == 1) {
      cluster.nodes.get(leaderId).cutUntilNanos.put(rootId, END_NANOS);
    } else {
      cluster.nodes.get(rootId).cutUntilNanos.put(leaderId, END_NANOS);
    }

    scenario.finishJob();

    assertThat(cluster.getLastRecord().errors()).isEmpty();
    assertThat(cluster.getLastRecord().deployment().attempt()).isEqualTo(1);
    assertThat(cluster.raft.getLeaderId()).isEqualTo(followerIds.getLast());
  }

  @Test
  @ExpectedFailure(value = "leader-without-root-restarts-region", message = "the attempt")
  void keepsTheAttemptIfALeaderLosesItsRootAgainSoonAfterAHandover() {
    var scenario = new RescueScenario(0, directory);
    SimulatedCluster cluster = scenario.cluster;
    String leaderId = cluster.raft.getLeaderId();
    List<String> followerIds = listFollowerIds(cluster);
    String rootId = listMembers(cluster).getFirst().id();
    Map<String, Long> leaderCuts = cluster.nodes.get(leaderId).cutUntilNanos;
    leaderCuts.put(rootId, END_NANOS);
    scenario.waitUntil(() -> followerIds.contains(String.valueOf(cluster.raft.getLeaderId())));
    leaderCuts.clear();
    followerIds.forEach(id -> cluster.nodes.get(id).cutUntilNanos.put(rootId, END_NANOS));
    scenario.waitUntil(() -> leaderId.equals(cluster.raft.getLeaderId()));
    followerIds.forEach(id -> cluster.nodes.get(id).cutUntilNanos.clear());
    scenario.advanceClock(1000);
    assertThat(cluster.getLastRecord().deployment().attempt()).isEqualTo(1);

    leaderCuts.put(rootId, END_NANOS);
    scenario.finishJob();

    assertThat(cluster.getLastRecord().deployment().attempt()).as("the attempt").isEqualTo(1);
  }

  private static List<NodeAddress> listMembers(SimulatedCluster cluster) {
    return cluster.getLastRecord().deployment().placement().workers();
  }

  @SeededTest(seedCount = 3)
  void keepsItsLeaderWhileTheStoreIsSlowForAllReplicas(long seed) {
    var cluster = new ScriptedCluster(2);
    String leaderId = cluster.raft.getLeaderId();
    var random = new Random(seed);
    for (int second = 0; second < 600; second++) {
      for (String id : SimulatedCluster.COORDINATOR_IDS) {
        cluster.nodes.get(id).probeDelayMillis = random.nextInt(4800);
      }
      cluster.advanceClock(1000);
      assertThat(cluster.raft.getLeaderId()).isEqualTo(leaderId);
    }
  }

  private static List<String> listFollowerIds(SimulatedCluster cluster) {
    return SimulatedCluster.COORDINATOR_IDS.stream()
        .filter(id -> !id.equals(cluster.raft.getLeaderId()))
        .toList();
  }
}
