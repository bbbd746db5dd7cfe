package io.weir.runtime.operator.join;

import io.weir.api.io.Bytes;
import io.weir.api.io.Codec;
import io.weir.runtime.operator.KeyBatch;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A temporal join's versions: keyed state behind a write-through cache of histories. */
@SuppressWarnings("ReferenceEquality") // MISS is a sentinel.
final class VersionTable {
  private static final int INITIAL_SLOT_COUNT = 64;

  /** Smaller values stay with their history, so that their lookups are deterministic. */
  private static final int MIN_OVERSIZED_BYTES = 256 << 10;

  private final VersionStorage storage;
  private final DeletedKeys deletedKeys;
  private final Codec<Object> codec;
  private final long cacheBudgetBytes;
  private final ReplacedVersions replaced;

  /** True if the versions of a partition can arrive out of offset order. */
  private final boolean reordered;

  private @Nullable VersionHistory[] slots = new VersionHistory[INITIAL_SLOT_COUNT];
  private RecentLookups lookups = new RecentLookups(INITIAL_SLOT_COUNT / 4);

  /**
   * Earlier lookups with a value above the budget. All tasks may have one, so it is kept softly.
   */
  private SoftReference<RecentLookups> oversizedLookups = new SoftReference<>(null);

  private int cachedCount;
  private long cachedBytes;

  VersionTable(
      KeyedStore store,
      Codec<Object> codec,
      long cacheBudgetBytes,
      ReplacedVersions replaced,
      boolean reordered) {
    this.replaced = replaced;
    this.reordered = reordered;
    this.storage = new VersionStorage(store, reordered);
    this.deletedKeys = new DeletedKeys(store);
    this.codec = codec;
    this.cacheBudgetBytes = cacheBudgetBytes;
  }

  /** Sets {@link VersionStorage#keepsDeletions}. */
  void setKeepsDeletions(boolean keepsDeletions) {
    storage.keepsDeletions = keepsDeletions;
  }

  /** Applies {@link #findValue} to the cached {@code keys}. The others get {@code MISS}. */
  void findCachedValues(KeyBatch keys, long[] times, @Nullable Object[] results) {
    lookups.findValues(keys, times, results);
  }

  /** Returns the value of the key's last version whose log time is at most {@code time}. */
  @Nullable Object findValue(StateKey key, long time) {
    Object value = lookups.findValue(key, time);
    return value != RecentLookups.MISS ? value : findInHistory(key, time);
  }

  VersionHistory.Neighbors findNeighbors(StateKey key, long time) {
    VersionHistory history = getHistory(key);
    long previousBytes = history.estimateHeapBytes();
    VersionHistory.Neighbors neighbors = history.findNeighbors(time);
    accountChange(history, previousBytes);
    return neighbors;
  }

  /** Returns the key's first version of {@code origin} after {@code time}. */
  @Nullable Version findNextVersion(StateKey key, int origin, long time) {
    return getHistory(key).findNextVersion(origin, time);
  }

  private @Nullable Object findInHistory(StateKey key, long time) {
    Object value = findOversizedValue(key, time);
    if (value != RecentLookups.MISS) {
      return value;
    }
    VersionHistory history = getHistory(key);
    long previousBytes = history.estimateHeapBytes();
    value = history.findValue(time, codec, key, lookups);
    accountChange(history, previousBytes);
    return value;
  }

  /** A local variable of the caller would retain the earlier value while it reads the next one. */
  private @Nullable Object findOversizedValue(StateKey key, long time) {
    RecentLookups oversized = oversizedLookups.get();
    return oversized == null ? RecentLookups.MISS : oversized.findValue(key, time);
  }

  private VersionHistory getHistory(StateKey key) {
    @Nullable VersionHistory[] cache = slots;
    int mask = cache.length - 1;
    for (int slot = (int) key.hash & mask; ; slot = (slot + 1) & mask) {
      VersionHistory history = cache[slot];
      if (history == null) {
        return loadHistory(key);
      }
      if (history.key.hash == key.hash
          && history.key.length == key.length
          && Bytes.equalRanges(history.key.array, 0, key.array, key.offset, key.length)) {
        return history;
      }
    }
  }

