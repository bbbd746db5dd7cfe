package io.weir.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.audit.TraceCheckerTest.Observation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Plants a violation of each rule for {@link ExtendedGraph} and {@link IsolatedFaults}. */
final class ExtendedCheckerTest {
  private static final long HOUR = 3_600_000;

  /** In Helsinki, this day has 23 hours. */
  private static final long DAY = Instant.parse("2026-03-28T22:00:00Z").toEpochMilli();

  private static final long LATER_DAY = DAY + 47 * HOUR;
  private static final long MONTH = Instant.parse("2026-02-28T22:00:00Z").toEpochMilli();
  private static final long MONTH_END = Instant.parse("2026-03-31T21:00:00Z").toEpochMilli();

  private static final Record SPECULATED = new Rows.Speculated(8, 0, 12, 1, 5500);
  private static final Record FIRST_CALL = new Rows.Called(1, 0, 1);
  private static final Record SECOND_CALL = new Rows.Called(1, 1, 2);
  private static final Record LIVE_ENTRY = new Rows.Expiring(1, 1, 0, 1);
  private static final Record EXPIRED_ENTRY = new Rows.Expiring(1, 2, -1, 0);
  private static final Record EARLY_DAY = createDay(1, 1, 0);
  private static final Record CORRECTED_DAY = createDay(3, 2, 0);
  private static final Record FINAL_DAY = createDay(3, 2, 1);
  private static final Record FINAL_MONTH = new Rows.Monthly(1, MONTH, MONTH_END, 7, 3);
  private static final Record SECOND_TIMER = new Rows.Timed(1, 1, 3200, 0);
  private static final Record FIRING = new Rows.Timed(1, 1, 3200, 3300);
  private static final Record LAST_FIRING = new Rows.Timed(1, 2, 8000, 8000);
  private static final Record LAST_READING = new Rows.WrittenReading(1, 2, 0, 4, DAY + 49 * HOUR);
  private static final Record LOG = new Rows.CheckpointLog(1);
  private static final Record ZONE_LOSS = new Rows.ZoneLoss(100, 600);
  private static final Record FAILOVER = new Rows.Failover(100, 600, 2, 2);

  @TempDir Path directory;

  /** The third reading follows the second by exactly the time to live. */
  private static List<Observation> createCorrectTrace() {
    var trace = new ArrayList<>(TraceCheckerTest.CORRECT_TRACE);
    trace.add(new Observation(new Rows.WrittenReading(1, 0, 0, 1, DAY), 100));
    trace.add(new Observation(new Rows.WrittenReading(1, 1, 0, 2, DAY + HOUR), 200));
    trace.add(new Observation(LAST_READING, 4900));
    Stream.of(
            SPECULATED,
            FIRST_CALL,
            SECOND_CALL,
            new Rows.Called(1, 2, 4),
            new Rows.Expiring(1, 0, -1, 0),
            LIVE_ENTRY,
            EXPIRED_ENTRY,
            EARLY_DAY,
            CORRECTED_DAY,
            FINAL_DAY,
            new Rows.Daily(1, LATER_DAY, LATER_DAY + 24 * HOUR, 4, 1, 1),
            FINAL_MONTH,
            new Rows.Timed(1, 0, 3100, 0),
            SECOND_TIMER,
            FIRING,
            new Rows.Timed(1, 2, 8000, 0),
            LAST_FIRING,
            ZONE_LOSS,
            FAILOVER)
        .forEach(row -> trace.add(new Observation(row, 9000)));
    return trace;
  }

