package io.weir.simulation;

import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Runs one seed on one thread. The simulated sources, sinks, links, store and log check the
 * promises at every event, and this class checks liveness.
 */
final class Simulation {
  private static final int LIVENESS_TIMEOUT_MILLIS = 300_000;
  private static final Pattern UNCLAIMED_SHARD_REFUSAL =
      Pattern.compile(
          "ends at no chunk, and the checkpoint continues after sequence=0 .*--reset-sink (\\w+)");

  private final long seed;
  private final Path directory;
  private final EventQueue queue;
  private final SimulatedCluster cluster;
  private final FaultSchedule faults;
  private final Map<String, String> parameters = new TreeMap<>();

  Simulation(long seed, Path parentDirectory) {
    this(seed, parentDirectory, RandomJob::new);
  }

  Simulation(long seed, Path parentDirectory, CheckedJob.Factory jobFactory) {
    this(seed, parentDirectory, jobFactory, false);
  }

  private Simulation(
      long seed, Path parentDirectory, CheckedJob.Factory jobFactory, boolean hasZones) {
    this.seed = seed;
    this.directory = parentDirectory.resolve("seed-" + seed);
    this.queue = new EventQueue(seed);
    this.cluster = new SimulatedCluster(queue, directory, jobFactory, hasZones);
    this.faults = new FaultSchedule(queue, cluster);
    cluster.store.reportsReplacements = true;
  }

  /** Returns the number of events, which is the same for every run of a seed. */
  long runSimulation() {
    return runScenario(this::runDrawnScenario);
  }

  /** Runs a job with regions in three zones, which are lost one at a time. */
  static long runWithZoneLosses(long seed, Path parentDirectory) {
    var simulation = new Simulation(seed, parentDirectory, RegionJob::new, true);
    if (seed % 2 == 0) {
      simulation.parameters.put(RuntimeParameters.CHECKPOINT_LOG, SimulatedLogTransport.NAME);
    }
    return simulation.runScenario(simulation::loseZones);
  }

  private void loseZones() {
    for (int count = queue.random.nextInt(3); count > 0; count--) {
      queue.runUntil(queue.random.nextInt(1500), () -> false);
      queue.runUntil(faults.loseZone(false) + 1, () -> false);
    }
    queue.runUntil(queue.random.nextInt(1500), () -> false);
    faults.loseZone(queue.random.nextBoolean());
    finishJob();
  }

  /** Requires that pauses alone never stall the job: it finishes, or asks for a higher limit. */
  long runWithSmallWaitLimit() {
    parameters.put(RuntimeParameters.MAX_WAITING_BYTES, Long.toString(2048L << seed % 6));
    return runScenario(
        () -> {
          raiseReachedWaitLimit();
          runWithAllFaults();
        });
  }

