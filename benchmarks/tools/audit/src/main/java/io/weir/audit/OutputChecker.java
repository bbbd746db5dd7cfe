package io.weir.audit;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Checks that the visible output is that of one failure-free run (P2), in order (P3). */
final class OutputChecker {
  private static final String CORRECT = "P2 a record is correct";
  static final String COMPLETE = "P2 no record is missing";
  private static final String WINDOW_CORRECT = "P2 a window is its key's next one, and correct";

  private final InputModel input;
  private final Report report;

  OutputChecker(InputModel input, Report report) {
    this.input = input;
    this.report = report;
  }

  void checkOutput(Trace trace) throws IOException {
    checkReads(trace, Rows.Routed.class);
    checkReads(trace, Rows.Regional.class);
    checkUpdates(trace);
    var chained = new Coverage(true);
    trace.readRows(
        Rows.Chained.class,
        (row, _) -> {
          if (chained.addRecord(row, row.key(), row.partition(), row.offset())) {
            report.checkRule(
                "P2 state has each input record once",
                input.getPartition(row.partition()).checksums().getLong((int) row.offset())
                    == row.checksum(),
                row::toString);
          }
        });
    chained.checkCompleteness(Rows.Chained.class);
    checkWindows(
        trace,
        Rows.Windowed.class,
        Rows.Windowed::key,
        input.keyWindows,
        input.keyWindows::createWindowedRow,
        WINDOW_CORRECT,
        row -> row);
    checkWindows(
        trace,
        Rows.Combined.class,
        Rows.Combined::group,
        input.groupWindows,
        input.groupWindows::createCombinedRow,
        WINDOW_CORRECT,
        row -> row);
    checkJoins(trace);
    var unkeyed = new Coverage(false);
    trace.readRows(
        Rows.Unkeyed.class,
        (row, _) -> unkeyed.addRecord(row, row.key(), row.partition(), row.offset()));
    unkeyed.checkCompleteness(Rows.Unkeyed.class);
  }

  void checkSpeculation(Trace trace) throws IOException {
    checkWindows(
        trace,
        Rows.Speculated.class,
        Rows.Speculated::key,
        input.speculatedWindows,
        input.speculatedWindows::createWindowedRow,
        "P2 speculation changes neither a window's result nor its state",
        row -> new Rows.Windowed(row.key(), row.start(), row.total(), row.historyHash()));
    trace.readRows(
        Rows.Speculated.class,
        (row, _) -> {
          if (row.callMillis() < row.start() + AuditJob.WINDOW_MILLIS + AuditJob.LATENESS_MILLIS) {
            report.addCount("results that were computed before their window could close");
          }
        });
  }

  private <R extends Record & Rows.Read> void checkReads(Trace trace, Class<R> type)
      throws IOException {
    var coverage = new Coverage(true);
    trace.readRows(
        type, (row, _) -> coverage.addRecord(row, row.key(), row.partition(), row.offset()));
    coverage.checkCompleteness(type);
  }

  private void checkUpdates(Trace trace) throws IOException {
    var lastRows = new HashMap<Long, Rows.Running>();
    trace.readRows(
        Rows.Running.class,
        (row, _) -> {
          Rows.Running previous = lastRows.put(row.key(), row);
          report.checkRule(
              "P3 a key's updates are in emission order",
              row.count() == (previous == null ? 0 : previous.count()) + 1,
              () -> row + " follows " + previous);
        });
    for (Rows.Running expected : input.lastUpdates) {
      Rows.Running last =
          lastRows.getOrDefault(expected.key(), new Rows.Running(expected.key(), 0, 0));
      report.checkRule(
          "P3 a key's last record is its last update",
          last.equals(expected),
          () -> last + " is not " + expected);
    }
  }

  private void checkJoins(Trace trace) throws IOException {
    var joined = new Coverage(true);
    trace.readRows(
        Rows.Joined.class,
        (row, _) ->
            joined.addJoinedRecord(
                row, row.key(), row.partition(), row.offset(), row.versionNumber()));
    joined.checkCompleteness(Rows.Joined.class);
    var broadcast = new Coverage(true);
    trace.readRows(
        Rows.Broadcast.class,
        (row, _) ->
            broadcast.addJoinedRecord(
                row, row.key(), row.partition(), row.offset(), row.versionNumber()));
    broadcast.checkCompleteness(Rows.Broadcast.class);
  }

  /**
   * {@code createExpectedRow} takes a key and the index of one of its windows. Its result is
   * compared with that of {@code selectResult}.
   */
  private <R extends Record> void checkWindows(
      Trace trace,
      Class<R> type,
      ToLongFunction<R> keyFunction,
      WindowModel windows,
      BiFunction<Integer, Integer, Record> createExpectedRow,
      String rule,
      Function<R, Record> selectResult)
      throws IOException {
    var visibleCounts = new int[windows.getKeyCount()];
    trace.readRows(
        type,
        (row, _) -> {
          int key = Math.floorMod(keyFunction.applyAsLong(row), visibleCounts.length);
          int index = visibleCounts[key]++;
          report.checkRule(
              rule,
              index < windows.getWindowCount(key)
                  && createExpectedRow.apply(key, index).equals(selectResult.apply(row)),
              row::toString);
        });
    for (int index = 0; index < visibleCounts.length; index++) {
      int key = index;
      report.checkRule(
          COMPLETE,
          visibleCounts[key] >= windows.getWindowCount(key),
          () ->
              "key="
                  + key
                  + " of topic="
                  + AuditJob.getTopic(type)
                  + " has only windowCount="
                  + visibleCounts[key]);
    }
  }

  /** The input records that one topic has output for. */
  private final class Coverage {
    private final List<BitSet> offsets = input.partitions.stream().map(_ -> new BitSet()).toList();
    private final long[] lastOffsetsByKey = new long[AuditJob.KEY_COUNT];
    private final boolean ordered;

    Coverage(boolean ordered) {
      this.ordered = ordered;
      Arrays.fill(lastOffsetsByKey, -1);
    }

    /** Returns false if the input has no such record. */
    boolean addRecord(Record row, long key, long partition, long offset) {
      boolean exists = input.containsRecord(partition, offset, key);
      report.checkRule(CORRECT, exists, row::toString);
      if (exists) {
        BitSet visible = offsets.get((int) partition);
        report.checkRule("P2 a record is no duplicate", !visible.get((int) offset), row::toString);
        if (ordered) {
          report.checkRule(
              "P3 a key's records are in offset order",
              offset >= lastOffsetsByKey[(int) key],
              row::toString);
        }
        visible.set((int) offset);
        lastOffsetsByKey[(int) key] = offset;
      }
      return exists;
    }

    void addJoinedRecord(Record row, long key, long partition, long offset, long versionNumber) {
      if (addRecord(row, key, partition, offset)) {
        long expected = input.getPartition(partition).versionNumbers().getLong((int) offset);
        report.checkRule(
            "P2 a record is joined with the version in effect",
            versionNumber == expected,
            () -> row + " has expectedNumber=" + expected);
      }
    }

    void checkCompleteness(Class<?> type) {
      for (int index = 0; index < offsets.size(); index++) {
        int partition = index;
        int firstGap = offsets.get(partition).nextClearBit(0);
        report.checkRule(
            COMPLETE,
            firstGap == input.getPartition(partition).keys().size(),
            () ->
                "topic="
                    + AuditJob.getTopic(type)
                    + " lacks partition="
                    + partition
                    + " offset="
                    + firstGap);
      }
    }
  }
}
