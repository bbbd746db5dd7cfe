package io.weir.runtime.operator.source;

import io.weir.runtime.record.Times;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Advances the log time of one partition. A time beyond the jump limit starts a <em>run</em>, which
 * the following records confirm or refute. The decisions depend only on the sequence of entries and
 * of idle times.
 */
final class TimeJumpFilter {
  /** The time of a record that has none, such as a malformed one. */
  static final long NO_TIME = Long.MIN_VALUE;

  static final int MIN_CONFIRMATION_COUNT = 4;

  /** One batch of a producer with a wrong clock has many records, but spans little time. */
  static final long MIN_CONFIRMATION_SPAN_MILLIS = 5_000;

  static final int MAX_RUN_LENGTH = 1_000;

  private static final long MAX_HELD_BYTES = 256 * 1024;

  /** A smaller record leaves the heap only in a batch, by the {@link HeldRecordBudget}. */
  private static final long MIN_SPILLED_BYTES = 1024;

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
  private List<Entry> run = new ArrayList<>();
  private StepHistory history = StepHistory.EMPTY;
  private Cadence cadence = Cadence.NONE;
  private Refutations refutations = Refutations.NONE;

  /** The indexes of the run's jumps. */
  private BitSet jumpIndexes = new BitSet();

  private int jumpCount;
  private long minJumpTime = Times.END;
  private long maxJumpTime = Times.UNKNOWN;
  private long heldBytes;

  /** True if the run has a record that is no jump, and is consistent with its first jump. */
  private boolean supported;

  /** True if the run has a deletion without a time, whose log time only the decision gives. */
  private boolean holdsDeletion;

  /** The entries without a time since that deletion. {@link #MAX_RUN_LENGTH} excludes them. */
  private int untimedCount;

  /** Those of them that were added since the last {@link #replaceRecordsWithStubs}. */
  private int uncompactedCount;

  /** The records of the run that contradict it, and that its jumps outnumber. */
  private int delayedCount;

  /**
   * The log time before a confirmation, until its replay reaches the confirmed entry. Otherwise
   * {@link Times#END}.
   */
  private long replayStartTime = Times.END;

  TimeJumpFilter(SourcePartition partition, JumpSettings settings) {
    this.partition = partition;
    this.settings = settings;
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
    return run;
  }

  /** Returns true if the next record, at {@code time}, must be added with its contents. */
  boolean mustHoldRecord(long time) {
    return heldBytes > 0
        || (settings.rules().holdsJumpRecords() && (!run.isEmpty() || isJump(time)));
  }

  /** Returns true if {@code record} must leave the heap while it is held. */
  boolean mustSpillRecord(HeldRecord record) {
    return record.getSizeBytes() >= MIN_SPILLED_BYTES
        && heldBytes + record.getSizeBytes() > MAX_HELD_BYTES;
  }

  /** Returns true if the run must be spilled, so that it needs fewer entries. */
  boolean mustCompactRun() {
    return uncompactedCount >= MAX_RUN_LENGTH;
  }

  /** Returns true if the next record waits behind a deletion, and is late after any decision. */
  boolean isLateBehindDeletion(long time) {
    return holdsDeletion && isFarBehind(time, partition.logTime);
  }

  List<HeldRecord> listHeapRecords() {
    return run.stream()
        .map(Entry::record)
        .filter(Objects::nonNull)
        .filter(record -> !record.isStub())
        .toList();
  }

  void replaceRecordsWithStubs() {
    for (int index = 0; index < run.size(); index++) {
      HeldRecord record = run.get(index).record();
      if (record != null && !record.isStub()) {
        HeldRecord stub = record.toStub();
        heldBytes += stub.getSizeBytes() - record.getSizeBytes();
        run.set(index, new Entry(run.get(index).time(), stub));
      }
    }
    compactRun();
  }

  /**
   * Keeps only the first and the last of consecutive stubs that get the same log time. The last one
   * also represents the spilled records between them.
   */
  private void compactRun() {
    var removedIndexes = new BitSet();
    boolean followsDeletion = false;
    for (int index = 1; index < run.size() - 1; index++) {
      Entry entry = run.get(index);
      followsDeletion |= isUntimedDeletion(run.get(index - 1));
      if (followsDeletion
          && sharesLogTime(run.get(index - 1), entry)
          && sharesLogTime(entry, run.get(index + 1))) {
        removedIndexes.set(index);
        heldBytes -= Objects.requireNonNull(entry.record()).getSizeBytes();
        untimedCount--;
      }
    }
    removeEntries(removedIndexes::get);
    uncompactedCount = 0;
  }

