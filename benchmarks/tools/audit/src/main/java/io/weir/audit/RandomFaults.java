package io.weir.audit;

import static io.weir.audit.LocalProcesses.BROKERS;
import static io.weir.audit.LocalProcesses.COORDINATORS;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Injects seeded faults and operations in rounds. A round has faults that can overlap, one of
 * {@link IsolatedFaults}, or one of {@link Operations}.
 */
final class RandomFaults {
  /** What can happen. */
  enum Kind {
    KILL_WORKER,
    KILL_COORDINATOR,
    PAUSE_WORKER,
    PAUSE_COORDINATOR,
    LOSE_MAJORITY,
    KILL_BROKER,
    PAUSE_BROKER,
    STORE_OUTAGE,
    STORE_COPY,
    FULL_DISK,
    CORRUPT_FILES,
    KILL_ALL_NODES
  }

  private final LocalAudit audit;
  private final Random random;
  private final IsolatedFaults isolatedFaults;
  private final Operations operations;
  private final Deque<IsolatedFaults.Kind> pendingFaults = new ArrayDeque<>();
  private final Deque<Operations.Kind> pendingOperations = new ArrayDeque<>();
  private int eventCount;

  RandomFaults(LocalAudit audit, long seed) {
    this.audit = audit;
    this.random = new Random(seed);
    isolatedFaults = new IsolatedFaults(audit, random);
    operations = new Operations(audit, random);
  }

  /**
   * Ends after {@code minEventCount} faults and operations, or after {@code maxDuration}. Spreads
   * the {@code upgradeSteps} evenly over the rounds.
   */
  void injectFaults(int minEventCount, Duration maxDuration, List<RollingUpgrade.Step> upgradeSteps)
      throws IOException {
    Instant start = Instant.now();
    int stepCount = 0;
    while (true) {
      double progress =
          Math.max(
              minEventCount == 0 ? 1 : (double) eventCount / minEventCount,
              (double) Duration.between(start, Instant.now()).toMillis() / maxDuration.toMillis());
      if (stepCount < upgradeSteps.size()
          && progress * (upgradeSteps.size() + 1) >= stepCount + 1) {
        RollingUpgrade.Step step = upgradeSteps.get(stepCount++);
        logEvent("operation ROLLING_UPGRADE", step.name());
        operations.checkSuccess(step.name(), step.createCommand().apply(audit.processes));
      } else if (progress >= 1) {
        return;
      } else {
        switch (random.nextInt(3)) {
          case 0 -> injectOverlappingFaults();
          case 1 -> {
            IsolatedFaults.Kind kind = drawNext(pendingFaults, IsolatedFaults.Kind.values());
            logEvent("fault " + kind, "");
            isolatedFaults.injectFault(kind);
          }
          default -> runOperation();
        }
      }
      long startNanos = System.nanoTime();
      audit.repairFaults();
      System.out.printf(
          "%s fresh output after %d ms%n",
          Instant.now(), Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
      sleepUpTo(1000);
    }
  }

  /** A third of the faults overlap the previous one or its recovery. */
  private void injectOverlappingFaults() throws IOException {
    // One coordinator in a round may lose data, so that a majority keeps its log.
    String damagedId = drawCoordinator();
    boolean last = false;
    while (!last) {
      last = random.nextInt(3) > 0;
      injectFault(
          random.nextInt(6) == 0
              ? drawElement(List.of(Kind.KILL_WORKER, Kind.KILL_COORDINATOR))
              : drawElement(List.of(Kind.values())),
          damagedId);
      sleepUpTo(last ? 1 << (10 + random.nextInt(4)) : 1 << random.nextInt(12));
    }
  }

  private void runOperation() throws IOException {
    Operations.Kind kind = drawNext(pendingOperations, Operations.Kind.values());
    logEvent("operation " + kind, "");
    Operations.Command command = operations.createCommand(kind);
    if (!kind.isInterruptible() || random.nextInt(3) > 0) {
      operations.checkSuccess(kind.name(), command);
      return;
    }
    CompletableFuture<Optional<String>> refusal =
        CompletableFuture.supplyAsync(
            () -> Operations.runCommand(command), Thread.ofVirtual()::start);
    sleepUpTo(5000);
    injectFault(
        drawElement(
            List.of(
                Kind.KILL_WORKER,
                Kind.KILL_COORDINATOR,
                Kind.PAUSE_WORKER,
                Kind.PAUSE_COORDINATOR,
                Kind.STORE_OUTAGE)),
        drawCoordinator());
    sleepUpTo(4000);
    audit.endFaults();
    audit.report.addCount(
        "operations with a fault that " + (refusal.join().isEmpty() ? "succeeded" : "failed"));
  }

  private void injectFault(Kind kind, String coordinatorId) throws IOException {
    String workerId = drawElement(audit.processes.workerIds);
    String nodeId = random.nextBoolean() ? workerId : coordinatorId;
    LocalAudit.Disk disk = drawElement(List.of(LocalAudit.Disk.values()));
    logEvent(
        "fault " + kind,
        "worker=%s coordinator=%s node=%s disk=%s"
            .formatted(workerId, coordinatorId, nodeId, disk));
    switch (kind) {
      case KILL_WORKER -> audit.killNode(workerId, disk);
      case KILL_COORDINATOR -> audit.killNode(coordinatorId, disk);
      case PAUSE_WORKER -> audit.pauseProcesses(List.of(workerId));
      case PAUSE_COORDINATOR -> audit.pauseProcesses(List.of(coordinatorId));
      case LOSE_MAJORITY -> {
        var ids = new ArrayList<>(COORDINATORS);
        Collections.shuffle(ids, random);
        audit.loseMajority(
            ids.subList(0, 2 + random.nextInt(2)),
            random.nextBoolean(),
            Duration.ofSeconds(5),
            false);
      }
      case KILL_BROKER -> audit.killNodes(drawBrokers());
      case PAUSE_BROKER -> audit.pauseProcesses(drawBrokers());
      case STORE_OUTAGE -> audit.removeStore();
      case STORE_COPY -> audit.replaceStoreByCopy();
      case FULL_DISK -> audit.fillDisk(nodeId);
      case CORRUPT_FILES -> {
        audit.corruptFiles(nodeId, random);
        if (random.nextBoolean()) {
          audit.killNodes(List.of(nodeId));
        }
      }
      case KILL_ALL_NODES -> audit.killAllNodes();
    }
  }

  private List<String> drawBrokers() {
    List<String> ids = random.nextInt(3) == 0 ? BROKERS : List.of(drawElement(BROKERS));
    System.out.printf("%s brokers=%s%n", Instant.now(), ids);
    return ids;
  }

  private String drawCoordinator() {
    return random.nextBoolean() ? audit.getLeaderId() : drawElement(COORDINATORS);
  }

  /** Draws without replacement, so that a short run has each of the {@code values}. */
  private <T> T drawNext(Deque<T> pending, T[] values) {
    if (pending.isEmpty()) {
      var shuffled = new ArrayList<>(List.of(values));
      Collections.shuffle(shuffled, random);
      pending.addAll(shuffled);
    }
    return pending.remove();
  }

  private void logEvent(String name, String details) {
    audit.report.addCount(name);
    System.out.printf("%s event=%d %s %s%n", Instant.now(), ++eventCount, name, details);
  }

  private void sleepUpTo(int millis) {
    LockSupport.parkNanos(Duration.ofMillis(random.nextInt(millis)).toNanos());
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
