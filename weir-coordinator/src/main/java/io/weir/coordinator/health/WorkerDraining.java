package io.weir.coordinator.health;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Sets the exclusion that workers report, from which {@code MigrationPolicy} moves their tasks. */
public final class WorkerDraining {
  /** A worker that confirms no request for this long is unavailable, or the request was lost. */
  private static final long REQUEST_LIFETIME_MILLIS = 10_000;

  private static final long ANNOUNCEMENT_INTERVAL_MILLIS = 10_000;

  private final LeadershipPeriod period;
  private final WorkerTable workers;
  private final WorkerLinks links;

  public WorkerDraining(LeadershipPeriod period, WorkerTable workers, WorkerLinks links) {
    this.period = period;
    this.workers = workers;
    this.links = links;
  }

  /** Makes a worker ignore the requests of earlier leaders, and reports the wall clock. */
  public void announceTerm(NodeAddress address) {
    WorkerTable.Worker worker = workers.getWorker(address);
    long nowMillis = workers.getMillis();
    if (worker != null
        && (worker.announcedTerm < period.getTerm()
            || nowMillis >= worker.nextAnnouncementMillis)) {
      worker.announcedTerm = period.getTerm();
      worker.nextAnnouncementMillis = nowMillis + ANNOUNCEMENT_INTERVAL_MILLIS;
      long epochMillis = period.getEpochMillis();
      links.sendMessage(
          address, new ControlMessage.AnnounceTerm(period.getTerm(), epochMillis).encodeMessage());
    }
  }

  /** Asks a persistently slow worker to report itself as excluded. */
  public void excludeAsSlow(NodeAddress worker) {
    links.sendMessage(
        worker, new ControlMessage.Exclude(Exclusion.SLOW, period.getTerm()).encodeMessage());
  }

  /** Returns false until the workers have confirmed the change, so the caller repeats the call. */
  public boolean setDrained(Set<String> workerIds, boolean drained) {
    List<WorkerTable.Worker> selected =
        workers.listResponsive().stream()
            .filter(worker -> workerIds.contains(worker.address.id()))
            .toList();
    var unknownIds = new TreeSet<>(workerIds);
    selected.forEach(worker -> unknownIds.remove(worker.address.id()));
    if (!unknownIds.isEmpty()) {
      throw new RefusalException("there is no responsive worker " + unknownIds.getFirst());
    }
    long nowMillis = workers.getMillis();
    Exclusion exclusion = drained ? Exclusion.DRAINED : Exclusion.NONE;
    List<WorkerTable.Worker> pending =
        selected.stream()
            .filter(
                worker ->
                    worker.heartbeat.exclusion() != exclusion
                        || (!drained && worker.drainRequestEndMillis > nowMillis))
            .toList();
    if (drained
        && !pending.isEmpty()
        && workers.listHealthy().stream()
            .allMatch(
                worker ->
                    workerIds.contains(worker.address.id())
                        || worker.drainRequestEndMillis > nowMillis)) {
      throw new RefusalException(
          "no other worker can take the tasks of " + String.join(", ", new TreeSet<>(workerIds)));
    }
    for (WorkerTable.Worker worker : pending) {
      worker.drainRequestEndMillis = drained ? nowMillis + REQUEST_LIFETIME_MILLIS : Long.MIN_VALUE;
      links.sendMessage(
          worker.address, new ControlMessage.Exclude(exclusion, period.getTerm()).encodeMessage());
    }
    return pending.isEmpty()
        && (!drained
            || selected.stream().allMatch(worker -> worker.heartbeat.attempts().isEmpty()));
  }
}
