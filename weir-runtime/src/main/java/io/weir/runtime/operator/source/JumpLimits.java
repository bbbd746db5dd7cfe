package io.weir.runtime.operator.source;

import static io.weir.runtime.operator.source.TimeJumpFilter.MIN_CONFIRMATION_COUNT;
import static io.weir.runtime.operator.source.TimeJumpFilter.NO_TIME;

import io.weir.runtime.record.Times;
import java.util.concurrent.TimeUnit;

/** Learns from a partition's past how far ahead of its log time a correct record can be. */
final class JumpLimits {
  /** The reporting interval that a partition may have until its history is complete. */
  private static final long INITIAL_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(15);

  /**
   * What is known besides the {@link StepHistory}. A stored form.
   *
   * @param provisionalTime unused; release 0.3.0 stored a jump that the wall clock could confirm
   */
  record Evidence(Cadence cadence, Refutations refutations, long provisionalTime) {
    static final Evidence NONE = new Evidence(Cadence.NONE, Refutations.NONE, NO_TIME);
  }

  /**
   * A {@link RunningClock} has reached {@code lastTime} at the log time {@code firstTime}. A stored
   * form. Releases up to 0.4.0 use only those with a positive {@code runCount}, which are ignored.
   */
  record Refutations(int runCount, long firstTime, long lastTime, long jumpSurplus) {
    static final Refutations NONE = new Refutations(0, 0, 0, 0);
  }

  private final SourcePartition partition;
  private final JumpSettings settings;
  private StepHistory history = StepHistory.EMPTY;
  private Cadence cadence = Cadence.NONE;
  private Refutations refutations = Refutations.NONE;

  JumpLimits(SourcePartition partition, JumpSettings settings) {
    this.partition = partition;
    this.settings = settings;
  }

  StepHistory getHistory() {
    return history;
  }

  void restoreHistory(StepHistory stored) {
    history = stored;
  }

  Evidence getEvidence() {
    return new Evidence(cadence, refutations, NO_TIME);
  }

  void restoreEvidence(Evidence stored) {
    cadence = stored.cadence();
    refutations = stored.refutations().runCount() == 0 ? stored.refutations() : Refutations.NONE;
  }

  /** Adds the advance from {@code previousTime} to the present log time. */
  void addStep(long previousTime) {
    history = history.addStep(previousTime, partition.logTime, settings);
    cadence = cadence.addStep(previousTime, partition.logTime, settings);
    refutations = Refutations.NONE;
  }

  /** Lets the jumps of the next run continue {@code clock}, until the log time advances. */
  void retainClock(RunningClock clock) {
    if (clock.lastTime() > findClockTime()) {
      refutations = new Refutations(0, partition.logTime, clock.lastTime(), 0);
    }
  }

  /** Returns the largest advance that needs no confirmation. */
  long findMaxStep() {
    return Math.max(history.findMaxStep(partition.logTime, settings), findMinStep());
  }

  /** Returns the part of {@link #findMaxStep} that no recent gap has raised. */
  long findMinStep() {
    long intervalMillis = findKnownIntervalMillis();
    // An update has declared the reporting interval regular, and so the retained clock correct.
    return intervalMillis > 0 && intervalMillis <= settings.getMaxJumpMillis()
        ? Times.addMillis(findClockTime() - partition.logTime, settings.minJumpMillis())
        : settings.minJumpMillis();
  }

  /** Returns how far the partition's reporting interval can put a record ahead of the log time. */
  long findMaxLead() {
    return Times.addMillis(
        settings.latenessMillis(), (long) ((double) MIN_CONFIRMATION_COUNT * findIntervalMillis()));
  }

  boolean isPlausible(long jumpTime) {
    return partition.logTime == Times.UNKNOWN
        || jumpTime <= Times.addMillis(partition.logTime, findMaxLead());
  }

  /** Returns the reporting interval that the last steps show, or 0 if the partition has none. */
  long findKnownIntervalMillis() {
    return cadence.findIntervalMillis(partition.logTime, settings);
  }

  /** Returns true if the log time has advanced, and recently by no more than the maximum jump. */
  boolean hasShortSteps() {
    return history.stepCount() > 1 && !cadence.isCurrent(partition.logTime, settings);
  }

  RunningClock extendClock(RunningClock clock, long jumpTime) {
    return clock.addTime(
        jumpTime,
        Math.max(settings.getMaxJumpMillis(), findIntervalMillis() / 2),
        Math.max(settings.getMaxJumpMillis(), findMaxLead()));
  }

  /** Returns true if {@code clock} continues the log time or the retained clock. */
  boolean isPlausible(RunningClock clock) {
    return clock.reportCount() > 0
        && clock.firstTime() <= Times.addMillis(findClockTime(), findMaxLead());
  }

  private long findClockTime() {
    return refutations.firstTime() == partition.logTime
        ? refutations.lastTime()
        : partition.logTime;
  }

  private long findIntervalMillis() {
    return Math.max(findKnownIntervalMillis(), history.isComplete() ? 0 : INITIAL_INTERVAL_MILLIS);
  }
}
