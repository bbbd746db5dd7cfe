package io.weir.state.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteWriter;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges sorted layers into one entry for each key. */
final class MergingCursor implements EntryCursor {
  private final List<EntryCursor> layers;
  private final @Nullable Entry[] heads;
  private final boolean[] consumed;
  private final int maxListLength;
  private final boolean includesOldest;
  private final ValueMerger merger = new ValueMerger();
  private final ByteWriter buffer = new ByteWriter();
  private final Entry merged = new Entry();

  /**
   * Merges {@code layers}, newest first. If they include the oldest, deletions have nothing to hide
   * and are dropped.
   */
  MergingCursor(List<EntryCursor> layers, int maxListLength, boolean includesOldest) {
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

  private @Nullable Entry mergeNextKey() {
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
    merger.startKey();
    for (int layer = 0; layer < heads.length && merger.needsOlderEntries(); layer++) {
      if (consumed[layer]) {
        merger.addOlderEntry(requireNonNull(heads[layer]));
      }
    }
    buffer.setPosition(0);
    merger.writeEntry(newest.key, maxListLength, buffer);
    merged.wrapEntry(buffer.getArray(), 0);
    return merged;
  }
}
