package io.weir.runtime.operator.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.api.state.MapState;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Times;
import io.weir.state.KeyHash;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.keyed.StateTable;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The maps of one state with a time to live. Each is a linear hash table of {@link MapPage}s. A
 * page is a state entry that expires with its last mapping, so a compaction may remove it without
 * changing the map, and nothing else reclaims the maps of idle keys. See journal/expiring-maps.md.
 *
 * <p>Page 0 has the key of the map's owner and the page count, and outlives the other pages. Those
 * beyond the page count are never read, and are overwritten when the map grows.
 */
final class ExpiringMaps<M, V> {
  /** A write copies a whole page, in memory and into the next checkpoint. */
  private static final int MAX_PAGE_BYTES = 256;

  private final StateTable table;
  private final Codec<M> keyCodec;
  private final Codec<V> valueCodec;
  private final CurrentRecord record;
  private final long timeToLiveMillis;
  private final DerivedKey pageKey = new DerivedKey();
  private final MapPage firstPage = new MapPage();
  private final MapPage otherPage = new MapPage();
  private final MapPage output = new MapPage();

  /** The encoded map key of the current call, and then any value. */
  private ByteWriter mapping = new ByteWriter();

  private boolean firstPageChanged;

  ExpiringMaps(
      StateTable table,
      Codec<M> keyCodec,
      Codec<V> valueCodec,
      CurrentRecord record,
      long timeToLiveMillis) {
    this.table = table;
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
    this.record = record;
    this.timeToLiveMillis = timeToLiveMillis;
  }

  MapState<M, V> createMapState(long namespace, StateKey ownerKey) {
    return new State(namespace, ownerKey);
  }

  private final class State implements MapState<M, V> {
    private final long namespace;
    private final StateKey ownerKey;

    State(long namespace, StateKey ownerKey) {
      this.namespace = namespace;
      this.ownerKey = ownerKey;
    }

    @Override
    public @Nullable V get(M key) {
      int keyLength = encodeKey(key);
      MapPage page = readPage(selectPage(mapping.getArray(), 0, keyLength));
      V value = null;
      while (value == null && page.advance()) {
        if (page.hasKey(mapping.getArray(), keyLength) && isVisible(page)) {
          value = valueCodec.readValue(page.readValue());
        }
      }
      finishCall();
      return value;
    }

    @Override
    public void put(M key, V value) {
      int keyLength = encodeKey(key);
      valueCodec.writeValue(requireNonNull(value, "value is null: use remove(key)"), mapping);
      int index = selectPage(mapping.getArray(), 0, keyLength);
      boolean replaces = copyOtherMappings(index, keyLength);
      boolean wasEmpty = output.isEmpty();
      output.addMapping(Times.addMillis(record.timestamp, timeToLiveMillis), mapping, keyLength);
      boolean overflows = output.getSizeBytes() > MAX_PAGE_BYTES;
      writePage(index);
      // Each new key samples the load, so no count is needed, which expiry would invalidate.
      if (!replaces && wasEmpty) {
        removeLastPage();
      } else if (!replaces && overflows) {
        addPage();
      }
      finishCall();
    }

    @Override
    public void remove(M key) {
      int keyLength = encodeKey(key);
      int index = selectPage(mapping.getArray(), 0, keyLength);
      if (copyOtherMappings(index, keyLength)) {
        boolean isEmpty = output.isEmpty();
        writePage(index);
        if (isEmpty) {
          removeLastPage();
        }
      }
      finishCall();
    }

    @Override
    public int size() {
      readFirstPage();
      int size = 0;
      for (int index = 0; index < firstPage.getPageCount(); index++) {
        for (MapPage page = readPage(index); page.advance(); ) {
          size += isVisible(page) ? 1 : 0;
        }
      }
      finishCall();
      return size;
    }

    /** Sorts by the encoded keys, since the pages depend on when expired mappings were removed. */
    @Override
    public Map<M, V> toMap() {
      readFirstPage();
      var sorted = new TreeMap<byte[], V>(Arrays::compare);
      for (int index = 0; index < firstPage.getPageCount(); index++) {
        for (MapPage page = readPage(index); page.advance(); ) {
          if (isVisible(page)) {
            sorted.put(page.copyKey(), valueCodec.readValue(page.readValue()));
          }
        }
      }
      finishCall();
      var result = LinkedHashMap.<M, V>newLinkedHashMap(sorted.size());
      sorted.forEach((key, value) -> result.put(keyCodec.fromBytes(key), value));
      return result;
    }

