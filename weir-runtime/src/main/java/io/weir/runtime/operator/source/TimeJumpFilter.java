package io.weir.runtime.operator.source;

import io.weir.runtime.record.Times;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Advances the log time of one partition. A time beyond the jump limit starts a {@link JumpRun},
 * which the following records confirm or refute. The decisions depend only on the sequence of
 * entries and of idle times.
 */
final class TimeJumpFilter {
  /** The time of a record that has none, such as a malformed one. */
  static final long NO_TIME = Long.MIN_VALUE;

  static final int MIN_CONFIRMATION_COUNT = 4;

  /** One batch of a producer with a wrong clock has many records, but spans little time. */
  static final long MIN_CONFIRMATION_SPAN_MILLIS = 5_000;

  static final int MAX_RUN_LENGTH = 1_000;

  /** The reporting interval that a partition may have until its history is complete. */
  private static final long INITIAL_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(15);

  /** The time of a record, and the record unless it has been emitted. A stored form. */
  record Entry(long time, @Nullable HeldRecord record) {}

  /**
   * What the filter knows besides its run and its {@link StepHistory}. A stored form.
   *
   * @param provisionalTime unused; release 0.3.0 stored a jump that the wall clock could confirm
   */
  record Evidence(Cadence cadence, Refutations refutations, long provisionalTime) {
    static final Evidence NONE = new Evidence(Cadence.NONE, Refutations.NONE, NO_TIME);
  }

  private final SourcePartition partition;
  private final JumpSettings settings;
  private JumpRun run;
  private StepHistory history = StepHistory.EMPTY;
  private Cadence cadence = Cadence.NONE;
  private Refutations refutations = Refutations.NONE;

  /**
   * The log time before a confirmation, until its replay reaches the confirmed entry. Otherwise
   * {@link Times#END}.
   */
  private long replayStartTime = Times.END;

  TimeJumpFilter(SourcePartition partition, JumpSettings settings) {
    this.partition = partition;
    this.settings = settings;
    this.run = new JumpRun(settings);
  }

  boolean isJump(long time) {
    if (time == NO_TIME) {
      return false;
    }
    return partition.logTime == Times.UNKNOWN
        ? settings.confirmsJumps()
        : partition.clampTime(time) > Times.addMillis(partition.logTime, findMaxStep());
  }

  private long findMaxStep() {
    return history.findMaxStep(partition.logTime, settings);
  }

  StepHistory getHistory() {
    return history;
  }

  void restoreHistory(StepHistory stored) {
    history = stored.withFirstTime(NO_TIME);
    if (stored.firstTime() != NO_TIME) {
      addEntry(new Entry(stored.firstTime(), null));
    }
  }

  Evidence getEvidence() {
    return new Evidence(cadence, refutations, NO_TIME);
  }

  void restoreEvidence(Evidence stored) {
    cadence = stored.cadence();
    refutations = stored.refutations();
  }

  List<Entry> getRun() {
    return run.getEntries();
  }

  /** Returns true if the next record, at {@code time}, must be added with its contents. */
  boolean mustHoldRecord(long time) {
    return run.holdsRecords()
        || (settings.rules().holdsJumpRecords() && (!run.isEmpty() || isJump(time)));
  }

  boolean mustSpillRecord(HeldRecord record) {
    return run.mustSpillRecord(record);
  }

  boolean mustCompactRun() {
    return run.mustCompactRun();
  }

  /** Returns true if the next record waits behind a deletion, and is late after any decision. */
  boolean isLateBehindDeletion(long time) {
    return run.holdsDeletion() && isFarBehind(time, partition.logTime);
  }

  List<HeldRecord> listHeapRecords() {
    return run.listHeapRecords();
  }

  void replaceRecordsWithStubs() {
    run.replaceRecordsWithStubs();
  }

  long findFirstHeldOffset() {
    return run.findFirstHeldOffset();
  }