  /**
   * Adds the cursor's record as a version, or as a deletion if it has no value. No later lookup is
   * for a time below {@code minLookupTime}.
   */
  void addVersion(RecordCursor cursor, CurrentRecord record, long minLookupTime) {
    StateKey key = cursor.getKey();
    VersionHistory history = getHistory(key);
    long previousBytes = history.estimateHeapBytes();
    var version =
        new Version(
            record.logTime,
            record.origin,
            record.offset,
            record.getResultPath(),
            cursor.getValue());
    if (!reordered || !ReplacedVersions.isReplaced(version, history)) {
      replaced.removeVersionsReplacedBy(version, history);
      if (version.isDeletion()) {
        deletedKeys.addKey(history.key, version.logTime);
      }
      history.addVersion(version, minLookupTime);
      lookups.removeKey(key);
      if (oversizedLookups.get() instanceof RecentLookups oversized) {
        oversized.removeKey(key);
      }
    }
    accountChange(history, previousBytes);
  }

  /**
   * Prunes one key whose deletion is before {@code minLookupTime}. Returns false if none is left.
   */
  boolean pruneDeletedKey(long minLookupTime) {
    if (!deletedKeys.hasDueKeys(minLookupTime) || storage.keepsDeletions) {
      return false;
    }
    StateKey key = deletedKeys.pollKey();
    if (key != null) {
      VersionHistory history = getHistory(key);
      long previousBytes = history.estimateHeapBytes();
      history.pruneVersions(minLookupTime);
      accountChange(history, previousBytes);
    }
    return true;
  }

  /**
   * Lowers the log times of the stored versions. It scans the table, and must precede any other
   * call.
   */
  void applyResets(TimeResets resets) {
    storage.updateKeys(
        key -> new VersionHistory(key, storage).isAffectedBy(resets),
        key -> new VersionHistory(key, storage).applyResets(resets));
  }

  /** Scans the table. */
  void visitHistories(Consumer<VersionHistory> visitor) {
    storage.visitKeys(key -> visitor.accept(new VersionHistory(key, storage)));
  }

  private VersionHistory loadHistory(StateKey key) {
    var history = new VersionHistory(key, storage);
    cachedBytes += history.estimateHeapBytes();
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
    int slot = (int) history.key.hash & (slots.length - 1);
    while (slots[slot] != null) {
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = history;
  }

  private void accountChange(VersionHistory history, long previousBytes) {
    cachedBytes += history.estimateHeapBytes() - previousBytes;
    if (cachedBytes > cacheBudgetBytes) {
      evictHistories();
    }
  }

  /**
   * Unloads all segments, which keeps the recent lookups valid. If that frees little, it empties
   * the cache. The largest index stays, outside the budget, since reloading it for every lookup
   * would be quadratic.
   */
  private void evictHistories() {
    List<VersionHistory> histories = Arrays.stream(slots).filter(Objects::nonNull).toList();
    for (VersionHistory history : histories) {
      history.unloadSegments();
      if (history.releaseLookupAbove(Math.max(cacheBudgetBytes, MIN_OVERSIZED_BYTES))) {
        oversizedLookups = new SoftReference<>(lookups);
        lookups = new RecentLookups(slots.length / 4);
      }
    }
    VersionHistory largest =
        Collections.max(histories, Comparator.comparingLong(VersionHistory::estimateHeapBytes));
    cachedBytes =
        histories.stream().mapToLong(VersionHistory::estimateHeapBytes).sum()
            - largest.estimateHeapBytes();
    if (cachedBytes > cacheBudgetBytes / 4 * 3) {
      slots = new VersionHistory[INITIAL_SLOT_COUNT];
      lookups = new RecentLookups(INITIAL_SLOT_COUNT / 4);
      insertHistory(largest);
      cachedCount = 1;
      cachedBytes = 0;
    }
  }
}
