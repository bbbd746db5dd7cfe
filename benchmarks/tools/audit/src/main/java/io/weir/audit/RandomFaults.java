package io.weir.audit;

import static io.weir.audit.LocalProcesses.BROKERS;
import static io.weir.audit.LocalProcesses.COORDINATORS;
import static io.weir.audit.LocalProcesses.WORKERS;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;

/**
 * Injects seeded faults in rounds. A third of the faults overlap the previous one or its recovery.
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
  private final Map<Kind, Integer> counts = new EnumMap<>(Kind.class);
  private int faultCount;
  private int roundCount;

  RandomFaults(LocalAudit audit, long seed) {
    this.audit = audit;
    this.random = new Random(seed);
  }

  /** Returns the number of faults of each kind. */
  Map<Kind, Integer> injectFaults(int minFaultCount) throws IOException {
    while (faultCount < minFaultCount) {
      // One coordinator in a round may lose data, so that a majority keeps its log.
      String damagedId = random.nextBoolean() ? audit.getLeaderId() : drawElement(COORDINATORS);
      boolean last = false;
      for (boolean first = true; !last; first = false) {
        last = random.nextInt(3) > 0;
        injectFault(damagedId, first && last);
        sleepUpTo(last ? 1 << (10 + random.nextInt(4)) : 1 << random.nextInt(12));
      }
      long startNanos = System.nanoTime();
      audit.repairFaults();
      System.out.printf(
          "%s fresh output after %d ms%n",
          Instant.now(), Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
      if (random.nextInt(15) == 0) {
        rescaleJob();
      }
      if (++roundCount % 4 == 0) {
        regroupSinks(roundCount / 4 % AuditJob.LAYOUTS.size());
      }
      if (roundCount % 10 == 5) {
        audit.resubmitFromPinnedSavepoint("savepoint-" + roundCount);
        System.out.printf("%s resubmitted from a pinned savepoint%n", Instant.now());
      }
      sleepUpTo(1000);
    }
    return counts;
  }

  private void injectFault(String coordinatorId, boolean isolated) throws IOException {
    Kind kind =
        random.nextInt(4) == 0
            ? drawElement(List.of(Kind.KILL_WORKER, Kind.KILL_COORDINATOR))
            : drawElement(List.of(Kind.values()));
    String workerId = drawElement(WORKERS);
    String nodeId = random.nextBoolean() ? workerId : coordinatorId;
    LocalAudit.Disk disk = drawElement(List.of(LocalAudit.Disk.values()));
    counts.merge(kind, 1, Integer::sum);
    System.out.printf(
        "%s fault=%d %s worker=%s coordinator=%s node=%s disk=%s%n",
        Instant.now(), ++faultCount, kind, workerId, coordinatorId, nodeId, disk);
    switch (kind) {
      case KILL_WORKER -> audit.killNode(workerId, disk);
      case KILL_COORDINATOR -> audit.killNode(coordinatorId, disk);
      case PAUSE_WORKER -> audit.pauseProcess(workerId);
      case PAUSE_COORDINATOR -> audit.pauseProcess(coordinatorId);
      case LOSE_MAJORITY -> {
        var ids = new ArrayList<>(COORDINATORS);
        Collections.shuffle(ids, random);
        audit.loseMajority(
            ids.subList(0, 2 + random.nextInt(2)),
            random.nextBoolean(),
            Duration.ofSeconds(5),
            isolated);
      }
      case KILL_BROKER -> audit.killNodes(drawBrokers());
      case PAUSE_BROKER -> {
        for (String id : drawBrokers()) {
          audit.pauseProcess(id);
        }
      }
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

  private void rescaleJob() {
    int parallelism = 3 + random.nextInt(6);
    try {
      audit.rescaleJob(parallelism);
      System.out.printf("%s rescaled to parallelism=%d%n", Instant.now(), parallelism);
    } catch (IOException exception) {
      System.out.printf("%s not rescaled: %s%n", Instant.now(), exception.getMessage());
    }
  }

  private void regroupSinks(int layoutIndex) {
    try {
      audit.regroupSinks(layoutIndex);
      System.out.printf("%s regrouped to layout=%d%n", Instant.now(), layoutIndex);
    } catch (IOException exception) {
      System.out.printf("%s not regrouped: %s%n", Instant.now(), exception.getMessage());
    }
  }

  private void sleepUpTo(int millis) {
    LockSupport.parkNanos(Duration.ofMillis(random.nextInt(millis)).toNanos());
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
