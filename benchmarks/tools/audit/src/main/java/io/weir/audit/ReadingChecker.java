package io.weir.audit;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Period;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Checks the output for the readings of {@link ExtendedGraph}. */
final class ReadingChecker {
  /** The expected rows of one topic that are not yet visible, in each key's order. */
  private final class ExpectedRows<R extends Record> {
    private final String rule;
    private final Map<Long, Queue<R>> rowsByKey = new HashMap<>();

    ExpectedRows(String rule, Function<List<Rows.WrittenReading>, List<R>> computeRows) {
      this.rule = rule;
      readingsByKey.forEach(
          (key, readings) -> rowsByKey.put(key, new ArrayDeque<>(computeRows.apply(readings))));
    }

    Queue<R> getRows(long key) {
      return rowsByKey.computeIfAbsent(key, _ -> new ArrayDeque<>());
    }

    void checkRow(long key, R row) {
      R expected = getRows(key).poll();
      report.checkRule(rule, row.equals(expected), () -> row + " is not " + expected);
    }

    void checkCompleteness() {
      for (Queue<R> rows : rowsByKey.values()) {
        report.checkRule(OutputChecker.COMPLETE, rows.isEmpty(), () -> "no " + rows.peek());
      }
    }
  }

  private record Position(long key, long offset) {}

  private final Trace trace;
  private final Report report;
  private final long clockErrorMillis;
  private final Map<Long, List<Rows.WrittenReading>> readingsByKey = new HashMap<>();
  private final Map<Position, Long> confirmationMillis = new HashMap<>();

  ReadingChecker(Trace trace, Report report, long clockErrorMillis) throws IOException {
    this.trace = trace;
    this.report = report;
    this.clockErrorMillis = clockErrorMillis;
    trace.readRows(
        Rows.WrittenReading.class,
        (row, observedMillis) -> {
          readingsByKey.computeIfAbsent(row.key(), _ -> new ArrayList<>()).add(row);
          confirmationMillis.put(new Position(row.key(), row.offset()), observedMillis);
        });
  }

  boolean hasReadings() {
    return !readingsByKey.isEmpty();
  }

  void checkOutput() throws IOException {
    checkRows(
        Rows.Called.class,
        Rows.Called::key,
        new ExpectedRows<>(
            "P2 a record has the result of one call, in offset order",
            readings ->
                readings.stream()
                    .map(row -> new Rows.Called(row.key(), row.offset(), row.amount()))
                    .toList()));
    checkRows(
        Rows.Expiring.class,
        Rows.Expiring::key,
        new ExpectedRows<>(
            "P2 a map entry lives for exactly its time to live", ReadingChecker::expireItems));
    checkRows(
        Rows.Monthly.class,
        Rows.Monthly::key,
        new ExpectedRows<>(
            "P2 a calendar month is its key's next one, and correct",
            readings ->
                sumPeriods(readings, date -> date.withDayOfMonth(1), Period.ofMonths(1)).stream()
                    .map(
                        row ->
                            new Rows.Monthly(
                                row.key(), row.start(), row.end(), row.total(), row.count()))
                    .toList()));
    checkDays();
    checkTimers();
  }

  private <R extends Record> void checkRows(
      Class<R> type, Function<R, Long> keyFunction, ExpectedRows<R> expected) throws IOException {
    trace.readRows(type, (row, _) -> expected.checkRow(keyFunction.apply(row), row));
    expected.checkCompleteness();
  }

  /** Each bit of a day's total stands for one reading. */
  private void checkDays() throws IOException {
    var days =
        new ExpectedRows<>(
            "P2 a calendar day is its key's next one, and correct",
            readings -> sumPeriods(readings, date -> date, Period.ofDays(1)));
    var earlyTotals = new HashMap<Rows.Daily, Long>();
    trace.readRows(
        Rows.Daily.class,
        (row, _) -> {
          if (row.isFinal() != 0) {
            days.checkRow(row.key(), row);
            earlyTotals.remove(row);
            return;
          }
          Rows.Daily day =
              days.getRows(row.key()).stream()
                  .filter(each -> each.start() == row.start() && each.end() == row.end())
                  .findFirst()
                  .orElse(null);
          report.checkRule("P3 an early result precedes its final one", day != null, row::toString);
          if (day != null) {
            long previousTotal = earlyTotals.getOrDefault(day, 0L);
            earlyTotals.put(day, row.total());
            report.checkRule(
                "P2 an early result has records of its window once, and loses none",
                row.count() > 0
                    && row.count() == Long.bitCount(row.total())
                    && (row.total() & ~day.total()) == 0
                    && (previousTotal & ~row.total()) == 0,
                () -> row + " follows total=" + previousTotal + " in " + day);
          }
        });
    days.checkCompleteness();
  }