  /** Adds a record that is emitted at once, and returns its log time. */
  long addEmittedRecord(long time, boolean heartbeat) {
    boolean jump = isJump(time);
    long clamped = partition.clampTime(time);
    // A jump that this record contradicts may still be refuted, and so cannot make it late.
    long confirmedLogTime =
        run.getMaxJumpTime() <= Times.addMillis(clamped, findMaxStep()) && !contradictsRun(clamped)
            ? Math.max(clamped, run.getMaxJumpTime())
            : clamped;
    addEntry(new Entry(time, null));
    if (heartbeat) {
      confirmShortJumps(time);
    }
    if (jump) {
      return Math.max(partition.logTime, confirmedLogTime);
    }
    return time == NO_TIME && !run.isEmpty() && isPlausible(run.getMaxJumpTime())
        ? run.getMaxJumpTime()
        : partition.logTime;
  }

  /**
   * Adds a stored run. Its first entry stays a jump, although an idle timeout may have approached
   * it.
   */
  void restoreRun(List<Entry> entries) {
    replayEntries(entries, settings.confirmsJumps());
  }

  /** A confirmed pause raises the jump limit, which must not admit a contradicted entry. */
  private void replayEntries(List<Entry> entries, boolean keepsFirstJump) {
    long[] minLaterTimes = new long[entries.size()];
    long minTime = Times.END;
    for (int index = entries.size() - 1; index >= 0; index--) {
      minLaterTimes[index] = minTime;
      long time = entries.get(index).time();
      minTime = isFarBehind(time, partition.logTime) ? minTime : Math.min(minTime, time);
    }
    for (int index = 0; index < entries.size(); index++) {
      long time = entries.get(index).time();
      boolean questioned =
          (index == 0 && keepsFirstJump)
              || minLaterTimes[index] < Times.subtractMillis(time, settings.disorderMillis());
      addEntry(
          entries.get(index),
          questioned
              && partition.logTime != Times.UNKNOWN
              && time > Times.addMillis(partition.logTime, settings.minJumpMillis()));
    }
  }

  /** Adds the partition's next record. */
  void addEntry(Entry entry) {
    addEntry(entry, false);
  }

  private void addEntry(Entry entry, boolean staysJump) {
    long time = entry.time() == NO_TIME ? NO_TIME : partition.clampTime(entry.time());
    if (refutesFirstTime(time)) {
      refuteRun(time, time);
    } else if (run.getDelayedCount() > 0 && time > partition.logTime && contradictsRun(time)) {
      refuteRun(partition.logTime, time);
    }
    if (isJump(time) || (staysJump && settings.confirmsJumps())) {
      run.addJump(entry, time);
      decideExtendedRun();
    } else if (run.isEmpty()) {
      acceptEntry(entry, time);
    } else if (isFarBehind(time, partition.logTime)) {
      // Such a time proves nothing: it can come from a stopped clock.
      if (entry.record() != null) {
        run.addEntry(entry);
        decideExtendedRun();
      }
    } else if (settings.rules().holdsJumpRecords() && !contradictsRun(time)) {
      // A refutation would change the log times of the held records, and save no record.
      run.addSupportingEntry(entry);
      decideExtendedRun();
    } else if (isOutnumbered(time)) {
      run.addDelayedEntry(entry);
      decideExtendedRun();
    } else if (recordRefutation(time)) {
      confirmRun();
      addEntry(entry);
    } else {
      refuteRun(partition.logTime, time);
      acceptEntry(entry, time);
    }
    partition.minFilteredTime =
        run.isEmpty()
                && refutations.isEmpty()
                && partition.logTime != Times.UNKNOWN
                && partition.logTime != partition.imposedTime
                && (history.isComplete() || !settings.confirmsJumps())
            ? computeMinFilteredTime()
            : NO_TIME;
  }

  /** Lets the bypass follow the log time, so that dense input never reaches this filter. */
  void extendBypass() {
    if (partition.minFilteredTime != NO_TIME) {
      partition.minFilteredTime = computeMinFilteredTime();
    }
  }

  private long computeMinFilteredTime() {
    return Times.addMillis(
        partition.logTime,
        settings.isAdaptive() ? StepHistory.getMinGap(settings) : settings.getMaxJumpMillis());
  }

  /** Advances the log time to a {@code time} that needs no confirmation. */
  void advanceTrustedTime(long time) {
    confirmRunThrough(Times.addMillis(time, findMaxStep()));
    advanceLogTime(time);
  }

