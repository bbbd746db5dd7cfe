package io.weir.coordinator.leader;

import io.weir.api.io.Backoff;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.net.NodeAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the workers whose tasks of one region are stalled, and that cannot connect to its servers
 * while a reference worker can. It probes only while a task is stalled, and until such workers have
 * recovered. One check runs at a time, so that checks do not compete for a server's connections.
 */
final class ConnectionProber {
  private static final long ROUND_MILLIS = 1000;

  /** For rounds without a suspect, since each check builds the job's graph. */
  private static final Backoff IDLE_ROUND_DELAY = new Backoff(ROUND_MILLIS, 16_000);

  private static final int MIN_FAILURE_COUNT = 3;
  private static final long MIN_FAILURE_MILLIS = 10_000;

  /** A server can return with another IP address, and a JVM caches the former one for 30 s. */
  private static final long MIN_FAILURE_MILLIS_AFTER_OUTAGE = 45_000;

  /** Consecutive failed checks of one worker, each after a success of the reference worker. */
  private record Failures(long firstMillis, long lastMillis, int count) {}

  private final LeaderContext context;
  private final JobPlanning planning;
  private final Map<NodeAddress, Failures> failuresByWorker = new HashMap<>();
  private Set<NodeAddress> stalledWorkers = Set.of();
  private int referenceFailureCount;
  private int idleRoundCount;
  private long nextObservationMillis = Long.MIN_VALUE;
  private long nextRoundMillis = Long.MIN_VALUE;
  private boolean inRound;

  ConnectionProber(LeaderContext context, JobPlanning planning) {
    this.context = context;
    this.planning = planning;
  }

  void advanceRound(Deployment deployment) {
    long nowMillis = context.workers.getMillis();
    if (nowMillis < nextObservationMillis) {
      return;
    }
    nextObservationMillis = nowMillis + ROUND_MILLIS;
    observeStalls(deployment);
    JobSpec spec = deployment.job();
    if (!inRound
        && nowMillis >= nextRoundMillis
        && !(stalledWorkers.isEmpty() && context.placer.listDisconnected(spec).isEmpty())) {
      startRound(spec);
    }
  }

  private void observeStalls(Deployment deployment) {
    Set<NodeAddress> previous = stalledWorkers;
    stalledWorkers =
        new TaskReports(deployment.plan(), context.workers.listCurrentReports(deployment))
            .listStalledWorkers(deployment.placement().workers());
    failuresByWorker.keySet().retainAll(stalledWorkers);
    if (previous.isEmpty() && !stalledWorkers.isEmpty()) {
      referenceFailureCount = 0;
      idleRoundCount = 0;
      nextRoundMillis = Long.MIN_VALUE;
    }
  }

  private void startRound(JobSpec spec) {
    inRound = true;
    Set<NodeAddress> disconnected = context.placer.listDisconnected(spec);
    List<NodeAddress> available = context.listAvailableWorkers();
    List<NodeAddress> excluded = available.stream().filter(disconnected::contains).toList();
    List<NodeAddress> candidates =
        available.stream()
            .filter(worker -> !disconnected.contains(worker))
            .sorted(Comparator.comparing(stalledWorkers::contains))
            .toList();
    if (stalledWorkers.isEmpty() || candidates.size() < 2) {
      failuresByWorker.clear();
      checkWorkers(excluded.iterator(), spec);
      return;
    }
    NodeAddress reference = candidates.get(referenceFailureCount % candidates.size());
    context.continueAfter(
        planning.checkConnections(reference, spec),
        connected -> {
          if (!connected) {
            referenceFailureCount++;
            failuresByWorker.clear();
            checkWorkers(excluded.iterator(), spec);
            return;
          }
          failuresByWorker.remove(reference);
          checkWorkers(
              available.stream()
                  .filter(worker -> !worker.equals(reference))
                  .filter(
                      worker -> stalledWorkers.contains(worker) || disconnected.contains(worker))
                  .toList()
                  .iterator(),
              spec);
        });
  }

  private void checkWorkers(Iterator<NodeAddress> workers, JobSpec spec) {
    if (!workers.hasNext()) {
      finishRound(spec);
      return;
    }
    NodeAddress worker = workers.next();
    context.continueAfter(
        planning.checkConnections(worker, spec),
        connected -> {
          if (connected) {
            failuresByWorker.remove(worker);
            context.placer.markConnected(spec, worker);
          } else if (stalledWorkers.contains(worker)
              && !context.placer.listDisconnected(spec).contains(worker)) {
            long nowMillis = context.workers.getMillis();
            failuresByWorker.merge(
                worker,
                new Failures(nowMillis, nowMillis, 1),
                (earlier, _) ->
                    new Failures(earlier.firstMillis(), nowMillis, earlier.count() + 1));
          }
          checkWorkers(workers, spec);
        });
  }

  /** Marks the workers together, so that their tasks move in one rollback. */
  private void finishRound(JobSpec spec) {
    long minMillis =
        referenceFailureCount == 0 ? MIN_FAILURE_MILLIS : MIN_FAILURE_MILLIS_AFTER_OUTAGE;
    failuresByWorker.forEach(
        (worker, failures) -> {
          if (failures.count() >= MIN_FAILURE_COUNT
              && failures.lastMillis() - failures.firstMillis() >= minMillis) {
            context.placer.markDisconnected(spec, worker);
          }
        });
    if (failuresByWorker.isEmpty()) {
      nextRoundMillis =
          context.workers.getMillis() + IDLE_ROUND_DELAY.computeDelayMillis(idleRoundCount++);
    }
    inRound = false;
  }
}
