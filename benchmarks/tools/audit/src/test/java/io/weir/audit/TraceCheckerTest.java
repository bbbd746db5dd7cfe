package io.weir.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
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

/** Plants one violation of each rule in a correct trace. */
final class TraceCheckerTest {
  record Observation(Record row, long millis) {}

  private static final long FIRST_CHECKSUM = AuditJob.extendChecksum(0, 0, 5);
  private static final long SECOND_CHECKSUM = AuditJob.extendChecksum(FIRST_CHECKSUM, 1, 7);

  /** Two records of key 8. The second is written during an outage from 1000 to 4000 ms. */
  static final List<Observation> CORRECT_TRACE =
      List.of(
          new Observation(new Rows.Routed(8, 0, 0, 110), 500),
          new Observation(new Rows.Routed(8, 0, 1, 2510), 4500),
          new Observation(new Rows.Chained(8, 0, 0, FIRST_CHECKSUM, 120), 500),
          new Observation(new Rows.Chained(8, 0, 1, SECOND_CHECKSUM, 2520), 4500),
          new Observation(new Rows.Windowed(8, 0, 12, List.of().hashCode()), 6000),
          new Observation(new Rows.Acknowledged(0, 1), 500),
          new Observation(new Rows.Acknowledged(0, 2), 4500),
          new Observation(new Rows.Status(40, 0, 1, 1, 0, 0), 50),
          new Observation(new Rows.Status(300, 0, 1, 1, 0, 0), 310),
          new Observation(new Rows.Status(400, 0, 1, 2, 0, 0), 410),
          new Observation(new Rows.Status(4400, 1, 1, 3, 0, 0), 4410),
          new Observation(new Rows.Memory(100, 200), 6000),
          new Observation(new Rows.Outage(1000, 4000, 1), 4000),
          new Observation(new Rows.Written(0, 0, 100, 8, 5, 3, 4, 100), 105),
          new Observation(new Rows.Written(0, 1, 2500, 8, 7, 3, 4, 2000), 2505),
          new Observation(new Rows.WrittenVersion(3, 2000, 0), 2005),
          new Observation(new Rows.WrittenVersion(3, 2000, 1), 2005),
          new Observation(new Rows.WrittenVersion(3, 2001, 2), 2005),
          new Observation(new Rows.Joined(8, 0, 0, AuditJob.NO_VERSION), 500),
          new Observation(new Rows.Joined(8, 0, 1, 1), 4500),
          new Observation(new Rows.Broadcast(8, 0, 0, AuditJob.NO_VERSION), 500),
          new Observation(new Rows.Broadcast(8, 0, 1, 1), 4500),
          new Observation(new Rows.Unkeyed(8, 0, 1), 4500),
          new Observation(new Rows.Unkeyed(8, 0, 0), 4500),
          new Observation(new Rows.Combined(4, 0, 12, 2), 6000),
          new Observation(new Rows.Regional(8, 0, 0, 110), 500),
          new Observation(new Rows.Regional(8, 0, 1, 2510), 4500),
          new Observation(new Rows.Running(8, 5, 1), 500),
          new Observation(new Rows.Running(8, 12, 2), 4500),
          new Observation(new Rows.Status(40, 0, 1, 1, 0, 1), 50),
          new Observation(new Rows.Status(300, 0, 1, 1, 0, 1), 310),
          new Observation(new Rows.Status(700, 0, 1, 2, 0, 1), 710),
          new Observation(new Rows.Status(4400, 1, 1, 3, 0, 1), 4410));

  @TempDir Path directory;

