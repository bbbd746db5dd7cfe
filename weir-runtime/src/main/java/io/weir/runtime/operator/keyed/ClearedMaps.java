package io.weir.runtime.operator.keyed;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.state.StateKey;
import io.weir.state.file.StoredKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the entries of one state's cleared maps in steps, between which checkpoints complete. A
 * key's next map has another generation, so no result depends on the progress. The table has:
 *
 * <pre>(owner key, long namespace, int generation) to int remainingCount</pre>
 */
final class ClearedMaps {
  /** A map up to this size is deleted within its {@code clear()}. */
  private static final int MAX_IMMEDIATE_COUNT = 256;

  private static final int SUFFIX_BYTES = Long.BYTES + Integer.BYTES;

  private final StateTable maps;
  private final StateTable table;
  private final DerivedKey derivedKey = new DerivedKey();
  private final ByteWriter buffer = new ByteWriter();

  /** False only if {@code table} is empty. */
  private boolean mayHaveMaps;

  /** The key in {@code table} of the map that is being deleted. */
  private @Nullable StateKey currentKey;

  ClearedMaps(KeyedStore store, String stateName) {
    maps = store.getTable(stateName, KeyedStore.NO_LIST);
    table = store.getTable(getTableName(stateName), KeyedStore.NO_LIST);
    mayHaveMaps = table.getNamespaceCount() > 0;
  }

  static String getTableName(String stateName) {
    return "cleared-maps/" + stateName;
  }

  /** Returns a generation that has no entries, for a key that has no indexed map. */
  int findFreeGeneration(long namespace, StateKey ownerKey) {
    int generation = 0;
    while (mayHaveMaps
        && table.getValue(0, createKey(namespace, ownerKey, generation), clearBuffer())) {
      generation++;
    }
    return generation;
  }

  /** Takes over the entries of a map whose owner's entry is being removed. */
  void addMap(long namespace, StateKey ownerKey, int generation, int size) {
    if (size <= MAX_IMMEDIATE_COUNT) {
      deleteRange(namespace, new MapKeys(ownerKey, generation), 0, size);
    } else {
      putRemainingCount(createKey(namespace, ownerKey, generation), size);
      mayHaveMaps = true;
    }
  }

  /** Deletes up to {@code maxCount} mappings of one cleared map. */
  void deleteMappings(int maxCount) {
    StateKey key = mayHaveMaps ? findCurrentKey() : null;
    if (key == null) {
      return;
    }
    readValue(table, 0, key);
    int remainingCount = Bytes.getInt(buffer.getArray(), 0);
    int start = Math.max(0, remainingCount - maxCount);
    int ownerLength = key.length - SUFFIX_BYTES;
    // Derived keys take only the key group from the owner's hash.
    var keys =
        new MapKeys(
            new StateKey().wrapRange(key.hash, key.array, 0, ownerLength),
            Bytes.getInt(key.array, ownerLength + Long.BYTES));
    deleteRange(Bytes.getLong(key.array, ownerLength), keys, start, remainingCount);
    if (start > 0) {
      putRemainingCount(key, start);
    } else {
      table.removeEntry(0, key);
      currentKey = null;
    }
  }

  private @Nullable StateKey findCurrentKey() {
    if (currentKey == null) {
      Entry first = table.openCursor(0, null).readEntry();
      mayHaveMaps = first != null;
      currentKey = first == null ? null : StoredKey.copyKey(first.key).toStateKey();
    }
    return currentKey;
  }

  private void deleteRange(long namespace, MapKeys keys, int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      StateKey indexKey = keys.createIndexKey(index);
      readValue(maps, namespace, indexKey);
      maps.removeEntry(namespace, indexKey);
      keys.startEntryKey().writeBytes(buffer.getArray(), 0, buffer.getPosition());
      maps.removeEntry(namespace, keys.finishKey());
    }
  }

  /** Reads an entry that must exist into {@code buffer}. */
  private void readValue(StateTable source, long namespace, StateKey key) {
    if (!source.getValue(namespace, key, clearBuffer())) {
      throw new IllegalStateException("a cleared map lacks an entry in namespace=" + namespace);
    }
  }

  private void putRemainingCount(StateKey key, int remainingCount) {
    clearBuffer().writeInt(remainingCount);
    table.putValue(0, key, buffer.getArray(), 0, buffer.getPosition());
  }

  private StateKey createKey(long namespace, StateKey ownerKey, int generation) {
    ByteWriter suffix = derivedKey.startKey(ownerKey);
    suffix.writeLong(namespace);
    suffix.writeInt(generation);
    return derivedKey.finishKey();
  }

  private ByteWriter clearBuffer() {
    buffer.setPosition(0);
    return buffer;
  }
}
