package io.weir.runtime.operator.sink;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The ids of a shard's chunks. Each attempt stages its chunks under a random id, so two chunks with
 * an equal sequence and id are equal, and so are all chunks before them. Part of the stored format.
 *
 * @param logId the id of sequence 0, which all continuations of the shard's savepoints share
 * @param ranges in ascending order. The last has no end.
 */
record ChunkIds(long logId, List<Range> ranges) {
  /**
   * The ranges that are kept before that of the last published chunk. They only let a reset skip
   * the chunks that the destination has.
   */
  private static final int EARLIER_RANGE_COUNT = 2;

  /** The ranges after that of the last published chunk that fit in {@link ProgressMetadata}. */
  private static final int CLAIMED_RANGE_COUNT = 3;

  record Range(long firstSequence, long id) {}

  /** Returns ids under which every sequence has {@code id}. */
  static ChunkIds of(long logId, long id) {
    return new ChunkIds(logId, List.of(new Range(0, id)));
  }

  /** Returns nothing if {@code sequence} precedes the first range. */
  OptionalLong findId(long sequence) {
    int index = findIndex(sequence);
    return index < 0 ? OptionalLong.empty() : OptionalLong.of(ranges.get(index).id);
  }

  boolean hasPair(long sequence, long id) {
    return findId(sequence).equals(OptionalLong.of(id));
  }

  /** Gives {@code id} to all chunks from {@code firstSequence} on. */
  ChunkIds startRange(long firstSequence, long id) {
    var result = new ArrayList<>(ranges.subList(0, findIndex(firstSequence - 1) + 1));
    result.add(new Range(firstSequence, id));
    return new ChunkIds(logId, result);
  }

  /** Keeps the ranges from shortly before {@code publishedSequence} to {@code lastSequence}. */
  ChunkIds selectRanges(long publishedSequence, long lastSequence) {
    int startIndex = Math.max(0, findIndex(publishedSequence) - EARLIER_RANGE_COUNT);
    return new ChunkIds(
        logId, List.copyOf(ranges.subList(startIndex, findIndex(lastSequence) + 1)));
  }

  /** Returns the last chunk whose id a claim at {@code publishedSequence} can store. */
  long findLastClaimedSequence(long publishedSequence) {
    int endIndex = findIndex(publishedSequence) + CLAIMED_RANGE_COUNT + 1;
    return endIndex < ranges.size() ? ranges.get(endIndex).firstSequence - 1 : Long.MAX_VALUE;
  }

  String formatPair(long sequence) {
    return "sequence=%d id=%x".formatted(sequence, findId(sequence).orElse(0));
  }

  private int findIndex(long sequence) {
    int index = ranges.size() - 1;
    while (index >= 0 && ranges.get(index).firstSequence > sequence) {
      index--;
    }
    return index;
  }
}
