package io.weir.state.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;
import io.weir.state.file.Run;
import io.weir.state.file.StoredKey;
import io.weir.state.memory.ChangedEntries;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import io.weir.state.memory.MemoryTable;
import io.weir.state.memory.NativeEntry;
import io.weir.state.memory.NativeValueView;
import io.weir.state.memory.UndoLog;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One namespace of a table. It changes its {@link Layers}, and records each change for the next
 * delta and for a rollback.
 */
final class Namespace {
  private static final byte[] NO_VALUE = new byte[0];

  /** The heap that is not available for the copies of a value. */
  private static final long RESERVED_HEAP_BYTES = 48 << 20;

  /** A read, a write and a concurrent upload have five copies of a value together. */
  private static final long MAX_VALUE_BYTES =
      Math.clamp(
          (Runtime.getRuntime().maxMemory() - RESERVED_HEAP_BYTES) / 5,
          ValueMerger.MAX_READ_BYTES,
          1 << 30);

  final Manifest.NamespaceId id;
  final Layers layers;
  final DeltaLog.Owner ownBlobs = new DeltaLog.Owner();
  private final NamespaceDirectory directory;

  /** The entries of the active table that this interval has replaced, if there are any. */
  private @Nullable ChangedEntries replaced;

  private ByteWriter appendLog = new ByteWriter(0);
  private boolean changed;

  /** The interval in which a cursor was opened, or 0 if a write has followed. */
  private int cursorEpoch;

  /** True from the first change on. */
  private boolean established;

  /** True once the manifest or the log names this namespace. */
  private boolean stored;

  /** True if a restore needs entries of this namespace from blobs that are not its own. */
  private boolean sharesBlobs;

  /** The entries in {@code ownBlobs}. */
  private long loggedEntryCount;

  /** The before-images of the current interval; null if the store has no rollback point. */
  private RollbackPoint.@Nullable NamespaceUndo undo;

  Namespace(Manifest.NamespaceId id, NamespaceDirectory directory) {
    this.id = id;
    this.directory = directory;
    this.layers = new Layers(id, directory.resources, directory.reads);
  }

  /** Puts or deletes. */
  void writeValue(StateKey key, int kind, byte[] array, int offset, int length) {
    MemoryTable table = prepareWrite();
    replaceEntry(table, table.findEntry(key), key, kind, array, offset, length);
  }

  /** See {@link StateTable#mergeValues}. */
  void mergeValues(EntryBatch batch, MergeOperator operator) {
    MemoryTable table = prepareWrite();
    long[] candidates = layers.prefetchTables(batch.hashes, batch.getCount());
    NativeValueView stored = directory.reads.valueView;
    while (batch.advance()) {
      StateKey key = batch.getKey();
      long address = candidates[batch.getIndex()];
      if (MemoryTable.hasValueOf(address, key) && !layers.drain.coversKey(key)) {
        recordReplacement(table, address, key);
        stored.wrapEntry(address);
        if (operator.mergeInPlace(stored, key.array, key.offset + key.length)) {
          layers.recentLookupCount++;
          continue;
        }
      } else {
        address = table.findEntry(key);
      }
      mergeCopy(table, address, batch, operator);
      if (directory.mustSpill()) {
        table = prepareWrite();
        Arrays.fill(candidates, MemoryTable.NO_ENTRY);
      }
    }
    directory.reads.recycleValueBuffer();
  }

  /** Merges the current entry of {@code batch} into a copy of its key's value from any layer. */
  private void mergeCopy(
      MemoryTable table, long address, EntryBatch batch, MergeOperator operator) {
    StateKey key = batch.getKey();
    ByteReader addition = batch.getValue();
    ByteWriter value = directory.reads.getValueBuffer();
    value.setPosition(0);
    if (layers.readValue(address, key, value)) {
      operator.mergeValues(value, addition);
      replaceEntry(table, address, key, Entry.PUT, value.getArray(), 0, value.getPosition());
    } else {
      replaceEntry(
          table,
          address,
          key,
          Entry.PUT,
          key.array,
          addition.getPosition(),
          addition.getRemaining());
    }
  }

  void removeEntry(StateKey key) {
    if (layers.mayContainKey(key)) {
      writeValue(key, Entry.DELETE, NO_VALUE, 0, 0);
    }
  }

  /** Replaces a list by its newest elements, which have {@code retainedBytes}. */
  void trimList(StateKey key, int retainedBytes) {
    if (retainedBytes == 0) {
      removeEntry(key);
      return;
    }
    var retained = new ByteWriter(retainedBytes);
    layers.readListBatch(key, 0, retainedBytes, retained);
    writeValue(key, Entry.PUT, retained.getArray(), 0, retained.getPosition());
  }

