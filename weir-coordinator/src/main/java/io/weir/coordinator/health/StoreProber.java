package io.weir.coordinator.health;

import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.net.NodeAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Finds workers that cannot write to the store while the others can. It probes only while a job
 * does not commit, a task is stalled or a plan is overdue, and until such workers have recovered.
 */
public final class StoreProber {
  private static final long ROUND_MILLIS = 1000;

  /** Limits a large cluster to 200 probes per second. */
  private static final long ROUND_MILLIS_PER_WORKER = 5;

  /** Gives the other workers longer while the store recovers from an outage. */
  private static final int MINORITY_ROUND_INTERVAL = 4;

  private final WorkerTable workers;
  private final WorkerLinks links;
  private final Set<NodeAddress> repliedWorkers = new HashSet<>();
  private List<WorkerTable.Worker> probedWorkers = List.of();
  private long roundStartMillis;
  private long roundCount;

  public StoreProber(WorkerTable workers, WorkerLinks links) {
    this.workers = workers;
    this.links = links;
    // The table outlives a leadership period, and a follower probes no worker.
    workers.clearMissedProbes();
    roundStartMillis = workers.getMillis();
  }

  public void handleReply(NodeAddress sender) {
    repliedWorkers.add(sender);
    WorkerTable.Worker worker = workers.getWorker(sender);
    if (worker != null) {
      worker.missedProbeCount = 0;
    }
  }

  /**
   * A round counts against a worker only if some have replied, so that an outage of the store
   * blames none, and only if the request can have reached it.
   */
  public void advanceRound(BooleanSupplier stallCheck) {
    if (workers.getMillis() - roundStartMillis
        < Math.max(
            workers.scaleTimeout(ROUND_MILLIS), ROUND_MILLIS_PER_WORKER * probedWorkers.size())) {
      return;
    }
    roundStartMillis = workers.getMillis();
    boolean minorityReplied =
        !repliedWorkers.isEmpty() && ++roundCount % MINORITY_ROUND_INTERVAL == 0;
    if (minorityReplied || 2 * repliedWorkers.size() >= probedWorkers.size()) {
      probedWorkers.stream()
          .filter(worker -> !repliedWorkers.contains(worker.address))
          .filter(workers::isReachable)
          .forEach(worker -> worker.missedProbeCount++);
    }
    boolean unanswered =
        repliedWorkers.isEmpty() && probedWorkers.stream().anyMatch(workers::isReachable);
    workers.unansweredRoundCount = unanswered ? workers.unansweredRoundCount + 1 : 0;
    repliedWorkers.clear();
    boolean jobStalled = stallCheck.getAsBoolean();
    probedWorkers =
        workers.listResponsive().stream()
            .filter(worker -> jobStalled || worker.missedProbeCount > 0)
            .toList();
    byte[] message = new ControlMessage.ProbeStore().encodeMessage();
    probedWorkers.forEach(worker -> links.sendMessage(worker.address, message));
  }
}
