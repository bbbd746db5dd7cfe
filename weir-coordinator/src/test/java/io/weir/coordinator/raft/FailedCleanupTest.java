package io.weir.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.Fixtures;
import io.weir.coordinator.leader.Coordinator;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.ReplicatedLog;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.net.NodeAddress;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs one coordinator on a store that deletes nothing. */
@Timeout(60)
class FailedCleanupTest {
  private static final NodeAddress ADDRESS = new NodeAddress("a", 0, "a", Map.of());

  /** Ratis starts another term after a pause of its process, which adopts the job once more. */
  private record SingleTermLog(ReplicatedState state) implements ReplicatedLog {
    @Override
    public long getLeaderTerm() {
      return 1;
    }

    @Override
    public CompletableFuture<Boolean> confirmLeadership(long term) {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<Boolean> confirmCommits(long term, List<LogEntry.Commit> commits) {
      throw new AssertionError("commits=" + commits + " without a worker");
    }

    @Override
    public CompletableFuture<?> appendEntry(LogEntry entry) {
      state.applyEntry(entry);
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public List<NodeAddress> listPeers() {
      return List.of();
    }

    @Override
    public void transferLeadership(String replicaId) {}
  }

  private final CompletableFuture<Boolean> deletionEnd = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void adoptsJobs(boolean deletionsBlock) throws Exception {
    var store = new MemoryStore(this::failDeletion);
    var jobStore = new JobStore(store);
    jobStore.putReservation(Fixtures.JOB_ID);
    jobStore.putRecord(Fixtures.createRecord(1, 1));
    if (!deletionsBlock) {
      deletionEnd.complete(true);
    }
    var network = new MemoryNetwork(ADDRESS, Map.of());
    var state = new ReplicatedState();
    var log = new SingleTermLog(state);
    try (var scheduler = new ThreadScheduler("a", 1)) {
      var coordinator =
          new Coordinator(new Coordinator.Services(scheduler, network, log, state, jobStore));
      while (coordinator.callLeader(CompletableFuture::completedFuture).get().isEmpty()) {
        Thread.sleep(10);
      }
      assertThat(state.getRegion(Fixtures.JOB_ID).record().version()).isEqualTo(2);
      assertThat(store.listObjects("coordinator/jobs/", "")).hasSize(2);
    } finally {
      deletionEnd.complete(true);
    }
  }

  private void failDeletion() throws IOException {
    if (StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("deleteObjects")))) {
      deletionEnd.join();
      throw new IOException("the deletion is denied");
    }
  }
}
