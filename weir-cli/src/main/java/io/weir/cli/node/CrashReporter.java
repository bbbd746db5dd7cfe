package io.weir.cli.node;

import io.weir.cli.CommandArguments;
import io.weir.cli.Main;
import io.weir.cli.process.ErrorFile;
import io.weir.cli.process.LogFormat;
import io.weir.coordinator.membership.SameStoreNetwork;
import io.weir.network.Binding;
import io.weir.network.NodeNetwork;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.AttemptId;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.runtime.worker.JobScope;
import io.weir.store.ObjectStores;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;

/**
 * Tells the coordinators why a worker ends by itself. Where the worker can run no further code, its
 * JVM starts this class in another process: see {@link ErrorFile}.
 */
@SuppressWarnings("NullAway.Init")
public final class CrashReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CrashReporter.class);
  private static final Duration PROCESS_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  /** Shorter than the time after which a heartbeat would refute the worker's end. */
  private static final Duration WORKER_REPLY_TIMEOUT = Duration.ofMillis(500);

  @Mixin private NodeOptions options;

  @Mixin private WorkerAddressOptions addresses;

  private CrashReporter() {}

  /** Takes the pid of the suspended worker, and uses its command line. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    CompletableFuture.delayedExecutor(PROCESS_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .execute(() -> Runtime.getRuntime().halt(1));
    LogFormat.configureLogging();
    String pid = arguments[0];
    List<String> commandLine =
        List.of(
            Files.readString(
                    Path.of("/proc", pid, "cmdline"),
                    Charset.forName(System.getProperty("native.encoding")))
                .split("\0"));
    int mainIndex = commandLine.indexOf(Main.class.getName());
    // A store's client can need them, as for its trust store.
    commandLine.subList(0, mainIndex).stream()
        .filter(option -> option.matches("-D.+=.*"))
        .map(option -> option.substring(2).split("=", 2))
        .forEach(property -> System.setProperty(property[0], property[1]));
    String[] workerArguments =
        commandLine.subList(mainIndex + 1, commandLine.size()).toArray(String[]::new);
    var reporter = new CrashReporter();
    new CommandLine(reporter)
        .setExpandAtFiles(false)
        .setUnmatchedArgumentsAllowed(true)
        .parseArgs(new CommandArguments(workerArguments).toArray());
    reporter.reportErrorFile(pid);
    Runtime.getRuntime().halt(0);
  }

  /** Makes this worker survive its jobs' threads, and report the ends that its jobs cause. */
  static void installHandlers(Network network, NodeOptions options) throws IOException {
    List<NodeAddress> coordinators = options.getCoordinators();
    var registry = new JobRegistry(options.dataDirectory);
    registry.clearFile();
    JobScope.setUsageListener(registry);
    Thread.UncaughtExceptionHandler terminator = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          if (JobScope.handleUncaughtException(failure)) {
            return;
          }
          try {
            // The message may contain secret parameters.
            reportFailure(network, coordinators, failure.getClass().getName(), failure);
          } finally {
            terminator.uncaughtException(thread, failure);
          }
        });
    // The class loader replaces all calls but those through reflection or other class loaders.
    ExitListener.addListener(
        call -> {
          if (JobScope.findCurrentAttempt() != null) {
            LOGGER.error("a job has called System.exit, so the process ends", call);
          }
          reportFailure(network, coordinators, "a call of System.exit", call);
        });
  }

  private static void reportFailure(
      Network network, List<NodeAddress> coordinators, String cause, Throwable failure) {
    AttemptId attempt = JobScope.findCurrentAttempt();
    if (attempt != null) {
      String stackTrace =
          Arrays.stream(failure.getStackTrace())
              .limit(64)
              .map(frame -> "\tat " + frame)
              .collect(Collectors.joining("\n"));
      var report =
          new ControlMessage.CrashReport(
              network.getLocalAddress().id(),
              attempt,
              List.of(),
              List.of(),
              failure instanceof OutOfMemoryError,
              cause,
              stackTrace);
      sendReport(network, coordinators, report, WORKER_REPLY_TIMEOUT);
    }
  }

  private void reportErrorFile(String pid) throws IOException, InterruptedException {
    Path file = options.dataDirectory.resolve(ErrorFile.getName(pid));
    ControlMessage.CrashReport report =
        new ErrorFile(Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "")
            .createReport(options.id);
    if (report == null) {
      return;
    }
    var registry = new JobRegistry(options.dataDirectory);
    report =
        report.withSuspects(
            registry.findSuspects(report.stackTrace()), registry.listThreadOwners());
    ClusterStore store = ClusterStore.waitForIdentity(ObjectStores.openStore(options.store));
    String id = options.id + " crash reporter";
    Binding binding = addresses.createBinding(options);
    var network =
        new NodeNetwork(
            id,
            id,
            options.getZone(),
            new Binding(
                new InetSocketAddress(binding.listenAddress().getAddress(), 0),
                new InetSocketAddress(binding.advertisedAddress().getAddress(), 0),
                false),
            store.deriveNodeSecret(options.readSecret()),
            false,
            options.loadTlsContext());
    network.startNetwork();
    var _ = SameStoreNetwork.announceProcess(network, store.store(), new ThreadScheduler(id, 1));
    sendReport(network, options.getCoordinators(), report, REPLY_TIMEOUT);
  }

  /** Waits for all replicas or the timeout, and ignores all further control messages. */
  private static void sendReport(
      Network network,
      List<NodeAddress> coordinators,
      ControlMessage.CrashReport report,
      Duration timeout) {
    var replies = new CountDownLatch(coordinators.size());
    network.setReceiver(
        Network.COORDINATOR_PROTOCOL,
        (_, message) -> {
          if (ControlMessage.decodeMessage(message) instanceof ControlMessage.CrashRecorded) {
            replies.countDown();
          }
        });
    for (NodeAddress coordinator : coordinators) {
      network.getLink(coordinator, Network.AUTO_TRANSPORT).sendMessage(report.encodeMessage());
    }
    try {
      var _ = replies.await(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
