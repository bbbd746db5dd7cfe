package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader lacks the store, and one follower has a further fault. */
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

  private static List<String> listFollowerIds(SimulatedCluster cluster) {
    return SimulatedCluster.COORDINATOR_IDS.stream()
        .filter(id -> !id.equals(cluster.raft.getLeaderId()))
        .toList();
  }
}
