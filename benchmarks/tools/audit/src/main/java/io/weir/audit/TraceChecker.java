package io.weir.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Checks a trace against P1 to P6. */
final class TraceChecker {
  private TraceChecker() {}

  /** {@code clockErrorMillis} bounds the difference between the workers' clocks and the trace's. */
  static Report checkTrace(Trace trace, long clockErrorMillis) throws IOException {
    var report = new Report();
    checkTrace(trace, clockErrorMillis, report);
    return report;
  }

  static void checkTrace(Trace trace, long clockErrorMillis, Report report) throws IOException {
    var input = new InputModel(trace);
    var samples = new ArrayList<CommitChecker.Sample>();
    trace.readRows(
        Rows.Status.class,
        (status, endMillis) -> samples.add(new CommitChecker.Sample(status, endMillis)));
    List<Rows.Outage> outages = trace.listRows(Rows.Outage.class);
    report.checkRule(
        "the trace has input and commits",
        !samples.isEmpty() && !input.getPartition(0).keys().isEmpty(),
        () -> "statusCount=" + samples.size());
    var output = new OutputChecker(input, report);
    output.checkOutput(trace);
    var readings = new ReadingChecker(trace, report, clockErrorMillis);
    if (readings.hasReadings()) {
      readings.checkOutput();
      output.checkSpeculation(trace);
    }
    List<CommitChecker.Sample> mainSamples = selectRegion(samples, 0);
    List<CommitChecker.Sample> secondSamples = selectRegion(samples, 1);
    new CommitChecker(input, report, clockErrorMillis)
        .checkCommits(trace, Rows.Routed.class, mainSamples, outages, false);
    new CommitChecker(input, report, clockErrorMillis)
        .checkCommits(
            trace,
            Rows.Regional.class,
            secondSamples,
            outages,
            !trace.listRows(Rows.CheckpointLog.class).isEmpty());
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
    new AvailabilityChecker(trace, input, report).checkAvailability();
  }

  private static List<CommitChecker.Sample> selectRegion(
      List<CommitChecker.Sample> samples, int regionIndex) {
    return samples.stream().filter(sample -> sample.status().regionIndex() == regionIndex).toList();
  }
}
