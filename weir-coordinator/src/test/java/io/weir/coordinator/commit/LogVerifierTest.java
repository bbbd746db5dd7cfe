package io.weir.coordinator.commit;

import static io.weir.coordinator.Fixtures.JOB_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.Fixtures;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.ReplicatedLog;
import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.job.StoreReference;
import io.weir.state.Blob;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader gets one proposal, whose object the store lacks, and then recovers the region. */
final class LogVerifierTest {
  private static final long PROPOSED_ID = CheckpointIds.getFirstId(1) + 10;

  private final MemoryStore store = new MemoryStore(() -> {});
  private final Scheduler scheduler = new DirectScheduler();
  private JobStorage storage;

  @BeforeEach
  void openStorage(@TempDir Path directory) throws IOException {
    storage = new StateBackend(store, directory, 1 << 20, scheduler).openJob(JOB_ID);
  }

  /** The earlier leader may have committed later checkpoints that only the log has. */
  @ParameterizedTest
  @ValueSource(ints = {-3, -1, 0, 1, 5})
  void setsNoLimitForAProposalThatTheCollectorHasOvertaken(int reportedOffset) throws IOException {
    writeCheckpoint(PROPOSED_ID, storage.createBlob(new byte[1]));
    writeCheckpoint(PROPOSED_ID + 5, storage.createBlob(new byte[1]));
    storage.collectGarbage(PROPOSED_ID + 5, 1);

    assertThat(verifyProposal().getMaxBaseId(PROPOSED_ID + reportedOffset))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void limitsTheBaseIfALaterCheckpointNeedsTheMissingObject() throws IOException {
    Blob blob = storage.createBlob(new byte[1]);
    writeCheckpoint(PROPOSED_ID, blob);
    writeCheckpoint(PROPOSED_ID + 5, blob);
    store.deleteObjects(List.of(StoreLayout.getCheckpointObject(JOB_ID, PROPOSED_ID, 0)));

    assertThat(verifyProposal().getMaxBaseId(PROPOSED_ID - 3)).isEqualTo(PROPOSED_ID - 1);
  }

  private void writeCheckpoint(long checkpointId, Blob blob) throws IOException {
    storage.writeCheckpoint(
        checkpointId, 0, List.of(new TaskSnapshot(0, 0, new byte[0], List.of(blob), null)));
  }

  private LogVerifier verifyProposal() {
    var unusedLog =
        (ReplicatedLog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicatedLog.class},
                (_, method, _) -> {
                  throw new UnsupportedOperationException(method.getName());
                });
    var verifier =
        new LogVerifier(
            new LeadershipPeriod(scheduler, unusedLog, new Mailbox(Runnable::run), 1),
            new JobStore(store, List.of()),
            Fixtures.createDeployment(1, 1));
    var reference =
        new StoreReference(StoreLayout.getCheckpointObject(JOB_ID, PROPOSED_ID, 0), PROPOSED_ID);
    verifier.verifyProposal(
        0,
        new CommitProposal(
            JOB_ID, 1, PROPOSED_ID, 0, false, null, List.of(), List.of(reference), 0),
        () -> {});
    assertThat(verifier.getMismatch()).isNotNull();
    return verifier;
  }
}
