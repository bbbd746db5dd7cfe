package io.weir.coordinator.placement;

import io.weir.coordinator.health.WorkerDraining;
import io.weir.coordinator.health.WorkerTable;
import io.weir.protocol.control.StallMeter;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether an attempt's load is worth a move. It makes one when the predicted gain exceeds
 * the cost, and predicts that a bottleneck will last as long again as it has lasted, or until the
 * lag is gone. See journal/overload.md.
 */
final class PlacementController {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementController.class);
  private static final long WINDOW_MILLIS = 2000;

  /**
   * A younger attempt still catches up and compiles its code. The time doubles with each move that
   * has not helped, since a region's own load can follow it to every worker.
   */
  private static final long SETTLING_MILLIS = 5000;

  private static final int MAX_DOUBLING_COUNT = 9;

  /** After this long without a reason for a move, the earlier moves have helped. */
  private static final long SETTLED_MILLIS = 30_000;

  /** After this long on machines without contention, the move to them has helped. */
  private static final long UNCONTENDED_MILLIS = 600_000;

  /** A decision lapses this long after the last evaluation that has found a reason for it. */
  private static final long DECISION_LIFETIME_MILLIS = 2 * WINDOW_MILLIS + 1000;

  private final WorkerTable workers;
  private final RegionPlacer placer;
  private final WorkerDraining draining;
  private final Deployment deployment;
  private final PlacementHistory history;
  private final LoadMeter meter;
  private final MovePlanner planner;
  private final ShortageEstimator shortage = new ShortageEstimator();
  private final long startMillis;

  private @Nullable RegionLoad load;
  private @Nullable Move loadMove;

  /** The move of the last evaluation, and since when such a move has relieved the same worker. */
  private @Nullable Move candidate;

  private Set<NodeAddress> bottlenecks = Set.of();
  private long candidateSinceMillis;
  private long lastBottleneckMillis;
  private long lastContentionMillis;
  private Move.@Nullable Change decision;
  private long decisionExpiryMillis;

  PlacementController(
      WorkerTable workers, RegionPlacer placer, WorkerDraining draining, Deployment deployment) {
    this.workers = workers;
    this.placer = placer;
    this.draining = draining;
    this.deployment = deployment;
    history = placer.getHistory(deployment.job());
    meter = new LoadMeter(workers, deployment, WINDOW_MILLIS);
    planner = new MovePlanner(workers, placer, deployment);
    startMillis = workers.getMillis();
    lastBottleneckMillis = startMillis;
    lastContentionMillis = startMillis;
  }

  /** Returns the change that the next attempt makes, or null. */
  Move.@Nullable Change getDecision() {
    return decision;
  }

  /**
   * Returns the cores that the region needs to keep up with its input, if no move provides them.
   */
  int getMissingCores() {
    return candidate == null ? shortage.getMissingCores() : 0;
  }

  /** Call it at each reconciliation. {@code yielding} is true while a throttle limits the tasks. */
  void evaluateLoad(boolean yielding) {
    if (meter.measureWindow() instanceof RegionLoad measured) {
      load = measured;
      loadMove = planner.findLoadMove(measured);
      shortage.recordWindow(measured, yielding);
      trackContention();
      if (decision instanceof Move.LeaveSlow(Set<NodeAddress> slow)) {
        // The request may have been lost.
        slow.forEach(draining::excludeAsSlow);
      }
    }
    Move move = planner.findStarvationMove(load) instanceof Move urgent ? urgent : loadMove;
    trackCandidate(move);
    reviewDecision(move);
    long nowMillis = workers.getMillis();
    if ((move != null && !(move.change() instanceof Move.Shrink))
        || deployment.placement().workers().stream().anyMatch(workers::isStarved)) {
      lastBottleneckMillis = nowMillis;
    } else if (nowMillis - lastBottleneckMillis > SETTLED_MILLIS) {
      history.recentMoveCount = 0;
    }
    long settlingMillis = SETTLING_MILLIS << Math.min(history.recentMoveCount, MAX_DOUBLING_COUNT);
    if (move != null
        && (decision == null || isMoreUrgent(move))
        && nowMillis - startMillis > settlingMillis
        && predictGainSeconds(move) > move.costSeconds()) {
      applyMove(move);
    }
  }

  /** A planned move can wait long for its targets, which a starved worker must not. */
  private boolean isMoreUrgent(Move move) {
    return move.change() instanceof Move.LeaveStarved && !(decision instanceof Move.LeaveStarved);
  }

  /** A preparation or an outage of the store can delay a move until its reason has ended. */
  private void reviewDecision(@Nullable Move move) {
    if (decision == null) {
      return;
    }
    if (move != null && move.change().getClass() == decision.getClass()) {
      decisionExpiryMillis = workers.getMillis() + DECISION_LIFETIME_MILLIS;
    } else if (workers.getMillis() > decisionExpiryMillis) {
      LOGGER.info(
          "tasks of job={} region={} stay, since the reason for their move has ended",
          deployment.job().name(),
          deployment.job().region().name());
      if (decision instanceof Move.LeaveContended) {
        history.contendedCpuShare = Double.POSITIVE_INFINITY;
      }
      decision = null;
      history.withdrawChange();
    }
  }

  private void trackContention() {
    if (deployment.placement().workers().stream().anyMatch(placer::isContended)) {
      lastContentionMillis = workers.getMillis();
    } else if (workers.getMillis() - lastContentionMillis > UNCONTENDED_MILLIS) {
      history.contendedCpuShare = Double.POSITIVE_INFINITY;
    }
  }

  private void trackCandidate(@Nullable Move move) {
    var common = new HashSet<NodeAddress>();
    if (move != null && candidate != null && isSameKind(move.change(), candidate.change())) {
      move.relieved().stream().filter(bottlenecks::contains).forEach(common::add);
    }
    if (move != null && common.isEmpty()) {
      common.addAll(move.relieved());
      // A stall score is the lateness that the worker has accumulated before it reported.
      candidateSinceMillis =
          workers.getMillis()
              - (move.change() instanceof Move.LeaveStarved ? StallMeter.STARVED_SCORE : 0);
    }
    bottlenecks = common;
    candidate = move;
  }

  private static boolean isSameKind(Move.Change first, Move.Change second) {
    return (first instanceof Move.Shrink) == (second instanceof Move.Shrink);
  }

  private double predictGainSeconds(Move move) {
    double horizonSeconds = (double) (workers.getMillis() - candidateSinceMillis) / 1000;
    if (load != null
        && load.lagsBy(MovePlanner.MIN_LAG_SECONDS)
        && !(move.change() instanceof Move.LeaveStarved)) {
      horizonSeconds = Math.min(horizonSeconds, load.estimateCatchUpSeconds());
    }
    return move.gainRate() * horizonSeconds;
  }

  private void applyMove(Move move) {
    decision = move.change();
    decisionExpiryMillis = workers.getMillis() + DECISION_LIFETIME_MILLIS;
    history.recentMoveCount++;
    history.requestChange(deployment.attempt(), move.change());
    String reason =
        switch (move.change()) {
          case Move.LeaveStarved _ -> {
            workers.getQuarantine().avoidStarvedWorkers();
            yield "run less than a third of the time";
          }
          case Move.LeaveSlow(Set<NodeAddress> slow) -> {
            slow.forEach(draining::excludeAsSlow);
            yield "run at less than a third of their peers' speed";
          }
          case Move.LeaveContended(_, double cpuShare) -> {
            history.contendedCpuShare = cpuShare;
            yield "get cpuPercent=%d of the processor time on their machines"
                .formatted(Math.round(100 * cpuShare));
          }
          case Move.Reassign _ -> "are saturated while others have room";
          case Move.Grow(int workerCount, double maxReadRate) -> {
            history.maxReadRate = Math.min(history.maxReadRate, maxReadRate);
            yield "have the load of workerCount=" + workerCount;
          }
          case Move.Shrink(int workerCount) -> "have the load of workerCount=" + workerCount;
        };
    LOGGER.warn(
        "tasks of job={} region={} move, since workers={} {}: gainMillis={} exceeds costMillis={}",
        deployment.job().name(),
        deployment.job().region().name(),
        bottlenecks.stream().map(NodeAddress::id).sorted().limit(8).toList(),
        reason,
        Math.round(1000 * predictGainSeconds(move)),
        Math.round(1000 * move.costSeconds()));
  }
}
