package io.weir.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/** Checks what must continue during a fault that no other overlaps, and what must not. */
final class AvailabilityChecker {
  /** The time within an outage that excludes the work in progress at its start. */
  private static final long START_MARGIN_MILLIS = 1000;

  /** The time that a record may take through the job without a majority. */
  private static final long FLOW_MILLIS = 4000;

  private final Trace trace;
  private final InputModel input;
  private final Report report;
  private final List<List<Rows.Status>> statusesByRegion =
      List.of(new ArrayList<>(), new ArrayList<>());

  AvailabilityChecker(Trace trace, InputModel input, Report report) throws IOException {
    this.trace = trace;
    this.input = input;
    this.report = report;
    trace.readRows(
        Rows.Status.class,
        (status, _) -> statusesByRegion.get((int) status.regionIndex()).add(status));
  }

  void checkAvailability() throws IOException {
    List<Rows.Outage> settled =
        trace.listRows(Rows.Outage.class).stream().filter(row -> row.isolated() != 0).toList();
    checkAnyFlow(settled);
    for (Rows.Outage outage : settled) {
      for (int regionIndex = 0; regionIndex < statusesByRegion.size(); regionIndex++) {
        checkAdoption(regionIndex, outage);
      }
    }
    checkCompleteFlow();
    List<Rows.ZoneLoss> zoneLosses = trace.listRows(Rows.ZoneLoss.class);
    checkOutput("both regions publish without a zone", Rows.Routed.class, zoneLosses, true);
    checkOutput("both regions publish without a zone", Rows.Regional.class, zoneLosses, true);
    checkStoreOutages();
    List<Rows.Failover> failovers = trace.listRows(Rows.Failover.class);
    checkOutput(
        "a small region publishes without its worker", Rows.Regional.class, failovers, true);
    for (Rows.Failover failover : failovers) {
      if (failover.standbyMask() != 0) {
        report.checkRule(
            "the standby takes over",
            (failover.successorMask() & failover.standbyMask()) != 0,
            failover::toString);
      }
    }
  }

  private void checkAnyFlow(List<Rows.Outage> outages) throws IOException {
    var flowing = new HashSet<Rows.Outage>();
    trace.readRows(
        Rows.Chained.class,
        (row, _) -> {
          for (Rows.Outage outage : outages) {
            if (row.processMillis() < outage.endMillis()
                && getWriteMillis(row.partition(), row.offset(), row.key())
                    > outage.startMillis() + START_MARGIN_MILLIS) {
              flowing.add(outage);
            }
          }
        });
    outages.forEach(
        outage ->
            report.checkRule(
                "P5 new input is processed without a majority",
                flowing.contains(outage),
                outage::toString));
  }

  private void checkAdoption(int regionIndex, Rows.Outage outage) {
    findAttemptChange(regionIndex, outage)
        .ifPresent(
            change ->
                report.checkRule(
                    "P5 a new leader adopts the running attempt",
                    change == 0,
                    () -> outage + " changes the attempt of regionIndex=" + regionIndex));
  }

  /** A rollback erases the times of processing, so only an adopted attempt shows its flow. */
  private void checkCompleteFlow() throws IOException {
    List<Rows.LongOutage> mainOutages = listAdoptedOutages(0);
    List<Rows.LongOutage> secondOutages = listAdoptedOutages(1);
    trace.readRows(
        Rows.Chained.class,
        (row, _) ->
            checkRecordFlow(
                "P5 each record passes two shuffles without a majority",
                mainOutages,
                row,
                getWriteMillis(row.partition(), row.offset(), row.key()),
                row.processMillis()));
    trace.readRows(
        Rows.Regional.class,
        (row, _) ->
            checkRecordFlow(
                "P5 the second region reads each record without a majority",
                secondOutages,
                row,
                getWriteMillis(row.partition(), row.offset(), row.key()),
                row.readMillis()));
  }

  private List<Rows.LongOutage> listAdoptedOutages(int regionIndex) throws IOException {
    var adopted = new ArrayList<Rows.LongOutage>();
    for (Rows.LongOutage outage : trace.listRows(Rows.LongOutage.class)) {
      boolean kept = findAttemptChange(regionIndex, outage).equals(Optional.of(0L));
      report.addCount("regions that " + (kept ? "kept" : "lost") + " their attempt in an outage");
      if (kept) {
        adopted.add(outage);
      }
    }
    return adopted;
  }

  private void checkRecordFlow(
      String rule,
      List<Rows.LongOutage> outages,
      Record row,
      long writeMillis,
      long processMillis) {
    for (Rows.LongOutage outage : outages) {
      if (writeMillis > outage.startMillis() && writeMillis < outage.endMillis() - FLOW_MILLIS) {
        report.checkRule(rule, processMillis < outage.endMillis(), () -> row + " in " + outage);
      }
    }
  }

  private void checkStoreOutages() throws IOException {
    List<Rows.StoreOutage> outages = trace.listRows(Rows.StoreOutage.class);
    String refusalRule = "P2 without the store, a region without a log publishes nothing new";
    checkOutput(refusalRule, Rows.Routed.class, outages, false);
    if (trace.listRows(Rows.CheckpointLog.class).isEmpty()) {
      checkOutput(refusalRule, Rows.Regional.class, outages, false);
    } else {
      checkOutput(
          "a region with a log publishes in the second half of a store outage",
          Rows.Regional.class,
          outages.stream()
              .map(
                  outage ->
                      new Rows.StoreOutage(
                          (outage.startMillis() + outage.endMillis()) / 2, outage.endMillis()))
              .toList(),
          true);
    }
  }

  /** Checks whether each interval has a record that was both read and visible within it. */
  private <R extends Record & Rows.Read> void checkOutput(
      String rule, Class<R> type, List<? extends Rows.Interval> intervals, boolean expected)
      throws IOException {
    var published = new HashSet<Rows.Interval>();
    trace.readRows(
        type,
        (row, visibleMillis) -> {
          for (Rows.Interval interval : intervals) {
            if (row.readMillis() > interval.startMillis()
                && visibleMillis <= interval.endMillis()) {
              published.add(interval);
            }
          }
        });
    for (Rows.Interval interval : intervals) {
      report.checkRule(
          rule,
          published.contains(interval) == expected,
          () -> "topic=" + AuditJob.getTopic(type) + " in " + interval);
    }
  }

  /** Compares the last status before an outage with that of the first commit after it. */
  private Optional<Long> findAttemptChange(int regionIndex, Rows.Interval outage) {
    List<Rows.Status> statuses = statusesByRegion.get(regionIndex);
    Rows.Status before =
        statuses.stream()
            .filter(status -> status.startMillis() < outage.startMillis())
            .toList()
            .getLast();
    return statuses.stream()
        .filter(
            status ->
                status.startMillis() > outage.endMillis()
                    && status.checkpointId() > before.checkpointId())
        .findFirst()
        .map(after -> after.attempt() - before.attempt());
  }

  /** Returns -1 if the input has no such record. */
  private long getWriteMillis(long partition, long offset, long key) {
    return input.containsRecord(partition, offset, key)
        ? input.getPartition(partition).timestamps().getLong((int) offset)
        : -1;
  }
}
