package io.weir.runtime.operator.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.api.state.ListSpec;
import io.weir.api.state.ListState;
import io.weir.api.state.MapSpec;
import io.weir.api.state.MapState;
import io.weir.api.state.StateSpec;
import io.weir.api.state.ValueState;
import io.weir.codec.Codecs;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Times;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and writes the typed entries of one declared state. */
final class StateAccess<V> {
  final StateSpec spec;
  final StateTable table;
  final Codec<V> codec;

  /** Scratch space for one mapping of a map. */
  ByteWriter mapping = new ByteWriter();

  private final @Nullable Codec<?> mapKeyCodec;
  private final @Nullable ClearedMaps clearedMaps;
  private final @Nullable ExpiringMaps<?, V> expiringMaps;
  private final CurrentRecord record;

  /** 0 if values do not expire. */
  private final long timeToLiveMillis;

  private ByteWriter buffer = new ByteWriter();
  private final ByteReader reader = new ByteReader();

  /** Opens {@code spec}, whose values expire relative to the timestamp of {@code record}. */
  StateAccess(KeyedStore store, String name, Codec<V> codec, StateSpec spec, CurrentRecord record) {
    this.spec = spec;
    this.table =
        store.getTable(
            name, spec instanceof ListSpec<?> list ? list.maxLength() : KeyedStore.NO_LIST);
    this.clearedMaps = spec instanceof MapSpec ? new ClearedMaps(store, name) : null;
    this.codec = codec;
    this.mapKeyCodec = spec instanceof MapSpec<?, ?> map ? Codecs.forType(map.keyType()) : null;
    this.record = record;
    this.timeToLiveMillis = spec.timeToLive() == null ? 0 : spec.timeToLive().toMillis();
    if (timeToLiveMillis > 0) {
      table.enableExpiry();
    }
    this.expiringMaps =
        mapKeyCodec != null && timeToLiveMillis > 0
            ? new ExpiringMaps<>(table, mapKeyCodec, codec, record, timeToLiveMillis)
            : null;
  }

  /** Returns a reader of the entry, valid until the next call, or null if it is absent. */
  @Nullable ByteReader readEntry(long namespace, StateKey key) {
    return table.getValue(namespace, key, clearBuffer()) ? readBuffer() : null;
  }

  ByteReader readBuffer() {
    return reader.wrapRange(buffer.getArray(), 0, buffer.getPosition());
  }

  /** Returns the emptied buffer that {@link #putBuffer} stores. */
  ByteWriter clearBuffer() {
    buffer.setPosition(0);
    return buffer;
  }

  void putBuffer(long namespace, StateKey key) {
    table.putValue(namespace, key, buffer.getArray(), 0, buffer.getPosition());
    recycleBuffer();
  }

  /** Decodes the last value of an entry, after which {@code entry} is invalid. */
  V readLastValue(ByteReader entry) {
    V value = codec.readValue(entry);
    recycleBuffer();
    return value;
  }

  ValueState<V> createValueState(long namespace, StateKey key) {
    return new ValueState<>() {
      @Override
      public @Nullable V get() {
        ByteReader entry = readEntry(namespace, key);
        return entry == null || readExpired(entry) ? null : readLastValue(entry);
      }

      @Override
      public void set(V value) {
        codec.writeValue(requireNonNull(value, "value is null: use clear()"), startValue());
        putBuffer(namespace, key);
      }

      @Override
      public void clear() {
        table.removeEntry(namespace, key);
      }
    };
  }

  ListState<V> createListState(long namespace, StateKey key) {
    return new ListState<>() {
      @Override
      public List<V> get() {
        var elements = new ArrayList<V>();
        for (ByteReader entry = readEntry(namespace, key);
            entry != null && entry.getRemaining() > 0; ) {
          int length = entry.readVarInt();
          if (readExpired(entry)) {
            entry.skipBytes(length - Long.BYTES);
          } else {
            elements.add(codec.readValue(entry));
          }
        }
        recycleBuffer();
        return elements;
      }

      @Override
      public void add(V element) {
        codec.writeValue(requireNonNull(element, "element is null"), startValue());
        table.appendElement(namespace, key, buffer.getArray(), 0, buffer.getPosition());
        recycleBuffer();
      }

      @Override
      public void clear() {
        table.removeEntry(namespace, key);
      }
    };
  }

  @SuppressWarnings("unchecked")
  <M> MapState<M, V> createMapState(long namespace, StateKey key) {
    return expiringMaps != null
        ? (MapState<M, V>) expiringMaps.createMapState(namespace, key)
        : new AdaptiveMapState<>(this, (Codec<M>) requireNonNull(mapKeyCodec), namespace, key);
  }

  ClearedMaps getClearedMaps() {
    return requireNonNull(clearedMaps);
  }

  private void recycleBuffer() {
    ByteWriter recycled = ScratchBuffers.recycleBuffer(buffer);
    if (!recycled.equals(buffer)) {
      buffer = recycled;
      reader.wrapRange(buffer.getArray(), 0, 0);
    }
  }

  /** Returns the buffer for a value, which holds its expiry time if it has one. */
  private ByteWriter startValue() {
    clearBuffer();
    if (timeToLiveMillis > 0) {
      buffer.writeLong(Times.addMillis(record.timestamp, timeToLiveMillis));
    }
    return buffer;
  }

  /** Reads what {@link #startValue} wrote, and returns true if the value has expired. */
  private boolean readExpired(ByteReader entry) {
    return timeToLiveMillis > 0 && entry.readLong() <= record.timestamp;
  }
}
