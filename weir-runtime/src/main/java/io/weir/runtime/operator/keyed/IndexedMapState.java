package io.weir.runtime.operator.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.api.state.MapState;
import io.weir.state.StateKey;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A map built from point reads and writes. Each map has three kinds of entries: its size and any
 * generation, index to map key, and map key to (index, value). A removal moves the last index into
 * the gap.
 */
final class IndexedMapState<M, V> implements MapState<M, V> {
  private final StateAccess<V> access;
  private final Codec<M> keyCodec;
  private final long namespace;
  private final StateKey ownerKey;
  private final int generation;
  private final MapKeys keys;

  IndexedMapState(
      StateAccess<V> access, Codec<M> keyCodec, long namespace, StateKey ownerKey, int generation) {
    this.access = access;
    this.keyCodec = keyCodec;
    this.namespace = namespace;
    this.ownerKey = ownerKey;
    this.generation = generation;
    this.keys = new MapKeys(ownerKey, generation);
  }

  @Override
  public @Nullable V get(M key) {
    ByteReader entry = access.readEntry(namespace, createEntryKey(key));
    if (entry == null) {
      return null;
    }
    entry.readInt();
    return access.readLastValue(entry);
  }

  @Override
  public void put(M key, V value) {
    requireNonNull(value, "value is null: use remove(key)");
    ByteReader entry = access.readEntry(namespace, createEntryKey(key));
    int index = entry == null ? size() : entry.readInt();
    if (entry == null) {
      putSize(index + 1);
      putIndex(index, key);
      // Cleared mappings thus disappear faster than new ones appear.
      access.getClearedMaps().deleteMappings(2);
    }
    putEntry(key, index, value);
  }

  @Override
  public void remove(M key) {
    ByteReader entry = access.readEntry(namespace, createEntryKey(key));
    if (entry == null) {
      return;
    }
    int index = entry.readInt();
    int lastIndex = size() - 1;
    if (index != lastIndex) {
      M lastKey = getKeyAt(lastIndex);
      putEntry(lastKey, index, requireNonNull(get(lastKey)));
      putIndex(index, lastKey);
    }
    access.table.removeEntry(namespace, createEntryKey(key));
    access.table.removeEntry(namespace, keys.createIndexKey(lastIndex));
    putSize(lastIndex);
  }

  @Override
  public int size() {
    ByteReader entry = access.readEntry(namespace, ownerKey);
    return entry == null ? 0 : entry.readInt();
  }

  @Override
  public Map<M, V> toMap() {
    var result = new LinkedHashMap<M, V>();
    for (int index = 0, size = size(); index < size; index++) {
      M key = getKeyAt(index);
      result.put(key, requireNonNull(get(key)));
    }
    return result;
  }

  @Override
  public void clear() {
    access.getClearedMaps().addMap(namespace, ownerKey, generation, size());
    putSize(0);
  }

  private M getKeyAt(int index) {
    return keyCodec.readValue(
        requireNonNull(access.readEntry(namespace, keys.createIndexKey(index))));
  }

  private void putEntry(M key, int index, V value) {
    ByteWriter entry = access.clearBuffer();
    entry.writeInt(index);
    access.codec.writeValue(value, entry);
    access.putBuffer(namespace, createEntryKey(key));
  }

  private void putIndex(int index, M key) {
    keyCodec.writeValue(key, access.clearBuffer());
    access.putBuffer(namespace, keys.createIndexKey(index));
  }

  private void putSize(int size) {
    if (size == 0) {
      access.table.removeEntry(namespace, ownerKey);
    } else {
      ByteWriter entry = access.clearBuffer();
      entry.writeInt(size);
      if (generation != 0) {
        entry.writeInt(generation);
      }
      access.putBuffer(namespace, ownerKey);
    }
  }

  private StateKey createEntryKey(M key) {
    keyCodec.writeValue(requireNonNull(key, "map key is null"), keys.startEntryKey());
    return keys.finishKey();
  }
}
