package io.weir.runtime.operator.order;

import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Keeps the offset order of each key and partition in a sort by log time. The records before a
 * rewind, and those of a refuted time jump in a checkpoint of release 0.3.0, can have later log
 * times than their successors. Such a record is <em>ahead</em>, and takes the log time of its key's
 * next record if that is lower.
 */
final class OvertakenRecords {
  /** Passes all held records to a visitor in sort order, and sorts them again. */
  interface HeldRecords {
    void visitRecords(Visitor visitor);
  }

  /** May change the record's log time. */
  interface Visitor {
    void visitRecord(byte[] array, int start);
  }

  private record Key(int origin, ByteBuffer bytes) {
    static Key readFrom(byte[] array, int start) {
      int keyStart = Records.getKeyStart(start);
      return new Key(
          Records.getOrigin(array, start),
          ByteBuffer.wrap(
              Arrays.copyOfRange(array, keyStart, keyStart + Records.getKeyLength(array, start))));
    }
  }

  /** The highest offset of an origin, and the highest log time that is not known to be ahead. */
  private static final class Limits {
    long offset = Long.MIN_VALUE;
    long logTime = Times.UNKNOWN;
  }

  private final Map<Integer, Limits> limitsByOrigin = new HashMap<>();
  private final Map<Key, Long> aheadLogTimes = new HashMap<>();
  private boolean needsSearch;

  /** Notes a record that the sorter holds. A {@code restored} one comes in any order. */
  void addRecord(byte[] array, int start, boolean restored) {
    int origin = Records.getOrigin(array, start);
    if (origin == Origins.NONE) {
      return;
    }
    long offset = Records.getOffset(array, start);
    long logTime = Records.getLogTime(array, start);
    Limits limits = limitsByOrigin.computeIfAbsent(origin, _ -> new Limits());
    needsSearch |=
        !restored
            && offset >= limits.offset
            && (logTime < limits.logTime || precedesRecordOfKey(array, start));
    limits.offset = Math.max(limits.offset, offset);
    limits.logTime = Math.max(limits.logTime, logTime);
  }

  /** Call it before any record that was added since the last call is released. */
  void restoreOffsetOrder(HeldRecords held) {
    if (needsSearch) {
      needsSearch = false;
      findRecordsAhead(held);
      lowerLogTimes(held);
    }
  }

  private boolean precedesRecordOfKey(byte[] array, int start) {
    return !aheadLogTimes.isEmpty()
        && Records.getLogTime(array, start)
            < aheadLogTimes.getOrDefault(Key.readFrom(array, start), Times.UNKNOWN);
  }

  private void findRecordsAhead(HeldRecords held) {
    var found = new HashMap<Integer, Limits>();
    aheadLogTimes.clear();
    held.visitRecords(
        (array, start) -> {
          Limits limits = found.computeIfAbsent(Records.getOrigin(array, start), _ -> new Limits());
          long offset = Records.getOffset(array, start);
          if (offset < limits.offset && Records.getOrigin(array, start) != Origins.NONE) {
            aheadLogTimes.put(Key.readFrom(array, start), Records.getLogTime(array, start));
          } else {
            limits.offset = offset;
            limits.logTime = Records.getLogTime(array, start);
          }
        });
    limitsByOrigin.clear();
    limitsByOrigin.putAll(found);
  }

  private void lowerLogTimes(HeldRecords held) {
    // For each key, the log times of the visited records that are not overtaken, by offset.
    var visited = new HashMap<Key, NavigableMap<Long, Long>>();
    var remaining = new HashMap<Key, Long>();
    held.visitRecords(
        (array, start) -> {
          Key key = Key.readFrom(array, start);
          if (aheadLogTimes.containsKey(key)) {
            NavigableMap<Long, Long> logTimes = visited.computeIfAbsent(key, _ -> new TreeMap<>());
            long offset = Records.getOffset(array, start);
            Map.Entry<Long, Long> successor = logTimes.higherEntry(offset);
            if (successor != null) {
              Records.setLogTime(array, start, successor.getValue());
            } else {
              logTimes.put(offset, Records.getLogTime(array, start));
              remaining.put(key, Records.getLogTime(array, start));
            }
          }
        });
    aheadLogTimes.putAll(remaining);
  }
}
