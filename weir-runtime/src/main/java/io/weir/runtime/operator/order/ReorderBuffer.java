package io.weir.runtime.operator.order;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.record.Times;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Holds records until the frontier has passed them. The records of one key and input partition
 * leave in offset order; apart from that, the records of one key keep their order of arrival.
 */
final class ReorderBuffer {
  private ByteWriter held = new ByteWriter();
  private long minLogTime = Times.END;
  private boolean hasDerivedRecord;

  void addRecord(byte[] array, int start) {
    Records.copyRecord(array, start, held);
    minLogTime = Math.min(minLogTime, Records.getLogTime(array, start));
    hasDerivedRecord |= Records.getOrigin(array, start) == Origins.NONE;
  }

  /** Returns true if some record has no origin. */
  boolean hasDerivedRecord() {
    return hasDerivedRecord;
  }

  ByteWriter getHeldRecords() {
    return held;
  }

  long getMinLogTime() {
    return minLogTime;
  }

  /** Removes and returns all records. */
  byte[] takeRecords() {
    byte[] records = held.toByteArray();
    held = new ByteWriter();
    minLogTime = Times.END;
    hasDerivedRecord = false;
    return records;
  }

  /**
   * Appends the records that no earlier one can follow to {@code output}. Returns the origins whose
   * frontier holds a record back, with that frontier.
   */
  Frontier releaseRecords(IntToLongFunction frontier, ByteWriter output) {
    return releaseRecords(frontier, new LongHashSet(), output);
  }

  /** Also holds the records of {@code blockedKeys}, and adds the hash of each held key to it. */
  Frontier releaseRecords(IntToLongFunction frontier, LongHashSet blockedKeys, ByteWriter output) {
    byte[] array = takeRecords();
    int[] starts = sortRecords(array);
    var awaitedOrigins = new Frontier();
    int heldCount = 0;
    for (int start : starts) {
      int origin = Records.getOrigin(array, start);
      long limit = getLimit(frontier, origin);
      if (Records.getOffset(array, start) >= limit) {
        awaitedOrigins.lowerOffset(origin, limit);
        blockedKeys.add(Records.computeKeyHash(array, start));
        starts[heldCount++] = start;
      } else if (!blockedKeys.isEmpty()
          && blockedKeys.contains(Records.computeKeyHash(array, start))) {
        starts[heldCount++] = start;
      } else {
        Records.copyRecord(array, start, output);
      }
    }
    // In their order of arrival, the held records match the blobs of the previous checkpoint.
    Arrays.sort(starts, 0, heldCount);
    for (int index = 0; index < heldCount; index++) {
      addRecord(array, starts[index]);
    }
    return awaitedOrigins;
  }

  /**
   * Appends the records without an origin whose stamp satisfies {@code isReleasable} to {@code
   * output}. None overtakes another record of its key that has no origin.
   */
  void releaseDerivedRecords(Predicate<Stamp> isReleasable, ByteWriter output) {
    byte[] array = takeRecords();
    var blockedKeys = new LongHashSet();
    for (int start = 0; start < array.length; start += Records.getLength(array, start)) {
      if (Records.getOrigin(array, start) != Origins.NONE) {
        addRecord(array, start);
      } else if (isReleasable.test(Records.getStamp(array, start))
          && !blockedKeys.contains(Records.computeKeyHash(array, start))) {
        Records.copyRecord(array, start, output);
      } else {
        blockedKeys.add(Records.computeKeyHash(array, start));
        addRecord(array, start);
      }
    }
  }

  /** Returns the key hashes of the records that {@code frontier} has passed. */
  LongHashSet findPassedKeys(IntToLongFunction frontier) {
    var keys = new LongHashSet();
    byte[] array = held.getArray();
    for (int start = 0; start < held.getPosition(); start += Records.getLength(array, start)) {
      if (Records.getOffset(array, start) < getLimit(frontier, Records.getOrigin(array, start))) {
        keys.add(Records.computeKeyHash(array, start));
      }
    }
    return keys;
  }

  private static long getLimit(IntToLongFunction frontier, int origin) {
    return origin == Origins.NONE ? Long.MAX_VALUE : frontier.applyAsLong(origin);
  }

  /**
   * Returns the records' starts in stamp order, with each key and origin sorted among the positions
   * that it occupies.
   */
  static int[] sortRecords(byte[] array) {
    int[] result = sortByStamp(array);
    var lastOffsets = new Long2LongHashMap(Long.MIN_VALUE);
    var unsortedGroups = new HashMap<Long, List<Integer>>();
    for (int start : result) {
      long group = computeGroup(array, start);
      long offset = Records.getInputOffset(array, start);
      if (lastOffsets.put(group, offset) > offset) {
        unsortedGroups.putIfAbsent(group, new ArrayList<>());
      }
    }
    for (int index = 0; index < result.length && !unsortedGroups.isEmpty(); index++) {
      List<Integer> indexes = unsortedGroups.get(computeGroup(array, result[index]));
      if (indexes != null) {
        indexes.add(index);
      }
    }
    for (List<Integer> indexes : unsortedGroups.values()) {
      Iterator<Integer> sorted =
          indexes.stream()
              .map(index -> result[index])
              .sorted(Comparator.comparingLong(start -> Records.getInputOffset(array, start)))
              .toList()
              .iterator();
      indexes.forEach(index -> result[index] = sorted.next());
    }
    return result;
  }

  private static int[] sortByStamp(byte[] array) {
    var starts = new IntArrayList();
    boolean hasStamps = false;
    for (int start = 0; start < array.length; start += Records.getLength(array, start)) {
      starts.addInt(start);
      hasStamps |= Records.hasStamp(array, start);
    }
    if (hasStamps) {
      starts.sort(Comparator.comparing(start -> Records.getStamp(array, start)));
    }
    return starts.toIntArray();
  }

  /** Returns a hash of the key and origin that is never the maps' reserved value. */
  static long computeGroup(byte[] array, int start) {
    return (Records.computeKeyHash(array, start) + Records.getOrigin(array, start)) << 1 | 1;
  }
}