  static Stream<Arguments> listViolations() {
    String call = "P2 a record has the result of one call, in offset order";
    String entry = "P2 a map entry lives for exactly its time to live";
    String day = "P2 a calendar day is its key's next one, and correct";
    String early = "P2 an early result has records of its window once, and loses none";
    String firing = "P2 a timer that is not deleted fires once, with its state";
    String speculation = "P2 speculation changes neither a window's result nor its state";
    String refusal = "P2 without the store, a region without a log publishes nothing new";
    return Stream.of(
        replaceRow(speculation, SPECULATED, new Rows.Speculated(8, 0, 5, 1, 5500)),
        replaceRow(speculation, SPECULATED, new Rows.Speculated(8, 0, 12, 43, 5500)),
        replaceRow(speculation, SPECULATED, SPECULATED, SPECULATED),
        replaceRow(OutputChecker.COMPLETE, SPECULATED),
        replaceRow(call, FIRST_CALL, FIRST_CALL, FIRST_CALL),
        replaceRow(call, FIRST_CALL, new Rows.Called(1, 0, 2)),
        swapRows(call, FIRST_CALL, SECOND_CALL),
        replaceRow(OutputChecker.COMPLETE, SECOND_CALL),
        replaceRow(entry, LIVE_ENTRY, new Rows.Expiring(1, 1, -1, 0)),
        replaceRow(entry, EXPIRED_ENTRY, new Rows.Expiring(1, 2, 1, 0)),
        replaceRow(entry, EXPIRED_ENTRY, new Rows.Expiring(1, 2, -1, 1)),
        replaceRow(OutputChecker.COMPLETE, EXPIRED_ENTRY),
        replaceRow(day, FINAL_DAY, createDay(1, 1, 1)),
        replaceRow(day, FINAL_DAY, new Rows.Daily(1, DAY, DAY + 24 * HOUR, 3, 2, 1)),
        replaceRow(day, FINAL_DAY, FINAL_DAY, FINAL_DAY),
        replaceRow(OutputChecker.COMPLETE, FINAL_DAY),
        replaceRow(
            "P2 a calendar month is its key's next one, and correct",
            FINAL_MONTH,
            new Rows.Monthly(1, MONTH, MONTH_END, 8, 4)),
        replaceRow(OutputChecker.COMPLETE, FINAL_MONTH),
        swapRows("P3 an early result precedes its final one", CORRECTED_DAY, FINAL_DAY),
        swapRows(early, EARLY_DAY, CORRECTED_DAY),
        replaceRow(early, EARLY_DAY, createDay(2, 2, 0)),
        replaceRow(early, CORRECTED_DAY, createDay(5, 2, 0)),
        replaceRow(
            "P2 a function with timers has each record once, in offset order",
            SECOND_TIMER,
            SECOND_TIMER,
            SECOND_TIMER),
        replaceRow(firing, FIRING, FIRING, FIRING),
        replaceRow(firing, FIRING, new Rows.Timed(1, 1, 3100, 3300)),
        replaceRow(firing, FIRING, new Rows.Timed(1, -1, 3200, 3300)),
        replaceRow(OutputChecker.COMPLETE, LAST_FIRING),
        replaceRow(
            "P2 a timer does not fire before its time", FIRING, new Rows.Timed(1, 1, 3200, 3199)),
        changeTrace(
            "P2 a timer follows the records that the log held at its time",
            trace ->
                trace.set(findIndex(trace, LAST_READING), new Observation(LAST_READING, 3199))),
        replaceRow("both regions publish without a zone", ZONE_LOSS, new Rows.ZoneLoss(200, 600)),
        replaceRow("both regions publish without a zone", ZONE_LOSS, new Rows.ZoneLoss(100, 400)),
        replaceRow(
            "a small region publishes without its worker",
            FAILOVER,
            new Rows.Failover(200, 4000, 2, 2)),
        replaceRow("the standby takes over", FAILOVER, new Rows.Failover(100, 600, 2, 1)),
        addRows(refusal, new Rows.StoreOutage(100, 600)),
        addRows(refusal, LOG, new Rows.StoreOutage(100, 600)),
        addRows(
            "a region with a log publishes in the second half of a store outage",
            LOG,
            new Rows.StoreOutage(1000, 4000)));
  }

