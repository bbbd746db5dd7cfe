package io.weir.audit;

import static io.weir.audit.LocalProcesses.BROKERS;
import static io.weir.audit.LocalProcesses.COORDINATORS;

import io.weir.http.ApiClient;
import io.weir.http.Polling;
import io.weir.network.ClusterSecret;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The audit job under recorded load on this machine, and the faults that can hit it. Linux only.
 */
public final class LocalAudit implements Closeable {
  static final Duration TIMEOUT = Duration.ofMinutes(4);

  /** What a killed node finds when it returns. */
  public enum Disk {
    INTACT,
    OLD,
    EMPTY
  }

  public final LocalProcesses processes;
  final Trace trace;
  final Recorder recorder;
  final ApiClient client;
  final Report report = new Report();
  final List<String> jobParameters;

  /** The processes that a fault has killed or allows to end. */
  private final Set<String> affectedIds = new HashSet<>();

  private final Set<String> corruptedIds = new HashSet<>();
  private final List<String> unexpectedExits = new ArrayList<>();

  /** Returns once the job's first output is visible. {@code jobParameters} are NAME=VALUE. */
  public LocalAudit(
      LocalProcesses.Settings settings, int recordsPerSecond, List<String> jobParameters)
      throws IOException {
    this(settings, recordsPerSecond, jobParameters, null);
  }

  /** Without a {@code network}, all processes use loopback. */
  LocalAudit(
      LocalProcesses.Settings settings,
      int recordsPerSecond,
      List<String> jobParameters,
      @Nullable NetworkNamespaces network)
      throws IOException {
    this.jobParameters = jobParameters;
    trace = new Trace(settings.directory().resolve("trace"));
    processes = new LocalProcesses(settings, network);
    try {
      processes.startCluster();
      var secret = new ClusterSecret(Files.readString(processes.resolvePath("secret")));
      client = new ApiClient(processes.listCoordinatorUrls(), secret);
      recorder =
          new Recorder(
              processes.getBootstrapServers(),
              processes.listCoordinatorUrls(),
              secret,
              trace,
              recordsPerSecond,
              jobParameters.contains(AuditJob.EXTENDED_PARAMETER + "=true"));
      if (jobParameters.contains("weir.checkpoint-log=kafka")) {
        trace.appendRow(new Rows.CheckpointLog(1));
      }
      processes.submitJob(jobParameters);
      waitForFreshOutput();
    } catch (IOException | RuntimeException exception) {
      processes.close();
      throw exception;
    }
  }

  public String getLeaderId() {
    return COORDINATORS.get(recorder.getLeaderIndex());
  }

  String fetchTransactionCoordinatorId() {
    return BROKERS.get(recorder.fetchTransactionCoordinatorId() - 1);
  }

  public void killNodes(List<String> ids) throws IOException {
    recordMemory();
    affectedIds.addAll(ids);
    processes.killProcesses(ids);
  }

  /** An old disk is the one from the node's last kill with an intact disk. */
  public void killNode(String id, Disk disk) throws IOException {
    killNodes(List.of(id));
    switch (disk) {
      case INTACT -> getDisk(id).saveCopy();
      case OLD -> getDisk(id).restoreCopy();
      case EMPTY -> getDisk(id).deleteFiles();
    }
  }

  public void killAllNodes() throws IOException {
    killNodes(Stream.concat(COORDINATORS.stream(), processes.workerIds.stream()).toList());
  }

  public void pauseProcesses(List<String> ids) throws IOException {
    for (String id : ids) {
      sendSignal(id, "STOP");
    }
  }

  /** Makes every file write of a node fail, to its own disk and to the store. */
  public void fillDisk(String id) throws IOException {
    affectedIds.add(id);
    processes.runWithPid(id, "prlimit", "--fsize=0:", "--pid");
  }

  public void corruptFiles(String id, RandomGenerator random) throws IOException {
    affectedIds.add(id);
    corruptedIds.add(id);
    try {
      getDisk(id).corruptFiles(random);
    } catch (UncheckedIOException _) {
      // The node deleted a file during the listing.
      corruptFiles(id, random);
    }
  }

  /** Takes the store's directory away, like an unmounted file system. */
  public void removeStore() throws IOException {
    if (!Files.exists(getRemovedStore())) {
      Files.move(processes.resolvePath("store"), getRemovedStore());
    }
  }

  /** Replaces the store by a copy. {@link #endFaults} discards the copy and all writes to it. */
  public void replaceStoreByCopy() throws IOException {
    if (!Files.exists(getRemovedStore())) {
      removeStore();
      NodeDisk.deleteTree(getStoreCopy());
      NodeDisk.copyTree(getRemovedStore(), getStoreCopy());
      Files.move(getStoreCopy(), processes.resolvePath("store"));
    }
  }

