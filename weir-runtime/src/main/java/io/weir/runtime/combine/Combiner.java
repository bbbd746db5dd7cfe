package io.weir.runtime.combine;

import io.weir.api.Aggregation;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.operator.KeyBatch;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.RecordEncoder;
import io.weir.runtime.operator.window.PaneAssigner;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StateKey;
import java.util.Arrays;

/**
 * Merges the accumulators of one key and pane before they cross a shuffle, for as long as keys
 * repeat. It is emptied before the watermark closes a pane that it holds, so it delays no output. A
 * full combiner keeps its entries while most records hit them, and passes the others on.
 */
public final class Combiner {

  /** Converts the memory budget into a key count while the combiner is bypassed. */
  private static final int TYPICAL_ENTRY_BYTES = 96;

  /** A checkpoint may store this much for each record taken, which is what a shuffle would send. */
  private static final int STORED_BYTES_PER_RECORD = 16;

  /** A smaller table does not delay a checkpoint's write. */
  private static final int SMALL_TABLE_BYTES = 256 * 1024;

  /** New entries leave this fraction of the budget to accumulators that grow. */
  private static final int RESERVE_DIVISOR = 16;

  /** A full table is emptied once its misses exceed its hits by this number. */
  private static final int MAX_EXCESS_MISS_COUNT = 1024;

  /** Receives a combined accumulator. Its arguments are valid during the call. */
  public interface Output {
    void writeAccumulator(long paneStart, StateKey key, ByteReader accumulator);
  }

  /** The stored form. */
  record State(int entriesBlob) {}

  private final AccumulatorTable table;
  private final KeyRepetition repetition = new KeyRepetition();
  private final CurrentRecord record;
  private final Output output;
  private final PaneAssigner assigner;
  private final long maxBytes;

  // Records are merged in batches, so that their cache misses overlap.
  private final KeyBatch keys;
  private final int[] hashes = new int[KeyBatch.MAX_SIZE];
  private final int[] candidateStarts = new int[KeyBatch.MAX_SIZE];
  private final long[] paneStarts = new long[KeyBatch.MAX_SIZE];
  private final int[] origins = new int[KeyBatch.MAX_SIZE];
  private final long[] offsets = new long[KeyBatch.MAX_SIZE];
  private final Object[] accumulators = new Object[KeyBatch.MAX_SIZE];

  private long minPaneStart = Long.MAX_VALUE;

  /** The records since the last snapshot. */
  private long intervalRecordCount;

  /** The misses minus the hits of the full table, which never falls below 0. */
  private int excessMissCount;

  /** True if a flush since the last snapshot has decided whether to combine. */
  private boolean hasDecided;

  private boolean combining = true;

  public Combiner(
      Aggregation<?, Object> aggregation,
      RecordEncoder encoder,
      PaneAssigner assigner,
      long maxBytes,
      OperatorContext context,
      Output output) {
    this.table =
        new AccumulatorTable(encoder.getValueCodec(), EncodedMerger.createMerger(aggregation));
    this.keys = encoder.createKeyBatch(context.scheduler());
    this.assigner = assigner;
    this.maxBytes = maxBytes;
    this.record = context.record();
    this.output = output;
  }

  /** Returns true if records go to {@link #addAccumulator}, and false if the caller sends them. */
  public boolean isCombining() {
    return combining;
  }

  /**
   * Counts the key of a record that the caller sends, to learn when combining pays again. Returns
   * true if the combiner would be full.
   */
  public boolean sampleKey(long keyHash) {
    repetition.addKey(
        AccumulatorTable.computeHash(assigner.findPane(record.timestamp), (int) keyHash));
    return repetition.estimateKeyCount() * TYPICAL_ENTRY_BYTES > maxBytes;
  }

  /**
   * Takes the current record's key and accumulator, which together have {@code heapBytes}. Returns
   * true if a flush is due.
   */
  public boolean addAccumulator(Object key, Object accumulator, long heapBytes) {
    intervalRecordCount++;
    int index = keys.getCount();
    paneStarts[index] = assigner.findPane(record.timestamp);
    origins[index] = record.origin;
    offsets[index] = record.offset;
    accumulators[index] = accumulator;
    if (!keys.addKey(key, heapBytes)) {
      return false;
    }
    mergeBatch();
    return table.getSizeBytes() > maxBytes || excessMissCount > MAX_EXCESS_MISS_COUNT;
  }

  /** Writes all held accumulators, and decides whether to combine the next records. */
  public void flushAccumulators() {
    drainTable();
    combining = repetition.finishSample();
    hasDecided = true;
  }

