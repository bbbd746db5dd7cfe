package io.weir.runtime.operator.source;

import static io.weir.runtime.operator.source.TimeJumpFilter.MAX_RUN_LENGTH;
import static io.weir.runtime.operator.source.TimeJumpFilter.NO_TIME;

import io.weir.runtime.operator.source.TimeJumpFilter.Entry;
import io.weir.runtime.record.Times;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/**
 * The entries of a {@link TimeJumpFilter} from an undecided jump on. Counts them, and bounds the
 * heap that their held records use.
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
  private long minJumpTime = Times.END;
  private long maxJumpTime = Times.UNKNOWN;
  private long heldBytes;

  /** True if the run has a record that is no jump, and is consistent with its first jump. */
  private boolean supported;

  /** True if the run has a deletion without a time, whose log time only the decision gives. */
  private boolean holdsDeletion;

  /**
   * The entries without a time since that deletion. {@link TimeJumpFilter#MAX_RUN_LENGTH} excludes
   * them.
   */
  private int untimedCount;

  /** Those of them that were added since the last {@link #replaceRecordsWithStubs}. */
  private int uncompactedCount;

  /** The records of the run that contradict it, and that its jumps outnumber. */
  private int delayedCount;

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

  int getDelayedCount() {
    return delayedCount;
  }

  boolean isSupported() {
    return supported;
  }

  boolean holdsDeletion() {
    return holdsDeletion;
  }

  boolean holdsRecords() {
    return heldBytes > 0;
  }

  boolean isFull() {
    return entries.size() - untimedCount >= MAX_RUN_LENGTH;
  }

  /** Adds a jump, whose clamped time is {@code time}. */
  void addJump(Entry entry, long time) {
    jumpIndexes.set(entries.size());
    jumpCount++;
    minJumpTime = Math.min(minJumpTime, time);
    maxJumpTime = Math.max(maxJumpTime, time);
    addEntry(entry);
  }

  void addSupportingEntry(Entry entry) {
    supported = true;
    addEntry(entry);
  }

  void addDelayedEntry(Entry entry) {
    delayedCount++;
    addEntry(entry);
  }

  void addEntry(Entry entry) {
    entries.add(entry);
    heldBytes += entry.record() == null ? 0 : entry.record().getSizeBytes();
    holdsDeletion |= isUntimedDeletion(entry);
    if (holdsDeletion && entry.time() == NO_TIME) {
      untimedCount++;
      uncompactedCount++;
    }
  }

  /** Drops all held records, and the entries whose time matches {@code isRemovedTime}. */
  void discardRecords(LongPredicate isRemovedTime) {
    removeEntries(index -> isRemovedTime.test(entries.get(index).time()));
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
    boolean followsDeletion = false;
    for (int index = 1; index < entries.size() - 1; index++) {
      Entry entry = entries.get(index);
      followsDeletion |= isUntimedDeletion(entries.get(index - 1));
      if (followsDeletion
          && sharesLogTime(entries.get(index - 1), entry)
          && sharesLogTime(entry, entries.get(index + 1))) {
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
