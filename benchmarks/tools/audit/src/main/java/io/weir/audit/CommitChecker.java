package io.weir.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks that commits are never lost (P6) and that nothing is acknowledged (P1) or visible (P2)
 * before its commit.
 *
 * <p>Each output record carries the time of its last read. A record that was read after its
 * acknowledgment was rolled back, and one that was read and confirmed while nothing committed was
 * confirmed early.
 */
final class CommitChecker {
  /** Longer than any pause or partition, after which a deposed leader may answer once more. */
  private static final long STALE_LEADER_MILLIS = 60_000;

  private static final long MAX_SAMPLE_GAP_MILLIS = 1000;

  /** A status with the time of its arrival. */
  record Sample(Rows.Status status, long endMillis) {}

  private final InputModel input;
  private final Report report;
  private final long clockErrorMillis;

  /** The ends of times without a commit, by their starts. */
  private final NavigableMap<Long, Long> stalls = new TreeMap<>();

  private final NavigableMap<Long, Long> outages = new TreeMap<>();

  CommitChecker(InputModel input, Report report, long clockErrorMillis) {
    this.input = input;
    this.report = report;
    this.clockErrorMillis = clockErrorMillis;
  }

  /**
   * {@code readType} and {@code samples} belong to one region. If that is {@code logged}, its
   * status lags behind its commits, and so reveals no time without a commit.
   */
  <R extends Record & Rows.Read> void checkCommits(
      Trace trace,
      Class<R> readType,
      List<Sample> samples,
      List<Rows.Outage> majorityOutages,
      boolean logged)
      throws IOException {
    majorityOutages.forEach(outage -> outages.put(outage.startMillis(), outage.endMillis()));
    checkMonotonicity(samples);
    if (!logged) {
      findStalls(samples);
    }
    List<long[]> readMillis =
        input.partitions.stream().map(partition -> new long[partition.keys().size()]).toList();
    trace.readRows(
        readType,
        (row, visibleMillis) -> {
          if (input.containsRecord(row.partition(), row.offset(), row.key())) {
            readMillis.get((int) row.partition())[(int) row.offset()] = row.readMillis();
            checkConfirmation(
                "P2 a commit lies between a read and its visible output",
                row,
                row.readMillis(),
                visibleMillis);
          }
        });
    readMillis.forEach(times -> Arrays.parallelPrefix(times, Math::max));
    var lastOffsets = new long[readMillis.size()];
    trace.readRows(
        Rows.Acknowledged.class,
        (row, observedMillis) -> {
          lastOffsets[(int) row.partition()] = row.nextOffset();
          checkAcknowledgment(row, observedMillis, readMillis.get((int) row.partition()));
        });
    for (int index = 0; index < lastOffsets.length; index++) {
      var last = new Rows.Acknowledged(index, lastOffsets[index]);
      report.checkRule(
          "P1 all input is acknowledged in the end",
          last.nextOffset() >= readMillis.get(index).length,
          last::toString);
    }
  }

  /** The final heartbeats follow each partition's records. */
  private void checkAcknowledgment(
      Rows.Acknowledged row, long observedMillis, long[] latestReadMillis) {
    int lastOffset = (int) Math.min(row.nextOffset(), latestReadMillis.length) - 1;
    if (lastOffset >= 0) {
      long readMillis = latestReadMillis[lastOffset];
      report.checkRule(
          "P1 an acknowledged record is never read again",
          row.nextOffset() <= latestReadMillis.length + LoadGenerator.FINAL_HEARTBEAT_COUNT
              && readMillis <= observedMillis + clockErrorMillis,
          () -> row + " at millis=" + observedMillis + " has readMillis=" + readMillis);
      checkConfirmation(
          "P1 a commit lies between a read and its acknowledgment",
          row,
          readMillis,
          observedMillis);
    }
  }

  private void checkConfirmation(String rule, Record row, long readMillis, long confirmedMillis) {
    if (!stalls.isEmpty()) {
      report.checkRule(
          rule,
          !containsRange(stalls, readMillis - clockErrorMillis, confirmedMillis),
          () -> row + " at millis=" + confirmedMillis);
    }
    if (containsRange(outages, readMillis - clockErrorMillis, readMillis)) {
      report.checkRule(
          "P5 nothing read without a majority is confirmed without one",
          !containsRange(
              outages, readMillis - clockErrorMillis, confirmedMillis + clockErrorMillis),
          () -> row + " at millis=" + confirmedMillis);
    }
  }

  /** Compares each sample with those that had arrived when its request started. */
  private void checkMonotonicity(List<Sample> samples) {
    var highestIds = new TreeMap<Long, Long>(Map.of(Long.MIN_VALUE, 0L));
    var previousByNode = new HashMap<Long, Sample>();
    for (Sample sample : samples) {
      Rows.Status status = sample.status();
      long highestId = highestIds.headMap(status.startMillis(), false).lastEntry().getValue();
      Sample previous = previousByNode.put(status.nodeIndex(), sample);
      boolean deposed =
          previous != null
              && sample.endMillis() - previous.endMillis() < STALE_LEADER_MILLIS
              && previous.status().checkpointId() <= status.checkpointId();
      report.checkRule(
          "P6 no leader has lost a commit",
          status.checkpointId() >= highestId || deposed,
          () -> status + " follows checkpointId=" + highestId);
      highestIds.put(
          sample.endMillis(), Math.max(highestIds.lastEntry().getValue(), status.checkpointId()));
    }
  }

  /** A stall counts only if the same leader answers without a gap until it commits again. */
  private void findStalls(List<Sample> samples) {
    var runsByNode = new HashMap<Long, List<Sample>>();
    for (Sample sample : samples) {
      List<Sample> run =
          runsByNode.computeIfAbsent(sample.status().nodeIndex(), _ -> new ArrayList<>());
      if (!run.isEmpty()
          && sample.endMillis() - run.getLast().status().startMillis() > MAX_SAMPLE_GAP_MILLIS) {
        run.clear();
      } else if (!run.isEmpty()
          && sample.status().checkpointId() != run.getLast().status().checkpointId()) {
        stalls.put(run.getFirst().endMillis(), run.getLast().status().startMillis());
        run.clear();
      }
      run.add(sample);
    }
  }

  private static boolean containsRange(
      NavigableMap<Long, Long> ranges, long startMillis, long endMillis) {
    Map.Entry<Long, Long> range = ranges.lowerEntry(startMillis);
    return range != null && endMillis < range.getValue();
  }
}
