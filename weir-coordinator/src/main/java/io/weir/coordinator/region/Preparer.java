package io.weir.coordinator.region;

import io.weir.coordinator.commit.CommitLog;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.placement.RegionPlacer;
import io.weir.coordinator.planning.JobPlanning;
import io.weir.coordinator.planning.RegionChange;
import io.weir.coordinator.state.JobStore;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.ClassScope;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.NodeAddress;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has workers load the code and the state of an attempt's successor while the attempt still runs.
 * In each <em>round</em> they catch up with its last committed checkpoint. No result depends on a
 * round: the successor's base is chosen after the fence, and a worker reads what it lacks of that.
 */
final class Preparer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Preparer.class);

  /** After a round that is this short, the switch has about as little left to load. */
  private static final long SHORT_ROUND_MILLIS = 500;

  private static final int MAX_ROUND_COUNT = 5;
  private static final long MOVE_TIMEOUT_MILLIS = 30_000;

  /** A request grows with the placement, and commits wait while it is encoded. */
  private static final long REQUEST_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /**
   * One worker's part of a round.
   *
   * @param requested false if the leader has found no base, and so sent no request
   */
  record Result(boolean requested, boolean succeeded, long durationMillis) {}

  private final LeadershipPeriod period;
  private final JobStore store;
  private final CommitLog commitLog;
  private final JobPlanning planning;
  private final Deployment running;

  Preparer(
      LeadershipPeriod period,
      JobStore store,
      CommitLog commitLog,
      JobPlanning planning,
      Deployment running) {
    this.period = period;
    this.store = store;
    this.commitLog = commitLog;
    this.planning = planning;
    this.running = running;
  }

  /** Returns false until the attempt has committed a checkpoint. */
  boolean hasCheckpoint() {
    long committedId = commitLog.getCommittedId(running.job().id());
    return committedId > 0 && CheckpointIds.getAttempt(committedId) == running.attempt();
  }

  /**
   * Runs rounds until one after the first, which loads the code, is short. The result completes in
   * the mailbox, also if the rounds fail or take too long: the tasks then load after the switch.
   */
  CompletableFuture<?> prepareMove(RegionChange target, Placement placement) {
    var result = new CompletableFuture<Void>();
    if (!hasCheckpoint() || listReceivers(target, placement).isEmpty()) {
      result.complete(null);
    } else {
      period.scheduleAction(
          TimeUnit.MILLISECONDS.toNanos(MOVE_TIMEOUT_MILLIS), () -> result.complete(null));
      repeatRounds(target, placement, MAX_ROUND_COUNT, result);
    }
    return result;
  }

  /** The result has each worker that would get tasks, and completes in the mailbox. */
  CompletableFuture<Map<NodeAddress, Result>> runRound(RegionChange target, Placement placement) {
    List<NodeAddress> receivers = listReceivers(target, placement);
    if (receivers.isEmpty()) {
      return CompletableFuture.completedFuture(Map.of());
    }
    CompletableFuture<Deployment> next =
        findStoredBase()
            .thenApplyAsync(
                base ->
                    new Deployment(
                        target.spec(),
                        running.attempt() + 1,
                        target.plan(),
                        placement,
                        base.withPlan(base.plan().adoptDescriptions(target.statePlan()))),
                period);
    var results = new LinkedHashMap<NodeAddress, Result>();
    var requests = new CompletableFuture<?>[receivers.size()];
    for (int index = 0; index < requests.length; index++) {
      NodeAddress worker = receivers.get(index);
      long delayNanos = index * REQUEST_SPACING_NANOS;
      requests[index] =
          next.thenComposeAsync(
                  deployment -> sendRequest(worker, deployment),
                  action -> period.scheduleAction(delayNanos, action))
              .exceptionally(_ -> new Result(!next.isCompletedExceptionally(), false, 0))
              .thenAcceptAsync(result -> results.put(worker, result), period);
    }
    return CompletableFuture.allOf(requests).thenApply(_ -> results);
  }

  private void repeatRounds(
      RegionChange target,
      Placement placement,
      int remainingCount,
      CompletableFuture<Void> result) {
    period.continueAfter(
        runRound(target, placement),
        results -> {
          if (remainingCount == 1
              || result.isDone()
              || (remainingCount < MAX_ROUND_COUNT
                  && results.values().stream()
                      .allMatch(
                          each -> each.succeeded && each.durationMillis < SHORT_ROUND_MILLIS))) {
            LOGGER.info(
                "job={} has prepared its next attempt: roundCount={} lastRoundMillis={} failedWorkerCount={}",
                running.job().region().qualifyName(running.job().name()),
                MAX_ROUND_COUNT - remainingCount + 1,
                results.values().stream().mapToLong(Result::durationMillis).max().orElse(0),
                results.values().stream().filter(each -> !each.succeeded).count());
            result.complete(null);
          } else {
            repeatRounds(target, placement, remainingCount - 1, result);
          }
        });
  }

  private CompletableFuture<Result> sendRequest(NodeAddress worker, Deployment next) {
    long startMillis = period.getMillis();
    return planning
        .prepareAttempt(worker, next)
        .thenApply(succeeded -> new Result(true, succeeded, period.getMillis() - startMillis));
  }

  /** With a checkpoint log, only some of the committed checkpoints are in the store. */
  private CompletableFuture<Deployment.Base> findStoredBase() {
    long committedId = commitLog.getCommittedId(running.job().id());
    return CheckpointLogs.isUsed(running)
        ? period.callStore(
            () ->
                Optional.ofNullable(store.findBase(running, 0, committedId, _ -> {})).orElseThrow())
        : CompletableFuture.completedFuture(running.createBase(committedId));
  }

  private List<NodeAddress> listReceivers(RegionChange target, Placement placement) {
    // The workers of a small region compile new classes beforehand.
    if (!target.plan().hasSameTasks(running.plan())
        || (RegionPlacer.isSmall(running)
            && !ClassScope.of(target.spec()).equals(ClassScope.of(running.job())))) {
      return placement.workers();
    }
    Placement current = running.placement();
    var receivers = new LinkedHashSet<NodeAddress>();
    for (int vertex = 0; vertex < placement.workerIndexes().size(); vertex++) {
      for (int task = 0; task < placement.workerIndexes().get(vertex).size(); task++) {
        NodeAddress worker = placement.workers().get(placement.getWorkerIndex(vertex, task));
        if (!worker.equals(current.workers().get(current.getWorkerIndex(vertex, task)))) {
          receivers.add(worker);
        }
      }
    }
    return List.copyOf(receivers);
  }
}
