package io.weir.state.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges sorted layers into one entry for each key, or for each part of a long list. */
final class MergingCursor implements EntryCursor {
  private final List<EntryCursor> layers;
  private final @Nullable Entry[] heads;
  private final boolean[] consumed;
  private final int maxListLength;
  private final boolean includesOldest;
  private final ValueMerger merger = new ValueMerger();
  private final ByteWriter buffer = new ByteWriter();
  private final Entry merged = new Entry();

  /** The namespace whose lists are returned whole, or null if they are returned in parts. */
  private final Manifest.@Nullable NamespaceId readId;

  private final ByteWriter keyBytes = new ByteWriter(0);
  private final StateKey listKey = new StateKey();

  /** The elements that the further parts of the current list may have, or 0 between keys. */
  private int remainingLength;

  /**
   * Merges {@code layers}, newest first. If they include the oldest, deletions have nothing to hide
   * and are dropped. Returns a list above {@link Entry#LIST_PART_BYTES} in parts, newest first.
   */
  MergingCursor(List<EntryCursor> layers, int maxListLength, boolean includesOldest) {
    this(layers, maxListLength, includesOldest, null);
  }

  /** Merges all layers of {@code readId}, and returns each list whole. */
  MergingCursor(List<EntryCursor> layers, Manifest.NamespaceId readId) {
    this(layers, readId.maxListLength(), true, readId);
  }

  private MergingCursor(
      List<EntryCursor> layers,
      int maxListLength,
      boolean includesOldest,
      Manifest.@Nullable NamespaceId readId) {
    this.readId = readId;
    this.layers = layers;
    this.heads = new Entry[layers.size()];
    this.consumed = new boolean[layers.size()];
    this.maxListLength = maxListLength;
    this.includesOldest = includesOldest;
    Arrays.fill(consumed, true);
  }

  @Override
  public @Nullable Entry readEntry() {
    Entry entry;
    do {
      entry = mergeNextKey();
    } while (entry != null && includesOldest && entry.kind == Entry.DELETE);
    return entry;
  }

  /** Returns true if the next entry is a further part of the last one's list. */
  boolean hasOlderPart() {
    return remainingLength > 0;
  }

  private @Nullable Entry mergeNextKey() {
    if (remainingLength > 0) {
      return mergeListPart();
    }
    Entry newest = null;
    for (int layer = 0; layer < heads.length; layer++) {
      Entry head = consumed[layer] ? layers.get(layer).readEntry() : heads[layer];
      heads[layer] = head;
      int comparison =
          head == null ? 1 : newest == null ? -1 : Entry.compareKeys(head.key, newest.key);
      if (comparison < 0) {
        newest = head;
        Arrays.fill(consumed, 0, layer, false);
      }
      consumed[layer] = comparison <= 0;
    }
    if (newest == null || maxListLength == KeyedStore.NO_LIST) {
      return newest;
    }
    keyBytes.setPosition(0);
    keyBytes.writeBytes(newest.key.array, newest.key.offset, newest.key.length);
    listKey.wrapRange(newest.key.hash, keyBytes.getArray(), 0, newest.key.length);
    remainingLength = maxListLength;
    return mergeListPart();
  }

  private Entry mergeListPart() {
    if (readId == null) {
      merger.startKey();
    } else {
      merger.startRead(readId);
    }
    int layer = findListLayer(0);
    while (layer < heads.length
        && merger.needsOlderEntries()
        && (readId != null || merger.getByteCount() < Entry.LIST_PART_BYTES)) {
      merger.addOlderEntry(requireNonNull(heads[layer]));
      layer = advanceList(layer);
    }
    buffer.setPosition(0);
    merger.writeEntry(listKey, remainingLength, buffer);
    merged.wrapEntry(buffer.getArray(), 0);
    remainingLength =
        layer < heads.length && merger.needsOlderEntries()
            ? remainingLength
                - Entry.countElements(
                    buffer.getArray(), merged.getValueOffset(), buffer.getPosition())
            : 0;
    while (remainingLength == 0 && layer < heads.length) {
      layer = advanceList(layer);
    }
    if (merger.getByteCount() > 4 * Entry.LIST_PART_BYTES) {
      merger.startKey();
    }
    return merged;
  }

  /** Reads past the head of {@code layer}, and returns the layer with the list's next entry. */
  private int advanceList(int layer) {
    Entry head = layers.get(layer).readEntry();
    heads[layer] = head;
    consumed[layer] = head != null && Entry.compareKeys(head.key, listKey) == 0;
    return findListLayer(layer);
  }

  private int findListLayer(int start) {
    int layer = start;
    while (layer < heads.length && !consumed[layer]) {
      layer++;
    }
    return layer;
  }
}
