package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.coordinator.state.ClusterFormat;
import io.weir.http.Polling;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.format.Release;
import io.weir.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operations/upgrade.md to the build of tests/build-next-release, under load. */
@Tag("process")
final class RollingUpgradeTest {
  private static final String CURRENT = Release.CURRENT.name();
  private static final String NEXT = CURRENT + ".next";
  private static final int VERSION = FormatVersion.getLatest();
  private static final String REFUSAL =
      "the cluster has been finalized at formatVersion=" + (VERSION + 1);

  @TempDir Path directory;
  private TestCluster cluster;
  private CounterLoad load;

  @BeforeEach
  void startJob() throws IOException {
    var builder =
        new ProcessBuilder(
                TestCluster.ROOT.resolve("tests/build-next-release").toString(),
                directory.resolve("next").toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("build.log").toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    var build = new TestCluster.Command(builder.start(), directory.resolve("build.log"));
    cluster = new TestCluster(directory);
    cluster.startCluster(2, 2);
    load = new CounterLoad(cluster.bootstrapServers, "counts");
    cluster
        .runWeir(
            "job submit --name counter --param bootstrap-servers=%s %s"
                .formatted(
                    cluster.bootstrapServers,
                    CounterJob.writeJar(CounterJob.Original.class, directory)))
        .requireSuccess();
    build.awaitResult().requireSuccess();
  }

  @AfterEach
  void stopCluster() throws IOException {
    load.close();
    cluster.close();
  }

  @Test
  void upgradesWithAWayBackUntilItIsFinalized() throws IOException {
    runNext("node restart --id coordinator-1,coordinator-2,coordinator-3").requireSuccess();
    runNext("cluster start --workers 4").requireSuccess();
    waitForTasksOn(NEXT);
    assertThat(fetchStatusFromLeader()).contains(NEXT, "is not finalized");
    assertRefusal(
        runNext("cluster finalize"), "release=" + CURRENT + " with", "worker-1, worker-2");

    killNode(cluster.findNode("worker-3"));
    cluster.waitForCommit("counter");
    waitForTasksOn(NEXT);
    assertThat(createSavepoint("before")).isEqualTo(VERSION);
    checkRefusalOfNextSavepoint(directory.resolve("before"));
    returnToCurrentRelease();

    runNext("node restart --id coordinator-1,coordinator-2,coordinator-3,worker-3")
        .requireSuccess();
    waitForTasksOn(NEXT);
    finalizeWithPausedWorker();
    assertThat(createSavepoint("after")).isEqualTo(VERSION + 1);
    checkRefusalOfCurrentRelease();

    cluster.waitForCommit("counter");
    load.close();
    assertThat(load.verifyOutput("counts").values()).containsOnly(1L);
  }

  /**
   * The write of a finalization takes effect late: after its check, two coordinators and the
   * workers with the tasks have returned to the current release.
   */
  @Test
  void continuesExactlyAfterAFinalizationThatOvertakesTheWayBack() throws IOException {
    runNext("node restart --id coordinator-1").requireSuccess();
    runNext("cluster start --workers 3").requireSuccess();
    waitForTasksOn(CURRENT);
    cluster.waitForCommit("counter");

    try (var store = new DirectoryStore(directory.resolve("cluster/store"))) {
      ClusterFormat.raiseVersion(store, new Release(NEXT, VERSION + 1));
    }
    for (String id : List.of("coordinator-2", "coordinator-3", "worker-1", "worker-2")) {
      waitForRefusal(id);
    }

    runNext("cluster start").requireSuccess();
    waitForTasksOn(NEXT);
    runNext("cluster finalize").requireSuccess();
    cluster.waitForCommit("counter");
    load.close();
    assertThat(load.verifyOutput("counts").values()).containsOnly(1L);
  }

  /** The current release then leads, and runs the job from what the next one has written. */
  private void returnToCurrentRelease() throws IOException {
    cluster.runWeir("node restart --id coordinator-1,coordinator-2,coordinator-3").requireSuccess();
    waitForTasksOn(CURRENT);
    cluster.waitForCommit("counter");
  }

  private void checkRefusalOfNextSavepoint(Path location) throws IOException {
    Files.write(location.resolve("savepoint"), new byte[] {(byte) (VERSION + 1)});
    assertRefusal(
        runNext(
            "job submit %s --name restored --savepoint %s"
                .formatted(directory.resolve("Original.jar"), location)),
        "run `weir cluster finalize`");
  }

  /** The leader's check misses a worker of the current release, which must then end itself. */
  private void finalizeWithPausedWorker() throws IOException {
    JsonNode paused = cluster.findNode("worker-2");
    cluster.sendSignal("STOP", paused);
    killNode(cluster.findNode("worker-1"));
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the upgrade is not finalized",
        () -> runNext("cluster finalize").exitCode() == 0);
    cluster.sendSignal("CONT", paused);
    waitForRefusal("worker-2");
  }

  private void waitForRefusal(String id) throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT, id + " runs", () -> !cluster.findNode(id).path("alive").asBoolean());
    assertThat(directory.resolve("cluster/logs/" + id + ".log")).content().contains(REFUSAL);
  }

  private void checkRefusalOfCurrentRelease() throws IOException {
    assertRefusal(cluster.runWeir("node restart"), REFUSAL);
    JsonNode leader = cluster.findLeader();
    killNode(leader);
    for (String id : List.of(leader.path("id").asText(), "worker-1")) {
      assertRefusal(cluster.runWeir("node start --id " + id), REFUSAL, "release=" + CURRENT);
    }
  }

  private void waitForTasksOn(String release) throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the tasks are not on release=" + release,
        () ->
            cluster.listNodes(node -> node.path("task_count").asInt() > 0).stream()
                .map(node -> node.at("/release/name").asText())
                .distinct()
                .toList()
                .equals(List.of(release)));
  }

  private String fetchStatusFromLeader() throws IOException {
    return Polling.waitUntilPresent(
        TestCluster.TIMEOUT,
        "no leader",
        () ->
            Optional.of(cluster.runWeir("cluster status").output())
                .filter(status -> status.contains(" leader  ")));
  }

  /** Returns its format version. */
  private int createSavepoint(String name) throws IOException {
    runNext("savepoint create counter --to " + directory.resolve(name)).requireSuccess();
    return Files.readAllBytes(directory.resolve(name).resolve("savepoint"))[0];
  }

  private void killNode(JsonNode node) throws IOException {
    cluster.sendSignal("KILL", node);
  }

  private TestCluster.Result runNext(String arguments) throws IOException {
    return cluster.runOtherBuild(directory.resolve("next/lib"), arguments);
  }

  private static void assertRefusal(TestCluster.Result result, String... expectedTexts) {
    assertThat(result.output()).contains(expectedTexts);
    assertThat(result.exitCode()).isEqualTo(1);
  }
}
