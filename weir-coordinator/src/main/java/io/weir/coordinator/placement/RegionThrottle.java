package io.weir.coordinator.placement;

import io.weir.coordinator.health.WorkerLinks;
import io.weir.coordinator.health.WorkerTable;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.AttemptId;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slows an attempt of a job's main region while a declared region lags for want of the processors
 * or the fetches that they share. Its share halves until that lag falls quickly, and then rises
 * linearly. All its workers get the same limit, since a region advances at the pace of its slowest.
 * See journal/overload.md.
 */
final class RegionThrottle {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegionThrottle.class);
  private static final double MAX_LAG_SECONDS = 0.1;

  /** While the lag will be gone within this time, the share stays. */
  private static final double MAX_CATCH_UP_SECONDS = 0.5;

  private static final double MIN_CPU_SHARE = 0.75;

  /** The region keeps this much, so that it still commits and acknowledges its input. */
  private static final double MIN_SHARE = 1.0 / 32;

  /** A higher limit rarely binds, since few tasks are busy all the time. */
  private static final double FIRST_SHARE = 0.25;

  private static final double SHARE_GROWTH_PER_SECOND = 0.1;

  /** A lag that no report has confirmed for this long limits nothing. */
  private static final long LAG_TIMEOUT_MILLIS = 1500;

  /** A third of the time after which a limit lapses on a worker. */
  private static final long REPETITION_MILLIS = 500;

  /** A throttle under which the lag does not fall in this time frees no fetches. */
  private static final long TRIAL_MILLIS = 10_000;

  /** After such a trial, the region's wait for fetches causes no throttle for this long. */
  private static final long RETRY_DELAY_MILLIS = 60_000;

  /** The latest window of a declared region's attempt. */
  private static final class Sibling {
    final LoadMeter meter;
    long laggingUntilMillis = Long.MIN_VALUE;
    long nextTrialMillis = Long.MIN_VALUE;

    /** {@link Long#MAX_VALUE} between trials. */
    private long trialEndMillis = Long.MAX_VALUE;

    private double trialStartLag;

    Sibling(LoadMeter meter) {
      this.meter = meter;
    }

    /** Detects fetches that have another limit than the main region, such as their own quota. */
    void advanceTrial(RegionLoad load, boolean throttled, long nowMillis) {
      if (!throttled) {
        trialEndMillis = Long.MAX_VALUE;
      } else if (trialEndMillis == Long.MAX_VALUE || nowMillis >= trialEndMillis) {
        if (nowMillis >= trialEndMillis && load.waitsForInput() && load.getLag() >= trialStartLag) {
          nextTrialMillis = nowMillis + RETRY_DELAY_MILLIS;
        }
        trialEndMillis = nowMillis + TRIAL_MILLIS;
        trialStartLag = load.getLag();
      }
    }
  }

  private final WorkerTable workers;
  private final WorkerLinks links;
  private final RegionPlacer placer;
  private final Deployment deployment;
  private Map<AttemptId, Sibling> siblings = Map.of();

  /** The part of each worker's threads that the region's sources may use. */
  private double share = 1;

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
    return share < 1;
  }

  /** Call it at each reconciliation. Without these calls, the workers' limits lapse. */
  void updateShare() {
    if (deployment.job().region().isDeclared()) {
      return;
    }
    long nowMillis = workers.getMillis();
    double previousShare = share;
    if (measureSiblings(nowMillis)) {
      share = Math.clamp(share / 2, MIN_SHARE, FIRST_SHARE);
    } else if (siblings.values().stream().allMatch(each -> each.laggingUntilMillis < nowMillis)) {
      share =
          Math.min(1, share + SHARE_GROWTH_PER_SECOND * (double) (nowMillis - updateMillis) / 1000);
    }
    updateMillis = nowMillis;
    if (isYielding() && previousShare == 1) {
      LOGGER.info(
          "job={} slows its main region, since a declared one lags", deployment.job().name());
    }
    if (share < previousShare
        || (previousShare < 1 && (share == 1 || nowMillis >= nextRepetitionMillis))) {
      nextRepetitionMillis = nowMillis + REPETITION_MILLIS;
      deployment.placement().workers().forEach(this::sendLimit);
    }
  }

  /** Returns true if a new window shows a lag that needs a lower share. */
  private boolean measureSiblings(long nowMillis) {
    boolean needsLowerShare = false;
    var current = new HashMap<AttemptId, Sibling>();
    for (Deployment declared : placer.listDeclaredSiblings(deployment.job())) {
      var id = new AttemptId(declared.job().id(), declared.attempt());
      Sibling sibling =
          siblings.get(id) instanceof Sibling known
              ? known
              : new Sibling(new LoadMeter(workers, declared, 0));
      current.put(id, sibling);
      if (sibling.meter.measureWindow() instanceof RegionLoad load) {
        sibling.advanceTrial(load, share <= FIRST_SHARE, nowMillis);
        boolean competesForFetches = load.waitsForInput() && nowMillis >= sibling.nextTrialMillis;
        boolean lagging =
            load.lagsBy(MAX_LAG_SECONDS) && (competesForFetches || competesForCpu(declared, load));
        sibling.laggingUntilMillis = lagging ? nowMillis + LAG_TIMEOUT_MILLIS : Long.MIN_VALUE;
        needsLowerShare |= lagging && load.estimateCatchUpSeconds() > MAX_CATCH_UP_SECONDS;
      }
    }
    siblings = current;
    return needsLowerShare;
  }

  /** A region that its own threads or its sinks limit would gain nothing from a throttle. */
  private boolean competesForCpu(Deployment declared, RegionLoad load) {
    List<NodeAddress> declaredWorkers = declared.placement().workers();
    for (int index = 0; index < declaredWorkers.size(); index++) {
      if (load.workers().get(index).usage().cpuShare() < MIN_CPU_SHARE
          && deployment.placement().workers().stream()
              .anyMatch(declaredWorkers.get(index)::sharesMachineWith)) {
        return true;
      }
    }
    return false;
  }

  private void sendLimit(NodeAddress worker) {
    int taskCount =
        Math.ceilDiv(
            RegionPlacer.getParallelism(deployment.plan()),
            deployment.placement().workers().size());
    double taskShare =
        isYielding() ? share * Math.min(1, (double) workers.getThreadCount(worker) / taskCount) : 1;
    links.sendMessage(
        worker,
        new ControlMessage.Throttle(deployment.job().id(), deployment.attempt(), taskShare)
            .encodeMessage());
  }
}