  static Stream<Arguments> listViolations() {
    return Stream.of(
        replaceRow(
            "P1 an acknowledged record is never read again",
            25,
            new Rows.Regional(8, 0, 0, 600),
            800),
        replaceRow(
            "P1 a commit lies between a read and its acknowledgment",
            30,
            new Rows.Status(600, 0, 1, 1, 0, 1),
            610),
        changeTrace("P2 no record is missing", trace -> trace.remove(26)),
        changeTrace(
            "P3 a key's updates are in emission order", trace -> Collections.swap(trace, 27, 28)),
        replaceRow(
            "P3 a key's last record is its last update", 28, new Rows.Running(8, 17, 2), 4500),
        replaceRow(
            "P6 no leader has lost a commit", 32, new Rows.Status(4400, 1, 1, 1, 0, 1), 4410),
        replaceRow(
            "P1 an acknowledged record is never read again", 5, new Rows.Acknowledged(0, 2), 500),
        replaceRow(
            "P1 a commit lies between a read and its acknowledgment",
            5,
            new Rows.Acknowledged(0, 1),
            200),
        changeTrace("P1 all input is acknowledged in the end", trace -> trace.remove(6)),
        replaceRow(
            "P2 a commit lies between a read and its visible output",
            0,
            new Rows.Routed(8, 0, 0, 110),
            200),
        replaceRow("P2 a record is correct", 0, new Rows.Routed(16, 0, 0, 110), 500),
        changeTrace("P2 a record is no duplicate", trace -> trace.add(trace.get(3))),
        changeTrace("P2 no record is missing", trace -> trace.remove(1)),
        changeTrace("P2 no record is missing", trace -> trace.remove(4)),
        replaceRow(
            "P2 state has each input record once",
            2,
            new Rows.Chained(8, 0, 0, SECOND_CHECKSUM, 120),
            500),
        changeTrace(
            "P2 a window is its key's next one, and correct", trace -> trace.add(trace.get(4))),
        replaceRow(
            "P2 a window is its key's next one, and correct",
            4,
            new Rows.Windowed(8, 0, 17, 1),
            6000),
        changeTrace(
            "P3 a key's records are in offset order", trace -> Collections.swap(trace, 0, 1)),
        replaceRow(
            "P2 a record is joined with the version in effect",
            19,
            new Rows.Joined(8, 0, 1, 2),
            4500),
        replaceRow(
            "P2 a record is joined with the version in effect",
            21,
            new Rows.Broadcast(8, 0, 1, 0),
            4500),
        changeTrace(
            "P3 a key's records are in offset order", trace -> Collections.swap(trace, 18, 19)),
        changeTrace(
            "P3 a key's records are in offset order", trace -> Collections.swap(trace, 20, 21)),
        changeTrace("P2 no record is missing", trace -> trace.remove(18)),
        changeTrace("P2 no record is missing", trace -> trace.remove(21)),
        changeTrace("P2 no record is missing", trace -> trace.remove(22)),
        changeTrace("P2 no record is missing", trace -> trace.remove(24)),
        changeTrace("P2 a record is no duplicate", trace -> trace.add(trace.get(23))),
        replaceRow(
            "P2 a window is its key's next one, and correct",
            24,
            new Rows.Combined(4, 0, 12, 3),
            6000),
        replaceRow("P4 an edge is within its credit", 7, new Rows.Status(40, 0, 1, 1, 1, 0), 50),
        replaceRow("P4 a worker is within its memory", 11, new Rows.Memory(201, 200), 6000),
        replaceRow(
            "P5 nothing read without a majority is confirmed without one",
            1,
            new Rows.Routed(8, 0, 1, 2510),
            3000),
        replaceRow(
            "P5 new input is processed without a majority",
            3,
            new Rows.Chained(8, 0, 1, SECOND_CHECKSUM, 4200),
            4500),
        replaceRow(
            "P5 a new leader adopts the running attempt",
            10,
            new Rows.Status(4400, 1, 2, 3, 0, 0),
            4410),
        replaceRow(
            "P6 no leader has lost a commit", 10, new Rows.Status(4400, 1, 1, 1, 0, 0), 4410));
  }

  @Test
  void acceptsACorrectTraceAndHasAViolationForEachRule() throws IOException {
    Report report = checkTrace(CORRECT_TRACE);
    assertThat(report.listViolatedRules()).isEmpty();
    assertThat(report.listCheckedRules())
        .filteredOn(rule -> rule.startsWith("P"))
        .hasSameElementsAs(listViolations().map(arguments -> (String) arguments.get()[0]).toList());
  }

  @Test
  void refusesAnEmptyTrace() throws IOException {
    assertThat(checkTrace(List.of()).listViolatedRules())
        .containsExactly("the trace has input and commits");
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listViolations")
  void findsAPlantedViolation(String rule, Consumer<List<Observation>> change) throws IOException {
    var observations = new ArrayList<>(CORRECT_TRACE);
    change.accept(observations);
    assertThat(checkTrace(observations).listViolatedRules()).contains(rule);
  }

  private Report checkTrace(List<Observation> observations) throws IOException {
    var trace = new Trace(directory);
    observations.forEach(observation -> trace.appendRow(observation.row(), observation.millis()));
    trace.close();
    return TraceChecker.checkTrace(trace, 0);
  }

  private static Arguments replaceRow(String rule, int index, Record row, long millis) {
    return changeTrace(rule, trace -> trace.set(index, new Observation(row, millis)));
  }

  private static Arguments changeTrace(String rule, Consumer<List<Observation>> change) {
    return Arguments.of(rule, change);
  }
}
