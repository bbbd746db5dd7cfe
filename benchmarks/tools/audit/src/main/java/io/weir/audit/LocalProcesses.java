package io.weir.audit;

import static java.util.Objects.requireNonNull;

import io.weir.http.Polling;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Three brokers and a cluster of real processes on this machine, driven by their command lines. */
public final class LocalProcesses implements Closeable {
  public static final List<String> BROKERS = listIds("broker", 3);
  public static final List<String> COORDINATORS = listIds("coordinator", 3);
  public static final List<String> WORKERS = listIds("worker", 3);
  static final int ZONE_COUNT = 3;
  static final long WORKER_MEMORY_BYTES = 512L << 20;
  private static final List<String> JAVA_OPTIONS =
      List.of(
          "-Xmx1g",
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow");

  /**
   * Where and how the processes run.
   *
   * @param root the built source tree
   * @param basePort the first of 32 free ports
   * @param nodeJavaOptions more JVM options for the nodes
   * @param zoned whether the nodes are in three zones, of which the first has a further worker
   */
  public record Settings(
      Path root, Path directory, int basePort, String nodeJavaOptions, boolean zoned) {
    public Settings(Path root, Path directory, int basePort, String nodeJavaOptions) {
      this(root, directory, basePort, nodeJavaOptions, false);
    }

    Path getCurrentRelease() {
      return root.resolve("weir-cli/target");
    }

    List<String> listProcessIds() {
      return Stream.of(COORDINATORS, listWorkerIds(), BROKERS).flatMap(List::stream).toList();
    }

    List<String> listWorkerIds() {
      return zoned ? listIds("worker", ZONE_COUNT + 1) : WORKERS;
    }
  }

  final Settings settings;
  final List<String> workerIds;
  private final Path clusterDirectory;
  private final @Nullable NetworkNamespaces network;

  /** The brokers, and with a {@link #network} also the nodes. */
  private final Map<String, Process> children = new ConcurrentHashMap<>();

  /** By node id, the directory of a release other than that of {@link Settings#root}. */
  private final Map<String, Path> releases = new ConcurrentHashMap<>();

  LocalProcesses(Settings settings, @Nullable NetworkNamespaces network) throws IOException {
    this.network = network;
    this.settings = settings;
    this.workerIds = settings.listWorkerIds();
    this.clusterDirectory = Files.createDirectories(settings.directory()).resolve("cluster");
    for (String id : BROKERS) {
      startBroker(id);
    }
  }

  void startCluster() throws IOException {
    if (network == null) {
      startLoopbackNodes();
    } else {
      startSeparateNodes();
    }
    for (String id : BROKERS) {
      Polling.waitUntil(
          Duration.ofMinutes(4),
          id + " does not start",
          () -> Files.readString(getLog(id)).contains("\"ready\""));
    }
  }

  private void startSeparateNodes() throws IOException {
    Files.createDirectories(resolvePath("store"));
    Files.writeString(
        Files.createFile(
            resolvePath("secret"),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))),
        UUID.randomUUID().toString());
    for (String id : Stream.concat(COORDINATORS.stream(), workerIds.stream()).toList()) {
      startSeparateNode(id);
    }
    Polling.waitUntil(
        Duration.ofMinutes(4),
        "the workers do not register",
        () -> {
          try {
            return workerIds.stream().allMatch(runWeir("worker", "list")::contains);
          } catch (IOException _) {
            // No coordinator leads yet.
            return false;
          }
        });
  }

  private void startSeparateNode(String id) throws IOException {
    boolean worker = workerIds.contains(id);
    var arguments =
        new ArrayList<>(
            List.of(
                worker ? "worker" : "coordinator",
                "run",
                "--allow-plaintext",
                "--id=" + id,
                "--store=" + resolvePath("store"),
                "--data-directory=" + resolvePath("nodes/" + id)));
    if (worker) {
      arguments.addAll(
          List.of(
              "--listen=" + getHost(id) + ":" + settings.basePort(),
              "--threads=2",
              "--worker-memory=" + (WORKER_MEMORY_BYTES >> 20) + "m"));
    }
    if (settings.zoned()) {
      arguments.add("--zone=zone-" + (getZoneIndex(id) + 1));
    }
    String[] query =
        Stream.concat(arguments.stream(), Stream.of("--print-jvm-options")).toArray(String[]::new);
    var options = new ArrayList<>(runWeir(query).lines().toList());
    String extraOptions =
        System.getenv().getOrDefault("WEIR_JAVA_OPTIONS", "") + " " + settings.nodeJavaOptions();
    Stream.of(extraOptions.split(" ", -1)).filter(each -> !each.isEmpty()).forEach(options::add);
    children.put(
        id,
        startJava(
            id, options, settings.getCurrentRelease(), createWeirCommand(arguments), getLog(id)));
  }

  private void startLoopbackNodes() throws IOException {
    runWeir(
        "cluster",
        "start",
        "--workers",
        "" + workerIds.size(),
        settings.zoned() ? "--zones=" + ZONE_COUNT : "--hosts=2",
        "--threads",
        "2",
        "--worker-memory",
        (WORKER_MEMORY_BYTES >> 20) + "m",
        "--base-port",
        "" + (settings.basePort() + 2));
  }

  void submitJob(List<String> jobParameters, String... options) throws IOException {
    var arguments =
        new ArrayList<>(
            List.of(
                "job",
                "submit",
                getJobJar().toString(),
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
        .map(id -> getHost(id) + ":" + getBrokerPort(id))
        .collect(Collectors.joining(","));
  }

  List<String> listCoordinatorUrls() {
    return COORDINATORS.stream()
        .map(id -> "http://" + getHost(id) + ":" + (getCoordinatorPort(id) + 1))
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
        isChild(id)
            ? Optional.ofNullable(children.get(id)).map(Process::toHandle)
            : Files.exists(pidFile)
                ? ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
                : Optional.empty();
    if (process.isEmpty()) {
      return process;
    }
    // A node of another cluster, with the same id, can have reused the pid.
    String marker = isChild(id) ? "" : clusterDirectory.toRealPath() + "/nodes/" + id + " ";
    return process.filter(
        handle -> handle.info().commandLine().filter(line -> line.contains(marker)).isPresent());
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
    if (!isChild(id)) {
      runRelease(
          releases.getOrDefault(id, settings.getCurrentRelease()), "node", "start", "--id", id);
      return;
    }
    Process previous = requireNonNull(children.get(id));
    // For an ended process whose pid was reused, onExit would wait for the new owner.
    if (previous.isAlive()) {
      previous.onExit().join();
    }
    if (BROKERS.contains(id)) {
      startBroker(id);
    } else {
      startSeparateNode(id);
    }
  }

  /** Returns the command's output. */
  String runWeir(String... arguments) throws IOException {
    return runRelease(
        releases.getOrDefault(COORDINATORS.getFirst(), settings.getCurrentRelease()), arguments);
  }

  /** Restarts a node with {@code release}, which it keeps after later faults. */
  void restartNode(String id, Path release) throws IOException {
    releases.put(id, release);
    runRelease(release, "node", "restart", "--id", id);
  }

  Path getJobJar() {
    return settings.root().resolve("benchmarks/tools/audit/target/audit.jar");
  }

  /** Returns a zone's coordinator, workers and broker. */
  List<String> listZoneIds(int zoneIndex) {
    return settings.listProcessIds().stream().filter(id -> getZoneIndex(id) == zoneIndex).toList();
  }

  static int getZoneIndex(String id) {
    return (Integer.parseInt(id.substring(id.indexOf('-') + 1)) - 1) % ZONE_COUNT;
  }

  private String runRelease(Path release, String... arguments) throws IOException {
    Path outputFile = Files.createTempFile(settings.directory(), "weir-", ".log");
    int exitCode =
        startJava(
                NetworkNamespaces.CLIENT,
                JAVA_OPTIONS,
                release,
                createWeirCommand(List.of(arguments)),
                outputFile)
            .onExit()
            .join()
            .exitValue();
    String output = Files.readString(outputFile);
    Files.delete(outputFile);
    if (exitCode != 0) {
      throw new IOException(
          "weir " + String.join(" ", arguments) + " returned exitCode=" + exitCode + ": " + output);
    }
    return output;
  }

  @Override
  public void close() throws IOException {
    killProcesses(BROKERS);
    killProcesses(COORDINATORS);
    killProcesses(workerIds);
    if (network == null) {
      runWeir("cluster", "stop");
    }
  }

  private List<String> createWeirCommand(List<String> arguments) {
    var command = new ArrayList<>(List.of("io.weir.cli.Main"));
    command.addAll(arguments);
    if (network == null) {
      command.addAll(List.of("--directory", clusterDirectory.toString()));
    } else {
      command.add("--secret-file=" + resolvePath("secret"));
      command.add(
          "--coordinators="
              + COORDINATORS.stream()
                  .map(id -> id + "=" + getHost(id) + ":" + getCoordinatorPort(id))
                  .collect(Collectors.joining(",")));
    }
    return command;
  }

  private boolean isChild(String id) {
    return network != null || BROKERS.contains(id);
  }

  private String getHost(String id) {
    return network == null ? "127.0.0.1" : network.getHost(id);
  }

  /** Each coordinator serves HTTP on the next port. */
  private int getCoordinatorPort(String id) {
    return settings.basePort() + 2 + 2 * COORDINATORS.indexOf(id);
  }

  /** Each broker also uses the next port. */
  private int getBrokerPort(String id) {
    return settings.basePort() + 26 + 2 * BROKERS.indexOf(id);
  }

  private Path getLog(String id) {
    return settings.directory().resolve(id + ".log");
  }

  private void startBroker(String id) throws IOException {
    var arguments =
        new ArrayList<>(
            List.of(
                "gridcheck.cli.Main",
                "broker",
                "--directory",
                settings.directory().resolve(id).toString(),
                "--kafka-defaults",
                "--members",
                getBootstrapServers(),
                "--host",
                getHost(id),
                "--port",
                "" + getBrokerPort(id)));
    if (network != null) {
      // One broker then coordinates all transactions, so its isolation affects every sink shard.
      arguments.add("--setting=transaction.state.log.num.partitions=1");
    }
    children.put(
        id,
        startJava(
            id,
            JAVA_OPTIONS,
            settings.root().resolve("benchmarks/gridcheck/target"),
            arguments,
            getLog(id)));
  }

  private Process startJava(
      String id,
      List<String> javaOptions,
      Path jarDirectory,
      List<String> arguments,
      Path outputFile)
      throws IOException {
    var command = new ArrayList<String>(network == null ? List.of() : network.getCommandPrefix(id));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(javaOptions);
    command.addAll(List.of("-cp", jarDirectory + "/*:" + jarDirectory + "/lib/*"));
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
