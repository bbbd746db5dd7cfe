package io.weir.coordinator.region;

import io.weir.api.io.Backoff;
import io.weir.coordinator.health.TaskReports;
import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.placement.RegionPlacer;
import io.weir.coordinator.planning.JobPlanning;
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

  private final LeadershipPeriod period;
  private final WorkerTable workerTable;
  private final RegionPlacer placer;
  private final JobPlanning planning;
  private final Map<NodeAddress, Failures> failuresByWorker = new HashMap<>();
  private Set<NodeAddress> stalledWorkers = Set.of();
  private int referenceFailureCount;
  private int idleRoundCount;
  private long nextObservationMillis = Long.MIN_VALUE;
  private long nextRoundMillis = Long.MIN_VALUE;
  private boolean inRound;

  ConnectionProber(
      LeadershipPeriod period, WorkerTable workerTable, RegionPlacer placer, JobPlanning planning) {
    this.period = period;
    this.workerTable = workerTable;
    this.placer = placer;
    this.planning = planning;
  }

  void advanceRound(Deployment deployment) {
    long nowMillis = period.getMillis();
    if (nowMillis < nextObservationMillis) {
      return;
    }
    nextObservationMillis = nowMillis + ROUND_MILLIS;
    observeStalls(deployment);
    JobSpec spec = deployment.job();
    if (!inRound
        && nowMillis >= nextRoundMillis
        && !(stalledWorkers.isEmpty() && placer.listDisconnected(spec).isEmpty())) {
      startRound(spec);
    }
  }

  private void observeStalls(Deployment deployment) {
    Set<NodeAddress> previous = stalledWorkers;
    stalledWorkers =
        new TaskReports(deployment.plan(), workerTable.listCurrentReports(deployment))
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
    Set<NodeAddress> disconnected = placer.listDisconnected(spec);
    List<NodeAddress> available = workerTable.listAvailableAddresses();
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
    period.continueAfter(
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
    period.continueAfter(
        planning.checkConnections(worker, spec),
        connected -> {
          if (connected) {
            failuresByWorker.remove(worker);
            placer.markConnected(spec, worker);
          } else if (stalledWorkers.contains(worker)
              && !placer.listDisconnected(spec).contains(worker)) {
            long nowMillis = period.getMillis();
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
            placer.markDisconnected(spec, worker);
          }
        });
    if (failuresByWorker.isEmpty()) {
      nextRoundMillis = period.getMillis() + IDLE_ROUND_DELAY.computeDelayMillis(idleRoundCount++);
    }
    inRound = false;
  }
}
