package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectContent;
import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which jobs a new leader adopts, and which job a name or an id denotes. */
@Tag("simulation")
final class JobIdentityTest {
  private final ScriptedCluster cluster = new ScriptedCluster(2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverStartsASubmissionThatALeaderHasReportedAsAbsent(boolean logsDiscarded) {
    interruptSubmission();
    cluster.changeLeader();
    assertThat(cluster.listActiveIds()).isEmpty();
    String replacementId = cluster.submitJob("job");

    cluster.store.delayedWrites.forEach(Runnable::run);
    if (logsDiscarded) {
      cluster.discardLogs();
    }
    cluster.changeLeader();
    assertThat(cluster.listActiveIds()).containsExactly(replacementId);
  }

  @Test
  void adoptsASubmissionWhoseRecordPrecedesTheNextPeriod() {
    interruptSubmission();
    cluster.store.delayedWrites.forEach(Runnable::run);
    cluster.changeLeader();
    assertThat(cluster.getJob("job").running()).isTrue();
  }

  @Test
  void storesNoRecordAfterAnElectionDuringTheReservation() throws IOException {
    cluster.store.writeListener =
        name -> {
          if (name.startsWith("coordinator/submissions/")) {
            cluster.raft.electLeader();
          }
        };
    assertThatThrownBy(() -> cluster.submitJob("job")).hasMessageContaining("no longer leads");
    assertThat(cluster.store.listObjects("coordinator/jobs/", "")).isEmpty();
  }

  @Test
  void refusesANameThatIsTheIdOfAnotherJob() {
    String jobId = cluster.submitJob("job");
    assertThatThrownBy(() -> cluster.submitJob(jobId))
        .hasMessageContaining("is the id of another job");
    assertThat(cluster.getJob(jobId).record().getRegionId()).isEqualTo(jobId);
  }

  @Test
  void ignoresOtherObjectsAmongTheRecords() throws IOException {
    String jobId = cluster.submitJob("job");
    for (String name : new String[] {"backup/savepoint", jobId + "/backup/savepoint", "file"}) {
      cluster.store.putObject("coordinator/jobs/" + name, ObjectContent.wrapBytes(new byte[9]));
    }
    cluster.discardLogs();
    assertThat(cluster.listActiveIds()).containsExactly(jobId);
  }

  @Test
  void adoptsTheOtherJobsBesideADamagedRecord() throws IOException {
    String damagedId = cluster.submitJob("damaged");
    String jobId = cluster.submitJob("job");
    String name = cluster.store.listObjects("coordinator/jobs/" + damagedId, "").getLast().name();
    cluster.store.putObject(name, ObjectContent.wrapBytes(new byte[] {2, 0, 0, 0, 0, 0}));
    cluster.discardLogs();

    assertThat(cluster.listActiveIds()).containsExactly(jobId);
    assertThatThrownBy(() -> cluster.getJob("damaged")).hasMessageContaining(name);
    assertThatThrownBy(() -> cluster.submitJob("damaged")).hasMessageContaining(name);
  }

  /** Leaves the write of a job's first record in transit. */
  private void interruptSubmission() {
    cluster.store.delayFilter = name -> name.startsWith("coordinator/jobs/");
    assertThatThrownBy(() -> cluster.submitJob("job")).hasMessageContaining("injected timeout");
    cluster.store.delayFilter = _ -> false;
  }
}
