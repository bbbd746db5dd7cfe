package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Gives coordinator processes old and empty disks and pauses their leader, while a job runs under
 * load (P5 and P6).
 */
@Tag("process")
final class ReplicaTest {
  /** Several election timeouts. */
  private static final long NO_LEADER_MILLIS = 5000;

  /** Several intervals of the witness. */
  private static final long WITNESS_MILLIS = 2000;

  @TempDir Path directory;
  private TestCluster cluster;
  private CounterLoad load;

  @BeforeEach
  void startJob() throws IOException {
    cluster = new TestCluster(directory);
    cluster.startCluster(1, 1);
    load = new CounterLoad(cluster.bootstrapServers, "counts");
    cluster
        .runWeir(
            "job submit --name counter --param bootstrap-servers="
                + cluster.bootstrapServers
                + " "
                + CounterJob.writeJar(CounterJob.Original.class, directory))
        .requireSuccess();
  }

  @AfterEach
  void stopCluster() throws IOException {
    load.close();
    cluster.close();
  }

  @Test
  void losesNoCommitAndKeepsTheAttempt() throws IOException, InterruptedException {
    restartMajorityWithOldDisk();
    pauseLeaderAcrossAnUpdate();
    restartAllReplicasWithEmptyDisks();
    assertThat(cluster.getJobStatus("counter").path("attempt").asInt())
        .as("only the update starts an attempt")
        .isEqualTo(2);
    load.close();
    assertThat(load.verifyOutput("counts").values()).containsOnly(1L);
  }

  /**
   * Replicas 1 and 2 commit without replica 3. Raft alone would then let 3 and an old copy of 2
   * elect a leader that lacks those commits.
   */
  private void restartMajorityWithOldDisk() throws IOException, InterruptedException {
    killReplica(3);
    killReplica(2);
    Path oldCopy = directory.resolve("old-copy");
    PathUtils.copyDirectory(getDataDirectory(2), oldCopy);
    startReplica(2);
    cluster.waitForCommit("counter");
    Thread.sleep(WITNESS_MILLIS);
    long committedId = getCommittedId();
    killReplica(1);
    killReplica(2);
    Files.move(getDataDirectory(2), directory.resolve("lost"));
    Files.move(oldCopy, getDataDirectory(2));
    startReplica(2);
    startReplica(3);
    Thread.sleep(NO_LEADER_MILLIS);
    assertThat(cluster.listNodes(node -> node.path("leader").asBoolean())).isEmpty();
    startReplica(1);
    cluster.findLeader();
    assertThat(getCommittedId()).isGreaterThanOrEqualTo(committedId);
  }

  /** The deposed leader resumes with the record of an attempt that has ended. */
  private void pauseLeaderAcrossAnUpdate() throws IOException {
    waitUntilAllCaughtUp();
    JsonNode leader = cluster.findLeader();
    cluster.sendSignal("STOP", leader);
    cluster.runWeir("job update counter --parallelism 3").requireSuccess();
    cluster.sendSignal("CONT", leader);
    waitUntilAllCaughtUp();
  }

  private void restartAllReplicasWithEmptyDisks() throws IOException {
    long committedId = getCommittedId();
    for (int number = 1; number <= 3; number++) {
      killReplica(number);
      Files.move(getDataDirectory(number), directory.resolve("lost-" + number));
    }
    cluster.runWeir("cluster start").requireSuccess();
    assertThat(getCommittedId()).isGreaterThanOrEqualTo(committedId);
    cluster.waitForCommit("counter");
    assertThat(getCommittedId()).isGreaterThan(committedId);
  }

  private void waitUntilAllCaughtUp() throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "a replica is behind",
        () ->
            cluster
                .runWeir("coordinator list --json")
                .requireSuccess()
                .parseLastLine()
                .valueStream()
                .allMatch(replica -> replica.path("caught_up").asBoolean()));
  }

  private long getCommittedId() throws IOException {
    return cluster.getJobStatus("counter").path("committed_checkpoint").asLong();
  }

  private void killReplica(int number) throws IOException {
    cluster.sendSignal("KILL", cluster.findNode("coordinator-" + number));
  }

  private void startReplica(int number) throws IOException {
    cluster.runWeir("node start --id coordinator-" + number).requireSuccess();
  }

  private Path getDataDirectory(int number) {
    return directory.resolve("cluster/nodes/coordinator-" + number);
  }
}
