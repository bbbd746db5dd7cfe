package io.weir.runtime.operator.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.io.Codec;
import io.weir.api.state.MapState;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A map that is one state entry while it is small, and an {@link IndexedMapState} from when it has
 * outgrown that until it is empty. The small form is told apart by its size field of 0:
 *
 * <pre>int 0, then for each mapping: unsigned short length, map key, value</pre>
 */
final class AdaptiveMapState<M, V> implements MapState<M, V> {
  /** A write copies the whole small form, in memory and into the next checkpoint. */
  private static final int MAX_SMALL_BYTES = 256;

  private static final int NOT_FOUND = -1;

  private final StateAccess<V> access;
  private final Codec<M> keyCodec;
  private final long namespace;
  private final StateKey ownerKey;

  /** That of the indexed form, as of the last {@link #readSmallForm}. */
  private int generation;

  AdaptiveMapState(StateAccess<V> access, Codec<M> keyCodec, long namespace, StateKey ownerKey) {
    this.access = access;
    this.keyCodec = keyCodec;
    this.namespace = namespace;
    this.ownerKey = ownerKey;
  }

  @Override
  public @Nullable V get(M key) {
    ByteReader small = readSmallForm();
    if (small == null) {
      return openIndexed().get(key);
    }
    int keyLength = encodeKey(key).getPosition();
    int start = findMapping(small, keyLength);
    if (start == NOT_FOUND) {
      return null;
    }
    small.skipBytes(start + Short.BYTES + keyLength - small.getPosition());
    return access.codec.readValue(small);
  }

  @Override
  public void put(M key, V value) {
    requireNonNull(value, "value is null: use remove(key)");
    ByteReader small = readSmallForm();
    if (small == null) {
      openIndexed().put(key, value);
      return;
    }
    ByteWriter mapping = encodeKey(key);
    int oldStart = findMapping(small, mapping.getPosition());
    access.codec.writeValue(value, mapping);
    int addedLength = Short.BYTES + mapping.getPosition();
    if (small.getRemaining() - getLength(small, oldStart) + addedLength > MAX_SMALL_BYTES) {
      access.mapping = ScratchBuffers.recycleBuffer(access.mapping);
      Map<M, V> mappings = decodeMappings(small);
      mappings.put(key, value);
      generation = access.getClearedMaps().findFreeGeneration(namespace, ownerKey);
      mappings.forEach(openIndexed()::put);
      return;
    }
    ByteWriter entry = removeMapping(small, oldStart);
    Bytes.putShort(entry.reserveBytes(Short.BYTES), entry.getPosition(), (short) addedLength);
    entry.setPosition(entry.getPosition() + Short.BYTES);
    entry.writeBytes(mapping.getArray(), 0, mapping.getPosition());
    access.putBuffer(namespace, ownerKey);
  }

  @Override
  public void remove(M key) {
    ByteReader small = readSmallForm();
    if (small == null) {
      openIndexed().remove(key);
      return;
    }
    int start = findMapping(small, encodeKey(key).getPosition());
    if (start == NOT_FOUND) {
      return;
    }
    if (removeMapping(small, start).getPosition() == Integer.BYTES) {
      access.table.removeEntry(namespace, ownerKey);
    } else {
      access.putBuffer(namespace, ownerKey);
    }
  }

  @Override
  public int size() {
    ByteReader small = readSmallForm();
    if (small == null) {
      return openIndexed().size();
    }
    int size = 0;
    for (; small.getRemaining() > 0; size++) {
      small.skipBytes(getLength(small, small.getPosition()));
    }
    return size;
  }

  @Override
  public Map<M, V> toMap() {
    ByteReader small = readSmallForm();
    return small == null ? openIndexed().toMap() : decodeMappings(small);
  }

  @Override
  public void clear() {
    ByteReader small = readSmallForm();
    if (small == null) {
      openIndexed().clear();
    } else if (small.getRemaining() > 0) {
      access.table.removeEntry(namespace, ownerKey);
    }
  }

  /** Returns a reader of the mappings in the access's buffer, or null if the map is indexed. */
  private @Nullable ByteReader readSmallForm() {
    ByteReader entry = access.readEntry(namespace, ownerKey);
    if (entry == null) {
      access.clearBuffer().writeInt(0);
      entry = access.readBuffer();
    }
    if (entry.readInt() == 0) {
      return entry;
    }
    generation = entry.getRemaining() > 0 ? entry.readInt() : 0;
    return null;
  }

  private ByteWriter encodeKey(M key) {
    access.mapping.setPosition(0);
    keyCodec.writeValue(requireNonNull(key, "map key is null"), access.mapping);
    return access.mapping;
  }

  /** Returns the index of the encoded key's mapping. No encoded key is a prefix of another. */
  private int findMapping(ByteReader small, int keyLength) {
    int end = small.getPosition() + small.getRemaining();
    for (int start = small.getPosition(); start < end; start += getLength(small, start)) {
      if (getLength(small, start) >= Short.BYTES + keyLength
          && Bytes.equalRanges(
              small.getArray(), start + Short.BYTES, access.mapping.getArray(), 0, keyLength)) {
        return start;
      }
    }
    return NOT_FOUND;
  }

  /**
   * Returns the access's buffer, which holds the small form without the mapping at {@code start}.
   */
  private ByteWriter removeMapping(ByteReader small, int start) {
    int end = small.getPosition() + small.getRemaining();
    int length = getLength(small, start);
    if (length > 0) {
      System.arraycopy(
          small.getArray(), start + length, small.getArray(), start, end - start - length);
    }
    ByteWriter entry = access.clearBuffer();
    entry.setPosition(end - length);
    return entry;
  }

  private Map<M, V> decodeMappings(ByteReader small) {
    var mappings = new LinkedHashMap<M, V>();
    while (small.getRemaining() > 0) {
      small.skipBytes(Short.BYTES);
      mappings.put(keyCodec.readValue(small), access.codec.readValue(small));
    }
    return mappings;
  }

  private MapState<M, V> openIndexed() {
    return new IndexedMapState<>(access, keyCodec, namespace, ownerKey, generation);
  }

  private static int getLength(ByteReader small, int start) {
    return start == NOT_FOUND ? 0 : Bytes.getShort(small.getArray(), start);
  }
}
