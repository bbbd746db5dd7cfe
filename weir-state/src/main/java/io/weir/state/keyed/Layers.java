package io.weir.state.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;
import io.weir.state.file.Run;
import io.weir.state.file.RunPrefetch;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import io.weir.state.memory.ListParts;
import io.weir.state.memory.MemoryTable;
import io.weir.state.memory.NativeEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one namespace, newest first: the active memory table, the one being flushed, and
 * runs. A resident namespace has all its entries in memory and reads no runs.
 */
final class Layers {
  final Drain drain = new Drain();
  final ListEntries lists;

  /** {@link FlushPolicy} halves it at each snapshot. */
  double recentLookupCount;

  /** Its value after the last snapshot, or -1 if a write has followed that snapshot. */
  double lookupCountAtSnapshot;

  private final Manifest.NamespaceId id;
  private final int maxListLength;
  private final StateResources resources;
  private final ReadContext reads;
  private @Nullable MemoryTable active;
  private @Nullable MemoryTable frozen;

  /** Begins with the {@link SpilledRuns}, until the next flush. */
  private List<Run> runs = List.of();

  /** The leading runs that were spilled during a flush, and so are newer than {@code frozen}. */
  private int newerRunCount;

  private long runBytes;
  private @Nullable RunLookup lookup;
  private boolean resident = true;
  private boolean unflushed;

  Layers(Manifest.NamespaceId id, StateResources resources, ReadContext reads) {
    this.id = id;
    this.maxListLength = id.maxListLength();
    this.lists = new ListEntries(maxListLength);
    this.resources = resources;
    this.reads = reads;
  }

  /** Returns false if downloads have started. */
  boolean prefetchEntries(long[] hashes, int count) {
    prefetchTables(hashes, count);
    return requestEntries(hashes, count);
  }

  /** Like {@link #prefetchEntries}, for the runs alone. */
  boolean requestEntries(long[] hashes, int count) {
    return resident || !openLookup().requestEntries(hashes, count, reads.prefetches);
  }

  void prefetchRuns() {
    if (!resident) {
      runs.forEach(run -> RunPrefetch.startPrefetch(resources.files(), run));
    }
  }

  boolean getValue(StateKey key, ByteWriter value) {
    return readValue(active == null ? MemoryTable.NO_ENTRY : active.findEntry(key), key, value);
  }

  /** Like {@link #getValue}, given the key's {@code address} in the active table. */
  boolean readValue(long address, StateKey key, ByteWriter value) {
    recentLookupCount++;
    if (drain.coversKey(key)) {
      return false;
    }
    if (address != MemoryTable.NO_ENTRY && maxListLength == KeyedStore.NO_LIST) {
      NativeEntry.copyValue(address, value);
      return NativeEntry.getKind(address) == Entry.PUT;
    }
    if (!mayHaveEntries(address)) {
      return false;
    }
    reads.merger.startRead(id);
    return mergeLayers(address, key, value);
  }

  /** See {@link ValueMerger#startListRead}. */
  boolean readList(
      StateKey key,
      @Nullable LiveElementFilter filter,
      IntConsumer sizeListener,
      ByteWriter value) {
    recentLookupCount++;
    long address = active == null ? MemoryTable.NO_ENTRY : active.findEntry(key);
    if (drain.coversKey(key) || !mayHaveEntries(address)) {
      return false;
    }
    reads.merger.startListRead(id, filter, sizeListener);
    return mergeLayers(address, key, value);
  }

  void readListBatch(StateKey key, int skippedCount, int batchBytes, ByteWriter value) {
    recentLookupCount++;
    long address = active == null ? MemoryTable.NO_ENTRY : active.findEntry(key);
    if (!drain.coversKey(key) && mayHaveEntries(address)) {
      reads.merger.startBatch(skippedCount, batchBytes);
      mergeLayers(address, key, value);
    }
  }

  private boolean mayHaveEntries(long activeAddress) {
    return activeAddress != MemoryTable.NO_ENTRY || frozen != null || !resident;
  }

  /** Returns false if no layer has {@code key}, as far as the active table alone can tell. */
  boolean mayContainKey(StateKey key) {
    return !resident
        || frozen != null
        || (active != null && active.findEntry(key) != MemoryTable.NO_ENTRY);
  }

