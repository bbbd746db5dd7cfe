package io.weir.state.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;
import io.weir.state.file.StoredKey;
import io.weir.state.memory.EntryCursor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A map from (namespace, key) to bytes. Reads of cold entries block, and throw {@link
 * java.io.UncheckedIOException} if the store fails. Reads append to their {@code value} parameter.
 */
public interface StateTable {
  /** The result of {@link #findNamespace} when there is none. Not a valid namespace. */
  long NO_NAMESPACE = Long.MAX_VALUE;

  /** The most namespaces whose downloads a caller may wait for together. */
  int MAX_REQUESTED_NAMESPACES = 3;

  /**
   * Hints that keys with the first {@code count} of these hashes are about to be read. Returns
   * false if that has started downloads: the caller should then yield, and repeat the call once
   * {@link KeyedStore#isPrefetching} returns false.
   */
  boolean prefetchEntries(long namespace, long[] hashes, int count);

  /** Like {@link #prefetchEntries}, but only starts the downloads. */
  boolean requestEntries(long namespace, long[] hashes, int count);

  /** Like {@link #prefetchEntries}, but only loads what is in memory into the CPU's cache. */
  void prefetchMemory(long namespace, long[] hashes, int count);

  /** Starts to download the runs of {@code namespace} into the disk cache. Nothing waits for it. */
  void prefetchNamespace(long namespace);

  /**
   * Declares that each value and each list element starts with a {@code long} expiry time. It may
   * be removed at any moment after {@link KeyedStore#advanceTime} has reached that time. A list
   * element may also be replaced by one that has only an expiry time of {@link Long#MIN_VALUE}.
   */
  void enableExpiry();

  /** Returns the time up to which expired values may be removed. Requires {@link #enableExpiry}. */
  long getRemovalTime();

  /**
   * Returns false if the entry is absent. A list's value is its elements, oldest first, each after
   * its length as a varint.
   */
  boolean getValue(long namespace, StateKey key, ByteWriter value);

  /**
   * Like {@link #getValue} for a list. If the table has expiry, it omits the elements that expire
   * by {@code time}, and may remove those that {@link KeyedStore#advanceTime} has passed, as a
   * write.
   *
   * @param sizeListener receives the size of a long list's result whenever it has grown
   */
  boolean readList(
      long namespace, StateKey key, long time, IntConsumer sizeListener, ByteWriter value);

  /**
   * Like {@link #getValue} for a list without a maximum length, but omits its newest {@code
   * skippedCount} elements, and ends with the older element at which it reaches {@code batchBytes}.
   */
  void readListBatch(
      long namespace, StateKey key, int skippedCount, int batchBytes, ByteWriter value);

  /** Sets a value. Cheapest directly after {@link #getValue} of the same entry. */
  void putValue(long namespace, StateKey key, byte[] array, int offset, int length);

  /**
   * Merges the values of {@code batch} into those of their keys in order, or sets them. It
   * prefetches the entries in memory itself. If {@code operator} throws, the batch stays at that
   * entry, whose stored value is unchanged.
   */
  void mergeValues(long namespace, EntryBatch batch, MergeOperator operator);

  /**
   * Appends a list element without reading or logging the list, and drops the oldest beyond the
   * table's maximum length.
   */
  void appendElement(long namespace, StateKey key, byte[] array, int offset, int length);

  void removeEntry(long namespace, StateKey key);

  /** Removes the namespaces below {@code limit}, at a cost independent of their entry count. */
  void removeNamespacesBelow(long limit);

  /**
   * Returns a cursor over the entries of {@code namespace} after {@code previousKey}, or over all.
   * It is valid until the next snapshot, and nothing may be written to the namespace meanwhile.
   *
   * @param cursorCount how many cursors the caller reads side by side, which divides their buffers
   */
  EntryCursor openCursor(long namespace, @Nullable StateKey previousKey, int cursorCount);

  /**
   * Like {@link #openCursor(long, StateKey, int)}, but returns a list above {@link
   * io.weir.state.memory.Entry#LIST_PART_BYTES} as consecutive entries of its key, newest first.
   */
  EntryCursor openPartCursor(long namespace, @Nullable StateKey previousKey, int cursorCount);

  /** Opens a cursor that is read alone. */
  default EntryCursor openCursor(long namespace, @Nullable StateKey previousKey) {
    return openCursor(namespace, previousKey, 1);
  }

  /** Visits each key at least once, and reads no list whole. {@code visitor} must not write. */
  void visitKeys(long namespace, Consumer<StateKey> visitor);

  /** Returns the smallest namespace at or above {@code minimum} that may have entries. */
  long findNamespace(long minimum);

  int getNamespaceCount();

  /** Returns true between the first poll of {@code namespace} and the one that returns false. */
  boolean isPolled(long namespace);

  /**
   * Removes and returns the entry of {@code namespace} that is first in the order of hashes, at a
   * cost to the checkpoint that does not depend on the number of calls. Nothing may be written to a
   * namespace between its first poll and the poll that returns false.
   *
   * @param key set to a view that is valid until the next poll
   * @param value likewise
   * @return false if the namespace is empty, after which {@link #findNamespace} skips it
   */
  boolean pollEntry(long namespace, StateKey key, ByteReader value);

  /** Has the effect of polls up to {@code key}, an entry of {@code namespace}, at a fixed cost. */
  void removeEntriesThrough(long namespace, StoredKey key);
}
