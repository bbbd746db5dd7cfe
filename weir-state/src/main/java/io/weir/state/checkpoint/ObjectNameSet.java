package io.weir.state.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.UUID;

/**
 * A set of object names that keeps 8 bytes of each, a hash. It also contains any name with an equal
 * hash, so membership may spare or copy an object, but must never delete or omit one. Thread-safe.
 */
final class ObjectNameSet {
  private static final int BUCKET_COUNT = 1 << 13;

  private final long[][] buckets = new long[BUCKET_COUNT][];
  private int hashCount;

  ObjectNameSet() {
    clearNames();
  }

  /** Returns false if the set contained {@code name}. */
  boolean addName(String name) {
    return addHash(computeHash(name));
  }

  boolean containsName(String name) {
    return containsHash(computeHash(name));
  }

  synchronized int getHashCount() {
    return hashCount;
  }

  synchronized void clearNames() {
    Arrays.fill(buckets, new long[0]);
    hashCount = 0;
  }

  private synchronized boolean addHash(long hash) {
    if (containsHash(hash)) {
      return false;
    }
    int index = Math.floorMod(hash, BUCKET_COUNT);
    int length = buckets[index].length;
    buckets[index] = Arrays.copyOf(buckets[index], length + 1);
    buckets[index][length] = hash;
    hashCount++;
    return true;
  }

  private synchronized boolean containsHash(long hash) {
    for (long member : buckets[Math.floorMod(hash, BUCKET_COUNT)]) {
      if (member == hash) {
        return true;
      }
    }
    return false;
  }

  private static long computeHash(String name) {
    UUID digest = UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}