  /**
   * Kills or pauses a majority of the coordinators, and traces the outage until {@code duration}
   * has passed.
   */
  public void loseMajority(List<String> ids, boolean kill, Duration duration, boolean isolated)
      throws IOException {
    // A worker without tasks would cause a new attempt at any time.
    boolean settled = isolated && recorder.getWorkerCount() == processes.workerIds.size();
    if (kill) {
      killNodes(ids);
    } else {
      pauseProcesses(ids);
    }
    traceOutage(duration, settled);
  }

  /** Traces the present outage of the majority until {@code duration} has passed. */
  void traceOutage(Duration duration, boolean settled) {
    long startMillis = System.currentTimeMillis();
    LockSupport.parkNanos(duration.toNanos());
    trace.appendRow(new Rows.Outage(startMillis, System.currentTimeMillis(), settled ? 1 : 0));
  }

  /** Ends all faults, and waits until the job has caught up. */
  public void repairFaults() throws IOException {
    endFaults();
    BooleanSupplier fresh = recorder.createFreshOutputCondition();
    Polling.waitUntil(
        TIMEOUT,
        "no output of new input becomes visible after the faults",
        () -> {
          startEndedProcesses();
          return fresh.getAsBoolean();
        });
    affectedIds.clear();
  }

  /** Ends all faults, without waiting for the job. */
  public void endFaults() throws IOException {
    if (Files.exists(getRemovedStore())) {
      if (Files.exists(processes.resolvePath("store"))) {
        Files.move(processes.resolvePath("store"), getStoreCopy());
      }
      Files.move(getRemovedStore(), processes.resolvePath("store"));
    }
    for (String id : processes.settings.listProcessIds()) {
      if (affectedIds.contains(id)) {
        processes.runWithPid(id, "prlimit", "--fsize=unlimited:", "--pid");
      }
      sendSignal(id, "CONT");
    }
    startEndedProcesses();
  }

  public void waitForFreshOutput() throws IOException {
    Polling.waitUntil(
        TIMEOUT,
        "no output of new input becomes visible",
        recorder.createFreshOutputCondition()::getAsBoolean);
  }

  /** Ends the load, and checks the trace. */
  public Report finishAudit() throws IOException {
    recordMemory();
    recorder.finishLoad(TIMEOUT);
    recorder.close();
    trace.close();
    TraceChecker.checkTrace(trace, 0, report);
    report.checkRule(
        "no process ends without a fault", unexpectedExits.isEmpty(), unexpectedExits::toString);
    return report;
  }

  @Override
  public void close() throws IOException {
    try (processes;
        trace) {
      recorder.close();
    }
  }

  private void startEndedProcesses() throws IOException {
    var starts = new ArrayList<CompletableFuture<?>>();
    for (String id : processes.settings.listProcessIds()) {
      if (processes.findProcess(id).isEmpty()) {
        if (!affectedIds.contains(id)) {
          unexpectedExits.add(id + " before millis=" + System.currentTimeMillis());
        }
        starts.add(CompletableFuture.runAsync(() -> startProcess(id), Thread.ofVirtual()::start));
      }
    }
    CompletableFuture.allOf(starts.toArray(CompletableFuture<?>[]::new)).join();
  }

  /** A coordinator refuses to start from a damaged log, which an operator then deletes. */
  private void startProcess(String id) {
    try {
      try {
        processes.startProcess(id);
      } catch (IOException exception) {
        if (!corruptedIds.contains(id) || !COORDINATORS.contains(id)) {
          throw exception;
        }
        System.out.println(id + " starts with an empty disk after: " + exception.getMessage());
        getDisk(id).deleteFiles();
        processes.startProcess(id);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void recordMemory() throws IOException {
    for (String id : processes.workerIds) {
      Optional<ProcessHandle> process = processes.findProcess(id);
      if (process.isPresent()) {
        Files.readAllLines(Path.of("/proc/" + process.get().pid() + "/status")).stream()
            .filter(line -> line.startsWith("VmHWM:"))
            .forEach(
                line ->
                    trace.appendRow(
                        new Rows.Memory(
                            1024 * Long.parseLong(line.replaceAll("[^0-9]", "")),
                            LocalProcesses.WORKER_MEMORY_BYTES)));
      }
    }
  }

  private void sendSignal(String id, String signal) throws IOException {
    processes.runWithPid(id, "bash", "-c", "kill -" + signal + " $0");
  }

  private NodeDisk getDisk(String id) {
    return new NodeDisk(processes.resolvePath("nodes/" + id));
  }

  private Path getRemovedStore() {
    return processes.resolvePath("removed-store");
  }

  private Path getStoreCopy() {
    return processes.resolvePath("store-copy");
  }
}