  /** Returns one of {@code cursorCount} cursors that share the store's heap for scans. */
  EntryCursor createCursor(
      @Nullable StateKey skippedThrough, int cursorCount, boolean splitsLists) {
    List<EntryCursor> cursors = openLayerCursors(skippedThrough, cursorCount);
    MergingCursor merged =
        splitsLists
            ? new MergingCursor(cursors, maxListLength, true)
            : new MergingCursor(cursors, id);
    return () -> {
      Entry entry = merged.readEntry();
      while (entry != null
          && skippedThrough != null
          && Entry.compareKeys(entry.key, skippedThrough) <= 0) {
        entry = merged.readEntry();
      }
      return entry;
    };
  }

  void visitKeys(Consumer<StateKey> visitor) {
    var parts = new MergingCursor(openLayerCursors(null, 1), maxListLength, true);
    for (Entry entry = parts.readEntry(); entry != null; entry = parts.readEntry()) {
      if (!drain.coversKey(entry.key)) {
        visitor.accept(entry.key);
      }
    }
  }

  private List<EntryCursor> openLayerCursors(@Nullable StateKey skippedThrough, int cursorCount) {
    List<Run> scanned = resident ? List.of() : runs;
    long bufferBytes = resources.divideScanBytes((long) cursorCount * Math.max(1, scanned.size()));
    long minOrder = skippedThrough == null ? 0 : Entry.toOrder(skippedThrough.hash);
    var cursors =
        new ArrayList<>(resources.openCursors(scanned, minOrder, reads.readAheads, bufferBytes));
    ListParts parts = id.selectParts(ListParts.NEWEST_FIRST);
    if (frozen != null) {
      cursors.add(newerRunCount, frozen.createCursor(minOrder, bufferBytes, parts));
    }
    if (active != null) {
      cursors.addFirst(active.createCursor(minOrder, bufferBytes, parts));
    }
    return cursors;
  }

  /** Returns the active table, which it creates if necessary. */
  MemoryTable openActive() {
    if (active == null) {
      active = new MemoryTable(resources.memory());
    }
    return active;
  }

  @Nullable MemoryTable getActive() {
    return active;
  }

  void markUnflushed() {
    lookupCountAtSnapshot = -1;
    unflushed = true;
  }

  /** Applies consecutive entries of a delta. */
  void applyEntries(byte[] array, int start, int end) {
    var entry = new Entry();
    var hashes = new long[64];
    for (int position = start; position < end; ) {
      int count = 0;
      for (int next = position; next < end && count < hashes.length; count++) {
        next = entry.wrapEntry(array, next);
        hashes[count] = entry.key.hash;
      }
      // A delta of a drain or a rescaling is sorted, so the slots must be there beforehand.
      openActive()
          .reserveEntries(
              (end - start) / (Entry.HEADER_BYTES + entry.key.length + entry.valueLength));
      prefetchTables(hashes, count);
      for (; count > 0; count--) {
        position = entry.wrapEntry(array, position);
        applyEntry(entry);
      }
    }
  }

  void applyEntry(Entry entry) {
    MemoryTable table = openActive();
    unflushed = true;
    if (entry.kind == Entry.APPEND) {
      long address = table.findEntry(entry.key);
      lists.appendElements(
          table, address, entry.key, entry.key.array, entry.getValueOffset(), entry.valueLength);
    } else {
      table.putEntry(entry);
    }
  }

  List<Run> getRuns() {
    return runs;
  }

  /** Replaces the runs with equivalent ones. */
  void setRuns(List<Run> newRuns) {
    if (!newRuns.equals(runs)) {
      runs = newRuns;
      runBytes = Run.sumDataBytes(runs);
      lookup = null;
      drain.closeCursor();
    }
  }

  /** Sets the runs of a namespace that is being restored. */
  void restoreRuns(List<Run> restored) {
    setRuns(restored);
    resident = restored.isEmpty();
    unflushed |= !Run.listSpilled(restored).isEmpty();
  }

  /** Returns the spilled runs that lie directly below the active table. */
  List<Run> listAdjacentSpills() {
    return frozen == null ? Run.listSpilled(runs) : runs.subList(0, newerRunCount);
  }

  /** Frees the active table, whose entries are in the first of {@code newRuns}. */
  void installSpill(List<Run> newRuns) {
    newerRunCount += frozen == null ? 0 : newRuns.size() - runs.size();
    requireNonNull(active).releaseTable();
    active = null;
    restoreRuns(newRuns);
  }

  /** Moves the runs into memory, below the active entries, if they are hot values and fit. */
  void loadIfHot() {
    if (!resident && active != null && frozen == null && !drain.hasStarted()) {
      MemoryTable base = RunLoader.loadIfFits(resources, id, runs);
      if (base != null) {
        rebaseActive(base);
      }
    }
  }