    @Override
    public void clear() {
      table.removeEntry(namespace, ownerKey);
    }

    /** Starts a call on one mapping, and returns the length of its encoded key. */
    private int encodeKey(M key) {
      mapping.setPosition(0);
      keyCodec.writeValue(requireNonNull(key, "map key is null"), mapping);
      readFirstPage();
      return mapping.getPosition();
    }

    private void readFirstPage() {
      firstPage.readPage(table, namespace, ownerKey);
      firstPageChanged = false;
    }

    private MapPage readPage(int index) {
      if (index == 0) {
        firstPage.rewindMappings();
        return firstPage;
      }
      otherPage.readPage(table, namespace, createPageKey(index));
      return otherPage;
    }

    /** Fills {@code output} without the current key, and returns true if the page has that key. */
    private boolean copyOtherMappings(int index, int keyLength) {
      long removalTime = table.getRemovalTime();
      boolean found = false;
      output.clearPage();
      for (MapPage page = readPage(index); page.advance(); ) {
        if (page.hasKey(mapping.getArray(), keyLength)) {
          found = true;
        } else if (page.getMappingExpiry() > removalTime) {
          output.copyMapping(page);
        }
      }
      return found;
    }

    private void addPage() {
      int newIndex = firstPage.getPageCount();
      int splitIndex = newIndex - Integer.highestOneBit(newIndex);
      setPageCount(newIndex + 1);
      MapPage split = readPage(splitIndex);
      // Writing page 0 replaces the mappings of split, so that page comes last.
      for (int index : new int[] {newIndex, splitIndex}) {
        output.clearPage();
        for (split.rewindMappings(); split.advance(); ) {
          if (selectPage(split.getArray(), split.getKeyStart(), split.getKeyLength()) == index) {
            output.copyMapping(split);
          }
        }
        writePage(index);
      }
    }

    private void removeLastPage() {
      int lastIndex = firstPage.getPageCount() - 1;
      if (lastIndex == 0) {
        return;
      }
      int mergedIndex = lastIndex - Integer.highestOneBit(lastIndex);
      output.clearPage();
      for (int index : new int[] {lastIndex, mergedIndex}) {
        for (MapPage page = readPage(index); page.advance(); ) {
          output.copyMapping(page);
        }
      }
      table.removeEntry(namespace, createPageKey(lastIndex));
      setPageCount(lastIndex);
      writePage(mergedIndex);
    }

    private void setPageCount(int pageCount) {
      firstPage.setPageCount(pageCount);
      firstPageChanged = true;
    }

    /** Replaces a page by {@code output}. */
    private void writePage(int index) {
      if (index == 0) {
        firstPage.replaceMappings(output);
        firstPageChanged = true;
        return;
      }
      output.writePage(table, namespace, createPageKey(index));
      if (output.getExpiry() > firstPage.getExpiry()) {
        // The margin spares most later writes the update of page 0.
        firstPage.raiseExpiry(Times.addMillis(output.getExpiry(), timeToLiveMillis / 8));
        firstPageChanged = true;
      }
    }

    private void finishCall() {
      if (firstPageChanged) {
        firstPage.writePage(table, namespace, ownerKey);
      }
      firstPage.recycleBuffer();
      otherPage.recycleBuffer();
      output.recycleBuffer();
      mapping = ScratchBuffers.recycleBuffer(mapping);
    }

    private StateKey createPageKey(int index) {
      pageKey.startKey(ownerKey).writeInt(index);
      return pageKey.finishKey();
    }
  }

  private boolean isVisible(MapPage page) {
    return page.getMappingExpiry() > record.timestamp;
  }

  /** Returns the index of the page for an encoded map key. */
  private int selectPage(byte[] array, int offset, int length) {
    int pageCount = firstPage.getPageCount();
    if (pageCount == 1) {
      return 0;
    }
    int highestBit = Integer.highestOneBit(pageCount);
    int index = (int) KeyHash.computeHash(array, offset, length) & (2 * highestBit - 1);
    return index < pageCount ? index : index - highestBit;
  }
}
