package io.weir.audit;

import static java.util.Objects.requireNonNull;

import io.weir.http.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three brokers and a cluster of real processes on this machine, driven by their command lines. */
public final class LocalProcesses implements Closeable {
  public static final List<String> BROKERS = listIds("broker", 3);
  public static final List<String> COORDINATORS = listIds("coordinator", 3);
  public static final List<String> WORKERS = listIds("worker", 3);
  static final long WORKER_MEMORY_BYTES = 512L << 20;

  /**
   * Where and how the processes run.
   *
   * @param root the built source tree
   * @param basePort the first of 32 free ports
   * @param nodeJavaOptions more JVM options for the nodes
   */
  public record Settings(Path root, Path directory, int basePort, String nodeJavaOptions) {}

  private final Settings settings;
  private final Path clusterDirectory;
  private final Map<String, Process> brokers = new ConcurrentHashMap<>();

  LocalProcesses(Settings settings) throws IOException {
    this.settings = settings;
    this.clusterDirectory = Files.createDirectories(settings.directory()).resolve("cluster");
    for (String id : BROKERS) {
      startBroker(id);
    }
  }

  void startCluster() throws IOException {
    runWeir(
        "cluster",
        "start",
        "--workers",
        "" + WORKERS.size(),
        "--hosts",
        "2",
        "--threads",
        "2",
        "--worker-memory",
        (WORKER_MEMORY_BYTES >> 20) + "m",
        "--base-port",
        "" + (settings.basePort() + 2));
    for (String id : BROKERS) {
      Polling.waitUntil(
          Duration.ofMinutes(4),
          id + " does not start",
          () -> Files.readString(getBrokerLog(id)).contains("\"ready\""));
    }
  }

  void submitJob(List<String> jobParameters, String... options) throws IOException {
    var arguments =
        new ArrayList<>(
            List.of(
                "job",
                "submit",
                settings.root().resolve("benchmarks/audit/target/audit.jar").toString(),
                "--name",
                AuditJob.NAME,
                "--param",
                "bootstrap-servers=" + getBootstrapServers()));
    jobParameters.forEach(parameter -> arguments.add("--param=" + parameter));
    arguments.addAll(List.of(options));
    runWeir(arguments.toArray(String[]::new));
  }

  String getBootstrapServers() {
    return BROKERS.stream()
        .map(id -> "127.0.0.1:" + getBrokerPort(id))
        .collect(Collectors.joining(","));
  }

  List<String> listCoordinatorUrls() {
    return IntStream.range(0, COORDINATORS.size())
        .mapToObj(index -> "http://127.0.0.1:" + (settings.basePort() + 3 + 2 * index))
        .toList();
  }

  /** Returns a path in the cluster's directory. */
  public Path resolvePath(String name) {
    return clusterDirectory.resolve(name);
  }

  /** Returns a running node or broker. A zombie has no command line. */
  public Optional<ProcessHandle> findProcess(String id) throws IOException {
    Path pidFile = resolvePath("pids/" + id + ".pid");
    Optional<ProcessHandle> process =
        BROKERS.contains(id)
            ? Optional.ofNullable(brokers.get(id)).map(Process::toHandle)
            : Files.exists(pidFile)
                ? ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
                : Optional.empty();
    return process.filter(
        handle ->
            handle.info().commandLine().isPresent()
                && (BROKERS.contains(id)
                    || handle.info().commandLine().orElse("").contains("/nodes/" + id + " ")));
  }

  /** Runs a system command with the pid of {@code id} as its last argument, if that is running. */
  void runWithPid(String id, String... command) throws IOException {
    Optional<ProcessHandle> process = findProcess(id);
    if (process.isPresent()) {
      int exitCode =
          new ProcessBuilder(
                  Stream.concat(Stream.of(command), Stream.of("" + process.get().pid())).toList())
              .start()
              .onExit()
              .join()
              .exitValue();
      if (exitCode != 0 && findProcess(id).isPresent()) {
        throw new IOException(List.of(command) + " returned exitCode=" + exitCode + " for " + id);
      }
    }
  }

  void killProcesses(List<String> ids) throws IOException {
    for (String id : ids) {
      findProcess(id).ifPresent(ProcessHandle::destroyForcibly);
    }
    for (String id : ids) {
      Polling.waitUntil(
          Duration.ofMinutes(1), id + " survives SIGKILL", () -> findProcess(id).isEmpty());
    }
  }

  void startProcess(String id) throws IOException {
    if (BROKERS.contains(id)) {
      requireNonNull(brokers.get(id)).onExit().join();
      startBroker(id);
    } else {
      runWeir("node", "start", "--id", id);
    }
  }

  void runWeir(String... arguments) throws IOException {
    Path outputFile = Files.createTempFile(settings.directory(), "weir-", ".log");
    var command = new ArrayList<>(List.of("io.weir.cli.Main"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--directory", clusterDirectory.toString()));
    int exitCode = startJava("weir-cli/target", command, outputFile).onExit().join().exitValue();
    String output = Files.readString(outputFile);
    Files.delete(outputFile);
    if (exitCode != 0) {
      throw new IOException(
          "weir " + String.join(" ", arguments) + " returned exitCode=" + exitCode + ": " + output);
    }
  }

  @Override
  public void close() throws IOException {
    killProcesses(BROKERS);
    killProcesses(COORDINATORS);
    killProcesses(WORKERS);
    runWeir("cluster", "stop");
  }

  /** Each broker also uses the next port. */
  private int getBrokerPort(String id) {
    return settings.basePort() + 26 + 2 * BROKERS.indexOf(id);
  }

  private Path getBrokerLog(String id) {
    return settings.directory().resolve(id + ".log");
  }

  private void startBroker(String id) throws IOException {
    Process broker =
        startJava(
            "benchmarks/gridcheck/target",
            List.of(
                "gridcheck.cli.Main",
                "broker",
                "--directory",
                settings.directory().resolve(id).toString(),
                "--kafka-defaults",
                "--members",
                getBootstrapServers(),
                "--port",
                "" + getBrokerPort(id)),
            getBrokerLog(id));
    brokers.put(id, broker);
  }

  private Process startJava(String buildDirectory, List<String> arguments, Path outputFile)
      throws IOException {
    Path jarDirectory = settings.root().resolve(buildDirectory);
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                jarDirectory + "/*:" + jarDirectory + "/lib/*"));
    command.addAll(arguments);
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(outputFile.toFile()));
    builder
        .environment()
        .merge(
            "WEIR_JAVA_OPTIONS",
            settings.nodeJavaOptions(),
            (inherited, added) -> inherited + " " + added);
    return builder.start();
  }

  private static List<String> listIds(String role, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(index -> role + "-" + index).toList();
  }
}