  /**
   * Advances the log time of an idle partition, which confirms only the jumps up to {@code time}.
   */
  void advanceIdleTime(long time) {
    confirmRunThrough(time);
    Cadence ownCadence = cadence;
    if (partition.logTime < partition.clampTime(time)) {
      advanceLogTime(time);
      partition.markImposedTime();
    }
    if (!run.isEmpty()) {
      // The steps of the idle time must not make an undecided jump plausible.
      cadence = ownCadence;
    }
  }

  /** Confirms all jumps at the end of the partition. */
  void confirmAllJumps() {
    confirmRunThrough(Times.END);
  }

  /** Returns the time of the lowest undecided jump, or {@link Times#END}. */
  long getMinJumpTime() {
    return run.getMinJumpTime();
  }

  /** Returns the time of the highest undecided jump, or {@link Times#UNKNOWN}. */
  long getMaxJumpTime() {
    return run.getMaxJumpTime();
  }

  /** Confirms the jumps up to {@code time} that the partition's reporting interval explains. */
  void confirmPlausibleJumps(long time) {
    while (!run.isEmpty()
        && partition.logTime != Times.UNKNOWN
        && run.getMinJumpTime() <= time
        && isPlausible(run.getMinJumpTime())) {
      confirmRun();
    }
  }

  private void confirmRunThrough(long time) {
    while (!run.isEmpty() && run.getMinJumpTime() <= time) {
      confirmRun();
    }
  }

  /**
   * A heartbeat exists to end a silence, so one at {@code time} confirms the short jumps before.
   */
  private void confirmShortJumps(long time) {
    while (isJump(time) && hasShortJumpWithSuccessor()) {
      confirmRun();
    }
  }

  /** Returns true if the run has two jumps, of which the lower is a first time or a short one. */
  private boolean hasShortJumpWithSuccessor() {
    return run.getJumpCount() > 1
        && (partition.logTime == Times.UNKNOWN
            || run.getMinJumpTime()
                <= Times.addMillis(partition.logTime, settings.getMaxJumpMillis()));
  }

  private void acceptEntry(Entry entry, long time) {
    if (time != NO_TIME) {
      refutations = refutations.addStaleRecord();
      replayStartTime = Times.END;
      advanceLogTime(time);
    }
    emitEntry(entry, partition.logTime);
  }

  private void advanceLogTime(long time) {
    long previousTime = partition.logTime;
    partition.advanceLogTime(time);
    if (partition.logTime != previousTime && settings.confirmsJumps()) {
      history = history.addStep(previousTime, partition.logTime, settings);
      cadence = cadence.addStep(previousTime, partition.logTime, settings);
      refutations = Refutations.NONE;
    }
  }

  private boolean refutesFirstTime(long time) {
    return partition.logTime == Times.UNKNOWN && time != NO_TIME && contradictsRun(time);
  }

  private boolean contradictsRun(long time) {
    return time < Times.subtractMillis(run.getMaxJumpTime(), settings.disorderMillis());
  }

  /**
   * Returns true if a contradicting record is the delayed one. Where log times must not decrease,
   * accepting it would reject the jumps.
   */
  private boolean isOutnumbered(long time) {
    return settings.rules().keepsLogTimeOrder()
        && time <= partition.logTime
        && run.getDelayedCount() + 1 < run.getJumpCount()
        && run.getMaxJumpTime() <= findMaxOwnTime(partition.logTime);
  }

  /** Counts the run against a record at {@code time}. Returns true if its clock has stopped. */
  private boolean recordRefutation(long time) {
    if (time > partition.logTime) {
      return false;
    }
    refutations = refutations.addRun(run.getMinJumpTime(), run.getJumpCount());
    return refutations.showsStoppedClock(
        partition.logTime, Math.max(findMaxLead(), settings.getMaxJumpMillis()));
  }

  /** Returns how far the partition's reporting interval can put a record ahead of the log time. */
  long findMaxLead() {
    long intervalMillis =
        Math.max(
            cadence.findIntervalMillis(partition.logTime, settings),
            history.isComplete() ? 0 : INITIAL_INTERVAL_MILLIS);
    return Times.addMillis(
        settings.latenessMillis(), (long) ((double) MIN_CONFIRMATION_COUNT * intervalMillis));
  }

  private boolean isPlausible(long jumpTime) {
    return partition.logTime == Times.UNKNOWN
        || jumpTime <= Times.addMillis(partition.logTime, findMaxLead());
  }

