package io.weir.coordinator.leader;

import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Sets the exclusion that workers report, from which {@link MigrationPolicy} moves their tasks. */
final class WorkerDraining {
  /** A worker that confirms no request for this long is unavailable, or the request was lost. */
  private static final long REQUEST_LIFETIME_MILLIS = 10_000;

  private static final long ANNOUNCEMENT_INTERVAL_MILLIS = 10_000;

  private WorkerDraining() {}

  /** Makes a worker ignore the requests of earlier leaders, and reports the wall clock. */
  static void announceTerm(LeaderContext context, NodeAddress address) {
    WorkerTable.Worker worker = context.workers.getWorker(address);
    long nowMillis = context.workers.getMillis();
    if (worker != null
        && (worker.announcedTerm < context.term || nowMillis >= worker.nextAnnouncementMillis)) {
      worker.announcedTerm = context.term;
      worker.nextAnnouncementMillis = nowMillis + ANNOUNCEMENT_INTERVAL_MILLIS;
      long epochMillis = context.services.scheduler().getEpochMillis();
      context.sendMessage(
          address, new ControlMessage.AnnounceTerm(context.term, epochMillis).encodeMessage());
    }
  }

  /** Implements {@link Leader#setDrained}. */
  static boolean setDrained(LeaderContext context, Set<String> workerIds, boolean drained) {
    List<WorkerTable.Worker> selected =
        context.workers.listResponsive().stream()
            .filter(worker -> workerIds.contains(worker.address.id()))
            .toList();
    var unknownIds = new TreeSet<>(workerIds);
    selected.forEach(worker -> unknownIds.remove(worker.address.id()));
    if (!unknownIds.isEmpty()) {
      throw new RefusalException("there is no responsive worker " + unknownIds.getFirst());
    }
    long nowMillis = context.workers.getMillis();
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
        && context.workers.listAvailable().stream()
            .allMatch(
                worker ->
                    workerIds.contains(worker.address.id())
                        || worker.drainRequestEndMillis > nowMillis)) {
      throw new RefusalException(
          "no other worker can take the tasks of " + String.join(", ", new TreeSet<>(workerIds)));
    }
    for (WorkerTable.Worker worker : pending) {
      worker.drainRequestEndMillis = drained ? nowMillis + REQUEST_LIFETIME_MILLIS : Long.MIN_VALUE;
      context.sendMessage(
          worker.address, new ControlMessage.Exclude(exclusion, context.term).encodeMessage());
    }
    return pending.isEmpty()
        && (!drained
            || selected.stream().allMatch(worker -> worker.heartbeat.attempts().isEmpty()));
  }
}
