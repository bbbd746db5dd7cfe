package io.weir.coordinator.health;

import io.weir.coordinator.health.WorkerTable.Worker;
import io.weir.protocol.net.NodeAddress;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides for how long a worker that was cut off or starved stays out of the placements. */
public final class WorkerQuarantine {
  private static final long QUARANTINE_MILLIS = 30_000;

  private final WorkerTable table;
  private final Collection<Worker> workers;
  private final AbsenceHistory absences;

  /** {@code workers} is a view of those in {@code table}. */
  WorkerQuarantine(WorkerTable table, Collection<Worker> workers, AbsenceHistory absences) {
    this.table = table;
    this.workers = workers;
    this.absences = absences;
  }

  void quarantineWorker(Worker worker) {
    worker.quarantineEndMillis = table.getMillis() + QUARANTINE_MILLIS;
  }

  /** Keeps a worker out of the placements while it and one that can take tasks lack a link. */
  void extendQuarantine(Worker reporter, @Nullable Worker suspect) {
    if (suspect != null
        && table.isResponsive(suspect)
        && (reporter.quarantineEndMillis >= table.getMillis())
            != (suspect.quarantineEndMillis >= table.getMillis())) {
      Worker quarantined = reporter.quarantineEndMillis >= table.getMillis() ? reporter : suspect;
      quarantined.quarantineEndMillis =
          Math.max(quarantined.quarantineEndMillis, table.getMillis() + WorkerTable.SILENCE_MILLIS);
    }
  }

  /**
   * Makes the starved workers, and those with stalls on the same hosts, unavailable until they have
   * run normally for 30 s, or longer after earlier absences.
   */
  public void avoidStarvedWorkers() {
    Set<String> starvedHosts =
        workers.stream()
            .map(worker -> worker.address)
            .filter(table::isStarved)
            .map(NodeAddress::hostLabel)
            .collect(Collectors.toSet());
    workers.stream()
        .filter(
            worker ->
                (worker.heartbeat.stallScore() > 0 || table.isStarved(worker.address))
                    && starvedHosts.contains(worker.address.hostLabel()))
        .forEach(this::extendStarvation);
  }

  /** A verdict from keepalives precedes the heartbeats of the host's other workers. */
  void recordHeartbeat(Worker worker) {
    if (table.isStarved(worker.address) && hasAvoidedStarvation(worker.address.hostLabel())) {
      extendStarvation(worker);
    }
  }

  private boolean hasAvoidedStarvation(String hostLabel) {
    long nowMillis = table.getMillis();
    return workers.stream()
        .filter(worker -> worker.starvationEndMillis >= nowMillis)
        .anyMatch(
            worker ->
                worker.address.hostLabel().equals(hostLabel) && table.isStarved(worker.address));
  }

  private void extendStarvation(Worker worker) {
    String id = worker.address.id();
    if (worker.starvationEndMillis < table.getMillis()) {
      absences.recordAbsence(id, table.getMillis());
    }
    worker.starvationEndMillis = table.getMillis() + absences.scaleDelay(id, QUARANTINE_MILLIS);
  }
}
