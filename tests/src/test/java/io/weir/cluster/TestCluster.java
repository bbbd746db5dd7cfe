package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.JsonFormat;
import io.weir.http.Polling;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A cluster of real processes, driven through the command lines of weir and gridcheck. Kafka has
 * three brokers in one process, three replicas, and otherwise its default settings.
 */
final class TestCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(4);
  static final Path ROOT = Path.of("").toAbsolutePath().getParent();
  static final String GRID_JAR = ROOT.resolve("examples/grid/target/grid.jar").toString();
  private static final Predicate<JsonNode> IS_LEADER = node -> node.path("leader").asBoolean();

  /** A finished command. */
  record Result(int exitCode, String output) {
    Result requireSuccess() {
      assertThat(exitCode).as(output).isZero();
      return this;
    }

    JsonNode parseLastLine() throws IOException {
      return JsonFormat.MAPPER.readTree(output.lines().toList().getLast());
    }
  }

  /** A started command. */
  record Command(Process process, Path outputFile) {
    Result awaitResult() throws IOException {
      waitForExit(process);
      return new Result(process.exitValue(), Files.readString(outputFile));
    }
  }

  final Path directory;
  final String bootstrapServers;

  /** Further environment variables of the commands. */
  final Map<String, String> environment = new HashMap<>();

  private final int basePort = TestPorts.reservePorts();
  private final int brokerPort = TestPorts.reservePorts();
  private final List<Process> processes = new ArrayList<>();
  private Process broker;

  TestCluster(Path directory) throws IOException {
    this(directory, true);
  }

  TestCluster(Path directory, boolean withBroker) throws IOException {
    this.directory = directory;
    RestartReporter.setLogDirectory(directory.resolve("cluster/logs"));
    this.bootstrapServers =
        "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
            .formatted(brokerPort, brokerPort + 2, brokerPort + 4);
    if (withBroker) {
      renameBrokerDirectories();
      startBroker();
    }
  }

  void startCluster(int workerCount, int hostCount, String... options) throws IOException {
    runWeir(
            "cluster start --workers %d --hosts %d --threads 2 --worker-memory 512m --base-port %d %s"
                .formatted(workerCount, hostCount, basePort + 2, String.join(" ", options)))
        .requireSuccess();
  }

  void restartBroker() throws IOException {
    waitForExit(broker.destroyForcibly());
    startBroker();
  }

  /** Runs weir with space-separated {@code arguments} and this cluster's directory. */
  Result runWeir(String arguments) throws IOException {
    return startWeir(arguments).awaitResult();
  }

  /** Like {@link #runWeir}, without waiting for the command. */
  Command startWeir(String arguments) throws IOException {
    return startJava(
        "weir-cli/target/weir-cli.jar",
        "io.weir.cli.Main",
        arguments + " --directory " + directory.resolve("cluster"));
  }

  /** Like {@link #runWeir}, with the build whose JARs are in {@code libraryDirectory}. */
  Result runOtherBuild(Path libraryDirectory, String arguments) throws IOException {
    return startClass(
            libraryDirectory + "/*",
            "io.weir.cli.Main",
            arguments + " --directory " + directory.resolve("cluster"))
        .awaitResult();
  }

  Result runWithoutCluster(String arguments) throws IOException {
    return startJava("weir-cli/target/weir-cli.jar", "io.weir.cli.Main", arguments).awaitResult();
  }

  /** Converts gridcheck's {@code jobOptions} to those of weir. */
  static String toParameters(String jobOptions) {
    return jobOptions.replaceAll("--([a-z-]+) ", "--param $1=");
  }

  Command startGridcheck(String arguments) throws IOException {
    return startJava(
        "benchmarks/gridcheck/target/gridcheck.jar",
        "gridcheck.cli.Main",
        arguments
            + (arguments.matches("(broker|history) .*")
                ? ""
                : " --bootstrap-servers " + bootstrapServers));
  }

  Result runGridcheck(String arguments) throws IOException {
    return startGridcheck(arguments).awaitResult();
  }

  /** Submits the grid job with gridcheck's {@code jobOptions}. */
  Result submitGridJob(String name, String jobOptions, String moreArguments) throws IOException {
    return runWeir(
        "job submit "
            + GRID_JAR
            + " --name "
            + name
            + " --param bootstrap-servers="
            + bootstrapServers
            + " "
            + toParameters(jobOptions)
            + " "
            + moreArguments);
  }

  JsonNode getJobStatus(String name) throws IOException {
    return runWeir("job status " + name + " --json").requireSuccess().parseLastLine();
  }

  /** Waits until the job runs and has committed further checkpoints. */
  void waitForCommit(String name) throws IOException {
    waitForCommit(name, () -> false);
  }

  /**
   * Once {@code inputEnded} returns true, requests the checkpoints of an idle job with savepoints.
   * The commit age of such a job stays low without a new checkpoint.
   */
  void waitForCommit(String name, BooleanSupplier inputEnded) throws IOException {
    long committedId = getJobStatus(name).path("committed_checkpoint").asLong();
    var firstNanosById = new HashMap<Long, Long>();
    Polling.waitUntil(
        TIMEOUT,
        "job " + name + " does not commit",
        () -> {
          JsonNode status = getJobStatus(name);
          long checkpointId = status.path("committed_checkpoint").asLong();
          boolean running = status.path("state").asText().equals("RUNNING");
          if (!running
              || !inputEnded.getAsBoolean()
              || status.path("commit_age_millis").asLong() > 500) {
            firstNanosById.clear();
          }
          long idleNanos =
              System.nanoTime()
                  - firstNanosById.computeIfAbsent(checkpointId, _ -> System.nanoTime());
          if (running && checkpointId > committedId + 2) {
            return true;
          }
          if (idleNanos > TimeUnit.MILLISECONDS.toNanos(1500)) {
            runWeir("savepoint create " + name).requireSuccess();
          }
          return false;
        });
  }

  List<JsonNode> listNodes(Predicate<JsonNode> filter) throws IOException {
    return runWeir("cluster status --json")
        .requireSuccess()
        .parseLastLine()
        .path("nodes")
        .valueStream()
        .filter(filter)
        .toList();
  }

  JsonNode findNode(String id) throws IOException {
    return listNodes(node -> node.path("id").asText().equals(id)).getFirst();
  }

  JsonNode findLeader() throws IOException {
    return listNodesFromLeader(IS_LEADER).getFirst();
  }

  /** Like {@link #listNodes}, but waits for a leader, without which no node has a task count. */
  List<JsonNode> listNodesFromLeader(Predicate<JsonNode> filter) throws IOException {
    return Polling.waitUntilPresent(
            TIMEOUT,
            "no leader",
            () -> Optional.of(listNodes(_ -> true)).filter(all -> all.stream().anyMatch(IS_LEADER)))
        .stream()
        .filter(filter)
        .toList();
  }

  void sendSignal(String signal, JsonNode node) throws IOException {
    assertThat(
            new ProcessBuilder("bash", "-c", "kill -" + signal + " " + node.path("pid").asLong())
                .start()
                .onExit()
                .join()
                .exitValue())
        .isZero();
    if (signal.equals("KILL")) {
      Polling.waitUntil(
          TIMEOUT,
          node + " is alive",
          () -> !findNode(node.path("id").asText()).path("alive").asBoolean());
    }
  }

  List<Long> fetchAcknowledgedOffsets(String jobName) {
    try (Admin admin =
        Admin.create(Map.of("bootstrap.servers", bootstrapServers, "enable.metrics.push", false))) {
      return admin
          .listConsumerGroupOffsets("weir-" + jobName)
          .partitionsToOffsetAndMetadata()
          .toCompletionStage()
          .toCompletableFuture()
          .join()
          .values()
          .stream()
          .map(OffsetAndMetadata::offset)
          .toList();
    }
  }

  void restartBusiestWorker() throws IOException {
    JsonNode worker =
        Polling.waitUntilPresent(
            TIMEOUT,
            "no worker has tasks",
            () ->
                listNodes(node -> node.path("task_count").asInt() > 0).stream()
                    .max(Comparator.comparingInt(node -> node.path("task_count").asInt())));
    sendSignal("KILL", worker);
    startNode(worker);
  }

  void startNode(JsonNode node) throws IOException {
    runWeir("node start --id " + node.path("id").asText()).requireSuccess();
  }

  @Override
  public void close() throws IOException {
    runWeir("cluster stop");
    processes.forEach(process -> waitForExit(process.destroyForcibly()));
  }

  /** For an ended process whose pid was reused, {@code onExit} would wait for the new owner. */
  static void waitForExit(Process process) {
    if (process.isAlive()) {
      process.onExit().orTimeout(2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }
  }

  /** The brokers' directories of a fixture are named after the ports of its recording. */
  private void renameBrokerDirectories() throws IOException {
    Path parent = directory.resolve("kafka");
    if (Files.exists(parent)) {
      Path recorded = Files.move(parent, directory.resolve("recorded-kafka"));
      Files.createDirectory(parent);
      try (Stream<Path> paths = Files.list(recorded)) {
        int port = brokerPort;
        for (Path path : paths.sorted().toList()) {
          Files.move(path, parent.resolve("port-" + port));
          port += 2;
        }
      }
    }
  }

  private void startBroker() throws IOException {
    Command command =
        startGridcheck(
            "broker --directory %s --kafka-defaults --members %s --port %s"
                .formatted(
                    directory.resolve("kafka"),
                    bootstrapServers,
                    bootstrapServers.replace("127.0.0.1:", "")));
    broker = command.process();
    Polling.waitUntil(
        TIMEOUT,
        "the brokers do not start; see " + command.outputFile(),
        () -> Files.readString(command.outputFile()).contains("\"ready\""));
  }

  private Command startJava(String jar, String mainClass, String arguments) throws IOException {
    Path jarFile = ROOT.resolve(jar);
    return startClass(jarFile + ":" + jarFile.resolveSibling("lib") + "/*", mainClass, arguments);
  }

  private Command startClass(String classPath, String mainClass, String arguments)
      throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1500m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                classPath,
                mainClass));
    Pattern.compile(" +").splitAsStream(arguments).forEach(command::add);
    Path outputFile = Files.createTempFile(directory, "output-", ".log");
    var builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    processes.add(builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start());
    return new Command(processes.getLast(), outputFile);
  }
}
