package io.weir.runtime.operator.source;

import io.weir.runtime.record.Times;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Advances the log time of one partition. A time beyond the jump limit starts a {@link JumpRun},
 * which consecutive records confirm or refute. Records that only repeat an old time decide nothing
 * against a {@link RunningClock}, since they may come from a stopped one. The decisions depend only
 * on the sequence of entries and of idle times.
 */
final class TimeJumpFilter {
  /** The time of a record that has none, such as a malformed one. */
  static final long NO_TIME = Long.MIN_VALUE;

  static final int MIN_CONFIRMATION_COUNT = 4;

  /** One batch of a producer with a wrong clock has many records, but spans little time. */
  static final long MIN_CONFIRMATION_SPAN_MILLIS = 5_000;

  static final int MAX_RUN_LENGTH = 1_000;

  /** So many reports make a clock credible that does not continue the log time. */
  private static final int MIN_DETACHED_REPORT_COUNT = 16;

  /** The time of a record, and the record unless it has been emitted. A stored form. */
  record Entry(long time, @Nullable HeldRecord record) {}

  final JumpLimits limits;

  private final SourcePartition partition;
  private final JumpSettings settings;
  private JumpRun run;

  TimeJumpFilter(SourcePartition partition, JumpSettings settings) {
    this.partition = partition;
    this.settings = settings;
    this.limits = new JumpLimits(partition, settings);
    this.run = new JumpRun(settings);
  }

  boolean isJump(long time) {
    if (time == NO_TIME) {
      return false;
    }
    // Behind a held jump, the limit must be the one that a restore of the run applies.
    long maxStep =
        settings.rules().holdsJumpRecords() && !run.isEmpty()
            ? limits.findMinStep()
            : limits.findMaxStep();
    return partition.logTime == Times.UNKNOWN
        ? settings.confirmsJumps()
        : partition.clampTime(time) > Times.addMillis(partition.logTime, maxStep);
  }

  void restoreHistory(StepHistory stored) {
    limits.restoreHistory(stored.withFirstTime(NO_TIME));
    if (stored.firstTime() != NO_TIME) {
      addEntry(new Entry(stored.firstTime(), null));
    }
  }