  /**
   * Ends a checkpoint interval. Copying an entry into a checkpoint costs a fraction of shuffling
   * it, so the entries stay while most of them change in each interval and no pane has closed. A
   * large table stays only if each entry takes many records, since it is stored uncompressed.
   */
  public void prepareSnapshot(long watermark) {
    mergeBatch();
    boolean keepsEntries =
        table.getEntryCount() > 0
            && !isFull()
            && 2 * intervalRecordCount >= table.getEntryCount()
            && table.getEntries().getPosition()
                <= Math.max(SMALL_TABLE_BYTES, STORED_BYTES_PER_RECORD * intervalRecordCount)
            && !holdsClosedPane(watermark);
    if (!keepsEntries) {
      drainTable();
      // The records since a flush may be too few to repeat their keys.
      boolean repetitive = repetition.finishSample();
      combining = repetitive || (hasDecided && combining);
    }
    hasDecided = false;
    intervalRecordCount = 0;
  }

  public boolean holdsClosedPane(long watermark) {
    mergeBatch();
    return watermark >= assigner.findPaneEnd(minPaneStart);
  }

  /** Adds the entries that {@link #prepareSnapshot} has kept to {@code snapshot}. */
  public void writeSnapshot(SnapshotWriter snapshot, String section) {
    ByteWriter entries = table.getEntries();
    if (entries.getPosition() > 0) {
      snapshot.putSection(
          section,
          State.class,
          new State(snapshot.addCopy(entries.getArray(), 0, entries.getPosition())));
    }
  }

  /** Writes the entries of a snapshot to the output. */
  public void flushSnapshot(RestoredState restored, String section) {
    for (RestoredState.Section<State> stored : restored.readSections(section, State.class)) {
      byte[] entries = stored.blobs().get(stored.value().entriesBlob()).readBytes();
      AccumulatorTable.readEntries(entries, entries.length, this::writeRestoredEntry);
    }
  }

  /** Release 0.4.0 and its predecessors stored entries without checking their keys. */
  private void writeRestoredEntry(long paneStart, StateKey key, ByteReader accumulator) {
    if (key.length > Records.MAX_KEY_BYTES) {
      throw new IllegalStateException(
          "the checkpoint has a record whose keyBytes=%d exceeds the limit of %d: filter such keys with `weir job update`, and repeat the input of the open windows with `weir job rewind`"
              .formatted(key.length, Records.MAX_KEY_BYTES));
    }
    output.writeAccumulator(paneStart, key, accumulator);
  }

  private boolean isFull() {
    return table.getSizeBytes() > maxBytes - maxBytes / RESERVE_DIVISOR;
  }

  private void drainTable() {
    mergeBatch();
    drainEntries();
    minPaneStart = Long.MAX_VALUE;
    excessMissCount = 0;
  }

  /** The entries have no positions, so a failure names no record. */
  private void drainEntries() {
    int currentOrigin = record.origin;
    record.origin = Origins.NONE;
    table.drainEntries(output);
    record.origin = currentOrigin;
  }

  private void mergeBatch() {
    int count = keys.getCount();
    int[] keyHashes = keys.packKeys();
    for (int index = 0; index < count; index++) {
      hashes[index] = AccumulatorTable.computeHash(paneStarts[index], keyHashes[index]);
      repetition.addKey(hashes[index]);
      minPaneStart = Math.min(minPaneStart, paneStarts[index]);
    }
    table.findCandidates(hashes, count, candidateStarts);
    boolean full = isFull();
    int missCount = 0;
    for (int index = 0; index < count; index++) {
      // Each merge can append a copy of a large accumulator.
      if (table.isExhausted() || table.getEntries().getPosition() > 2 * maxBytes) {
        drainEntries();
        Arrays.fill(candidateStarts, -1);
      }
      long paneStart = paneStarts[index];
      Object accumulator = accumulators[index];
      try {
        if (table.mergeAccumulator(
            hashes[index], candidateStarts[index], paneStart, keys, index, accumulator)) {
          continue;
        }
        StateKey key = keys.getKey(index);
        if (full) {
          missCount++;
          output.writeAccumulator(paneStart, key, table.encodeAccumulator(accumulator));
        } else {
          // A checkpoint can store the entry before it becomes a record.
          Records.checkKeyLength(key.length);
          table.insertEntry(hashes[index], paneStart, key, accumulator);
        }
      } catch (RuntimeException failure) {
        // The failure report names the position of the current record.
        record.origin = origins[index];
        record.offset = offsets[index];
        throw failure;
      }
    }
    excessMissCount = Math.max(0, excessMissCount + 2 * missCount - count);
    Arrays.fill(accumulators, 0, count, null);
    keys.finishBatch();
  }
}