  /** Appends encoded elements, and logs only them. */
  void appendElements(StateKey key, byte[] array, int offset, int length) {
    MemoryTable table = prepareWrite();
    long address = table.findEntry(key);
    if (ChangedEntries.containsEntry(address)
        && NativeEntry.getValueLength(address) > Entry.LIST_PART_BYTES) {
      writeReplacedList(address);
    }
    if (ChangedEntries.containsEntry(address)) {
      long written = layers.lists.appendElements(table, address, key, array, offset, length);
      trackEntry(table, written);
      countAllocation(address, written);
    } else {
      UndoLog undoLog = openUndoLog();
      if (undoLog != null && layers.lists.needsTrimming(address, length)) {
        undoLog.recordEntry(address, key);
      } else if (undoLog != null) {
        undoLog.recordLength(address, key);
      }
      countAllocation(
          address, layers.lists.appendElements(table, address, key, array, offset, length));
      int capacity = appendLog.getArray().length;
      Entry.writeEntry(key, Entry.APPEND, array, offset, length, appendLog);
      if (appendLog.getArray().length > capacity) {
        directory.addAppendBufferBytes(this, appendLog.getArray().length - capacity);
      }
      if (appendLog.getPosition() >= DeltaLog.SECTION_BYTES) {
        writeAppends();
        directory.log.trimBuffer();
      }
    }
  }

  /** Moves the buffered appends to the log, and frees their buffer. */
  void releaseAppendBuffer() {
    if (appendLog.getPosition() > 0) {
      writeAppends();
    }
    appendLog = new ByteWriter(0);
  }

  /** Writes the changes so far, after which the active table may leave memory. */
  void writeChangesEarly() {
    releaseAppendBuffer();
    layers.markUnflushed();
    sharesBlobs = true;
    if (replaced != null) {
      writeEntries(replaced, null);
    }
  }

  /** See {@link StateTable#openCursor(long, StateKey, int)}. */
  EntryCursor openCursor(@Nullable StateKey previousKey, int cursorCount, boolean splitsLists) {
    cursorEpoch = directory.getEpoch();
    return layers.createCursor(previousKey, cursorCount, splitsLists);
  }

  /** Returns true if a cursor may still read the tables. */
  boolean hasCursor() {
    return cursorEpoch == directory.getEpoch() || layers.drain.hasStarted();
  }

  /** Returns the next entry of the drain, or null at its end. */
  @Nullable Entry pollEntry() {
    markChanged();
    return layers.drain.pollEntry(layers);
  }

  void removeEntriesThrough(StoredKey key) {
    markChanged();
    layers.drain.setPosition(key);
  }

  /**
   * Writes the changes since the last call. Appends come first, since a later full entry includes
   * them.
   */
  void writeChanges() {
    if (appendLog.getPosition() > 0 || layers.drain.hasStarted()) {
      writeAppends();
    }
    if (replaced != null) {
      writeEntries(replaced, prepareOwnBlobs(replaced) ? ownBlobs : null);
    }
    forgetChanges();
  }

  /**
   * Returns true if the runs and {@code ownBlobs} hold all entries, so that a flush may skip it.
   */
  boolean isRestorableAlone() {
    return !sharesBlobs && ownBlobs.blobCount > 0 && Run.listSpilled(layers.getRuns()).isEmpty();
  }

  /** Stops recording before-images, since their rollback point has been released. */
  void detachUndo() {
    undo = null;
  }

  /** Reverts one interval, after all later ones. */
  void undoChanges(RollbackPoint.NamespaceUndo interval) {
    clearReplaced();
    MemoryTable active = layers.getActive();
    if (active != null) {
      interval.log.undoChanges(active);
    }
    layers.drain.setPosition(interval.drainedThrough);
    sharesBlobs = true;
    forgetChanges();
  }

  /** Frees the tables of a namespace that has left its table, once no rollback can return it. */
  void markDropped() {
    markChanged();
    if (undo == null) {
      layers.releaseTables();
    } else if (undo.created) {
      requireNonNull(directory.history.getLatest()).changes.remove(undo);
      layers.releaseTables();
    } else {
      undo.dropped = true;
      clearReplaced();
    }
    if (stored) {
      directory.log.markObsolete(ownBlobs);
      directory.log.startSection(new DeltaSection(id, true, null), null);
      directory.log.finishSection();
    }
  }

  /** Marks a namespace that the store was opened with. */
  void markRestored() {
    sharesBlobs = true;
    stored = true;
    established = true;
  }

  /** Returns true if no layer exists and nothing is left to log. */
  boolean isEmpty() {
    return layers.isEmpty() && !changed;
  }

  /** Writes a section, which records the progress of a drain even if there are no appends. */
  private void writeAppends() {
    if (appendLog.getPosition() > 0) {
      layers.markUnflushed();
    }
    startSection(layers.drain.copyPosition(), null)
        .writeBytes(appendLog.getArray(), 0, appendLog.getPosition());
    appendLog.setPosition(0);
    directory.log.finishSection();
  }