  long findMaxLead() {
    return limits.findMaxLead();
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
    return run.awaitsDecision() && isFarBehind(time, partition.logTime);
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
  long addEmittedRecord(long time) {
    boolean jump = isJump(time);
    long clamped = partition.clampTime(time);
    // A jump that this record contradicts may still be refuted, and so cannot make it late.
    long confirmedLogTime =
        run.getMaxJumpTime() <= Times.addMillis(clamped, limits.findMaxStep())
                && !contradictsRun(clamped)
            ? Math.max(clamped, run.getMaxJumpTime())
            : clamped;
    addEntry(new Entry(time, null));
    if (jump) {
      return Math.max(partition.logTime, confirmedLogTime);
    }
    return time == NO_TIME && !run.isEmpty() && limits.isPlausible(run.getMinJumpTime())
        ? run.getMinJumpTime()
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
              && time > Times.addMillis(partition.logTime, limits.findMinStep()));
    }
  }

  /** Adds the partition's next record. */
  void addEntry(Entry entry) {
    addEntry(entry, false);
  }

  private void addEntry(Entry entry, boolean staysJump) {
    long time = entry.time() == NO_TIME ? NO_TIME : partition.clampTime(entry.time());
    if (isJump(time) || (staysJump && settings.confirmsJumps())) {
      run.addJump(entry, time, partition.logTime == Times.UNKNOWN, limits);
      decideExtendedRun();
    } else if (run.isEmpty()) {
      advanceLogTime(time);
      emitEntry(entry, partition.logTime);
    } else if (!isFarBehind(time, partition.logTime)) {
      interruptRun(entry, time);
    } else if (entry.record() != null) {
      // Such a record is late or has no time, whatever the decision.
      run.addEntry(entry);
      decideExtendedRun();
    }
    partition.minFilteredTime =
        run.isEmpty()
                && partition.logTime != Times.UNKNOWN
                && partition.logTime != partition.imposedTime
                && (limits.getHistory().isComplete() || !settings.confirmsJumps())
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
    confirmRunThrough(Times.addMillis(time, limits.findMaxStep()));
    advanceLogTime(time);
  }

  /**
   * Advances the log time of an idle partition, which confirms only the jumps up to {@code time}.
   */
  void advanceIdleTime(long time) {
    confirmRunThrough(time);
    JumpLimits.Evidence ownEvidence = limits.getEvidence();
    if (partition.logTime < partition.clampTime(time)) {
      advanceLogTime(time);
      partition.markImposedTime();
    }
    if (!run.isEmpty()) {
      // The steps of the idle time must not make an undecided jump plausible.
      limits.restoreEvidence(ownEvidence);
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

  /**
   * Confirms the jumps up to {@code time} that the partition's reporting interval explains, and a
   * first time that lacks only the span.
   */
  void confirmPlausibleJumps(long time) {
    while (!run.isEmpty()
        && (partition.logTime != Times.UNKNOWN || run.findStreakTime() != Times.END)
        && run.getMinJumpTime() <= time
        && limits.isPlausible(run.getMinJumpTime())) {
      forceDecision(time);
    }
  }

  private void confirmRunThrough(long time) {
    while (!run.isEmpty() && (run.isContested() || run.getMinJumpTime() <= time)) {
      forceDecision(time);
    }
  }

  /** Decides the start of the run, since the log has reached {@code time} without more records. */
  private void forceDecision(long time) {
    if (!run.isContested()) {
      confirmRun(run.getMinJumpTime());
    } else if (!run.isRefuted() && run.findStreakTime() <= Math.min(time, Times.END - 1)) {
      confirmRun(run.findStreakTime());
    } else {
      // No streak will come, so a majority of plausible jumps outweighs a delayed record.
      long firstTime = run.getEntries().getFirst().time();
      // Where short steps are regular, a record at the log time can have just advanced it.
      long maxDelayedTime = limits.hasShortSteps() ? partition.logTime - 1 : partition.logTime;
      boolean outweighs =
          run.outnumbersRecordsThrough(maxDelayedTime)
              && limits.isPlausible(firstTime)
              && firstTime <= run.getMinJumpTime();
      decideRun(outweighs ? Math.min(firstTime, time) : time, Times.UNKNOWN);
    }
  }

  /** Adds a record that is near the log time, and so ends the consecutive jumps. */
  private void interruptRun(Entry entry, long time) {
    boolean holds = settings.rules().holdsJumpRecords();
    boolean advances = time > partition.logTime;
    run.endStreak(time, partition.logTime);
    if (holds && !contradictsRun(time)) {
      run.addSupportingEntry(entry);
    } else {
      run.addContradictingEntry(entry, time);
    }
    // A refutation waits for evidence only if it can reject a record, or discard a streak.
    if ((run.isRefuted() && !limits.isPlausible(run.getContestedClock())) || (advances && !holds)) {
      decideRun(Times.UNKNOWN, Times.UNKNOWN);
    } else {
      decideExtendedRun();
    }
  }

  private void advanceLogTime(long time) {
    long previousTime = partition.logTime;
    if (time != NO_TIME) {
      partition.advanceLogTime(time);
    }
    if (partition.logTime != previousTime && settings.confirmsJumps()) {
      limits.addStep(previousTime);
    }
  }

  private boolean contradictsRun(long time) {
    return time < Times.subtractMillis(run.getMaxJumpTime(), settings.disorderMillis());
  }

  private boolean isFarBehind(long time, long logTime) {
    long watermark = Times.subtractMillis(logTime, settings.latenessMillis());
    return time <= Times.subtractMillis(watermark, settings.getMaxJumpMillis());
  }

  /** Decides or releases the run if its last entry has made that due. */
  private void decideExtendedRun() {
    long streakTime = run.findStreakTime();
    if (run.isConfirmed()) {
      confirmRun(Math.min(streakTime, run.getMinJumpTime()));
    } else if (run.mustReleaseFirstRecords()) {
      long logTime = Times.UNKNOWN;
      for (Entry entry : run.getEntries()) {
        logTime = Math.max(logTime, partition.clampTime(entry.time()));
        emitEntry(entry, logTime);
      }
      run.discardRecords(time -> time == NO_TIME);
    } else if (run.isFull() && run.isContested()) {
      decideRun(streakTime == Times.END ? Times.UNKNOWN : streakTime, Times.UNKNOWN);
    } else if (run.isFull() && (streakTime != Times.END || run.isSupported())) {
      confirmRun(run.getMinJumpTime());
    } else if (run.isFull() && !run.awaitsDecision()) {
      // The number of late records is no evidence, so the run stays.
      emitRun(run.getEntries().size(), _ -> false, Times.UNKNOWN, Times.END);
      run.discardRecords(time -> isFarBehind(time, partition.logTime));
    }
  }

  private void confirmRun(long time) {
    decideRun(time, time);
  }

  /**
   * Emits the contested entries, advances the log time to {@code confirmedTime}, and adds the other
   * entries again.
   *
   * @param reachedTime a time that the log has since reached, or {@link Times#UNKNOWN}
   * @param confirmedTime {@link Times#UNKNOWN} for none
   */
  private void decideRun(long reachedTime, long confirmedTime) {
    List<Entry> entries = run.getEntries();
    int length = run.getContestedLength();
    RunningClock clock = findCredibleClock(confirmedTime);
    // A deletion that only contradicted jumps precede must not take the confirmed time.
    long maxValidTime = Times.addMillis(confirmedTime, settings.disorderMillis());
    while (run.awaitsDecision()
        && partition.logTime != Times.UNKNOWN
        && confirmedTime > partition.logTime
        && length < entries.size()
        && (entries.get(length).time() <= partition.logTime
            || partition.clampTime(entries.get(length).time()) > maxValidTime)) {
      length++;
    }
    boolean confirmsAll =
        (confirmedTime != Times.UNKNOWN && run.confirmsEarlierStreak())
            || (clock.isEstablished() && clock.lastTime() <= maxValidTime);
    IntPredicate isReached = index -> isReachedJump(index, reachedTime, confirmsAll);
    boolean sorted = settings.rules().keepsLogTimeOrder();
    long nextTime = confirmedTime;
    if (confirmsAll
        ? needsOrderedLogTimes()
        : sorted && run.getInterruptionCount() < MIN_CONFIRMATION_COUNT) {
      // The log time advances at the first reached jump, which makes its interruptions late.
      int index = 0;
      while (index < length && !isReached.test(index)) {
        index++;
      }
      if (index < length) {
        length = findFirstPrecedingJump(index);
        nextTime = entries.get(length).time();
      }
    }
    long refutingTime =
        Math.min(
            run.getMinContradictingTime(),
            confirmedTime == Times.UNKNOWN ? Times.END : confirmedTime);
    emitRun(length, sorted ? _ -> false : isReached, clock.lastTime(), refutingTime);
    if (!sorted) {
      limits.retainClock(clock);
    }
    advanceLogTime(nextTime);
    run = new JumpRun(settings);
    replayEntries(entries.subList(length, entries.size()), false);
  }

  /**
   * Returns the first of the ascending jumps up to {@code index}, which make no further one late.
   */
  private int findFirstPrecedingJump(int index) {
    List<Entry> entries = run.getEntries();
    int firstIndex = index;
    while (firstIndex > 0
        && run.isJumpIndex(firstIndex - 1)
        && entries.get(firstIndex - 1).time() <= entries.get(firstIndex).time()) {
      firstIndex--;
    }
    return firstIndex;
  }

  /** Returns false if both the jumps and the records between them can keep their own times. */
  private boolean needsOrderedLogTimes() {
    return settings.rules().keepsLogTimeOrder() || run.awaitsDecision();
  }

  /**
   * Returns the clock of the contested jumps if they may be the correct records. Fails the job if
   * no decision is safe for both them and the records between them.
   */
  private RunningClock findCredibleClock(long confirmedTime) {
    RunningClock clock = run.getContestedClock();
    boolean undecided = confirmedTime == Times.UNKNOWN;
    boolean credible =
        undecided
            ? clock.reportCount() >= MIN_DETACHED_REPORT_COUNT && !run.isRefuted()
            : (clock.isEstablished() || run.confirmsEarlierStreak())
                && clock.firstTime() <= confirmedTime;
    if (!credible && !limits.isPlausible(clock)) {
      return RunningClock.NONE;
    }
    if (undecided
        && clock.isEstablished()
        && !settings.declaresMaxJump()
        && needsOrderedLogTimes()) {
      throw new IllegalStateException(
          "partition=%d alternates between records at logTime=%d and jumps from time=%d to time=%d, so one of the two groups is misdated. If a clock has stopped, give the source's EventTime a withMaxJump that covers the reporting interval and the first jump, of %d ms. To reject the jumps, give it a lower one. A failing job accepts an update"
              .formatted(
                  partition.index,
                  partition.logTime,
                  clock.firstTime(),
                  clock.lastTime(),
                  clock.firstTime() - partition.logTime));
    }
    return clock;
  }

  /**
   * Returns true if that entry is a jump which the log has reached at {@code reachedTime}. Unless
   * {@code confirmsAll}, it must make no record late, or be a report that leads to that time.
   */
  private boolean isReachedJump(int index, long reachedTime, boolean confirmsAll) {
    long time = partition.clampTime(run.getEntries().get(index).time());
    long leadMillis = time - partition.logTime;
    return run.isJumpIndex(index)
        && time <= Times.addMillis(reachedTime, settings.disorderMillis())
        && (confirmsAll
            || leadMillis <= settings.maxDelayMillis()
            || isPrecedingReport(time, reachedTime));
  }

  /**
   * Returns true if a jump to {@code time} is more likely a report before the one at {@code
   * reachedTime} than a misdated record of the report at the log time.
   */
  private boolean isPrecedingReport(long time, long reachedTime) {
    long leadMillis = time - partition.logTime;
    long intervalMillis = limits.findKnownIntervalMillis();
    if (intervalMillis == 0
        || !limits.isPlausible(time)
        || reachedTime > Times.addMillis(time, limits.findMaxLead())) {
      return Times.subtractMillis(reachedTime, leadMillis) <= time;
    }
    // A report can be early by a quarter of the interval.
    return leadMillis >= intervalMillis - intervalMillis / 4
        || time >= Times.subtractMillis(reachedTime, settings.disorderMillis());
  }

  /** Returns the highest time of a jump that a pause or the reporting interval explains. */
  private long findMaxOwnTime() {
    long maxPauseMillis =
        run.getJumpCount() < MIN_CONFIRMATION_COUNT
            ? limits.findMaxStep()
            : settings.getMaxJumpMillis();
    return Times.addMillis(partition.logTime, Math.max(maxPauseMillis, limits.findMaxLead()));
  }

  /**
   * Emits the held records among the first {@code length} entries of an unconfirmed run. A jump
   * keeps its time as its log time if the log has reached it, or if a pause, the reporting interval
   * or a clock that has run to {@code clockTime} explains it. Any other jump gets the partition's
   * lower log time, and so is rejected.
   *
   * @param refutingTime the time of the lowest contradicting record, or {@link Times#END}. A record
   *     without a time takes none from the jumps that it contradicts.
   */
  private void emitRun(int length, IntPredicate isReached, long clockTime, long refutingTime) {
    long logTime = partition.logTime;
    long maxOwnTime =
        settings.rules().keepsLogTimeOrder() ? logTime : Math.max(findMaxOwnTime(), clockTime);
    long maxValidTime =
        Math.min(maxOwnTime, Times.addMillis(refutingTime, settings.disorderMillis()));
    long validTime = logTime;
    for (int index = 0; index < length; index++) {
      Entry entry = run.getEntries().get(index);
      long time = partition.clampTime(entry.time());
      if (entry.time() == NO_TIME) {
        emitEntry(entry, run.needsLogTimeOrder(entry) ? logTime : validTime);
      } else if (run.isJumpIndex(index)) {
        boolean reached = isReached.test(index);
        validTime = reached || time <= maxValidTime ? Math.max(validTime, time) : validTime;
        emitEntry(entry, reached || time <= maxOwnTime ? Math.max(logTime, time) : logTime);
      } else {
        validTime = Math.max(validTime, time);
        advanceLogTime(time);
        logTime = partition.logTime;
        emitEntry(entry, logTime);
      }
    }
  }

  private void emitEntry(Entry entry, long logTime) {
    if (entry.record() != null) {
      settings.output().emitHeldRecord(partition, entry, logTime);
    }
  }
}
