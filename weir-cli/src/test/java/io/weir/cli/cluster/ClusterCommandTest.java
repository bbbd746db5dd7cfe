package io.weir.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.cli.Main;
import io.weir.http.JsonFormat;
import io.weir.http.Polling;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the cluster and node commands as processes. */
@Timeout(300)
@Tag("process")
class ClusterCommandTest {
  private record Result(int exitCode, String output) {
    String requireSuccess() {
      assertThat(exitCode).as(output).isZero();
      return output;
    }

    String requireFailure() {
      assertThat(exitCode).as(output).isNotZero();
      return output;
    }
  }

  @TempDir Path directory;
  private final int basePort = TestPorts.reservePorts();

  @AfterEach
  void killNodes() {
    listProcesses().forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  void showsTheTasksAsUnknownWithoutALeader() throws IOException {
    startCluster("a", "").requireSuccess();
    killNode("a", 0);

    assertThat(listNodes("a").get(1).path("task_count").isNull()).isTrue();
    assertThat(runWeir("a", "cluster status").requireSuccess())
        .containsPattern("worker-1 +[0-9]+ +running +- ")
        .contains("no leader answers");
  }

  @Test
  void restartsOnlyStoppedNodesAndAddsWorkers() throws IOException {
    startCluster("a", "").requireSuccess();
    assertThat(Files.getPosixFilePermissions(directory.resolve("a/secret")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    JsonNode before = listNodes("a");
    assertThat(before.get(0).path("leader").asBoolean()).isTrue();
    killNode("a", 1);
    Files.move(directory.resolve("a/nodes/worker-1"), directory.resolve("old-disk"));

    runWeir("a", "cluster start --workers 2").requireSuccess();

    JsonNode after = listNodes("a");
    assertThat(after).hasSize(3).allMatch(node -> node.path("alive").asBoolean());
    assertThat(after.get(0).path("pid")).isEqualTo(before.get(0).path("pid"));
    assertThat(after.get(1).path("pid")).isNotEqualTo(before.get(1).path("pid"));
    runWeir("a", "cluster stop").requireSuccess();
    assertThat(listProcesses()).isEmpty();
  }

  @Test
  void keepsCredentialFilesOfDirectory() throws IOException {
    String secret = "s".repeat(32) + "\n";
    Files.createDirectories(directory.resolve("a"));
    Path secretFile = Files.writeString(directory.resolve("a/secret"), secret);
    Path tokenFile = Files.writeString(directory.resolve("a/token"), "other");
    assertThat(startCluster("a", "").requireFailure()).contains("is not this cluster's token");
    assertThat(tokenFile).hasContent("other");

    Files.delete(tokenFile);
    startCluster("a", "").requireSuccess();
    assertThat(secretFile).hasContent(secret);
    assertThat(runWeir("a", "worker list").requireSuccess()).contains("worker-1");
  }

  @Test
  void refusesAWorkerWithTheIdOrTheDataDirectoryOfAnother() throws IOException {
    startCluster("a", "").requireSuccess();
    assertThat(runSecondWorker("worker-1", "second")).contains("has id=worker-1");
    assertThat(runSecondWorker("coordinator-1", "second")).contains("that of a coordinator");
    assertThat(runSecondWorker("worker-2", "a/nodes/worker-1")).contains("another worker uses");
  }

  @Test
  void concurrentStartsWithoutMajorityLaunchOneProcess() throws IOException {
    startCluster("a", "").requireSuccess();
    runWeir("a", "cluster stop").requireSuccess();
    var commands = new ArrayList<Process>();
    for (int index = 0; index < 3; index++) {
      commands.add(startWeir("a", "node start --id worker-1"));
    }
    for (Process command : commands) {
      awaitResult(command).requireSuccess();
    }
    assertThat(listProcesses())
        .extracting(ProcessHandle::pid)
        .containsExactly(listNodes("a").get(1).path("pid").asLong());
    runWeir("a", "cluster stop").requireSuccess();
  }

  @Test
  void stoppedClusterIgnoresAnotherClusterOnItsPorts() throws IOException {
    startCluster("a", "").requireSuccess();
    runWeir("a", "cluster stop").requireSuccess();
    startCluster("b", "").requireSuccess();
    // Simulates the reuse of a pid.
    Files.copy(
        directory.resolve("b/pids/worker-1.pid"),
        directory.resolve("a/pids/worker-1.pid"),
        StandardCopyOption.REPLACE_EXISTING);
    Path socketDirectory =
        Path.of(
            Files.isDirectory(Path.of("/dev/shm"))
                ? "/dev/shm"
                : System.getProperty("java.io.tmpdir"));
    Path socketFile = socketDirectory.resolve("weir-127.0.0.1-" + (basePort + 10) + ".socket");

    runWeir("a", "cluster stop").requireSuccess();

    assertThat(socketFile).exists();
    assertThat(listNodes("a")).noneMatch(node -> node.path("alive").asBoolean());
    assertThat(listNodes("b")).allMatch(node -> node.path("alive").asBoolean());
    runWeir("b", "cluster stop").requireSuccess();
    assertThat(socketFile).doesNotExist();
  }

  @Test
  void refusesBusyHttpPort() throws IOException {
    try (var _ = new ServerSocket(basePort + 1, 1, InetAddress.getLoopbackAddress())) {
      assertThat(startCluster("a", "").requireFailure()).contains("port=" + (basePort + 1));
    }
    assertThat(listProcesses()).isEmpty();
  }

  @Test
  void invalidStoreCanBeCorrectedAndMissingStoreIsRefused() throws IOException {
    assertThat(startCluster("a", " --store unknown://bucket").requireFailure())
        .contains("scheme=unknown");
    startCluster("a", " --store " + directory.resolve("store")).requireSuccess();
    runWeir("a", "cluster stop").requireSuccess();
    Files.move(directory.resolve("store"), directory.resolve("unmounted"));

    assertThat(runWeir("a", "cluster start").requireFailure())
        .contains("store=" + directory.resolve("store"));
    assertThat(listProcesses()).isEmpty();
  }

  @Test
  void storeBelongsToOneClusterUntilAnotherAdoptsIt() throws IOException {
    Path store = directory.resolve("store");
    startCluster("a", " --store " + store).requireSuccess();
    assertThat(startCluster("b", " --store " + store).requireFailure())
        .contains("the store belongs to another cluster");
    runWeir("a", "cluster stop").requireSuccess();
    startCluster("b", " --adopt-store --store " + store).requireSuccess();
    runWeir("b", "cluster stop").requireSuccess();
    assertThat(runWeir("a", "cluster start").requireFailure())
        .contains("the store belongs to another cluster");

    Files.move(store, directory.resolve("unmounted"));
    Files.createDirectory(store);
    Files.move(directory.resolve("b/nodes"), directory.resolve("lost-disks"));
    assertThat(runWeir("b", "cluster start").requireFailure()).contains("mount or restore");
    assertThat(store).isEmptyDirectory();
  }

  @Test
  void ignoresAWorkerOnACopyOfTheStore() throws IOException {
    Path store = directory.resolve("original-store");
    Path copy = directory.resolve("copied-store");
    startCluster("a", " --store " + store).requireSuccess();
    Files.createDirectories(copy.resolve("coordinator"));
    Files.copy(store.resolve("coordinator/cluster"), copy.resolve("coordinator/cluster"));
    PathUtils.copyDirectory(
        store.resolve("coordinator/formats"), copy.resolve("coordinator/formats"));
    Path settingsFile = directory.resolve("a/cluster.json");
    String settings = Files.readString(settingsFile);

    killNode("a", 1);
    Files.writeString(settingsFile, settings.replace("original-store", "copied-store"));
    runWeir("a", "node start --id worker-1").requireSuccess();
    Polling.waitUntil(
        Duration.ofMinutes(1),
        "the coordinator admits the worker",
        () ->
            Files.readString(directory.resolve("a/logs/coordinator-1.log"))
                    .contains("ignoring node id=worker-1")
                && !isWorkerAvailable());

    killNode("a", 1);
    Files.writeString(settingsFile, settings);
    runWeir("a", "cluster start").requireSuccess();
    assertThat(isWorkerAvailable()).isTrue();
  }

  /** A worker that is down stays in the list. */
  private boolean isWorkerAvailable() throws IOException {
    String workers = runWeir("a", "worker list --json").requireSuccess();
    return JsonFormat.MAPPER.readTree(workers).path(0).path("available").asBoolean();
  }

  private Result startCluster(String name, String moreArguments) throws IOException {
    return runWeir(
        name,
        "cluster start --coordinators 1 --workers 1 --threads 1 --worker-memory 96m --base-port "
            + basePort
            + moreArguments);
  }

  private JsonNode listNodes(String name) throws IOException {
    return JsonFormat.MAPPER
        .readTree(runWeir(name, "cluster status --json").requireSuccess())
        .path("nodes");
  }

  private void killNode(String name, int index) throws IOException {
    ProcessHandle.of(listNodes(name).get(index).path("pid").asLong())
        .orElseThrow()
        .destroyForcibly();
    Polling.waitUntil(
        Duration.ofMinutes(1),
        "the node survived SIGKILL",
        () -> !listNodes(name).get(index).path("alive").asBoolean());
  }

  /** Returns the node processes of this test's directory. */
  private List<ProcessHandle> listProcesses() {
    return ProcessHandle.allProcesses()
        .filter(
            process ->
                process.info().commandLine().orElse("").contains("-Dweir.node=" + directory + "/"))
        .toList();
  }

  /** Returns the output of a worker that must not start. */
  private String runSecondWorker(String id, String dataDirectory) throws IOException {
    Process worker =
        startWeir(
            ("worker run --id %s --listen 127.0.0.1:%d --coordinators coordinator-1=127.0.0.1:%d"
                    + " --secret-file %s --store %s --data-directory %s")
                .formatted(
                    id,
                    TestPorts.reservePorts(),
                    basePort,
                    directory.resolve("a/secret"),
                    directory.resolve("a/store"),
                    directory.resolve(dataDirectory)));
    try {
      assertThat(worker.onExit()).succeedsWithin(Duration.ofMinutes(1));
      return awaitResult(worker).requireFailure();
    } finally {
      worker.destroyForcibly();
    }
  }

  private Result runWeir(String name, String arguments) throws IOException {
    return awaitResult(startWeir(name, arguments));
  }

  private Process startWeir(String name, String arguments) throws IOException {
    return startWeir(arguments + " --directory " + directory.resolve(name));
  }

  private Process startWeir(String arguments) throws IOException {
    var builder =
        new ProcessBuilder(
            Stream.of(
                    Stream.of(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        Main.class.getName()),
                    Pattern.compile(" ").splitAsStream(arguments))
                .flatMap(Function.identity())
                .toList());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.redirectErrorStream(true).start();
  }

  private static Result awaitResult(Process process) throws IOException {
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Result(process.onExit().join().exitValue(), output);
  }
}
