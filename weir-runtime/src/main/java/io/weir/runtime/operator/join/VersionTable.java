package io.weir.runtime.operator.join;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.io.Codec;
import io.weir.runtime.operator.KeyBatch;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.state.KeyedStore;
import io.weir.state.StateKey;
import io.weir.state.StateTable;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A temporal join's versions: lists in keyed state, behind a write-through cache of decoded
 * histories.
 */
@SuppressWarnings("ReferenceEquality") // MISS is a sentinel.
final class VersionTable {
  private static final int INITIAL_SLOT_COUNT = 64;

  /** The estimated heap of a cached version, beyond its encoded size. */
  private static final int VERSION_OVERHEAD_BYTES = 200;

  private final StateTable table;
  private final Codec<Object> codec;
  private final long cacheBudgetBytes;
  private final ByteWriter buffer = new ByteWriter();
  private @Nullable VersionHistory[] slots = new VersionHistory[INITIAL_SLOT_COUNT];
  private RecentLookups lookups = new RecentLookups(INITIAL_SLOT_COUNT / 4);
  private int cachedCount;
  private long cachedBytes;

  VersionTable(KeyedStore store, Codec<Object> codec, long cacheBudgetBytes) {
    this.table = store.getTable("versions", Integer.MAX_VALUE);
    this.codec = codec;
    this.cacheBudgetBytes = cacheBudgetBytes;
  }

  /** Applies {@link #findValue} to each of {@code keys}. */
  void findValues(KeyBatch keys, long[] times, @Nullable Object[] results) {
    lookups.findValues(keys, times, results);
    for (int index = 0; index < keys.getCount(); index++) {
      if (results[index] == RecentLookups.MISS) {
        results[index] = findValue(keys.getKey(index), times[index]);
      }
    }
  }

  /** Returns the value of the key's last version whose log time is at most {@code time}. */
  @Nullable Object findValue(StateKey key, long time) {
    Object value = lookups.findValue(key, time);
    return value != RecentLookups.MISS ? value : getHistory(key).findValue(time, key, lookups);
  }

  private VersionHistory getHistory(StateKey key) {
    @Nullable VersionHistory[] cache = slots;
    int mask = cache.length - 1;
    for (int slot = (int) key.hash & mask; ; slot = (slot + 1) & mask) {
      VersionHistory history = cache[slot];
      if (history == null) {
        return loadHistory(key);
      }
      if (history.keyHash == key.hash
          && history.key.length == key.length
          && Bytes.equalRanges(history.key, 0, key.array, key.offset, key.length)) {
        return history;
      }
    }
  }

  /**
   * Adds the cursor's record as a version. No later lookup is for a time below {@code
   * minLookupTime}.
   */
  void addVersion(RecordCursor cursor, CurrentRecord record, long minLookupTime) {
    StateKey key = cursor.getKey();
    VersionHistory history = getHistory(key);
    var version =
        new VersionHistory.Version(
            record.logTime, record.origin, record.offset, codec.readValue(cursor.getValue()));
    history.addVersion(version);
    lookups.removeKey(key);
    if (history.pruneVersions(minLookupTime)) {
      table.removeEntry(0, key);
      history.getVersions().forEach(kept -> appendVersion(key, kept));
    } else {
      appendVersion(key, version);
    }
    cachedBytes += VERSION_OVERHEAD_BYTES + buffer.getPosition();
    evictIfFull();
  }

  private void appendVersion(StateKey key, VersionHistory.Version version) {
    buffer.setPosition(0);
    buffer.writeLong(version.logTime());
    buffer.writeInt(version.origin());
    buffer.writeLong(version.offset());
    codec.writeValue(version.value(), buffer);
    table.appendElement(0, key, buffer.getArray(), 0, buffer.getPosition());
  }

  private VersionHistory loadHistory(StateKey key) {
    evictIfFull();
    var history = new VersionHistory(key);
    buffer.setPosition(0);
    table.getValue(0, key, buffer);
    for (var input = new ByteReader().wrapRange(buffer.getArray(), 0, buffer.getPosition());
        input.getRemaining() > 0; ) {
      input.readVarInt();
      history.addVersion(
          new VersionHistory.Version(
              input.readLong(), input.readInt(), input.readLong(), codec.readValue(input)));
    }
    cachedBytes +=
        key.length
            + buffer.getPosition()
            + (1L + history.getVersions().size()) * VERSION_OVERHEAD_BYTES;
    if (++cachedCount > slots.length / 4) {
      @Nullable VersionHistory[] previous = slots;
      slots = new VersionHistory[2 * previous.length];
      lookups = new RecentLookups(slots.length / 4);
      Arrays.stream(previous).filter(Objects::nonNull).forEach(this::insertHistory);
    }
    insertHistory(history);
    return history;
  }

  private void insertHistory(VersionHistory history) {
    int slot = (int) history.keyHash & (slots.length - 1);
    while (slots[slot] != null) {
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = history;
  }

  /**
   * Empties a full cache. A single large history stays, since reloading it for every lookup would
   * be quadratic.
   */
  private void evictIfFull() {
    if (cachedBytes > cacheBudgetBytes && cachedCount > 1) {
      slots = new VersionHistory[INITIAL_SLOT_COUNT];
      lookups = new RecentLookups(INITIAL_SLOT_COUNT / 4);
      cachedCount = 0;
      cachedBytes = 0;
    }
  }
}
