package io.weir.runtime.operator.window;

import io.weir.api.Windows;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.operator.keyed.DerivedKey;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.record.Times;
import io.weir.state.StateKey;
import io.weir.state.file.StoredKey;
import io.weir.state.keyed.EntryBatch;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.MergeOperator;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Entries by pane and key, in a bounded number of namespaces, since each of those takes heap.
 *
 * <p>On level 0 a pane is a namespace. Once a level is full, further panes are <i>packed</i> into
 * the next, whose namespaces span 64 times as many panes and whose keys end with the pane. An entry
 * is written to the lowest level that has a namespace for its pane. The spans and table names are
 * part of the stored format.
 */
public final class PaneTable {
  private static final int MIN_NAMESPACES_PER_LEVEL = 16;
  private static final int MAX_NAMESPACES_PER_LEVEL = 1024;
  private static final int NAMESPACE_HEAP_BYTES = 1024;
  private static final int SPAN_RATIO = 64;
  private static final int REMOVAL_BATCH_SIZE = 4096;

  /** Receives an entry that has left its namespace, and must write it to this table again. */
  interface EntryHandler {
    void handleEntry(long pane, StateKey key, ByteReader value);
  }

  private record Level(StateTable table, PaneAssigner assigner, int maxNamespaceCount) {
    boolean isFull() {
      return table.getNamespaceCount() >= maxNamespaceCount;
    }
  }

  /** Level 0. */
  public final StateTable unpacked;

  private final int maxUnpackedCount;
  private final boolean holdsLists;
  private final List<Level> levels = new ArrayList<>();
  private final DerivedKey packedKey = new DerivedKey();
  private final StateKey polledKey = new StateKey();
  private final ByteReader polledValue = new ByteReader();
  private long firstPackedStart;

  /** The highest level with a namespace at {@code firstPackedStart}. */
  private int firstPackedLevel;

  private PaneTable(
      KeyedSetup setup, String name, int maxListLength, long paneMillis, int scannedPaneCount) {
    KeyedStore store = setup.store();
    int maxCount =
        Math.clamp(
            setup.context().memoryBytes() / NAMESPACE_HEAP_BYTES,
            MIN_NAMESPACES_PER_LEVEL,
            MAX_NAMESPACES_PER_LEVEL);
    unpacked = store.getTable(name, maxListLength);
    maxUnpackedCount = maxCount + scannedPaneCount;
    holdsLists = maxListLength != KeyedStore.NO_LIST;
    levels.add(new Level(unpacked, new PaneAssigner(paneMillis), maxUnpackedCount));
    for (long spanMillis = paneMillis; spanMillis < Long.MAX_VALUE / MAX_NAMESPACES_PER_LEVEL; ) {
      spanMillis *= SPAN_RATIO;
      StateTable table = store.getTable(name + "-packed-" + levels.size(), maxListLength);
      levels.add(new Level(table, new PaneAssigner(spanMillis), maxCount));
    }
    findFirstPacked();
  }

  /** Opens a table that is only read by key, and so is never unpacked. */
  public static PaneTable openPanes(
      KeyedSetup setup, String name, int maxListLength, long paneMillis) {
    return new PaneTable(setup, name, maxListLength, paneMillis, 0);
  }

  /** Opens a table whose level 0 also has room for all panes of one window. */
  static PaneTable openWindows(
      KeyedSetup setup, String name, int maxListLength, Windows.Aligned windows) {
    return switch (windows) {
      case Windows.Fixed fixed -> {
        int paneCount = Math.toIntExact(fixed.sizeMillis() / fixed.paneMillis());
        yield new PaneTable(setup, name, maxListLength, fixed.paneMillis(), paneCount);
      }
      // A span need not start at a pane, so the average length of a pane will do.
      case Windows.Calendar calendar ->
          new PaneTable(setup, name, maxListLength, calendar.unit().getDuration().toMillis(), 1);
    };
  }

  /** Like {@link StateTable#getValue}. After a rescaling, the key may be on any level. */
  public boolean getValue(long pane, StateKey key, ByteWriter value) {
    boolean found = readValue(unpacked, pane, key, value);
    if (pane >= firstPackedStart) {
      for (int level = 1; level < levels.size() && (holdsLists || !found); level++) {
        found |= getValue(level, pane, key, value);
      }
    }
    return found;
  }

  private boolean getValue(int level, long pane, StateKey key, ByteWriter value) {
    return readValue(getTable(level), getNamespace(level, pane), getKey(level, pane, key), value);
  }

  private boolean readValue(StateTable table, long namespace, StateKey key, ByteWriter value) {
    if (!holdsLists) {
      return table.getValue(namespace, key, value);
    }
    boolean found =
        table.readList(namespace, key, Times.UNKNOWN, LargeValueBudget::extendReservation, value);
    LargeValueBudget.finishExtension();
    return found;
  }

  /** Merges into each key's value on one level. Unpacking yields the key's others. */
  void mergeValues(long pane, EntryBatch batch, MergeOperator operator) {
    if (selectLevel(pane) == 0) {
      unpacked.mergeValues(pane, batch, operator);
      return;
    }
    while (batch.advance()) {
      mergeValue(pane, batch.getKey(), batch.getValue(), operator);
    }
  }

