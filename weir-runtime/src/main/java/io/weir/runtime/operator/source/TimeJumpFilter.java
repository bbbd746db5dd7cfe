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
 * the following records confirm or refute. The decisions depend only on the sequence of entries,
 * except for {@link #confirmProvisionalTime} and the test whether a held record is in the future.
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

  /** No outage explains a time that is further ahead of the wall clock. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 5_000;

  /** The reporting interval that a partition may have until its history is complete. */
  private static final long INITIAL_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(15);

  /** The time of a record, and the record unless it has been emitted. A stored form. */
  record Entry(long time, @Nullable HeldRecord record) {}

  /** What the filter knows besides its run and its {@link StepHistory}. A stored form. */
  record Evidence(Cadence cadence, Refutations refutations, long provisionalTime) {
    static final Evidence NONE = new Evidence(Cadence.NONE, Refutations.NONE, NO_TIME);
  }

  private final SourcePartition partition;
  private final JumpSettings settings;
  private List<Entry> run = new ArrayList<>();
  private StepHistory history = StepHistory.EMPTY;
  private Cadence cadence = Cadence.NONE;
  private Refutations refutations = Refutations.NONE;

  /** The highest jump of the run that needs no successor, or {@link #NO_TIME}. */
  private long provisionalTime = NO_TIME;

  /** In a shared source, the wall clock of the decision that covers the next record. */
  private long agreedMillis;

  /** In a shared source, the wall clock that all copies use for the current record. */
  private long sharedClockMillis;

  /** The indexes of the run's jumps. */
  private BitSet jumpIndexes = new BitSet();

  private int jumpCount;
  private long minJumpTime = Times.END;
  private long maxJumpTime = Times.UNKNOWN;
  private long heldBytes;
  private boolean acceptedTime;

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
        ? settings.confirmsFirstTime() || time > settings.getMaxFirstTime()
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
    return new Evidence(cadence, refutations, provisionalTime);
  }

  void restoreEvidence(Evidence stored) {
    cadence = stored.cadence();
    refutations = stored.refutations();
    provisionalTime = stored.provisionalTime();
  }

  List<Entry> getRun() {
    return run;
  }

  /** Returns true if the next record, at {@code time}, must be added with its contents. */
  boolean mustHoldRecord(long time) {
    if (settings.shared()
        && partition.logTime == Times.UNKNOWN
        && run.isEmpty()
        && isPlausible(time)
        && !settings.rules().keepsLogTimeOrder()) {
      // A partition's only record does not wait for a decision in the store.
      return false;
    }
    return heldBytes > 0
        || (settings.rules().holdsJumpRecords() && (!run.isEmpty() || isJump(time)));
  }

  /**
   * Returns true if the copies of a shared source must agree on a wall clock for the next record.
   */
  boolean dependsOnClock() {
    return settings.shared()
        && (provisionalTime != NO_TIME || (heldBytes > 0 && !isPlausible(maxJumpTime)));
  }

  void setAgreedMillis(long epochMillis) {
    agreedMillis = epochMillis;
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
    addRecord(new Entry(time, null), heartbeat);
    if (jump) {
      return Math.max(partition.logTime, confirmedLogTime);
    }
    return time == NO_TIME && !run.isEmpty() && isPlausible(maxJumpTime)
        ? maxJumpTime
        : partition.logTime;
  }

  /** Adds the partition's next record. */
  void addRecord(Entry entry, boolean heartbeat) {
    updateSharedClock();
    addEntry(entry);
    if (!run.isEmpty()) {
      updateProvisionalTime(entry.time(), heartbeat);
    }
  }

  /**
   * Takes the {@code time} of the run's next entry, which may be a jump that needs no successor.
   */
  void updateProvisionalTime(long time, boolean heartbeat) {
    if (isJump(time) && needsNoSuccessor(time, heartbeat)) {
      provisionalTime = Math.max(provisionalTime, partition.clampTime(time));
    }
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

  private void addEntry(Entry entry) {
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
    updateSharedClock();
    confirmRunThrough(Times.addMillis(time, findMaxStep()));
    advanceLogTime(time);
  }

  /**
   * Advances the log time of an idle partition, which confirms only the jumps up to {@code time}.
   */
  void advanceIdleTime(long time) {
    confirmRunThrough(time);
    Cadence ownCadence = cadence;
    advanceLogTime(time);
    if (!run.isEmpty()) {
      // The steps of the idle time must not make an undecided jump plausible.
      cadence = ownCadence;
    }
  }

  /** Returns the time that {@link #confirmProvisionalTime} would confirm, or {@link #NO_TIME}. */
  long getProvisionalTime() {
    return provisionalTime;
  }

  /** Call it if the partition has no unread record, and the wall clock has reached that time. */
  void confirmProvisionalTime() {
    updateSharedClock();
    confirmRunThrough(provisionalTime);
    provisionalTime = NO_TIME;
  }

  /** Confirms all jumps at the end of the partition. */
  void confirmAllJumps() {
    updateSharedClock();
    confirmRunThrough(Times.END);
  }

  /** Returns true if the time of some record has been accepted since the task's start. */
  boolean hasAcceptedTime() {
    return acceptedTime;
  }

  /** Returns the time of the lowest undecided jump, or {@link Times#END}. */
  long getMinJumpTime() {
    return minJumpTime;
  }

  /** Returns the time of the highest undecided jump, or {@link Times#UNKNOWN}. */
  long getMaxJumpTime() {
    return maxJumpTime;
  }

  /** Confirms the jumps up to {@code time} that the partition's reporting interval explains. */
  void confirmPlausibleJumps(long time) {
    while (!run.isEmpty() && minJumpTime <= time && isPlausible(minJumpTime)) {
      confirmRun();
    }
  }

  void confirmRunThrough(long time) {
    while (!run.isEmpty() && minJumpTime <= time) {
      confirmRun();
    }
  }

  /**
   * A heartbeat exists to end a silence, and a young partition has no history that would question a
   * short jump. The first record of a backlog can wait for the second unless it is held.
   */
  private boolean needsNoSuccessor(long time, boolean heartbeat) {
    if (partition.logTime == Times.UNKNOWN) {
      return time <= settings.getMaxFirstTime()
          && (heartbeat
              || settings.rules().holdsJumpRecords()
              || time >= settings.submissionMillis() - settings.getMaxJumpMillis()
              || !isFarBehind(0, time));
    }
    long limit =
        Times.addMillis(Math.max(partition.logTime, provisionalTime), settings.getMaxJumpMillis());
    return time <= limit && (heartbeat || !history.isComplete());
  }

  private void acceptEntry(Entry entry, long time) {
    if (time != NO_TIME) {
      acceptedTime = true;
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
      provisionalTime = provisionalTime > partition.logTime ? provisionalTime : NO_TIME;
    }
  }

  private boolean refutesFirstTime(long time) {
    return partition.logTime == Times.UNKNOWN
        && time != NO_TIME
        && time <= settings.getMaxFirstTime()
        && contradictsRun(time);
  }

  private boolean contradictsRun(long time) {
    return time < Times.subtractMillis(maxJumpTime, settings.disorderMillis());
  }

  /**
   * Returns true if a contradicting record is the delayed one. Where log times must not decrease,
   * accepting it would give the jumps the old log time.
   */
  private boolean isOutnumbered(long time) {
    return settings.rules().keepsLogTimeOrder()
        && settings.rules().holdsJumpRecords()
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

  /** Returns true if the reporting interval explains the lowest jump's age at the submission. */
  boolean hasRecentJump() {
    return minJumpTime >= Times.subtractMillis(settings.submissionMillis(), findMaxLead());
  }

  private boolean isPlausible(long jumpTime) {
    return jumpTime
        <= (partition.logTime == Times.UNKNOWN
            ? settings.getMaxFirstTime()
            : Times.addMillis(partition.logTime, findMaxLead()));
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
    boolean first = partition.logTime == Times.UNKNOWN;
    if ((jumpCount >= MIN_CONFIRMATION_COUNT
            && (full || first || maxJumpTime - minJumpTime >= MIN_CONFIRMATION_SPAN_MILLIS))
        || (first && (jumpCount > 1 || full) && isPlausible(minJumpTime))
        || (full && supported)) {
      confirmRun();
    } else if (full && !holdsDeletion) {
      releaseRun();
    }
  }

  /**
   * Emits the held records with their own times, unless those are in the future. Their number is no
   * evidence, so the run stays undecided.
   */
  private void releaseRun() {
    emitRun(
        partition.logTime,
        Math.max(
            Times.addMillis(findClockMillis(), settings.getMaxJumpMillis()),
            findMaxOwnTime(partition.logTime)),
        partition.logTime,
        Times.END);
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

  /**
   * Emits the run's jumps at {@code logTime}, except those that an outage or the reporting interval
   * explains: the refuting record may be the one that is delayed.
   */
  private void refuteRun(long logTime, long refutingTime) {
    provisionalTime = NO_TIME;
    if (settings.rules().keepsLogTimeOrder()) {
      emitRun(logTime, logTime, logTime, refutingTime);
    } else {
      long maxOutageTime = Times.addMillis(findClockMillis(), MAX_CLOCK_SKEW_MILLIS);
      emitRun(logTime, findMaxOwnTime(logTime), maxOutageTime, refutingTime);
    }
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

  /** Checkpoints lack the clock, so each step that can refute a jump must set it. */
  private void updateSharedClock() {
    sharedClockMillis = dependsOnClock() ? agreedMillis : maxJumpTime;
  }

  private long findClockMillis() {
    return settings.shared() ? sharedClockMillis : settings.epochMillis().getAsLong();
  }

  /** Returns the highest time of a jump that a pause or the reporting interval explains. */
  private long findMaxOwnTime(long logTime) {
    long maxPauseMillis =
        jumpCount < MIN_CONFIRMATION_COUNT ? findMaxStep() : settings.getMaxJumpMillis();
    return Times.addMillis(logTime, Math.max(maxPauseMillis, findMaxLead()));
  }

  /**
   * Emits the held records. Those up to {@code maxOwnTime} get the log time that they would have
   * without confirmation, as far as that makes none of a refuted run late. Later ones up to {@code
   * maxOutageTime} keep their time, and pass it on only to records within the lateness. The others
   * get the lowest log time that the order permits.
   *
   * @param refutingTime the time of the refuting record, or {@link Times#END}. A record without a
   *     time takes none from the jumps that it contradicts.
   */
  private void emitRun(long logTime, long maxOwnTime, long maxOutageTime, long refutingTime) {
    boolean refuted = refutingTime != Times.END;
    long maxValidTime = Times.addMillis(refutingTime, settings.disorderMillis());
    long validTime = Math.min(logTime, replayStartTime);
    long ownTime = logTime;
    long outageTime = logTime;
    for (int index = 0; index < run.size(); index++) {
      Entry entry = run.get(index);
      long time = entry.time() == NO_TIME ? NO_TIME : partition.clampTime(entry.time());
      if (time <= maxValidTime || !jumpIndexes.get(index)) {
        validTime = Math.max(validTime, Math.min(time, maxOwnTime));
      }
      if (refuted && time == NO_TIME) {
        emitEntry(entry, needsLogTimeOrder(entry) ? logTime : validTime);
      } else if (time > maxOwnTime && time <= maxOutageTime) {
        outageTime =
            time < Times.subtractMillis(outageTime, settings.latenessMillis())
                ? time
                : Math.max(outageTime, time);
        emitEntry(entry, outageTime);
      } else if (time > maxOwnTime) {
        emitEntry(entry, settings.rules().keepsLogTimeOrder() ? ownTime : logTime);
      } else {
        ownTime = Math.max(ownTime, time);
        emitEntry(
            entry,
            refuted
                ? Math.clamp(Times.addMillis(time, settings.latenessMillis()), logTime, ownTime)
                : ownTime);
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