  private void raiseReachedWaitLimit() {
    var _ =
        cluster.callLeader(
            leader ->
                leader.getJob("job").reports().stream()
                        .filter(Objects::nonNull)
                        .flatMap(report -> report.tasks().stream())
                        .anyMatch(task -> Objects.toString(task.fullBuffer()).contains("stops"))
                    ? leader.updateJob("job", Simulation::raiseWaitLimit).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false));
    queue.scheduleAfterMillis(3000, this::raiseReachedWaitLimit);
  }

  private static JobSpec raiseWaitLimit(JobSpec spec) {
    var raised = new TreeMap<>(spec.parameters());
    raised.put(
        RuntimeParameters.MAX_WAITING_BYTES,
        Long.toString(2 * RuntimeParameters.readMaxWaitingBytes(spec.parameters())));
    return spec.withParameters(raised);
  }

  private void runDrawnScenario() {
    switch (queue.random.nextInt(
        cluster.job instanceof RegionJob
                || (cluster.job instanceof RandomJob job && job.derivesVersions())
            ? 32
            : 20)) {
      case 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31 -> interruptOperations();
      case 0 -> runWithoutMajority();
      case 1 -> runWithCoordinatorFaults();
      case 2, 3 -> {
        replaceJobFromSavepoint();
        runWithAllFaults();
      }
      case 4, 5 -> {
        rescueJobThroughSavepoint();
        runWithAllFaults();
      }
      case 6, 7, 8 -> runWithPermanentFault();
      default -> runWithAllFaults();
    }
  }

  private long runScenario(Runnable scenario) {
    try {
      submitJob();
      scenario.run();
      return queue.getEventCount();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(
          "seed=%d: %s\nfaults=%s\nworkerCount=%d graph=%s"
              .formatted(seed, failure, faults, cluster.workerIds.size(), cluster.job),
          failure);
    } finally {
      new SimulatedDisk(directory).deleteFiles();
    }
  }

  /** Runs with all faults, and returns the transient state memory that the live workers keep. */
  long runAndCountTransientBytes() {
    runScenario(this::runWithAllFaults);
    return cluster.workers.keySet().stream()
        .mapToLong(id -> cluster.backends.get(id).getMemory().getTransientBytes())
        .sum();
  }

  /** Runs with a store that divides almost every checkpoint into stripes. */
  void runWithStripes() {
    cluster.store.stripeBytes = 16 << seed % 6;
    runSimulation();
  }

  /** Runs with declared regions that append their checkpoints to logs. */
  long runWithCheckpointLog() {
    selectCheckpointLog();
    return runSimulation();
  }

  private void selectCheckpointLog() {
    parameters.put(RuntimeParameters.CHECKPOINT_LOG, SimulatedLogTransport.NAME);
    parameters.put(RuntimeParameters.CONSOLIDATION_INTERVAL, Long.toString(2 + seed % 7));
  }

  /** Runs with enough workers for standbys, and with the faults and operations that move tasks. */
  long runWithMoves() {
    IntStream.range(0, 2).forEach(_ -> cluster.addWorker());
    if (seed % 4 == 3) {
      selectCheckpointLog();
    }
    return runScenario(
        () -> {
          List<String> nodeIds = List.copyOf(cluster.nodes.keySet());
          faults.scheduleFaults(List.of(FaultSchedule.Kind.FALSE_SUSPICION), nodeIds);
          faults.scheduleFaults(
              List.of(
                  FaultSchedule.Kind.FAILED_PREPARATION,
                  FaultSchedule.Kind.KILL_NODE,
                  FaultSchedule.Kind.DRAIN_WORKER,
                  FaultSchedule.Kind.RESCALE,
                  FaultSchedule.Kind.UPGRADE,
                  FaultSchedule.Kind.LOSE_MAJORITY),
              nodeIds);
          finishJob();
        });
  }

  /** Runs with {@link BackpressureFaults}, and for half of the seeds then with all faults. */
  long runWithBackpressure() {
    return runScenario(
        () -> {
          new BackpressureFaults(queue, cluster, faults).runFaults();
          if (queue.random.nextBoolean()) {
            runWithAllFaults();
          } else {
            finishJob();
          }
        });
  }

  /** Runs a {@link RollingUpgrade} during all faults. */
  long runWithRollingUpgrade() {
    if (seed % 4 == 3) {
      selectCheckpointLog();
    }
    return runScenario(
        () -> {
          var upgrade = new RollingUpgrade(queue, cluster);
          upgrade.scheduleSteps();
          runWithAllFaults();
          upgrade.checkFinalization();
        });
  }

  /** Like {@link #runWithCheckpointLog}, with a {@link StoreOutage} before the other faults. */
  long runWithStoreOutage() {
    parameters.put(RuntimeParameters.CHECKPOINT_LOG, SimulatedLogTransport.NAME);
    parameters.put(RuntimeParameters.CONSOLIDATION_INTERVAL, Long.toString(2 + seed % 7));
    ((RegionJob) cluster.job).separateJoinedSink();
    cluster.hasAmpleMemory = true;
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 0));
    return runScenario(
        () -> {
          new StoreOutage(queue, cluster).runOutage();
          runWithAllFaults();
        });
  }

  String describeFaults() {
    return faults.toString();
  }

  /** Returns true if a declared region has left a silent worker whose process has never ended. */
  boolean hasReplacedLiveWorker() {
    return !describeFaults().contains("KILL")
        && cluster.listRecords().stream()
            .filter(record -> record.deployment().job().region().isDeclared())
            .flatMap(record -> record.errors().stream())
            .anyMatch(failure -> failure.error().message().endsWith(" is silent"));
  }

  int getCollectedCompactionCount() {
    return cluster.store.collectedCompactionCount;
  }

  private void submitJob() {
    queue.runUntil(600, () -> false);
    List<String> transports = SimulatedLogTransport.chooseOverrides(seed);

    if (seed % 3 == 0) {
      parameters.put("weir.relay-min-workers", "1");
    }
    if (seed % 5 < (usesCheckpointLog() ? 1 : 3)) {
      parameters.put("weir.write-group-min-workers", "1");
    }
    var spec = new JobSpec("", 0, "job", "", parameters, transports, queue.random.nextInt(4));
    if (usesCheckpointLog() && seed % 2 == 1 && cluster.job instanceof RegionJob job) {
      // With five tasks, a small region needs two workers.
      job.maxRegionParallelism = 5;
      requireOperation(leader -> leader.submitJob(spec.withParallelism(5)));
      return;
    }
    requireOperation(leader -> leader.submitJob(spec));
  }

  private boolean usesCheckpointLog() {
    return parameters.containsKey(RuntimeParameters.CHECKPOINT_LOG);
  }

  private void runWithAllFaults() {
    if (usesCheckpointLog()) {
      faults.scheduleCheckpointLogErrors();
    }
    faults.scheduleFaults(
        List.of(FaultSchedule.Kind.values()), List.copyOf(cluster.nodes.keySet()));
    finishJob();
  }

  private void runWithPermanentFault() {
    queue.runUntil(queue.random.nextInt(RandomJob.DURATION_MILLIS), () -> false);
    faults.injectPermanentFault();
    finishJob();
  }

  /** Kills the leader or a worker soon after a random one of each operation's log entries. */
  private void interruptOperations() {
    for (int round = 0; round < 3; round++) {
      queue.runUntil(queue.random.nextInt(1500), () -> false);
      CompletableFuture<?> result =
          cluster.callLeader(leader -> startOperation(leader).thenApply(_ -> true));
      int entryCount = cluster.entryCount + queue.random.nextInt(40);
      queue.runUntil(3000, () -> result.isDone() || cluster.entryCount >= entryCount);
      long eventCount = queue.getEventCount() + queue.random.nextInt(1 << queue.random.nextInt(9));
      queue.runUntil(100, () -> queue.getEventCount() >= eventCount);
      if (!result.isDone()) {
        faults.killLeaderOrWorker();
      }
      if (cluster.getLastRecord().state() == RegionRecord.State.STOPPED) {
        faults.rescaleJob();
      }
    }
    finishJob();
  }

  private CompletableFuture<?> startOperation(Leader leader) {
    return switch (queue.random.nextInt(6)) {
      case 0 -> leader.stopJob("job");
      case 1 -> leader.createSavepoint("job", new MemoryStore(() -> {}));
      // No log time is that high, so the output stays the same.
      case 2 ->
          leader.repairJob(
              "job", new Repair(0, Repair.Action.RESET_TIME, "source0", null, null, 1L << 40));
      default -> leader.updateJob("job", faults::drawRelease);
    };
  }

  /** Continues the output with a new job, whose only link to the cancelled one is the savepoint. */
  private void replaceJobFromSavepoint() {
    queue.runUntil(queue.random.nextInt(RandomJob.DURATION_MILLIS - 1500), () -> false);
    var savepoint = new MemoryStore(() -> {});
    JobSpec spec = faults.drawRelease(cluster.getLastRecord().deployment().job());
    requireOperation(leader -> leader.stopJob("job").handle((_, _) -> true));
    if (cluster.getLastRecord().state() != RegionRecord.State.FINISHED) {
      requireOperation(leader -> leader.createSavepoint("job", savepoint));
      requireOperation(leader -> leader.cancelJob("job", false));
      queue.runUntil(1000 + queue.random.nextInt(2000), () -> false);
      requireOperation(leader -> leader.restoreJob(spec, savepoint, null));
    }
  }

  /** Like {@link #replaceJobFromSavepoint}, for a job that fails or whose sinks are unavailable. */
  private void rescueJobThroughSavepoint() {
    queue.runUntil(queue.random.nextInt(RandomJob.DURATION_MILLIS - 1500), () -> false);
    cluster.sinkOutageUntilMillis = Long.MAX_VALUE;
    cluster.jobFailuresUntilMillis = queue.random.nextBoolean() ? Long.MAX_VALUE : 0;
    queue.runUntil(queue.random.nextInt(700), () -> false);
    requireOperation(leader -> leader.stopJob("job").handle((_, _) -> true));
    // The workers may still publish, until they learn of the stop.
    cluster.sinkOutageUntilMillis = 0;
    cluster.jobFailuresUntilMillis = 0;
    RegionRecord stopped = cluster.getLastRecord();
    if (stopped.state() == RegionRecord.State.RUNNING) {
      throw new AssertionError("liveness: the job does not stop: " + cluster.describeProgress());
    }
    if (stopped.isActive()
        && cluster.listRecords().stream().allMatch(region -> region.deployment().base() != null)) {
      var savepoint = new MemoryStore(() -> {});
      requireOperation(leader -> leader.createSavepoint("job", savepoint));
      requireOperation(leader -> leader.cancelJob("job", true));
      queue.runUntil(1000 + queue.random.nextInt(2000), () -> false);
      restoreRescuedJob(stopped.deployment().job(), savepoint);
    }
  }

  /**
   * A shard that the outage has kept from its first claim has no progress, which a restore cannot
   * tell from deleted progress. This follows the refusal's advice for such a shard only.
   */
  private void restoreRescuedJob(JobSpec spec, MemoryStore savepoint) {
    try {
      requireOperation(leader -> leader.restoreJob(spec, savepoint, null));
    } catch (CompletionException refusal) {
      Matcher advice = UNCLAIMED_SHARD_REFUSAL.matcher(refusal.getMessage());
      if (!advice.find()
          || RuntimeParameters.listResetSinkIds(spec.parameters()).contains(advice.group(1))) {
        throw refusal;
      }
      var changed = new TreeMap<>(spec.parameters());
      changed.merge(RuntimeParameters.RESET_SINKS, advice.group(1), (ids, id) -> ids + "," + id);
      restoreRescuedJob(spec.withParameters(changed), savepoint);
    }
  }

  private <T> void requireOperation(Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<?> result = cluster.callLeader(operation);
    requireEvent("liveness: an operation does not end", result::isDone);
    result.join();
  }

  private void runWithoutMajority() {
    queue.runUntil(500 + queue.random.nextInt(RandomJob.DURATION_MILLIS), () -> false);
    cluster.raft.loseMajority();
    long majorityLossMillis = queue.getMillis();
    requireEvent(
        "P5: the sources stop reading without a majority",
        () -> cluster.job.isFullyRead(majorityLossMillis));
    cluster.raft.electLeader();
    finishFirstAttempt();
  }

  private void runWithCoordinatorFaults() {
    faults.scheduleFaults(
        Arrays.stream(FaultSchedule.Kind.values())
            .filter(FaultSchedule.Kind::suitsCoordinators)
            .toList(),
        SimulatedCluster.COORDINATOR_IDS);
    replaceUnheardLeader(null);
    finishFirstAttempt();
  }

  /**
   * Followers elect another leader if none has heard theirs for one to two seconds. Other scenarios
   * let such a leader continue, which no safety property may depend on.
   */
  private void replaceUnheardLeader(String previousUnheardId) {
    String leaderId = cluster.raft.getLeaderId();
    List<String> followerIds =
        SimulatedCluster.COORDINATOR_IDS.stream().filter(id -> !id.equals(leaderId)).toList();
    boolean unheard =
        leaderId != null && followerIds.stream().allMatch(cluster.nodes.get(leaderId)::isCutFrom);
    if (unheard && leaderId.equals(previousUnheardId)) {
      cluster.raft.electLeaderAmong(followerIds);
    }
    queue.scheduleAfterMillis(1000, () -> replaceUnheardLeader(unheard ? leaderId : null));
  }

  /** A leader that fails while it ends the job does cause one more attempt. */
  private void finishFirstAttempt() {
    requireEvent("liveness: the output stays incomplete", cluster.job::isFullyPublished);
    if (cluster.getLastRecord().deployment().attempt() > 1) {
      throw new AssertionError(
          "P5: coordinator faults restarted the job: " + cluster.getLastRecord().errors());
    }
    finishJob();
  }

  private void finishJob() {
    new StallMonitor(queue, cluster).startSampling();
    resumeIfStopped();
    requireEvent(
        "liveness: the job does not finish after the faults",
        () -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
    cluster.job.checkCompleteness();
    // Paused workers of old attempts wake up, and must publish nothing more.
    queue.runUntil(10_000, () -> false);
  }

  private void resumeIfStopped() {
    if (cluster.getLastRecord().state() == RegionRecord.State.STOPPED) {
      faults.rescaleJob();
    }
    queue.scheduleAfterMillis(700, this::resumeIfStopped);
  }

  private void requireEvent(String violation, BooleanSupplier condition) {
    if (!queue.runUntil(LIVENESS_TIMEOUT_MILLIS, condition)) {
      throw new AssertionError(violation + ": " + cluster.describeProgress());
    }
  }
}