  /** Like {@link #mergeValues}, for one entry. */
  void mergeValue(long pane, StateKey key, ByteReader addition, MergeOperator operator) {
    int level = selectLevel(pane);
    getTable(level)
        .mergeValues(
            getNamespace(level, pane),
            EntryBatch.copyEntry(getKey(level, pane, key), addition),
            operator);
    recordWrite(level, pane);
  }

  void putValue(long pane, StateKey key, byte[] array, int offset, int length) {
    int level = selectLevel(pane);
    getTable(level)
        .putValue(getNamespace(level, pane), getKey(level, pane, key), array, offset, length);
    recordWrite(level, pane);
  }

  public void appendElement(long pane, StateKey key, byte[] array, int offset, int length) {
    int level = selectLevel(pane);
    getTable(level)
        .appendElement(getNamespace(level, pane), getKey(level, pane, key), array, offset, length);
    recordWrite(level, pane);
  }

  /** Removes the panes below {@code limit}, except those packed together with later ones. */
  public void removePanesBelow(long limit) {
    unpacked.removeNamespacesBelow(limit);
    if (limit > firstPackedStart) {
      for (int level = 1; level < levels.size(); level++) {
        getTable(level).removeNamespacesBelow(getNamespace(level, limit));
      }
      findFirstPacked();
    }
  }

  /** Removes the entries that {@code filter} accepts from the namespaces below {@code limit}. */
  void removeEntries(long limit, Predicate<ByteReader> filter) {
    for (Level level : levels) {
      StateTable table = level.table();
      for (long namespace = table.findNamespace(Long.MIN_VALUE);
          namespace < limit;
          namespace = table.findNamespace(namespace + 1)) {
        removeEntries(table, namespace, filter);
      }
    }
  }

  /** Works in batches, since a write ends a cursor. */
  private static void removeEntries(
      StateTable table, long namespace, Predicate<ByteReader> filter) {
    var value = new ByteReader();
    var keys = new ArrayList<StateKey>();
    do {
      EntryCursor cursor = table.openCursor(namespace, keys.isEmpty() ? null : keys.getLast());
      keys.clear();
      for (Entry entry = cursor.readEntry();
          entry != null;
          entry = keys.size() < REMOVAL_BATCH_SIZE ? cursor.readEntry() : null) {
        if (filter.test(
            value.wrapRange(entry.key.array, entry.getValueOffset(), entry.valueLength))) {
          keys.add(StoredKey.copyKey(entry.key).toStateKey());
        }
      }
      keys.forEach(key -> table.removeEntry(namespace, key));
    } while (keys.size() == REMOVAL_BATCH_SIZE);
  }

  /** Returns a lower bound on the packed panes, or {@link StateTable#NO_NAMESPACE}. */
  long getFirstPackedStart() {
    return firstPackedStart;
  }

  /** Returns a lower bound on all panes, which is exact if it is below the packed ones. */
  long findFirstPane() {
    return Math.min(firstPackedStart, unpacked.findNamespace(Long.MIN_VALUE));
  }

  /** Moves one entry of the first packed namespace towards level 0. Returns false at its end. */
  boolean unpackEntry(EntryHandler handler) {
    if (!getTable(firstPackedLevel).pollEntry(firstPackedStart, polledKey, polledValue)) {
      findFirstPacked();
      return false;
    }
    long pane = DerivedKey.removeLongSuffix(polledKey);
    handler.handleEntry(pane, polledKey, polledValue);
    return true;
  }

  private int selectLevel(long pane) {
    return pane < firstPackedStart && unpacked.getNamespaceCount() < maxUnpackedCount
        ? 0
        : searchLevels(pane);
  }

  private int searchLevels(long pane) {
    int freeLevel = levels.size() - 1;
    for (int level = 0; level < levels.size(); level++) {
      long namespace = getNamespace(level, pane);
      if (getTable(level).findNamespace(namespace) == namespace) {
        return level > 0 && getTable(level).isPolled(namespace) ? level - 1 : level;
      }
      if (!levels.get(level).isFull()) {
        freeLevel = Math.min(freeLevel, level);
      }
    }
    return freeLevel;
  }

  private void recordWrite(int level, long pane) {
    if (level > 0) {
      offerFirstPacked(level, getNamespace(level, pane));
    }
  }

  private void findFirstPacked() {
    firstPackedStart = StateTable.NO_NAMESPACE;
    for (int level = 1; level < levels.size(); level++) {
      offerFirstPacked(level, getTable(level).findNamespace(Long.MIN_VALUE));
    }
  }

  private void offerFirstPacked(int level, long start) {
    if (start < firstPackedStart || (start == firstPackedStart && level > firstPackedLevel)) {
      firstPackedStart = start;
      firstPackedLevel = level;
    }
  }

  private StateTable getTable(int level) {
    return level == 0 ? unpacked : levels.get(level).table();
  }

  private long getNamespace(int level, long pane) {
    return level == 0 ? pane : levels.get(level).assigner().findPane(pane);
  }

  private StateKey getKey(int level, long pane, StateKey key) {
    if (level == 0) {
      return key;
    }
    packedKey.startKey(key).writeLong(pane);
    return packedKey.finishKey();
  }
}
