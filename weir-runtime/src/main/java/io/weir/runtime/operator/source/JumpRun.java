package io.weir.runtime.operator.source;

import static io.weir.runtime.operator.source.TimeJumpFilter.MAX_RUN_LENGTH;
import static io.weir.runtime.operator.source.TimeJumpFilter.MIN_CONFIRMATION_COUNT;
import static io.weir.runtime.operator.source.TimeJumpFilter.MIN_CONFIRMATION_SPAN_MILLIS;
import static io.weir.runtime.operator.source.TimeJumpFilter.NO_TIME;

import io.weir.runtime.operator.source.TimeJumpFilter.Entry;
import io.weir.runtime.record.Times;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a {@link TimeJumpFilter} from an undecided jump on. Counts them, and bounds the
 * heap that their held records use. A <em>streak</em> is a sequence of consecutive jumps. The
 * <em>contested</em> entries are those before the first jump that no record has since contradicted.
 */
final class JumpRun {
  private static final long MAX_HELD_BYTES = 256 * 1024;

  /** A smaller record leaves the heap only in a batch, by the {@link HeldRecordBudget}. */
  private static final long MIN_SPILLED_BYTES = 1024;

  private final JumpSettings settings;
  private List<Entry> entries = new ArrayList<>();

  /** The indexes of the run's jumps. */
  private BitSet jumpIndexes = new BitSet();

  private int jumpCount;

  // The range of the latest jumps that no contradicting record separates.
  private long minJumpTime = Times.END;
  private long maxJumpTime = Times.UNKNOWN;

  private LongSummaryStatistics streak = new LongSummaryStatistics();

  /** The lowest time of the long streaks that only a stopped clock has interrupted. */
  private long earlierStreakTime = Times.END;

  private RunningClock clock = RunningClock.NONE;

  /** {@link #clock} at the last contradicting record. */
  private RunningClock contestedClock = RunningClock.NONE;

  /** The records that have contradicted any jump. */
  private int interruptionCount;

  private int contestedLength;

  /** The contradicting records since the last jump. */
  private int contradictionCount;

  private long minContradictingTime = Times.END;
  private long maxInterruptingTime = Times.UNKNOWN;

  /** Null if the partition had a log time at the last jump. */
  private @Nullable FirstTimes firstTimes;

  private boolean ascending = true;
  private long heldBytes;

  /** True if the run has a record that is no jump, and is consistent with its first jump. */
  private boolean supported;

  /**
   * The index of a first time or a deletion, from which only the decision gives a log time, or -1.
   */
  private int awaitingIndex = -1;

  /**
   * The entries without a time since that index. {@link TimeJumpFilter#MAX_RUN_LENGTH} excludes
   * them.
   */
  private int untimedCount;

  /** Those of them that were added since the last {@link #replaceRecordsWithStubs}. */
  private int uncompactedCount;

  JumpRun(JumpSettings settings) {
    this.settings = settings;
  }