  /**
   * Starts a flush. Later writes go to a new active table. Unchanged entries leave memory if {@code
   * evict} is set.
   */
  FlushTask.Input freezeActive(boolean evict) {
    drain.closeCursor();
    if (unflushed) {
      frozen = openActive();
      active = null;
    } else if (evict && active != null) {
      active.releaseTable();
      active = null;
      resident = runs.isEmpty();
    }
    unflushed = false;
    return new FlushTask.Input(id, frozen, resident, runs, drain.copyPosition(), !evict);
  }

  /** Takes part in a flush without being written. */
  FlushTask.Input skipFlush() {
    return new FlushTask.Input(id, null, resident, runs, drain.copyPosition(), true);
  }

  /** Reverts {@link #freezeActive}, after all later changes. The flush must not have started. */
  void undoFreeze() {
    if (frozen != null) {
      if (active != null) {
        active.releaseTable();
      }
      active = frozen;
      frozen = null;
      unflushed = true;
    }
  }

  /** Ends a flush, and takes over the reference to {@code base}, which holds its entries. */
  void installFlush(List<Run> flushed, @Nullable MemoryTable base) {
    drain.closeCursor();
    setRuns(Stream.concat(listAdjacentSpills().stream(), flushed.stream()).toList());
    newerRunCount = 0;
    requireNonNull(frozen).releaseTable();
    frozen = null;
    resident = runs.isEmpty();
    if (base != null) {
      rebaseActive(base);
    }
  }

  boolean isEmpty() {
    return runs.isEmpty() && active == null && frozen == null;
  }

  boolean isFlushing() {
    return frozen != null;
  }

  /** Frees the readers' indexes and buffers. */
  void closeReaders() {
    lookup = null;
  }

  long getMemoryBytes() {
    return (active == null ? 0 : active.getSizeBytes())
        + (frozen == null ? 0 : frozen.getSizeBytes());
  }

  /** Returns the number of entries in memory. */
  long getEntryCount() {
    return (active == null ? 0 : active.getEntryCount())
        + (frozen == null ? 0 : frozen.getEntryCount());
  }

  long getSizeBytes() {
    return getMemoryBytes() + (resident ? 0 : runBytes);
  }

  void releaseTables() {
    if (active != null) {
      active.releaseTable();
    }
    if (frozen != null) {
      frozen.releaseTable();
    }
    active = null;
    frozen = null;
  }

  /** Returns the candidates of the active table, if there is one, valid until the next call. */
  long[] prefetchTables(long[] hashes, int count) {
    long[] candidates = reads.openCandidates(count);
    if (frozen != null) {
      frozen.prefetchEntries(hashes, count, candidates);
    }
    if (active != null) {
      active.prefetchEntries(hashes, count, candidates);
    }
    return candidates;
  }

  /**
   * Applies the active entries to {@code base}, which replaces them. It runs between a snapshot and
   * the next write.
   */
  private void rebaseActive(MemoryTable base) {
    MemoryTable recent = active;
    active = base;
    resident = true;
    if (recent != null) {
      base.reserveEntries(Math.max(base.getEntryCount(), recent.getEntryCount()));
      EntryCursor cursor = recent.createCursor(0);
      for (Entry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
        applyEntry(entry);
      }
      recent.releaseTable();
    }
  }

  private RunLookup openLookup() {
    RunLookup opened = lookup;
    if (opened == null) {
      reads.registerReader(this);
      opened =
          new RunLookup(
              resources.files(), runs, reads.readAheads, resources.divideScanBytes(runs.size()));
      lookup = opened;
    }
    return opened;
  }

  private boolean mergeLayers(long activeAddress, StateKey key, ByteWriter value) {
    ValueMerger merger = reads.merger;
    boolean isList = maxListLength != KeyedStore.NO_LIST;
    if (activeAddress != MemoryTable.NO_ENTRY) {
      reads.mergeEntry(activeAddress, isList);
    }
    if (newerRunCount > 0) {
      openLookup().mergeEntries(key, 0, newerRunCount, merger);
    }
    long frozenAddress =
        frozen != null && merger.needsOlderEntries() ? frozen.findEntry(key) : MemoryTable.NO_ENTRY;
    if (frozenAddress != MemoryTable.NO_ENTRY) {
      reads.mergeEntry(frozenAddress, isList);
    }
    if (!resident && merger.needsOlderEntries()) {
      openLookup().mergeEntries(key, newerRunCount, runs.size(), merger);
    }
    boolean found = merger.copyValue(maxListLength, value);
    reads.finishLookup();
    return found;
  }
}
