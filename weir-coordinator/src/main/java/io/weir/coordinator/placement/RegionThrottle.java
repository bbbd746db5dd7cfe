package io.weir.coordinator.placement;

import io.weir.coordinator.health.WorkerLinks;
import io.weir.coordinator.health.WorkerTable;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.AttemptId;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slows an attempt of a job's main region while a declared region lags for want of what they share.
 * A wait for processors limits the workers of that machine, and a wait for fetches limits all. See
 * journal/overload.md.
 */
final class RegionThrottle {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegionThrottle.class);

  /** Exceeds the usual lag of a region whose brokers are on other machines. */
  private static final double MAX_LAG_SECONDS = 0.2;

  /** While the lag will be gone within this time, the share stays. */
  private static final double MAX_CATCH_UP_SECONDS = 0.5;

  private static final double MIN_CPU_SHARE = 0.75;

  /** A lag that no report has confirmed for this long limits nothing. */
  private static final long LAG_TIMEOUT_MILLIS = 1500;

  /** A third of the time after which a limit lapses on a worker. */
  private static final long REPETITION_MILLIS = 500;

  /** A region whose lag falls within this time catches up without further fetches. */
  private static final long OBSERVATION_MILLIS = 400;

  /** A throttle under which the lag does not fall in this time frees no fetches. */
  private static final long TRIAL_MILLIS = 2000;

  /** After such a trial, the region's wait for fetches causes no throttle for this long. */
  private static final long RETRY_DELAY_MILLIS = 60_000;

  /** The limit for one shared resource. */
  private static final class Limit {
    final ThrottleShare share = new ThrottleShare();

    /** By declared attempt, until when its lag keeps the share from rising. */
    private final Map<AttemptId, Long> laggingUntilMillis = new HashMap<>();

    private boolean needsReduction;

    void recordWindow(AttemptId id, boolean competes, RegionLoad load, long nowMillis) {
      laggingUntilMillis.put(id, competes ? nowMillis + LAG_TIMEOUT_MILLIS : Long.MIN_VALUE);
      needsReduction |= competes && load.estimateCatchUpSeconds() > MAX_CATCH_UP_SECONDS;
    }

    /** Returns true if the workers must learn of the change at once. */
    boolean updateShare(long nowMillis, long elapsedMillis) {
      double previousShare = share.getShare();
      laggingUntilMillis.values().removeIf(untilMillis -> untilMillis < nowMillis);
      if (needsReduction) {
        share.reduceShare(nowMillis);
      } else if (laggingUntilMillis.isEmpty()) {
        share.raiseShare(elapsedMillis);
      }
      needsReduction = false;
      return share.getShare() < previousShare || (previousShare < 1 && !share.isLimited());
    }
  }

  /** The windows of a declared region's attempt. */
  private static final class Sibling {
    final LoadMeter meter;
    private long nextTrialMillis = Long.MIN_VALUE;
    private boolean inTrial;

    /** The end of the observation or the trial, or {@link Long#MAX_VALUE} outside both. */
    private long phaseEndMillis = Long.MAX_VALUE;

    private double phaseStartLag;

    Sibling(LoadMeter meter) {
      this.meter = meter;
    }

    /**
     * Returns true if the lag did not fall without a throttle, and falls with one. Fetches can have
     * another limit than the main region, such as their own quota.
     */
    boolean competesForFetches(boolean waits, double lag, long nowMillis) {
      if (!waits || nowMillis < nextTrialMillis) {
        inTrial = false;
        phaseEndMillis = Long.MAX_VALUE;
      } else if (phaseEndMillis == Long.MAX_VALUE || nowMillis >= phaseEndMillis) {
        if (nowMillis >= phaseEndMillis && lag >= phaseStartLag) {
          nextTrialMillis = inTrial ? nowMillis + RETRY_DELAY_MILLIS : nextTrialMillis;
          inTrial = !inTrial;
        }
        phaseEndMillis = nowMillis + (inTrial ? TRIAL_MILLIS : OBSERVATION_MILLIS);
        phaseStartLag = lag;
      }
      return inTrial;
    }
  }

  private final WorkerTable workers;
  private final WorkerLinks links;
  private final RegionPlacer placer;
  private final Deployment deployment;
  private final Limit cpuLimit = new Limit();
  private final Limit fetchLimit = new Limit();

  /** The workers to which {@link #cpuLimit} applies. */
  private final Set<NodeAddress> competingWorkers = new HashSet<>();

  /** The workers whose last message was a limit. */
  private final Set<NodeAddress> limitedWorkers = new HashSet<>();

  private Map<AttemptId, Sibling> siblings = Map.of();
  private long updateMillis;
  private long nextRepetitionMillis = Long.MIN_VALUE;

  RegionThrottle(
      WorkerTable workers, WorkerLinks links, RegionPlacer placer, Deployment deployment) {
    this.workers = workers;
    this.links = links;
    this.placer = placer;
    this.deployment = deployment;
    updateMillis = workers.getMillis();
  }

  boolean isYielding() {
    return cpuLimit.share.isLimited() || fetchLimit.share.isLimited();
  }

  /** Call it at each reconciliation. Without these calls, the workers' limits lapse. */
  void updateShare() {
    if (deployment.job().region().isDeclared()) {
      return;
    }
    long nowMillis = workers.getMillis();
    boolean wasYielding = isYielding();
    measureSiblings(nowMillis);
    boolean urgent = cpuLimit.updateShare(nowMillis, nowMillis - updateMillis);
    urgent |= fetchLimit.updateShare(nowMillis, nowMillis - updateMillis);
    updateMillis = nowMillis;
    if (!cpuLimit.share.isLimited()) {
      competingWorkers.clear();
    }
    if (urgent || (isYielding() && nowMillis >= nextRepetitionMillis)) {
      nextRepetitionMillis = nowMillis + REPETITION_MILLIS;
      deployment.placement().workers().forEach(this::sendLimit);
    }
    if (isYielding() && !wasYielding) {
      LOGGER.info(
          "job={} slows its main region on workerCount={}, since a declared one waits for {}",
          deployment.job().name(),
          limitedWorkers.size(),
          fetchLimit.share.isLimited() ? "fetches" : "processors");
    }
  }

  private void measureSiblings(long nowMillis) {
    var current = new HashMap<AttemptId, Sibling>();
    for (Deployment declared : placer.listDeclaredSiblings(deployment.job())) {
      var id = new AttemptId(declared.job().id(), declared.attempt());
      Sibling sibling =
          siblings.get(id) instanceof Sibling known
              ? known
              : new Sibling(new LoadMeter(workers, declared, 0));
      current.put(id, sibling);
      if (sibling.meter.measureWindow() instanceof RegionLoad load) {
        boolean lagging = load.lagsBy(MAX_LAG_SECONDS);
        List<NodeAddress> competitors = lagging ? listCpuCompetitors(declared, load) : List.of();
        competingWorkers.addAll(competitors);
        cpuLimit.recordWindow(id, !competitors.isEmpty(), load, nowMillis);
        boolean competesForFetches =
            sibling.competesForFetches(lagging && load.waitsForInput(), load.getLag(), nowMillis);
        fetchLimit.recordWindow(id, competesForFetches, load, nowMillis);
      }
    }
    siblings = current;
  }

  /** A region that its own threads or its sinks limit would gain nothing from a throttle. */
  private List<NodeAddress> listCpuCompetitors(Deployment declared, RegionLoad load) {
    var waitingWorkers = new HashSet<NodeAddress>();
    for (int index = 0; index < load.workers().size(); index++) {
      if (load.workers().get(index).usage().cpuShare() < MIN_CPU_SHARE) {
        waitingWorkers.add(declared.placement().workers().get(index));
      }
    }
    return deployment.placement().workers().stream()
        .filter(worker -> waitingWorkers.stream().anyMatch(worker::sharesProcessorsWith))
        .toList();
  }

  private void sendLimit(NodeAddress worker) {
    double share =
        Math.min(
            fetchLimit.share.getShare(),
            competingWorkers.contains(worker) ? cpuLimit.share.getShare() : 1);
    if (share < 1) {
      limitedWorkers.add(worker);
      int taskCount =
          Math.ceilDiv(
              RegionPlacer.getParallelism(deployment.plan()),
              deployment.placement().workers().size());
      share *= Math.min(1, (double) workers.getThreadCount(worker) / taskCount);
    } else if (!limitedWorkers.remove(worker)) {
      return;
    }
    links.sendMessage(
        worker,
        new ControlMessage.Throttle(deployment.job().id(), deployment.attempt(), share)
            .encodeMessage());
  }
}
