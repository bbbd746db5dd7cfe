package io.weir.cli.node;

import io.weir.api.store.ObjectStore;
import io.weir.cli.job.NodeOperations;
import io.weir.cli.process.ErrorFile;
import io.weir.cli.process.LogRotation;
import io.weir.cli.process.MemoryGuard;
import io.weir.cli.process.MemoryPlan;
import io.weir.cli.process.ProcessPriority;
import io.weir.cli.process.TerminationSignal;
import io.weir.coordinator.membership.SameStoreNetwork;
import io.weir.coordinator.membership.WorkerRegistration;
import io.weir.http.ApiClient;
import io.weir.http.WorkerServer;
import io.weir.network.Binding;
import io.weir.network.ClusterSecret;
import io.weir.network.NodeNetwork;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.runtime.session.CoordinatorSession;
import io.weir.runtime.worker.JarJobLoader;
import io.weir.runtime.worker.WorkerRuntime;
import io.weir.state.checkpoint.StateBackend;
import io.weir.store.ObjectStores;
import io.weir.store.PrivateFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Assembles a worker process. */
@Command(
    name = "worker",
    description = "Run a worker in the foreground, or list and drain workers.",
    subcommands = {
      NodeOperations.ListWorkers.class,
      NodeOperations.Drain.class,
      NodeOperations.Undrain.class
    })
public final class WorkerCommand {
  private static final Duration STORE_CHECK_INTERVAL = Duration.ofSeconds(10);

  /** Less than the 3 s after which {@code cluster stop} sends SIGKILL. */
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 2500;

  @Command(name = "run", description = "Run a worker.")
  void runWorker(
      @Mixin NodeOptions options,
      @Mixin WorkerAddressOptions addresses,
      @Option(
              names = "--threads",
              paramLabel = "T",
              defaultValue = "0",
              description = "Event-loop threads. Default: the core count.")
          int threads,
      @Option(
              names = "--worker-memory",
              paramLabel = "SIZE",
              defaultValue = "2g",
              description = "The memory of the whole process. Default: 2g.")
          String memory,
      @Option(
              names = "--disk-cache-gib",
              paramLabel = "N",
              description = "The local cache of state files. Default: half of the free space.")
          @Nullable Double diskCacheGib,
      // A drain replaces a recovery by a planned move. It is off since it delays the stop of a
      // whole
      // cluster. Set it where workers are replaced one by one. See journal/kubernetes.md.
      @Option(
              names = "--drain-timeout",
              paramLabel = "SECONDS",
              defaultValue = "0",
              description =
                  "After SIGTERM, wait this long for other workers to take the tasks. Default: 0.")
          int drainTimeoutSeconds)
      throws IOException, InterruptedException {
    MemoryPlan plan = MemoryPlan.parseSize(memory);
    int threadCount = threads > 0 ? threads : Runtime.getRuntime().availableProcessors();
    if (options.printJvmOptions) {
      plan.getWorkerOptions(threadCount).forEach(System.out::println);
      ErrorFile.getJvmOptions(options.dataDirectory).forEach(System.out::println);
      return;
    }
    NodeOptions.prepareProcess();
    Binding binding = addresses.createBinding(options);
    ClusterSecret secret = options.readSecret();
    SSLContext tlsContext = options.loadTlsContext();
    if (drainTimeoutSeconds < 0) {
      throw new IllegalArgumentException("--drain-timeout=" + drainTimeoutSeconds + " is negative");
    }
    if (options.coordinators.containsKey(options.id)) {
      throw new IllegalArgumentException(
          "id=" + options.id + " is that of a coordinator: choose another --id");
    }
    FileChannel directoryLock = DataDirectoryLock.lockDirectory(options.dataDirectory);
    var lifecycle = new WorkerLifecycle(options.id);
    if (addresses.findHttpAddress(binding) instanceof InetSocketAddress httpAddress) {
      var _ =
          new WorkerServer(secret, lifecycle::findUnreadyCause)
              .startServer(httpAddress, tlsContext);
    }
    ClusterStore clusterStore = ClusterStore.waitForIdentity(ObjectStores.openStore(options.store));
    clusterStore.startMonitor(STORE_CHECK_INTERVAL, ClusterStore::verifyStore);
    ObjectStore store = clusterStore.store();
    var scheduler = new ThreadScheduler(options.id, threadCount);
    var _ =
        scheduler
            .getPriorityUse()
            .thenRunAsync(ProcessPriority::restorePriority, scheduler::executeBlocking);
    var network =
        new NodeNetwork(
            options.id,
            addresses.getHostLabel(binding),
            options.getZone(),
            binding,
            clusterStore.deriveNodeSecret(secret),
            true,
            tlsContext);
    // No peer knows this incarnation before its first heartbeat.
    network.startNetwork();
    WorkerRegistration.registerWorker(network, store);
    var session =
        new CoordinatorSession(
            scheduler,
            SameStoreNetwork.announceProcess(network, store, scheduler),
            options.getCoordinators(),
            threadCount,
            store);
    StateBackend backend =
        createBackend(
            options.dataDirectory, session.getMonitoredStore(), plan, diskCacheGib, scheduler);
    MemoryGuard.startGuard(plan, backend.getMemory(), scheduler);
    CrashReporter.installHandlers(network, options);
    var runtime =
        new WorkerRuntime(
            scheduler,
            network,
            session,
            backend,
            new JarJobLoader(store, options.dataDirectory.resolve("jars")),
            plan.getBufferBytes());
    session.startSession(runtime);
    // The leader reports its clock in answer to a heartbeat, which proves both directions.
    lifecycle.setProbes(
        () -> session.getLeaderEpochMillis() != Long.MIN_VALUE,
        () -> !runtime.getReports().isEmpty());

    if (drainTimeoutSeconds > 0) {
      TerminationSignal.runBeforeExit(
          () ->
              lifecycle.drainWorker(
                  ApiClient.forAddresses(options.coordinators.values(), secret, tlsContext),
                  Duration.ofSeconds(drainTimeoutSeconds)));
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDownWorker(runtime, network)));
    options.logStart("worker", binding.listenAddress());
    try (directoryLock) {
      LogRotation.rotateUntilExit();
    }
  }

  private static void shutDownWorker(WorkerRuntime runtime, NodeNetwork network) {
    try {
      runtime
          .prepareShutdown()
          .completeOnTimeout(null, SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    } finally {
      network.close();
    }
  }

  private static StateBackend createBackend(
      Path dataDirectory,
      ObjectStore store,
      MemoryPlan plan,
      @Nullable Double diskCacheGib,
      Scheduler scheduler)
      throws IOException {
    Path stateDirectory = PrivateFiles.createDirectory(dataDirectory.resolve("state"));
    return diskCacheGib == null
        ? new StateBackend(store, stateDirectory, plan.getStateBytes(), scheduler)
        : new StateBackend(
            store,
            stateDirectory,
            plan.getStateBytes(),
            (long) (diskCacheGib * (1L << 30)),
            scheduler);
  }
}