  List<Entry> getEntries() {
    return entries;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean isJumpIndex(int index) {
    return jumpIndexes.get(index);
  }

  int getJumpCount() {
    return jumpCount;
  }

  long getMinJumpTime() {
    return minJumpTime;
  }

  long getMaxJumpTime() {
    return maxJumpTime;
  }

  long getMinContradictingTime() {
    return minContradictingTime;
  }

  int getContestedLength() {
    return contradictionCount > 0 ? entries.size() : contestedLength;
  }

  boolean isContested() {
    return getContestedLength() > 0;
  }

  /** Returns the time that enough consecutive jumps support, or {@link Times#END}. */
  long findStreakTime() {
    return Math.min(
        earlierStreakTime, streak.getCount() >= MIN_CONFIRMATION_COUNT ? minJumpTime : Times.END);
  }

  RunningClock getContestedClock() {
    return contestedClock;
  }

  int getInterruptionCount() {
    return interruptionCount;
  }

  boolean isConfirmed() {
    if (firstTimes != null && firstTimes.isContested()) {
      return false;
    }
    long spanMillis = streak.getMax() - streak.getMin();
    // A declared maximum jump also lets one step confirm the first time.
    boolean trusted =
        firstTimes != null
            && settings.declaresMaxJump()
            && spanMillis <= settings.getMaxJumpMillis();
    return (streak.getCount() >= (trusted ? 2 : MIN_CONFIRMATION_COUNT)
            && spanMillis >= MIN_CONFIRMATION_SPAN_MILLIS)
        || (confirmsEarlierStreak() && (isFull() || contestedClock.isEstablished()));
  }

  /** Returns true if further jumps have supplied the span that an interrupted streak lacked. */
  boolean confirmsEarlierStreak() {
    return earlierStreakTime != Times.END
        && (contestedClock.isEstablished() || 2 * jumpCount > entries.size() - untimedCount);
  }

  /**
   * Returns true if a partition's first records agree on their time, and only lack the span. They
   * keep their own times then. A misdated version delays nothing, so 2 suffice. A full run needs no
   * span.
   */
  boolean mustReleaseFirstRecords() {
    return firstTimes != null
        && holdsRecords()
        && !isFull()
        && ascending
        && !settings.rules().keepsLogTimeOrder()
        && jumpCount >= (settings.rules().feedsVersions() ? 2 : MIN_CONFIRMATION_COUNT)
        && maxJumpTime - minJumpTime < MIN_CONFIRMATION_SPAN_MILLIS;
  }

  /**
   * Returns true if most contested entries are jumps, and a contradiction is at most {@code time}.
   */
  boolean outnumbersRecordsThrough(long time) {
    int length = getContestedLength();
    return 2 * jumpIndexes.get(0, length).cardinality() > length && minContradictingTime <= time;
  }

  boolean isRefuted() {
    return contradictionCount >= Math.max(MIN_CONFIRMATION_COUNT, jumpCount);
  }

  boolean isSupported() {
    return supported;
  }

  boolean awaitsDecision() {
    return awaitingIndex >= 0;
  }

  boolean holdsRecords() {
    return heldBytes > 0;
  }

  boolean isFull() {
    return entries.size() - untimedCount >= MAX_RUN_LENGTH;
  }

  /** Adds a jump, whose clamped time is {@code time}. */
  void addJump(Entry entry, long time, boolean isFirstTime, JumpLimits limits) {
    if (contradictionCount > 0) {
      contestedLength = entries.size();
      contradictionCount = 0;
      minJumpTime = time;
      maxJumpTime = time;
    }
    awaitingIndex = isFirstTime ? 0 : awaitingIndex;
    ascending &= time >= Times.subtractMillis(maxJumpTime, settings.disorderMillis());
    if (isFirstTime) {
      firstTimes = firstTimes == null ? new FirstTimes(settings) : firstTimes;
      firstTimes.addTime(time);
      streak = firstTimes.getStreak();
      minJumpTime = firstTimes.findMinTime();
    } else {
      firstTimes = null;
      streak.accept(time);
      minJumpTime = Math.min(minJumpTime, time);
    }
    clock = limits.extendClock(clock, time);
    jumpIndexes.set(entries.size());
    jumpCount++;
    maxJumpTime = Math.max(maxJumpTime, time);
    addEntry(entry);
  }

  void addSupportingEntry(Entry entry) {
    supported = true;
    addEntry(entry);
  }

  void addContradictingEntry(Entry entry, long time) {
    contestedClock = clock;
    interruptionCount++;
    contradictionCount++;
    minContradictingTime = Math.min(minContradictingTime, time);
    addEntry(entry);
  }

  /** A record whose {@code time} exceeds all earlier ones does not come from a stopped clock. */
  void endStreak(long time, long logTime) {
    boolean advances = time > Math.max(logTime, maxInterruptingTime);
    maxInterruptingTime = Math.max(maxInterruptingTime, time);
    earlierStreakTime = advances ? Times.END : findStreakTime();
    clock = advances ? RunningClock.NONE : clock;
    streak = new LongSummaryStatistics();
  }

  void addEntry(Entry entry) {
    awaitingIndex = awaitingIndex < 0 && isUntimedDeletion(entry) ? entries.size() : awaitingIndex;
    entries.add(entry);
    heldBytes += entry.record() == null ? 0 : entry.record().getSizeBytes();
    if (awaitsDecision() && entry.time() == NO_TIME) {
      untimedCount++;
      uncompactedCount++;
    }
  }

  /** Drops all held records, and the entries whose time matches {@code isRemovedTime}. */
  void discardRecords(LongPredicate isRemovedTime) {
    removeEntries(index -> isRemovedTime.test(entries.get(index).time()));
    untimedCount = 0;
    uncompactedCount = 0;
    entries.replaceAll(entry -> new Entry(entry.time(), null));
    heldBytes = 0;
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

  List<HeldRecord> listHeapRecords() {
    return entries.stream()
        .map(Entry::record)
        .filter(Objects::nonNull)
        .filter(record -> !record.isStub())
        .toList();
  }

  void replaceRecordsWithStubs() {
    for (int index = 0; index < entries.size(); index++) {
      HeldRecord record = entries.get(index).record();
      if (record != null && !record.isStub()) {
        HeldRecord stub = record.toStub();
        heldBytes += stub.getSizeBytes() - record.getSizeBytes();
        entries.set(index, new Entry(entries.get(index).time(), stub));
      }
    }
    compactRun();
  }

  /** Returns the offset of the first held record, or {@code Long.MAX_VALUE}. */
  long findFirstHeldOffset() {
    for (int index = 0; heldBytes > 0 && index < entries.size(); index++) {
      HeldRecord record = entries.get(index).record();
      if (record != null) {
        return record.offset();
      }
    }
    return Long.MAX_VALUE;
  }

  /** A deletion reaches only joins, so its log time can be below those of earlier records. */
  boolean needsLogTimeOrder(Entry entry) {
    return settings.rules().keepsLogTimeOrder() && !isUntimedDeletion(entry);
  }

  /**
   * Keeps only the first and the last of consecutive stubs that get the same log time. The last one
   * also represents the spilled records between them.
   */
  private void compactRun() {
    var removedIndexes = new BitSet();
    for (int index = awaitingIndex + 1; awaitsDecision() && index < entries.size() - 1; index++) {
      Entry entry = entries.get(index);
      if (sharesLogTime(entries.get(index - 1), entry)
          && sharesLogTime(entry, entries.get(index + 1))) {
        removedIndexes.set(index);
        heldBytes -= Objects.requireNonNull(entry.record()).getSizeBytes();
        untimedCount--;
      }
    }
    contestedLength -= removedIndexes.get(0, contestedLength).cardinality();
    removeEntries(removedIndexes::get);
    uncompactedCount = 0;
  }

  private boolean sharesLogTime(Entry first, Entry second) {
    return first.time() == NO_TIME
        && second.time() == NO_TIME
        && needsLogTimeOrder(first) == needsLogTimeOrder(second);
  }

  private void removeEntries(IntPredicate isRemovedIndex) {
    var retained = new ArrayList<Entry>();
    var indexes = new BitSet();
    for (int index = 0; index < entries.size(); index++) {
      if (!isRemovedIndex.test(index)) {
        indexes.set(retained.size(), jumpIndexes.get(index));
        retained.add(entries.get(index));
      }
    }
    entries = retained;
    jumpIndexes = indexes;
  }

  private boolean isUntimedDeletion(Entry entry) {
    HeldRecord record = entry.record();
    boolean tombstone = record != null && record.valueLength() < 0;
    return tombstone && entry.time() == NO_TIME && settings.rules().deletesKeys();
  }
}
