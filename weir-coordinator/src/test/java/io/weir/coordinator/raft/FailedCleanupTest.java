package io.weir.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.Fixtures;
import io.weir.coordinator.leader.Coordinator;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.net.NodeAddress;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs one coordinator on a store that deletes nothing. */
@Timeout(60)
class FailedCleanupTest {
  private static final NodeAddress ADDRESS = new NodeAddress("a", 0, "a", Map.of());

  @TempDir Path directory;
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
    try (var scheduler = new ThreadScheduler("a", 1);
        var log = RatisLog.openLog(scheduler, network, List.of(ADDRESS), directory, store, state)) {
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