  @Test
  void acceptsACorrectTraceAndHasAViolationForEachRule() throws IOException {
    Report report = checkTrace(createCorrectTrace());
    assertThat(report.listViolatedRules()).as(report::toString).isEmpty();
    var rules = new ArrayList<>(report.listCheckedRules());
    rules.removeAll(checkTrace(TraceCheckerTest.CORRECT_TRACE).listCheckedRules());
    assertThat(rules)
        .isNotEmpty()
        .isSubsetOf(listViolations().map(arguments -> (String) arguments.get()[0]).toList());
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listViolations")
  void findsAPlantedViolation(String rule, Consumer<List<Observation>> change) throws IOException {
    List<Observation> observations = createCorrectTrace();
    change.accept(observations);
    assertThat(checkTrace(observations).listViolatedRules()).contains(rule);
  }

  @Test
  void acceptsAStoreOutageInWhichOnlyTheRegionWithALogPublishes() throws IOException {
    List<Observation> trace = createCorrectTrace();
    int index = findIndex(trace, new Rows.Routed(8, 0, 1, 2510));
    trace.set(index, new Observation(trace.get(index).row(), 4700));
    trace.add(new Observation(new Rows.StoreOutage(200, 4600), 4600));
    assertThat(checkTrace(trace).listViolatedRules())
        .containsExactly("P2 without the store, a region without a log publishes nothing new");
    trace.add(new Observation(LOG, 0));
    assertThat(checkTrace(trace).listViolatedRules()).isEmpty();
  }

  @Test
  void requiresEachRecordToFlowInAnOutageWhoseAttemptIsAdopted() throws IOException {
    assertThat(checkFlow(2520, 2510, 1).listViolatedRules()).isEmpty();
    assertThat(checkFlow(9100, 2510, 1).listViolatedRules())
        .containsExactly("P5 each record passes two shuffles without a majority");
    assertThat(checkFlow(2520, 9100, 1).listViolatedRules())
        .containsExactly("P5 the second region reads each record without a majority");
    assertThat(checkFlow(9100, 9100, 2).listViolatedRules()).isEmpty();
  }

  /** One record is written at 2500 ms, in an outage from 1000 to 9000 ms. */
  private Report checkFlow(long processMillis, long readMillis, long nextAttempt)
      throws IOException {
    var trace = new Trace(directory);
    trace.appendRow(new Rows.Written(0, 0, 2500, 8, 7, 3, 4, 2500));
    trace.appendRow(new Rows.Chained(8, 0, 0, 0, processMillis));
    trace.appendRow(new Rows.Regional(8, 0, 0, readMillis));
    trace.appendRow(new Rows.LongOutage(1000, 9000));
    for (int regionIndex = 0; regionIndex < 2; regionIndex++) {
      trace.appendRow(new Rows.Status(900, 0, 1, 1, 0, regionIndex));
      trace.appendRow(new Rows.Status(9500, 1, nextAttempt, 2, 0, regionIndex));
    }
    trace.close();
    var report = new Report();
    new AvailabilityChecker(trace, new InputModel(trace), report).checkAvailability();
    return report;
  }

  private Report checkTrace(List<Observation> observations) throws IOException {
    var trace = new Trace(Files.createTempDirectory(directory, "trace"));
    observations.forEach(observation -> trace.appendRow(observation.row(), observation.millis()));
    trace.close();
    return TraceChecker.checkTrace(trace, 0);
  }

  private static Rows.Daily createDay(long total, long count, long isFinal) {
    return new Rows.Daily(1, DAY, DAY + 23 * HOUR, total, count, isFinal);
  }

  private static int findIndex(List<Observation> trace, Record row) {
    return trace.stream().map(Observation::row).toList().indexOf(row);
  }

  private static Arguments replaceRow(String rule, Record row, Record... replacements) {
    return changeTrace(
        rule,
        trace -> {
          int index = findIndex(trace, row);
          long millis = trace.remove(index).millis();
          trace.addAll(
              index, Stream.of(replacements).map(each -> new Observation(each, millis)).toList());
        });
  }

  private static Arguments swapRows(String rule, Record first, Record second) {
    return changeTrace(
        rule, trace -> Collections.swap(trace, findIndex(trace, first), findIndex(trace, second)));
  }

  private static Arguments addRows(String rule, Record... rows) {
    return changeTrace(
        rule, trace -> Stream.of(rows).forEach(row -> trace.add(new Observation(row, 9000))));
  }

  private static Arguments changeTrace(String rule, Consumer<List<Observation>> change) {
    return Arguments.of(rule, change);
  }
}