  private boolean isFarBehind(long time, long logTime) {
    long watermark = Times.subtractMillis(logTime, settings.latenessMillis());
    return time <= Times.subtractMillis(watermark, settings.getMaxJumpMillis());
  }

  /** Confirms or releases the run if its last entry has made that due. */
  private void decideExtendedRun() {
    boolean full = run.isFull();
    // A young partition has no history that would question a short jump.
    boolean young = partition.logTime == Times.UNKNOWN || !history.isComplete();
    if ((run.getJumpCount() >= MIN_CONFIRMATION_COUNT
            && (full
                || run.getMaxJumpTime() - run.getMinJumpTime() >= MIN_CONFIRMATION_SPAN_MILLIS))
        || (young && hasShortJumpWithSuccessor())
        || (full && (run.isSupported() || partition.logTime == Times.UNKNOWN))) {
      confirmRun();
    } else if (full && !run.holdsDeletion()) {
      releaseRun();
    }
  }

  /** Emits the held records as a refutation does. Their number is no evidence, so the run stays. */
  private void releaseRun() {
    emitRun(partition.logTime, Times.END);
    run.discardRecords(time -> isFarBehind(time, partition.logTime));
  }

  /** Confirms the run's lowest time. The entries that are far ahead of it form the next run. */
  private void confirmRun() {
    replayStartTime = partition.logTime == Times.UNKNOWN ? Times.END : partition.logTime;
    advanceLogTime(run.getMinJumpTime());
    replayEntries(takeRun().getEntries(), false);
    replayStartTime = Times.END;
  }

  /** Ends the run without advancing the log time to any of its jumps. */
  private void refuteRun(long logTime, long refutingTime) {
    emitRun(logTime, refutingTime);
    JumpRun refuted = takeRun();
    List<Entry> entries = refuted.getEntries();
    for (int index = 0; index < entries.size(); index++) {
      if (!refuted.isJumpIndex(index) && entries.get(index).time() != NO_TIME) {
        advanceLogTime(entries.get(index).time());
      }
    }
  }

  /** Returns the highest time of a jump that a pause or the reporting interval explains. */
  private long findMaxOwnTime(long logTime) {
    long maxPauseMillis =
        run.getJumpCount() < MIN_CONFIRMATION_COUNT ? findMaxStep() : settings.getMaxJumpMillis();
    return Times.addMillis(logTime, Math.max(maxPauseMillis, findMaxLead()));
  }

  /**
   * Emits the held records of an unconfirmed run. A jump keeps its time as its log time if a pause
   * or the reporting interval explains it, since the refuting record may be the delayed one. Any
   * other jump gets the partition's lower log time, and so is rejected.
   *
   * @param refutingTime the time of the refuting record, or {@link Times#END}. A record without a
   *     time takes none from the jumps that it contradicts.
   */
  private void emitRun(long startTime, long refutingTime) {
    long maxOwnTime = settings.rules().keepsLogTimeOrder() ? startTime : findMaxOwnTime(startTime);
    long maxValidTime =
        Math.min(maxOwnTime, Times.addMillis(refutingTime, settings.disorderMillis()));
    long validTime = Math.min(startTime, replayStartTime);
    long logTime = startTime;
    for (int index = 0; index < run.getEntries().size(); index++) {
      Entry entry = run.getEntries().get(index);
      long time = partition.clampTime(entry.time());
      if (entry.time() == NO_TIME) {
        emitEntry(entry, run.needsLogTimeOrder(entry) ? logTime : validTime);
      } else if (run.isJumpIndex(index)) {
        validTime = time <= maxValidTime ? Math.max(validTime, time) : validTime;
        emitEntry(entry, time <= maxOwnTime ? Math.max(logTime, time) : logTime);
      } else {
        validTime = Math.max(validTime, time);
        logTime = Math.max(logTime, time);
        emitEntry(entry, logTime);
      }
    }
  }

  private JumpRun takeRun() {
    JumpRun taken = run;
    run = new JumpRun(settings);
    return taken;
  }

  private void emitEntry(Entry entry, long logTime) {
    if (entry.record() != null) {
      settings.output().emitHeldRecord(partition, entry, logTime);
    }
  }
}
