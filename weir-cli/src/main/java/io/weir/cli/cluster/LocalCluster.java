package io.weir.cli.cluster;

import com.fasterxml.jackson.databind.DeserializationFeature;
import io.weir.api.store.ObjectStore;
import io.weir.cli.process.MemoryPlan;
import io.weir.coordinator.membership.ClusterIdentity;
import io.weir.http.ApiClient;
import io.weir.http.ApiServer;
import io.weir.http.JsonFormat;
import io.weir.http.Polling;
import io.weir.network.ClusterSecret;
import io.weir.network.transport.ShmTransport;
import io.weir.store.DirectoryStore;
import io.weir.store.ObjectStores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** A cluster directory and the processes that it describes. */
public final class LocalCluster {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);
  private static final int DENSE_WORKERS_PER_CORE = 8;

  /**
   * With many workers per core, each wake-up starts with cold caches, so periodic work is rarer.
   * See journal/dense-workers.md.
   */
  private static final List<String> DENSE_OPTIONS =
      List.of(
          "-Dweir.network-tick-ms=2000",
          "-Dweir.overrun-ms=500",
          "-Dweir.fetch-interval-ms=200",
          "-XX:AsyncDeflationInterval=0",
          "-XX:ServiceThreadCleanupInterval=60000");

  final ClusterSettings settings;
  private final Path root;

  private LocalCluster(Path root, ClusterSettings settings) {
    this.root = root;
    this.settings = settings;
  }

  static boolean exists(Path directory) {
    return Files.exists(directory.resolve("cluster.json"));
  }

  public static LocalCluster openCluster(Path directory) throws IOException {
    if (!exists(directory)) {
      throw new IllegalArgumentException(
          directory + " is not a cluster directory: create one with weir cluster start");
    }
    return new LocalCluster(
        directory.toRealPath(),
        JsonFormat.MAPPER
            .readerFor(ClusterSettings.class)
            .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .readValue(directory.resolve("cluster.json").toFile()));
  }

  /**
   * Waits for other commands that start or stop nodes of {@code directory}, which would overwrite
   * each other's pid files. Closing the result releases the lock.
   */
  static FileChannel lockDirectory(Path directory) throws IOException {
    FileChannel channel =
        FileChannel.open(
            Files.createDirectories(directory).resolve("lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    var _ = channel.lock();
    return channel;
  }

  /**
   * Stores the settings. A new cluster keeps the directory's secret or gets one, and needs an
   * unused store unless {@code adoptStore} is set.
   */
  static LocalCluster saveCluster(Path directory, ClusterSettings settings, boolean adoptStore)
      throws IOException, InterruptedException {
    var cluster = new LocalCluster(Files.createDirectories(directory).toRealPath(), settings);
    Map<String, String> credentials = exists(directory) ? Map.of() : cluster.prepareCredentials();
    // A location that cannot be used must fail before it is stored.
    if (adoptStore || !exists(directory)) {
      cluster.assignStore(adoptStore);
    }
    for (Map.Entry<String, String> file : credentials.entrySet()) {
      cluster.writeFile(file.getKey(), file.getValue());
    }
    cluster.writeFile(
        "cluster.json",
        JsonFormat.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(settings));
    return cluster;
  }

  public ApiClient createClient() throws IOException {
    return new ApiClient(
        listNodes().stream().map(LocalNode::getHttpUrl).filter(Objects::nonNull).toList(),
        CredentialOptions.readSecrets(root.resolve("secret"), findAcceptedSecret().orElse(null)));
  }

  private Optional<Path> findAcceptedSecret() {
    return Optional.of(root.resolve("accepted-secret")).filter(Files::exists);
  }

  /** Asks nobody if no coordinator runs, since another cluster may be using the ports. */
  Optional<ApiClient.LeaderStatus> findLeader() throws IOException {
    return listNodes().stream()
            .anyMatch(node -> node.getHttpUrl() != null && node.findProcess().isPresent())
        ? createClient().findLeader()
        : Optional.empty();
  }

  List<LocalNode> listNodes() {
    String coordinators =
        IntStream.range(0, settings.coordinators())
            .mapToObj(
                index ->
                    "coordinator-"
                        + (index + 1)
                        + "=127.0.0.1:"
                        + (settings.basePort() + 2 * index))
            .collect(Collectors.joining(","));
    var common =
        new ArrayList<>(
            List.of(
                "--coordinators",
                coordinators,
                "--secret-file",
                root.resolve("secret").toString(),
                "--store",
                settings.store()));
    findAcceptedSecret()
        .ifPresent(file -> common.addAll(List.of("--accepted-secret-file", file.toString())));
    var nodes = new ArrayList<LocalNode>();
    for (int index = 0; index < settings.coordinators(); index++) {
      nodes.add(
          new LocalNode(
              root,
              "coordinator-" + (index + 1),
              "coordinator",
              getZone(index),
              getHostAddress(0),
              settings.basePort() + 2 * index,
              MemoryPlan.parseSize(MemoryPlan.DEFAULT_COORDINATOR_SIZE).getCoordinatorOptions(),
              common));
    }
    var workerOptions =
        new ArrayList<>(
            MemoryPlan.parseSize(settings.workerMemory()).getWorkerOptions(settings.threads()));
    if (hasManySmallWorkers()) {
      workerOptions.addAll(ClassArchive.getJvmOptions(root));
      if (settings.workers()
          >= DENSE_WORKERS_PER_CORE * Runtime.getRuntime().availableProcessors()) {
        workerOptions.addAll(DENSE_OPTIONS);
      }
    }
    for (int index = 0; index < settings.workers(); index++) {
      int port = settings.basePort() + ClusterSettings.COORDINATOR_PORT_COUNT + index;
      int hostIndex = index % settings.hosts();
      InetAddress host = getHostAddress(hostIndex);
      var arguments = new ArrayList<>(common);
      arguments.addAll(
          List.of(
              "--listen",
              host.getHostAddress() + ":" + port,
              "--host-label",
              "host-" + (hostIndex + 1),
              "--threads",
              Integer.toString(settings.threads()),
              "--worker-memory",
              settings.workerMemory()));
      nodes.add(
          new LocalNode(
              root,
              "worker-" + (index + 1),
              "worker",
              getZone(hostIndex),
              host,
              port,
              workerOptions,
              arguments));
    }
    return nodes;
  }

  private @Nullable String getZone(int index) {
    return settings.zones() == 0 ? null : "zone-" + (index % settings.zones() + 1);
  }

  /** Each host label has its own loopback address, so that the leader counts it as a machine. */
  private static InetAddress getHostAddress(int hostIndex) {
    return InetAddress.ofLiteral("127.0.%d.%d".formatted(hostIndex / 254, hostIndex % 254 + 1));
  }

  /**
   * Starts {@code nodes} and waits until they listen and {@code ready} holds. After a failure, it
   * stops them again.
   */
  void startNodes(List<LocalNode> nodes, Polling.Probe<Boolean> ready) throws IOException {
    checkStoreExists();
    for (LocalNode node : nodes) {
      waitForFreePort(node);
    }
    if (hasManySmallWorkers() && nodes.size() >= ClassArchive.MIN_WORKER_COUNT) {
      ClassArchive.createArchive(
          root, Files.createDirectories(root.resolve("logs")).resolve("class-archive.log"));
    }
    var processes = new LinkedHashMap<LocalNode, Process>();
    ApiClient client = createClient();
    // The secret may have been rotated.
    writeFile("token", client.getToken());
    try {
      for (LocalNode node : nodes) {
        // An equal share among hundreds of busy workers is too little to keep a leader.
        processes.put(node, node.startProcess(hasManySmallWorkers() && node.getHttpUrl() == null));
      }
      var starting = new ArrayList<>(nodes);
      Polling.waitUntil(
          Duration.ofSeconds(90L + nodes.size()),
          "the nodes are not ready: see " + root.resolve("logs"),
          () -> {
            for (Map.Entry<LocalNode, Process> started : processes.entrySet()) {
              if (!started.getValue().isAlive()) {
                throw new IOException(started.getKey().describeExit());
              }
            }
            starting.removeIf(
                node ->
                    node.getHttpUrl() == null
                        ? isListening(node)
                        : client.isHealthy(node.getHttpUrl()));
            return starting.isEmpty() && ready.check();
          });
    } catch (IOException | RuntimeException exception) {
      stopNodes(nodes);
      throw exception;
    }
  }

  /**
   * Stops the coordinators first, so that they do not move jobs from one stopping worker to the
   * next.
   */
  void stopNodes(List<LocalNode> nodes) throws IOException {
    List<LocalNode> stopped =
        nodes.stream().filter(node -> node.findProcess().isPresent()).toList();
    for (String role : List.of("coordinator", "worker")) {
      List<LocalNode> group = stopped.stream().filter(node -> node.role().equals(role)).toList();
      group.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
      long startNanos = System.nanoTime();
      Polling.waitUntil(
          Duration.ofSeconds(60),
          "some nodes survived SIGKILL",
          () -> {
            List<ProcessHandle> running =
                group.stream().flatMap(node -> node.findProcess().stream()).toList();
            if (System.nanoTime() - startNanos > STOP_TIMEOUT.toNanos()) {
              running.forEach(ProcessHandle::destroyForcibly);
            }
            return running.isEmpty();
          });
    }
    for (LocalNode node : nodes) {
      // The files are named after the port, which another cluster may be using.
      if (stopped.contains(node) || isPortFree(node.host(), node.port())) {
        ShmTransport.deleteFiles(new InetSocketAddress(node.host(), node.port()));
      }
    }
  }

  /** Returns the contents of the missing credential files, by name and in the order of writing. */
  private Map<String, String> prepareCredentials() throws IOException {
    var contents = new LinkedHashMap<String, String>();
    Path secretFile = root.resolve("secret");
    Path tokenFile = root.resolve("token");
    String secret =
        Files.exists(secretFile) ? Files.readString(secretFile) : ClusterSecret.generateText();
    String token = new ClusterSecret(secret).createProof(ApiServer.TOKEN_PURPOSE);
    if (!Files.exists(secretFile)) {
      contents.put("secret", secret);
    }
    if (!Files.exists(tokenFile)) {
      contents.put("token", token);
    } else if (!Files.readString(tokenFile).strip().equals(token)) {
      throw new IllegalArgumentException(
          "file="
              + tokenFile
              + " is not this cluster's token: move it, or choose another --directory");
    }
    return contents;
  }

  private boolean hasManySmallWorkers() {
    return settings.workers() >= ClassArchive.MIN_WORKER_COUNT
        && MemoryPlan.parseSize(settings.workerMemory()).isLean();
  }

  private void assignStore(boolean adoptStore) throws IOException, InterruptedException {
    Optional<Path> directory = findStoreDirectory();
    if (directory.isPresent()) {
      Files.createDirectories(directory.get());
    }
    List<LocalNode> coordinators = listNodes().subList(0, settings.coordinators());
    List<String> ids = coordinators.stream().map(LocalNode::id).toList();
    try (ObjectStore store = ObjectStores.openStore(getStoreLocation())) {
      if (adoptStore) {
        ClusterIdentity.adoptStore(store, ids, Thread::sleep);
        for (LocalNode coordinator : coordinators) {
          FileUtils.deleteDirectory(coordinator.getDataDirectory().toFile());
        }
      } else {
        ClusterIdentity.initializeStore(store, ids);
      }
    }
  }

  /** Coordinators with empty disks would take an empty mount point for a new cluster's store. */
  private void checkStoreExists() throws IOException {
    Optional<Path> directory = findStoreDirectory();
    if (directory.isPresent()
        && !(Files.isDirectory(directory.get())
            && ClusterIdentity.isStoreUsed(new DirectoryStore(directory.get())))) {
      throw new IllegalStateException(
          "store="
              + directory.get()
              + " is missing or empty, and it holds the jobs' state: mount or restore it. If it is lost, run cluster start --adopt-store");
    }
  }

  private Optional<Path> findStoreDirectory() {
    return ObjectStores.findDirectory(settings.store()).map(root::resolve);
  }

  private String getStoreLocation() {
    return findStoreDirectory().map(Path::toString).orElse(settings.store());
  }

  /** A killed process keeps its port for a moment after it has stopped counting as alive. */
  private static void waitForFreePort(LocalNode node) throws IOException {
    for (int port : node.listPorts()) {
      Polling.waitUntil(
          STOP_TIMEOUT,
          "port=" + port + " of " + node.id() + " is in use: choose another --base-port",
          () -> isPortFree(node.host(), port));
    }
  }

  private static boolean isPortFree(InetAddress host, int port) {
    try (var _ = new ServerSocket(port, 1, host)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isListening(LocalNode node) {
    try (var _ = new Socket(node.host(), node.port())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private void writeFile(String name, String text) throws IOException {
    Path temporary =
        Files.createTempFile(
            root,
            name,
            null,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(temporary, text + "\n", StandardOpenOption.SYNC);
    Files.move(temporary, root.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }
}