  /**
   * Logs a list that has been replaced in this interval, so that further elements are logged as
   * appends and no section has all of a long list.
   */
  private void writeReplacedList(long address) {
    if (appendLog.getPosition() > 0) {
      writeAppends();
    }
    NativeEntry.copyEntry(address, startSection(null, null));
    directory.log.finishSection();
    ChangedEntries.removeEntry(address);
  }

  private void writeEntries(ChangedEntries entries, DeltaLog.@Nullable Owner owner) {
    DeltaLog log = directory.log;
    while (entries.hasNextEntry()) {
      ByteWriter section = startSection(null, owner);
      log.finishSection(entries.copyEntries(section, log.getSectionLimit()));
    }
    replaced = null;
    layers.markUnflushed();
    sharesBlobs |= owner == null;
  }

  /**
   * Returns true if the changed values are worth blobs of their own. It then adds the unchanged
   * ones if they cost little beside the earlier blobs, which become obsolete.
   */
  private boolean prepareOwnBlobs(ChangedEntries entries) {
    long changedCount = entries.getAddedCount();
    if (id.maxListLength() != KeyedStore.NO_LIST || !directory.isLarge(entries.estimateBytes())) {
      return false;
    }
    MemoryTable table = layers.openActive();
    loggedEntryCount = ownBlobs.blobCount == 0 ? 0 : loggedEntryCount;
    long maxUnchangedCount = Math.clamp(loggedEntryCount / 4, changedCount / 8, 3 * changedCount);
    if (table.getEntryCount() - changedCount <= maxUnchangedCount
        && !layers.isFlushing()
        && layers.listAdjacentSpills().isEmpty()
        && !layers.drain.hasStarted()) {
      entries.addUnchangedEntries();
      directory.log.markObsolete(ownBlobs);
      sharesBlobs = false;
      loggedEntryCount = 0;
    }
    loggedEntryCount += entries.getAddedCount();
    return true;
  }

  private ByteWriter startSection(
      @Nullable StoredKey drainedThrough, DeltaLog.@Nullable Owner owner) {
    stored = true;
    return directory.log.startSection(new DeltaSection(id, false, drainedThrough), owner);
  }

  /** Returns null if a rollback needs no before-images: it drops this namespace, or reloads. */
  private @Nullable UndoLog openUndoLog() {
    if (undo != null && undo.log.isOverLimit()) {
      directory.discardHistory();
    }
    return undo == null || undo.created ? null : undo.log;
  }

  /** Returns the active table. */
  private MemoryTable prepareWrite() {
    cursorEpoch = 0;
    directory.spillIfWriterCannotPause();
    markChanged();
    return layers.openActive();
  }

  /** An entry that has been replaced in this interval already has its before-image. */
  private void replaceEntry(
      MemoryTable table,
      long address,
      StateKey key,
      int kind,
      byte[] array,
      int offset,
      int length) {
    if (length > MAX_VALUE_BYTES) {
      throw new IllegalStateException(
          "cannot write a value of table=%s with sizeBytes=%d: it exceeds maxValueBytes=%d, which follows from the heap; raise --worker-memory, or update the job to store smaller values"
              .formatted(id.table(), length, MAX_VALUE_BYTES));
    }
    UndoLog undoLog = ChangedEntries.containsEntry(address) ? null : openUndoLog();
    if (undoLog != null) {
      undoLog.recordEntry(address, key);
    }
    long written = table.writeEntry(address, key, kind, 0, array, offset, length);
    trackEntry(table, written);
    countAllocation(address, written);
  }

  /** Precedes a change of an entry's value that keeps its address. */
  private void recordReplacement(MemoryTable table, long address, StateKey key) {
    if (!ChangedEntries.containsEntry(address)) {
      UndoLog undoLog = openUndoLog();
      if (undoLog != null) {
        undoLog.recordEntry(address, key);
      }
      trackEntry(table, address);
    }
  }

  private void countAllocation(long previousAddress, long address) {
    if (address != previousAddress) {
      directory.addEntryBytes(NativeEntry.getEntryLength(address));
    }
  }

  private void trackEntry(MemoryTable table, long address) {
    if (replaced == null) {
      replaced = new ChangedEntries(table);
    }
    replaced.addEntry(address);
  }

  private void clearReplaced() {
    if (replaced != null) {
      replaced.clearEntries();
      replaced = null;
    }
  }

  private void markChanged() {
    if (!changed) {
      changed = true;
      RollbackPoint point = directory.registerChange(this);
      if (point != null) {
        undo =
            new RollbackPoint.NamespaceUndo(
                this, !established, new UndoLog(directory.resources.memory()));
        point.changes.add(undo);
      }
      established = true;
    }
  }

  private void forgetChanges() {
    changed = false;
    undo = null;
    // A namespace may never change again, so it keeps no buffer.
    appendLog = new ByteWriter(0);
  }
}
