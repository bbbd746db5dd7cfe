package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.state.cache.LruCache;
import io.weir.state.file.Checksums;
import io.weir.state.file.FileCaches;
import io.weir.state.file.FileCaches.BlobId;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Reads a restored blob together with those that follow it in its object, and caches them. A task
 * can have thousands of small frames, which it reads one after another. Thread-safe.
 */
final class BlobReadAhead {
  /** That many channels can be read in turns without an eviction of unread blobs. */
  private static final int MIN_CACHED_RANGE_COUNT = 16;

  private static final int MAX_RANGE_BYTES = 1024 * 1024;

  private final ObjectStore store;
  private final String jobId;
  private final LruCache<BlobId, byte[]> cache;
  private final long maxRangeBytes;

  BlobReadAhead(ObjectStore store, String jobId, LruCache<BlobId, byte[]> cache) {
    this.store = store;
    this.jobId = jobId;
    this.cache = cache;
    maxRangeBytes = Math.min(MAX_RANGE_BYTES, cache.getCapacityBytes() / MIN_CACHED_RANGE_COUNT);
  }

  /** Returns the first of {@code locations}, which are in the order of a snapshot's blobs. */
  byte[] readBlob(List<BlobLocation> locations) throws IOException {
    BlobLocation first = locations.getFirst();
    String name = first.getObjectName(jobId);
    if (cache.getValue(createId(name, first)) instanceof byte[] cached) {
      return cached;
    }
    List<BlobLocation> adjacent = locations.subList(0, countAdjacent(locations));
    int rangeLength = adjacent.stream().mapToInt(BlobLocation::length).sum();
    byte[] range = CheckpointObject.readRange(store, name, first.offset(), rangeLength);
    Checksums.verifyChecksum(range, 0, first.length(), first.checksum(), name);
    for (BlobLocation later : adjacent.subList(1, adjacent.size())) {
      int start = (int) (later.offset() - first.offset());
      // A damaged blob fails only its own read.
      if (Checksums.computeChecksum(range, start, later.length()) == later.checksum()) {
        cache.putValue(
            createId(name, later), Arrays.copyOfRange(range, start, start + later.length()));
      }
    }
    return adjacent.size() == 1 ? range : Arrays.copyOf(range, first.length());
  }

  private int countAdjacent(List<BlobLocation> locations) {
    int count = 1;
    long byteCount = locations.getFirst().length();
    while (count < locations.size() && locations.get(count).followsBlob(locations.get(count - 1))) {
      byteCount += locations.get(count).length() + FileCaches.BLOB_OVERHEAD_BYTES;
      if (byteCount > maxRangeBytes) {
        break;
      }
      count++;
    }
    return count;
  }

  private static BlobId createId(String objectName, BlobLocation location) {
    return new BlobId(objectName, location.offset(), location.length(), location.checksum());
  }
}
