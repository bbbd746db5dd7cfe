package io.weir.runtime.operator.order;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Selects the short blobs of a buffer that are merged and written again, since each blob takes an
 * index entry in each checkpoint and a request in a restore. A tier counts the writes of a blob's
 * records. See journal/bugs/lagging-versions-fill-store.md.
 *
 * @param chunkBytes the size at which a merge takes no further blob
 */
record MergeTiers(long chunkBytes) {
  static final int MAX_CHUNK_BYTES = 256 * 1024;

  /** The tier of records that have no blob yet. All of them are merged at once. */
  static final int INPUT_TIER = 0;

  /** The tier of a blob that is not merged again. */
  static final int FINAL_TIER = Integer.MAX_VALUE;

  private static final int MAX_FAN_IN = 32;
  private static final int MAX_FINAL_BLOBS_PER_CHUNK = 4;

  int selectNextTier(int tier, long byteCount) {
    return byteCount * MAX_FINAL_BLOBS_PER_CHUNK >= chunkBytes ? FINAL_TIER : tier + 1;
  }

  /**
   * Partitions {@code elements} into consecutive groups of one tier, each of which is to become one
   * element. A group that can still grow stays divided, unless {@code mergesPartialGroups}.
   */
  <T> List<List<T>> findGroups(
      List<T> elements,
      ToIntFunction<T> tierGetter,
      ToIntFunction<T> lengthGetter,
      boolean mergesPartialGroups) {
    var groups = new ArrayList<List<T>>();
    for (int start = 0, end = 0; start < elements.size(); start = end) {
      int tier = tierGetter.applyAsInt(elements.get(start));
      long groupBytes = 0;
      boolean full = false;
      while (!full && end < elements.size() && tierGetter.applyAsInt(elements.get(end)) == tier) {
        groupBytes += lengthGetter.applyAsInt(elements.get(end++));
        full =
            tier == FINAL_TIER
                || (tier != INPUT_TIER && (end - start == MAX_FAN_IN || groupBytes >= chunkBytes));
      }
      boolean precedesHigherTier =
          end < elements.size() && tierGetter.applyAsInt(elements.get(end)) > tier;
      if (full || precedesHigherTier || tier == INPUT_TIER || mergesPartialGroups) {
        groups.add(elements.subList(start, end));
      } else {
        elements.subList(start, end).forEach(element -> groups.add(List.of(element)));
      }
    }
    return groups;
  }
}
