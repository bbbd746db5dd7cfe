package io.weir.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.leader.Coordinator;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.ReplicatedLog;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.net.NodeAddress;
import io.weir.store.MemoryStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A replica whose log still reports a leader term, as after a pause, must ask the majority. */
@Timeout(60)
class DeposedLeaderTest implements ReplicatedLog {
  private volatile boolean deposed;

  @Test
  void answersNoQueryWithoutConfirmation() throws InterruptedException {
    try (var scheduler = new ThreadScheduler("a", 1)) {
      var network = new MemoryNetwork(new NodeAddress("a", 1, "a", Map.of()), Map.of());
      var coordinator =
          new Coordinator(
              new Coordinator.Services(
                  scheduler,
                  network,
                  this,
                  new ReplicatedState(),
                  new JobStore(new MemoryStore(() -> {}))));
      while (listJobs(coordinator).isEmpty()) {
        Thread.sleep(10);
      }
      deposed = true;
      assertThat(listJobs(coordinator)).isEmpty();
    }
  }

  @Override
  public long getLeaderTerm() {
    return 1;
  }

  @Override
  public CompletableFuture<Boolean> confirmLeadership(long term) {
    return CompletableFuture.completedFuture(!deposed);
  }

  @Override
  public CompletableFuture<Boolean> confirmCommits(long term, List<LogEntry.Commit> commits) {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<?> appendEntry(LogEntry entry) {
    return new CompletableFuture<>();
  }

  @Override
  public List<NodeAddress> listPeers() {
    return List.of();
  }

  @Override
  public void transferLeadership(String replicaId) {}

  private static Optional<List<JobView>> listJobs(Coordinator coordinator) {
    return coordinator
        .callLeader(leader -> CompletableFuture.completedFuture(leader.listJobs()))
        .join();
  }
}