  private void checkTimers() throws IOException {
    var positions =
        new ExpectedRows<>(
            "P2 a function with timers has each record once, in offset order",
            readings ->
                readings.stream().map(row -> new Position(row.key(), row.offset())).toList());
    var pendingTimers = new HashMap<Long, Rows.Timed>();
    trace.readRows(
        Rows.Timed.class,
        (row, _) -> {
          if (row.firedMillis() == 0) {
            positions.checkRow(row.key(), new Position(row.key(), row.offset()));
            pendingTimers.put(row.key(), row);
            return;
          }
          Rows.Timed pending = pendingTimers.remove(row.key());
          report.checkRule(
              "P2 a timer that is not deleted fires once, with its state",
              new Rows.Timed(row.key(), row.offset(), row.deadlineMillis(), 0).equals(pending),
              () -> row + " follows " + pending);
          report.checkRule(
              "P2 a timer does not fire before its time",
              row.firedMillis() >= row.deadlineMillis(),
              row::toString);
          long nextMillis =
              confirmationMillis.getOrDefault(positions.getRows(row.key()).peek(), Long.MAX_VALUE);
          report.checkRule(
              "P2 a timer follows the records that the log held at its time",
              nextMillis >= row.deadlineMillis() - clockErrorMillis,
              () -> row + " precedes a record with confirmationMillis=" + nextMillis);
        });
    positions.checkCompleteness();
    report.checkRule(
        OutputChecker.COMPLETE,
        pendingTimers.isEmpty(),
        () -> "timerCount=" + pendingTimers.size() + " have not fired");
  }

  private static List<Rows.Expiring> expireItems(List<Rows.WrittenReading> readings) {
    var writesByItem = new HashMap<Long, Rows.WrittenReading>();
    var rows = new ArrayList<Rows.Expiring>();
    for (Rows.WrittenReading reading : readings) {
      List<Rows.WrittenReading> entries =
          writesByItem.values().stream()
              .filter(
                  write -> reading.time() < write.time() + ExtendedGraph.TIME_TO_LIVE.toMillis())
              .toList();
      Rows.WrittenReading previous = writesByItem.put(reading.item(), reading);
      rows.add(
          new Rows.Expiring(
              reading.key(),
              reading.offset(),
              previous != null && entries.contains(previous)
                  ? previous.offset()
                  : ExtendedGraph.NO_OFFSET,
              entries.size()));
    }
    return rows;
  }

  /** {@code getFirstDate} returns the first date of the period that contains its argument. */
  private static List<Rows.Daily> sumPeriods(
      List<Rows.WrittenReading> readings, UnaryOperator<LocalDate> getFirstDate, Period length) {
    long key = readings.getFirst().key();
    if (key >= ReadingGenerator.KEY_COUNT) {
      return List.of();
    }
    var totalsByDate = new TreeMap<LocalDate, AuditJob.Totals>();
    for (Rows.WrittenReading reading : readings) {
      totalsByDate.merge(
          getFirstDate.apply(
              LocalDate.ofInstant(Instant.ofEpochMilli(reading.time()), ExtendedGraph.ZONE)),
          new AuditJob.Totals(reading.amount(), 1),
          AuditJob.Totals::add);
    }
    var rows = new ArrayList<Rows.Daily>();
    totalsByDate.forEach(
        (date, totals) ->
            rows.add(
                new Rows.Daily(
                    key,
                    getStartMillis(date),
                    getStartMillis(date.plus(length)),
                    totals.total(),
                    totals.count(),
                    1)));
    return rows;
  }

  private static long getStartMillis(LocalDate date) {
    return date.atStartOfDay(ExtendedGraph.ZONE).toInstant().toEpochMilli();
  }
}
