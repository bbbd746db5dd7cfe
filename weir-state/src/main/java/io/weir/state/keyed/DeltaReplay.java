package io.weir.state.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.Blob;
import io.weir.state.KeyedSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Tracks which deltas of one task's log have been applied on top of its manifest.
 *
 * <p>A store's entries are a function of its manifest and of the concatenated bytes of its deltas.
 * So any snapshot with the same manifest, whose bytes begin with the applied ones, can continue the
 * replay, whichever attempt has written it.
 */
final class DeltaReplay {
  /** Covers the small deltas that {@link DeltaLog} can still merge into another blob. */
  private static final int MAX_TAIL_BYTES = 32 * 1024;

  private record AppliedDelta(Blob blob, long unpackedBytes) {}

  private final StateResources resources;
  private final KeyedSnapshot first;
  private final ToLongFunction<ByteReader> deltaApplier;
  private final List<AppliedDelta> applied = new ArrayList<>();

  /** The bytes of the last elements of {@code applied}. */
  private final ArrayDeque<byte[]> tail = new ArrayDeque<>();

  private int tailBytes;

  /** {@code deltaApplier} applies whole sections, and returns the bytes of their entries. */
  DeltaReplay(
      StateResources resources, KeyedSnapshot first, ToLongFunction<ByteReader> deltaApplier) {
    this.resources = resources;
    this.first = first;
    this.deltaApplier = deltaApplier;
  }

  /**
   * Applies the further deltas of {@code snapshot}. Returns false if it does not continue the
   * applied ones, and then the replay cannot be used again. Blocks.
   */
  boolean advanceTo(KeyedSnapshot snapshot) {
    List<Blob> deltas = snapshot.deltas();
    int commonCount = 0;
    while (commonCount < Math.min(applied.size(), deltas.size())
        && applied.get(commonCount).blob().hasLocationOf(deltas.get(commonCount))) {
      commonCount++;
    }
    if (!snapshot.range().equals(first.range())
        || !snapshot.manifest().hasLocationOf(first.manifest())
        || applied.size() - commonCount > tail.size()) {
      return false;
    }
    byte[] replaced = removeLastDeltas(applied.size() - commonCount);
    int matchedBytes = 0;
    List<Blob> further = deltas.subList(commonCount, deltas.size());
    try (var prefetcher = new BlobPrefetcher(resources, further)) {
      for (Blob blob : further) {
        byte[] bytes = prefetcher.readBlob();
        int skippedBytes = Math.min(bytes.length, replaced.length - matchedBytes);
        if (!Arrays.equals(
            bytes, 0, skippedBytes, replaced, matchedBytes, matchedBytes + skippedBytes)) {
          return false;
        }
        matchedBytes += skippedBytes;
        var input = new ByteReader().wrapRange(bytes, skippedBytes, bytes.length - skippedBytes);
        applied.add(new AppliedDelta(blob, skippedBytes + deltaApplier.applyAsLong(input)));
        appendToTail(bytes);
      }
    }
    return matchedBytes == replaced.length;
  }

  /** Returns about the bytes of the entries in the last snapshot's delta {@code index}. */
  long getUnpackedBytes(int index) {
    return applied.get(index).unpackedBytes();
  }

  /** Returns the concatenated bytes of the removed deltas, which stay applied. */
  private byte[] removeLastDeltas(int count) {
    var removed = new ArrayDeque<byte[]>();
    for (int index = 0; index < count; index++) {
      applied.removeLast();
      tailBytes -= tail.getLast().length;
      removed.addFirst(tail.removeLast());
    }
    var output = new ByteWriter();
    removed.forEach(output::writeBytes);
    return output.toByteArray();
  }

  private void appendToTail(byte[] bytes) {
    tail.addLast(bytes);
    tailBytes += bytes.length;
    while (tailBytes > MAX_TAIL_BYTES) {
      tailBytes -= tail.removeFirst().length;
    }
  }
}
