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
import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Times;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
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

  /** If it is set, it takes the writes of a value or list instead of {@link #table}. */
  private @Nullable DeferredWrites deferred;

  private int stateIndex;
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
    boolean found = table.getValue(namespace, key, clearBuffer());
    if (deferred != null && deferred.hasWrites()) {
      return deferred.overlayValue(stateIndex, namespace, found, buffer) ? readOverlay() : null;
    }
    return found ? readBuffer() : null;
  }

  /** Like {@link #readEntry}. A deferred call must not write, so it keeps the expired elements. */
  private @Nullable ByteReader readList(long namespace, StateKey key) {
    if (deferred != null) {
      return readEntry(namespace, key);
    }
    boolean found =
        table.readList(
            namespace, key, record.timestamp, LargeValueBudget::extendReservation, clearBuffer());
    LargeValueBudget.finishExtension();
    return found ? readBuffer() : null;
  }

  /** {@code index} identifies this state in {@code writes}. Null ends the deferral. */
  void deferWrites(@Nullable DeferredWrites writes, int index) {
    deferred = writes;
    stateIndex = index;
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
        writeBuffer(Entry.PUT, namespace, key);
      }

      @Override
      public void clear() {
        clearBuffer();
        writeBuffer(Entry.DELETE, namespace, key);
      }
    };
  }

  ListState<V> createListState(long namespace, StateKey key) {
    return new ListState<>() {
      @Override
      public List<V> get() {
        var elements = new ArrayList<V>();
        for (ByteReader entry = readList(namespace, key);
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
        writeBuffer(Entry.APPEND, namespace, key);
      }

      @Override
      public void clear() {
        clearBuffer();
        writeBuffer(Entry.DELETE, namespace, key);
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

  /** {@code kind} is one of {@link Entry}. */
  void writeEntry(int kind, long namespace, StateKey key, byte[] array, int offset, int length) {
    switch (kind) {
      case Entry.PUT -> table.putValue(namespace, key, array, offset, length);
      case Entry.DELETE -> table.removeEntry(namespace, key);
      default -> table.appendElement(namespace, key, array, offset, length);
    }
  }

  private void writeBuffer(int kind, long namespace, StateKey key) {
    if (deferred == null) {
      writeEntry(kind, namespace, key, buffer.getArray(), 0, buffer.getPosition());
    } else {
      deferred.addWrite(kind, stateIndex, namespace, buffer);
    }
    recycleBuffer();
  }

  /** Like {@link #readBuffer}, but skips the elements beyond a list's maximum length. */
  private ByteReader readOverlay() {
    ByteReader entry = readBuffer();
    if (spec instanceof ListSpec<?> list) {
      entry.skipBytes(
          Entry.findListStart(buffer.getArray(), 0, buffer.getPosition(), list.maxLength()));
    }
    return entry;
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