  private boolean sharesLogTime(Entry first, Entry second) {
    return first.time() == NO_TIME
        && second.time() == NO_TIME
        && needsLogTimeOrder(first) == needsLogTimeOrder(second);
  }

  /** Returns the offset of the first held record, or {@code Long.MAX_VALUE}. */
  long findFirstHeldOffset() {
    for (int index = 0; heldBytes > 0 && index < run.size(); index++) {
      HeldRecord record = run.get(index).record();
      if (record != null) {
        return record.offset();
      }
    }
    return Long.MAX_VALUE;
  }

  /** Adds a record that is emitted at once, and returns its log time. */
  long addEmittedRecord(long time, boolean heartbeat) {
    boolean jump = isJump(time);
    long clamped = partition.clampTime(time);
    // A jump that this record contradicts may still be refuted, and so cannot make it late.
    long confirmedLogTime =
        maxJumpTime <= Times.addMillis(clamped, findMaxStep()) && !contradictsRun(clamped)
            ? Math.max(clamped, maxJumpTime)
            : clamped;
    addEntry(new Entry(time, null));
    if (heartbeat) {
      confirmShortJumps(time);
    }
    if (jump) {
      return Math.max(partition.logTime, confirmedLogTime);
    }
    return time == NO_TIME && !run.isEmpty() && isPlausible(maxJumpTime)
        ? maxJumpTime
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
    } else if (delayedCount > 0 && time > partition.logTime && contradictsRun(time)) {
      refuteRun(partition.logTime, time);
    }
    if (isJump(time) || (staysJump && settings.confirmsJumps())) {
      jumpIndexes.set(run.size());
      jumpCount++;
      minJumpTime = Math.min(minJumpTime, time);
      maxJumpTime = Math.max(maxJumpTime, time);
      extendRun(entry);
    } else if (run.isEmpty()) {
      acceptEntry(entry, time);
    } else if (isFarBehind(time, partition.logTime)) {
      // Such a time proves nothing: it can come from a stopped clock.
      if (entry.record() != null) {
        extendRun(entry);
      }
    } else if (settings.rules().holdsJumpRecords() && !contradictsRun(time)) {
      // A refutation would change the log times of the held records, and save no record.
      supported = true;
      extendRun(entry);
    } else if (isOutnumbered(time)) {
      delayedCount++;
      extendRun(entry);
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
    return minJumpTime;
  }

  /** Confirms the jumps up to {@code time} that the partition's reporting interval explains. */
  void confirmPlausibleJumps(long time) {
    while (!run.isEmpty()
        && partition.logTime != Times.UNKNOWN
        && minJumpTime <= time
        && isPlausible(minJumpTime)) {
      confirmRun();
    }
  }

