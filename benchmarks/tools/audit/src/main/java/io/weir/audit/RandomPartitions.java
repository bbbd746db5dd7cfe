package io.weir.audit;

import static io.weir.audit.LocalProcesses.BROKERS;
import static io.weir.audit.LocalProcesses.COORDINATORS;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Injects seeded network partitions, one after another. */
final class RandomPartitions {
  /** Which links are cut. */
  enum Kind {
    RACK,
    BROKER_FROM_KAFKA,
    WORKER,
    LEADER,
    ONE_WAY,
    ZONE,
    SMALL_REGION
  }

  /** Longer than Kafka takes to elect a controller and fence a broker. */
  private static final Duration CUT_DURATION = Duration.ofSeconds(25);

  /** Longer than a sink keeps a transaction open without a commit. */
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(3);

  private static final int OUTAGE_COUNT = 5;

  private final LocalAudit audit;
  private final NetworkNamespaces network;
  private final Random random;
  private final IsolatedFaults isolatedFaults;

  RandomPartitions(LocalAudit audit, NetworkNamespaces network, long seed) {
    this.audit = audit;
    this.network = network;
    this.random = new Random(seed);
    isolatedFaults = new IsolatedFaults(audit, random);
  }

  void injectFaults(List<Kind> kinds, int faultCount) throws IOException {
    for (int index = 1; index <= faultCount; index++) {
      Kind kind = drawElement(kinds);
      List<String> broker = List.of(audit.fetchTransactionCoordinatorId());
      List<String> worker = List.of(drawElement(audit.processes.workerIds));
      System.out.printf(
          "%s fault=%d %s broker=%s worker=%s%n", Instant.now(), index, kind, broker, worker);
      audit.report.addCount("fault " + kind);
      switch (kind) {
        case ZONE -> isolatedFaults.injectZoneLoss(network::isolateProcesses);
        case SMALL_REGION -> isolatedFaults.injectFailover(this::cutFromOtherNodes, false);
        case RACK -> isolateRack(broker, worker);
        case BROKER_FROM_KAFKA -> {
          network.cutLinks(broker, BROKERS.stream().filter(id -> !broker.contains(id)).toList());
          LockSupport.parkNanos(CUT_DURATION.toNanos());
          audit.killNodes(worker);
          interruptCommits();
        }
        case WORKER -> isolateProcesses(worker);
        case LEADER -> isolateProcesses(List.of(audit.getLeaderId()));
        case ONE_WAY -> {
          List<String> targetIds =
              network.listOtherIds(List.of(NetworkNamespaces.CLIENT, worker.getFirst()));
          network.dropPackets(worker, List.of(drawElement(targetIds)));
          LockSupport.parkNanos(CUT_DURATION.toNanos());
        }
      }
      network.restoreAllLinks();
      audit.repairFaults();
      System.out.printf("%s fresh output%n", Instant.now());
    }
  }

  /**
   * The worker's links to Kafka return first. It then has a replaced attempt, and reaches both the
   * current brokers and one whose transaction state is that of the cut. The outage of the majority
   * before the cut leaves aborted transactions in that state.
   */
  private void isolateRack(List<String> broker, List<String> worker) throws IOException {
    List<String> rack = Stream.concat(broker.stream(), worker.stream()).toList();
    cutMajority();
    network.isolateProcesses(rack);
    network.restoreLinks(COORDINATORS, COORDINATORS);
    LockSupport.parkNanos(CUT_DURATION.toNanos());
    audit.waitForFreshOutput();
    network.restoreLinks(worker, BROKERS);
    interruptCommits();
  }

  /** The workers still reach Kafka and the store, so only fencing keeps them from publishing. */
  private void cutFromOtherNodes(List<String> ids) throws IOException {
    network.cutLinks(
        ids,
        Stream.concat(COORDINATORS.stream(), audit.processes.workerIds.stream())
            .filter(id -> !ids.contains(id))
            .toList());
  }

  private void isolateProcesses(List<String> ids) throws IOException {
    network.isolateProcesses(ids);
    LockSupport.parkNanos(CUT_DURATION.toNanos());
  }

  /** Each outage keeps the sinks' transactions open, and then makes them abort. */
  private void interruptCommits() throws IOException {
    for (int index = 0; index < OUTAGE_COUNT; index++) {
      cutMajority();
      network.restoreLinks(COORDINATORS, COORDINATORS);
      LockSupport.parkNanos(OUTAGE_DURATION.toNanos());
    }
  }

  private void cutMajority() throws IOException {
    network.cutLinks(COORDINATORS.subList(0, 1), COORDINATORS.subList(1, 3));
    network.cutLinks(COORDINATORS.subList(1, 2), COORDINATORS.subList(2, 3));
    audit.traceOutage(OUTAGE_DURATION, false);
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
