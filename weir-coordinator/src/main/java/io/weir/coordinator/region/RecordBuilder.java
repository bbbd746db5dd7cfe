package io.weir.coordinator.region;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.placement.RegionPlacer;
import io.weir.coordinator.planning.RegionChange;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionHistory;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.Placement;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Builds the next record of a region, and places its attempt. A running record is refused with a
 * RefusalException if no worker is available.
 */
public final class RecordBuilder {
  private final LeadershipPeriod period;
  private final RegionPlacer placer;

  public RecordBuilder(LeadershipPeriod period, RegionPlacer placer) {
    this.period = period;
    this.placer = placer;
  }

  /** {@code siblings} are the records that the job's other regions will have. */
  public RegionRecord createFirstRecord(
      RegionChange region,
      Deployment.@Nullable Base base,
      int attempt,
      List<RegionRecord> siblings) {
    Placement placement = placeRegion(region, listDeployments(siblings), null, false);
    return new RegionRecord(
        1,
        RegionRecord.State.RUNNING,
        new Deployment(region.spec(), attempt, region.plan(), placement, base),
        List.of());
  }

  /** {@code siblings} are the records that the job's other regions will have. */
  public RegionRecord createNextRecord(Outcome outcome, int attempt, List<RegionRecord> siblings) {
    return buildRecord(outcome, attempt, listDeployments(siblings));
  }

  /**
   * Returns the deployment, without a base, that an update would give a region now.
   *
   * @param previous null for an added region
   */
  public Deployment previewDeployment(
      RegionChange region, @Nullable Deployment previous, List<Deployment> siblings) {
    return new Deployment(
        region.spec(), 0, region.plan(), placeRegion(region, siblings, previous, false), null);
  }

  /** Assumes that the job's other regions keep their placements. */
  RegionRecord createNextRecord(Outcome outcome, int attempt) {
    return buildRecord(
        outcome,
        attempt,
        placer.listSmallSiblings(outcome.region().getRecord().deployment().job()));
  }

  /** Returns a stopped record, for which {@link RegionHistory#findStopError} is {@code error}. */
  RegionRecord createStopRecord(Outcome outcome, int attempt, JobError error) {
    Successor successor =
        Successor.keepRegion(outcome.region().getRecord(), () -> {})
            .withState(RegionRecord.State.STOPPED);
    RegionRecord stopped =
        createNextRecord(new Outcome(outcome.region(), successor, outcome.base(), false), attempt);
    var stop = new RegionRecord.Failure(attempt, period.getEpochMillis(), error);
    return new RegionHistory(stopped, stop, 0, 0).createCurrentRecord();
  }

  /** An ended region's checkpoints are deleted, so its record keeps the id of the last one. */
  RegionRecord createEndRecord(RegionHistory history, RegionRecord.State state) {
    Deployment last = history.record().deployment().withBase(history.findLastCheckpoint());
    return history.createNextRecord(state, last, List.of(), period.getEpochMillis());
  }

  private RegionRecord buildRecord(Outcome outcome, int attempt, List<Deployment> siblings) {
    Successor successor = outcome.successor();
    return outcome
        .region()
        .readHistory()
        .createNextRecord(
            successor.state(),
            createDeployment(outcome, attempt, siblings),
            successor.repairs().stream().map(repair -> repair.withId(attempt)).toList(),
            period.getEpochMillis());
  }

  private Deployment createDeployment(Outcome outcome, int attempt, List<Deployment> siblings) {
    Deployment fenced = outcome.region().getRecord().deployment();
    Deployment.Base base = outcome.base();
    RegionChange target = outcome.successor().change();
    return switch (outcome.successor().state()) {
      case RUNNING ->
          new Deployment(
                  target.spec(),
                  attempt,
                  target.plan(),
                  Objects.requireNonNullElseGet(
                      outcome.region().findPreparedPlacement(target),
                      () -> placeRegion(target, siblings, fenced, outcome.rebalance())),
                  base == null
                      ? null
                      : base.withPlan(base.plan().adoptDescriptions(target.statePlan())))
              .withMode(outcome.successor().mode());
      case STOPPED ->
          new Deployment(fenced.job(), attempt, fenced.plan(), fenced.placement(), base);
      case FINISHED, CANCELLED -> fenced.withBase(base);
    };
  }

  private Placement placeRegion(
      RegionChange target,
      List<Deployment> siblings,
      @Nullable Deployment previous,
      boolean rebalance) {
    Placement placement =
        placer.placeRegion(target.spec(), target.plan(), siblings, previous, rebalance);
    if (placement == null) {
      throw new RefusalException("no worker is available");
    }
    return placement;
  }

  private static List<Deployment> listDeployments(List<RegionRecord> records) {
    return records.stream().map(RegionRecord::deployment).toList();
  }
}