  private void confirmRunThrough(long time) {
    while (!run.isEmpty() && minJumpTime <= time) {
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
    return jumpCount > 1
        && (partition.logTime == Times.UNKNOWN
            || minJumpTime <= Times.addMillis(partition.logTime, settings.getMaxJumpMillis()));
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
    return time < Times.subtractMillis(maxJumpTime, settings.disorderMillis());
  }

  /**
   * Returns true if a contradicting record is the delayed one. Where log times must not decrease,
   * accepting it would reject the jumps.
   */
  private boolean isOutnumbered(long time) {
    return settings.rules().keepsLogTimeOrder()
        && time <= partition.logTime
        && delayedCount + 1 < jumpCount
        && maxJumpTime <= findMaxOwnTime(partition.logTime);
  }

  /** Counts the run against a record at {@code time}. Returns true if its clock has stopped. */
  private boolean recordRefutation(long time) {
    if (time > partition.logTime) {
      return false;
    }
    refutations = refutations.addRun(minJumpTime, jumpCount);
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

  private void extendRun(Entry entry) {
    run.add(entry);
    heldBytes += entry.record() == null ? 0 : entry.record().getSizeBytes();
    holdsDeletion |= isUntimedDeletion(entry);
    if (holdsDeletion && entry.time() == NO_TIME) {
      untimedCount++;
      uncompactedCount++;
    }
    boolean full = run.size() - untimedCount >= MAX_RUN_LENGTH;
    // A young partition has no history that would question a short jump.
    boolean young = partition.logTime == Times.UNKNOWN || !history.isComplete();
    if ((jumpCount >= MIN_CONFIRMATION_COUNT
            && (full || maxJumpTime - minJumpTime >= MIN_CONFIRMATION_SPAN_MILLIS))
        || (young && hasShortJumpWithSuccessor())
        || (full && (supported || partition.logTime == Times.UNKNOWN))) {
      confirmRun();
    } else if (full && !holdsDeletion) {
      releaseRun();
    }
  }

  /** Emits the held records as a refutation does. Their number is no evidence, so the run stays. */
  private void releaseRun() {
    emitRun(partition.logTime, Times.END);
    removeEntries(index -> isFarBehind(run.get(index).time(), partition.logTime));
    run.replaceAll(entry -> new Entry(entry.time(), null));
    heldBytes = 0;
  }

  private void removeEntries(IntPredicate isRemovedIndex) {
    var entries = new ArrayList<Entry>();
    var indexes = new BitSet();
    for (int index = 0; index < run.size(); index++) {
      if (!isRemovedIndex.test(index)) {
        indexes.set(entries.size(), jumpIndexes.get(index));
        entries.add(run.get(index));
      }
    }
    run = entries;
    jumpIndexes = indexes;
  }

  /** Confirms the run's lowest time. The entries that are far ahead of it form the next run. */
  private void confirmRun() {
    replayStartTime = partition.logTime == Times.UNKNOWN ? Times.END : partition.logTime;
    advanceLogTime(minJumpTime);
    replayEntries(takeRun(), false);
    replayStartTime = Times.END;
  }

  /** Ends the run without advancing the log time to any of its jumps. */
  private void refuteRun(long logTime, long refutingTime) {
    emitRun(logTime, refutingTime);
    BitSet jumps = jumpIndexes;
    List<Entry> entries = takeRun();
    for (int index = jumps.nextClearBit(0);
        index < entries.size();
        index = jumps.nextClearBit(index + 1)) {
      if (entries.get(index).time() != NO_TIME) {
        advanceLogTime(entries.get(index).time());
      }
    }
  }

  /** Returns the highest time of a jump that a pause or the reporting interval explains. */
  private long findMaxOwnTime(long logTime) {
    long maxPauseMillis =
        jumpCount < MIN_CONFIRMATION_COUNT ? findMaxStep() : settings.getMaxJumpMillis();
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
    for (int index = 0; index < run.size(); index++) {
      Entry entry = run.get(index);
      long time = partition.clampTime(entry.time());
      if (entry.time() == NO_TIME) {
        emitEntry(entry, needsLogTimeOrder(entry) ? logTime : validTime);
      } else if (jumpIndexes.get(index)) {
        validTime = time <= maxValidTime ? Math.max(validTime, time) : validTime;
        emitEntry(entry, time <= maxOwnTime ? Math.max(logTime, time) : logTime);
      } else {
        validTime = Math.max(validTime, time);
        logTime = Math.max(logTime, time);
        emitEntry(entry, logTime);
      }
    }
  }

  /** A deletion reaches only joins, so its log time can be below those of earlier records. */
  private boolean needsLogTimeOrder(Entry entry) {
    return settings.rules().keepsLogTimeOrder() && !isUntimedDeletion(entry);
  }

  private boolean isUntimedDeletion(Entry entry) {
    HeldRecord record = entry.record();
    boolean tombstone = record != null && record.valueLength() < 0;
    return tombstone && entry.time() == NO_TIME && settings.rules().deletesKeys();
  }

  private List<Entry> takeRun() {
    jumpIndexes = new BitSet();
    List<Entry> entries = run;
    run = new ArrayList<>();
    jumpCount = 0;
    minJumpTime = Times.END;
    maxJumpTime = Times.UNKNOWN;
    heldBytes = 0;
    supported = false;
    holdsDeletion = false;
    untimedCount = 0;
    uncompactedCount = 0;
    delayedCount = 0;
    return entries;
  }

  private void emitEntry(Entry entry, long logTime) {
    if (entry.record() != null) {
      settings.output().emitHeldRecord(partition, entry, logTime);
    }
  }
}
