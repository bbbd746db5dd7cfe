package io.weir.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Checks a trace against P1 to P6. */
final class TraceChecker {
  /** The time within an outage that excludes the work in progress at its start. */
  private static final long OUTAGE_MARGIN_MILLIS = 1000;

  private TraceChecker() {}

  /** {@code clockErrorMillis} bounds the difference between the workers' clocks and the trace's. */
  static Report checkTrace(Trace trace, long clockErrorMillis) throws IOException {
    var report = new Report();
    var input = new InputModel(trace);
    var samples = new ArrayList<CommitChecker.Sample>();
    trace.readRows(
        Rows.Status.class,
        (status, endMillis) -> samples.add(new CommitChecker.Sample(status, endMillis)));
    var outages = new ArrayList<Rows.Outage>();
    trace.readRows(Rows.Outage.class, (outage, _) -> outages.add(outage));
    report.checkRule(
        "the trace has input and commits",
        !samples.isEmpty() && !input.getPartition(0).keys().isEmpty(),
        () -> "statusCount=" + samples.size());
    new OutputChecker(input, report).checkOutput(trace);
    List<CommitChecker.Sample> mainSamples = selectRegion(samples, 0);
    List<CommitChecker.Sample> secondSamples = selectRegion(samples, 1);
    new CommitChecker(input, report, clockErrorMillis)
        .checkCommits(trace, Rows.Routed.class, mainSamples, outages);
    new CommitChecker(input, report, clockErrorMillis)
        .checkCommits(trace, Rows.Regional.class, secondSamples, outages);
    samples.forEach(
        sample ->
            report.checkRule(
                "P4 an edge is within its credit",
                sample.status().creditExcessBytes() <= 0,
                sample::toString));
    trace.readRows(
        Rows.Memory.class,
        (memory, _) ->
            report.checkRule(
                "P4 a worker is within its memory",
                memory.residentBytes() <= memory.limitBytes(),
                memory::toString));
    List<Rows.Outage> isolated = outages.stream().filter(outage -> outage.isolated() != 0).toList();
    checkFlow(trace, input, isolated, report);
    isolated.forEach(outage -> checkAdoption(mainSamples, outage, report));
    isolated.forEach(outage -> checkAdoption(secondSamples, outage, report));
    return report;
  }

  private static List<CommitChecker.Sample> selectRegion(
      List<CommitChecker.Sample> samples, int regionIndex) {
    return samples.stream().filter(sample -> sample.status().regionIndex() == regionIndex).toList();
  }

  private static void checkFlow(
      Trace trace, InputModel input, List<Rows.Outage> outages, Report report) throws IOException {
    var flowing = new HashSet<Rows.Outage>();
    trace.readRows(
        Rows.Chained.class,
        (row, _) -> {
          for (Rows.Outage outage : outages) {
            if (row.processMillis() < outage.endMillis()
                && input.containsRecord(row.partition(), row.offset(), row.key())
                && input.getPartition(row.partition()).timestamps().getLong((int) row.offset())
                    > outage.startMillis() + OUTAGE_MARGIN_MILLIS) {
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

  private static void checkAdoption(
      List<CommitChecker.Sample> samples, Rows.Outage outage, Report report) {
    List<Rows.Status> statuses = samples.stream().map(CommitChecker.Sample::status).toList();
    Rows.Status before =
        statuses.stream()
            .filter(status -> status.startMillis() < outage.startMillis())
            .toList()
            .getLast();
    statuses.stream()
        .filter(
            status ->
                status.startMillis() > outage.endMillis()
                    && status.checkpointId() > before.checkpointId())
        .findFirst()
        .ifPresent(
            after ->
                report.checkRule(
                    "P5 a new leader adopts the running attempt",
                    after.attempt() == before.attempt(),
                    () -> before + " precedes " + after));
  }
}
