package io.weir.audit;

import static io.weir.audit.AuditJob.LAYOUT_PARAMETER;
import static io.weir.audit.AuditJob.NAME;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Optional;
import java.util.Random;

/** Runs an operator's commands on the audit job and its cluster. */
final class Operations {
  /** What an operator can do. */
  enum Kind {
    DRAIN,
    RESCALE,
    UPGRADE_JAR,
    REGROUP,
    SAVEPOINT,
    STOP_AND_RESUME,
    RESUBMIT;

    /** Returns whether the job runs after a failure of the command, without a further one. */
    boolean isInterruptible() {
      return this != STOP_AND_RESUME && this != RESUBMIT;
    }
  }

  /** Throws if Weir refuses or fails. */
  interface Command {
    void run() throws IOException;
  }

  private final LocalAudit audit;
  private final LocalProcesses processes;
  private final Random random;
  private int commandCount;

  Operations(LocalAudit audit, Random random) {
    this.audit = audit;
    this.processes = audit.processes;
    this.random = random;
  }

  Command createCommand(Kind kind) throws IOException {
    int commandIndex = commandCount++;
    return switch (kind) {
      case DRAIN -> {
        String id =
            random.nextBoolean()
                ? audit.recorder.getSecondRegion().path("workers").path(0).asText()
                : processes.workerIds.get(random.nextInt(processes.workerIds.size()));
        yield () -> drainWorker(id);
      }
      case RESCALE -> createUpdate("--parallelism=" + (3 + random.nextInt(6)));
      case UPGRADE_JAR -> createUpdate("--jar=" + copyJar(commandIndex));
      case REGROUP ->
          createUpdate(
              "--param=%s=%d"
                  .formatted(LAYOUT_PARAMETER, (fetchLayoutIndex() + 1) % AuditJob.LAYOUTS.size()));
      case SAVEPOINT -> () -> createSavepoint("savepoint-" + commandIndex);
      case STOP_AND_RESUME ->
          () -> {
            processes.runWeir("job", "stop", NAME);
            processes.runWeir("job", "resume", NAME);
          };
      case RESUBMIT -> {
        boolean pinned = random.nextBoolean();
        yield () -> resubmitJob("savepoint-" + commandIndex, pinned);
      }
    };
  }

  /** Runs a command that no fault overlaps. */
  void checkSuccess(String name, Command command) {
    Optional<String> failure = runCommand(command);
    audit.report.checkRule(
        "an operation without a fault succeeds",
        failure.isEmpty(),
        () -> name + ": " + failure.orElseThrow());
  }

  /** Returns the message of a failure. */
  static Optional<String> runCommand(Command command) {
    try {
      command.run();
      System.out.printf("%s the operation has succeeded%n", Instant.now());
      return Optional.empty();
    } catch (IOException exception) {
      System.out.printf("%s the operation has failed: %s%n", Instant.now(), exception);
      return Optional.of(exception.toString().strip());
    }
  }

  private Command createUpdate(String option) {
    return () -> processes.runWeir("job", "update", NAME, option);
  }

  private void drainWorker(String id) throws IOException {
    try {
      processes.runWeir("worker", "drain", id);
    } finally {
      processes.runWeir("worker", "undrain", id);
    }
  }

  private void createSavepoint(String name) throws IOException {
    Path location = processes.settings.directory().resolve(name);
    processes.runWeir("savepoint", "create", NAME, "--to", location.toString());
    NodeDisk.deleteTree(location);
  }

  /** A further entry makes it another JAR with the same code. */
  private Path copyJar(int commandIndex) throws IOException {
    Path copy = processes.settings.directory().resolve("audit-" + commandIndex + ".jar");
    try (var archive = FileSystems.newFileSystem(Files.copy(processes.getJobJar(), copy))) {
      Files.writeString(archive.getPath("revision"), Integer.toString(commandIndex));
    }
    return copy;
  }

  /** An update that has failed may have taken effect, so only the cluster knows the layout. */
  private int fetchLayoutIndex() throws IOException {
    return audit
        .client
        .getJson("/api/jobs/" + NAME)
        .path("parameters")
        .path(LAYOUT_PARAMETER)
        .asInt();
  }

  /**
   * Stops the job, takes a savepoint, cancels the job, and submits a new one from the savepoint.
   */
  private void resubmitJob(String savepointName, boolean pinned) throws IOException {
    String location = processes.resolvePath("store/" + savepointName).toString();
    var parameters = new ArrayList<>(audit.jobParameters);
    parameters.add(LAYOUT_PARAMETER + "=" + fetchLayoutIndex());
    processes.runWeir("job", "stop", NAME);
    processes.runWeir("savepoint", "create", NAME, "--pin=" + pinned, "--to", location);
    processes.runWeir("job", "cancel", NAME);
    processes.submitJob(parameters, "--savepoint", location);
    // The restore has copied the state.
    NodeDisk.deleteTree(Path.of(location));
  }
}
