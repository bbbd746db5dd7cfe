package io.weir.audit;

import static io.weir.audit.LocalProcesses.COORDINATORS;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.Polling;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Injects one fault into a cluster that has recovered from all others, and traces it for {@link
 * AvailabilityChecker}. The caller ends the fault.
 */
final class IsolatedFaults {
  /** What can happen. */
  enum Kind {
    KILL_ZONE,
    PAUSE_ZONE,
    KILL_SMALL_REGION,
    PAUSE_SMALL_REGION,
    KILL_STANDBY_AND_SMALL_REGION,
    LONG_MAJORITY_OUTAGE,
    LONG_STORE_OUTAGE
  }

  /** Kills, pauses or cuts off processes. */
  interface ProcessFault {
    void injectInto(List<String> ids) throws IOException;
  }

  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(12);
  private static final Duration OUTPUT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STANDBY_TIMEOUT = Duration.ofSeconds(15);

  /** The time that an attempt gets to bind its checkpoint log and to prepare its standby. */
  private static final long MIN_ATTEMPT_MILLIS = 5000;

  private final LocalAudit audit;
  private final Random random;

  IsolatedFaults(LocalAudit audit, Random random) {
    this.audit = audit;
    this.random = random;
  }

  void injectFault(Kind kind) throws IOException {
    switch (kind) {
      case KILL_ZONE -> injectZoneLoss(audit::killNodes);
      case PAUSE_ZONE -> injectZoneLoss(audit::pauseProcesses);
      case KILL_SMALL_REGION -> injectFailover(audit::killNodes, false);
      case PAUSE_SMALL_REGION -> injectFailover(audit::pauseProcesses, false);
      case KILL_STANDBY_AND_SMALL_REGION -> injectFailover(audit::killNodes, true);
      case LONG_MAJORITY_OUTAGE ->
          injectMajorityOutage(random.nextBoolean() ? audit::killNodes : audit::pauseProcesses);
      case LONG_STORE_OUTAGE -> injectStoreOutage();
    }
  }

  private void waitForRecovery() throws IOException {
    Polling.waitUntil(
        LocalAudit.TIMEOUT,
        "a coordinator does not catch up, or the second region does not keep an attempt",
        () ->
            audit.recorder.getSecondAttemptMillis() >= MIN_ATTEMPT_MILLIS
                && audit.client.listReplicas().stream().allMatch(replica -> replica.caughtUp()));
  }

  /** The zone is that of the second region's worker, or a random one. */
  void injectZoneLoss(ProcessFault fault) throws IOException {
    waitForRecovery();
    int zoneIndex =
        random.nextBoolean()
            ? LocalProcesses.getZoneIndex(listRegionIds("workers").getFirst())
            : random.nextInt(LocalProcesses.ZONE_COUNT);
    long startMillis = startFault(fault, audit.processes.listZoneIds(zoneIndex));
    BooleanSupplier fresh = audit.recorder.createFreshOutputCondition();
    // The sinks of a region publish separately, so this waits for those that the checker reads.
    waitAtMost(
        OUTPUT_TIMEOUT,
        () ->
            fresh.getAsBoolean()
                && audit.recorder.getReadMillis(Rows.Routed.class) > startMillis
                && audit.recorder.getReadMillis(Rows.Regional.class) > startMillis);
    LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
    audit.trace.appendRow(new Rows.ZoneLoss(startMillis, System.currentTimeMillis()));
  }

  /** The fault lasts until the successor of the region's worker has published. */
  void injectFailover(ProcessFault fault, boolean withStandby) throws IOException {
    waitForRecovery();
    waitAtMost(
        STANDBY_TIMEOUT, () -> listRegionIds("standbys").size() == listRegionIds("workers").size());
    String workerId = listRegionIds("workers").getFirst();
    List<String> standbyIds = listRegionIds("standbys");
    var ids = new ArrayList<>(List.of(workerId));
    if (withStandby) {
      ids.addAll(standbyIds.stream().filter(id -> !id.equals(workerId)).limit(1).toList());
    }
    boolean prepared = !withStandby && standbyIds.size() == listRegionIds("workers").size();
    long startMillis = startFault(fault, ids);
    waitAtMost(
        OUTPUT_TIMEOUT,
        () ->
            audit.recorder.getReadMillis(Rows.Regional.class) > startMillis
                && !listRegionIds("workers").contains(workerId));
    audit.trace.appendRow(
        new Rows.Failover(
            startMillis,
            System.currentTimeMillis(),
            prepared ? createMask(standbyIds) : 0,
            createMask(listRegionIds("workers"))));
  }

  private void injectMajorityOutage(ProcessFault fault) throws IOException {
    waitForRecovery();
    var ids = new ArrayList<>(COORDINATORS);
    Collections.shuffle(ids, random);
    boolean settled = audit.recorder.getWorkerCount() == audit.processes.workerIds.size();
    long startMillis = startFault(fault, ids.subList(0, 2 + random.nextInt(2)));
    audit.traceOutage(OUTAGE_DURATION, settled);
    audit.trace.appendRow(new Rows.LongOutage(startMillis, System.currentTimeMillis()));
  }

  /** Half of the outages end with the death of the worker whose progress only the log has. */
  private void injectStoreOutage() throws IOException {
    waitForRecovery();
    audit.removeStore();
    long startMillis = System.currentTimeMillis();
    LockSupport.parkNanos(OUTAGE_DURATION.toNanos());
    audit.trace.appendRow(new Rows.StoreOutage(startMillis, System.currentTimeMillis()));
    if (random.nextBoolean()) {
      String id = listRegionIds("workers").getFirst();
      System.out.printf("%s kills ids=[%s]%n", Instant.now(), id);
      audit.killNode(id, LocalAudit.Disk.EMPTY);
      audit.report.addCount("store outages that ended with the loss of the small region's worker");
    }
  }

  /** Returns the time from which all of the processes are affected. */
  private static long startFault(ProcessFault fault, List<String> ids) throws IOException {
    System.out.printf("%s ids=%s%n", Instant.now(), ids);
    fault.injectInto(ids);
    return System.currentTimeMillis();
  }

  /** Returns a list of worker ids in the second region's status. */
  private List<String> listRegionIds(String fieldName) {
    return audit
        .recorder
        .getSecondRegion()
        .path(fieldName)
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }

  private long createMask(List<String> workerIds) {
    return workerIds.stream()
        .mapToLong(id -> 1L << audit.processes.workerIds.indexOf(id))
        .reduce(0, (left, right) -> left | right);
  }

  /** The checker reports a timeout, from the trace. */
  private static void waitAtMost(Duration timeout, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean() && System.nanoTime() - startNanos < timeout.toNanos()) {
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }
}
