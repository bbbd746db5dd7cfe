package io.weir.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.Sink;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares stored dates and times with what PostgreSQL computes from their numbers. */
class RandomTimeTest extends TableTest {
  private static final int ROW_COUNT = 1000;

  record Nested(int value) {}

  record Row(int number, int value, List<Integer> elements, Nested nested) {}

  record Times(long millis, long value, Instant time, LocalDate day) {}

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(strings = {"time", "timetz", "time(0)", "time_domain"})
  void storesEachIntAsATimeOfDay(String type) throws Exception {
    checkNumbers(
        type,
        () -> {
          int second = random.nextInt(86_400) >> random.nextInt(17);
          return second / 3600 * 10_000 + second / 60 % 60 * 100 + second % 60;
        },
        "(make_time(number / 10000, number / 100 % 100, number % 100) || '+00')");
  }

  @ParameterizedTest
  @ValueSource(strings = {"date", "timestamp", "timestamptz"})
  void storesEachIntAsADate(String type) throws Exception {
    checkNumbers(
        type,
        () -> {
          LocalDate day = LocalDate.ofYearDay(random.nextInt(100, 10_000), random.nextInt(1, 366));
          return day.getYear() * 10_000 + day.getMonthValue() * 100 + day.getDayOfMonth();
        },
        "(make_date(number / 10000, number / 100 % 100, number % 100) || ' 00:00+00')");
  }

  @ParameterizedTest
  @CsvSource({
    "time, 123000, 1260",
    "time, 123000, 235960",
    "time, 123000, 6000",
    "time, 123000, 240001",
    "timetz, 123000, -1530",
    "time, 123000, 1230000",
    "date, 20270104, 201012",
    "timestamp, 20270104, 270104",
    "date, 20270104, 20822",
    "date, 20270104, 20270230",
    "timestamptz, 20270104, -20270104"
  })
  void refusesAnIntThatIsNoTimeOrDate(String type, int valid, int invalid) throws Exception {
    Sink<Row> sink = createTable(type);

    for (Row row :
        List.of(
            new Row(0, invalid, List.of(valid), new Nested(valid)),
            new Row(0, valid, List.of(invalid), new Nested(valid)),
            new Row(0, valid, List.of(valid), new Nested(invalid)))) {
      assertThatThrownBy(() -> publishRecords(sink, row))
          .isInstanceOf(RecordRefusedException.class);
    }
  }

  @Test
  void storesEachInstantAndDate() throws Exception {
    server.executeSql(
        "CREATE TABLE target (millis bigint, value timestamptz, time timestamptz, day date)");
    long minMillis = Instant.parse("0001-01-01T00:00:00Z").toEpochMilli();
    long maxMillis = Instant.parse("9999-12-31T00:00:00Z").toEpochMilli();

    publishRecords(
        createAppendSink(Times.class),
        Stream.generate(() -> random.nextLong(minMillis, maxMillis) >> random.nextInt(48))
            .limit(ROW_COUNT)
            .map(
                millis ->
                    new Times(
                        millis,
                        millis,
                        Instant.ofEpochMilli(millis),
                        LocalDate.ofEpochDay(
                            Math.floorDiv(millis, ChronoUnit.DAYS.getDuration().toMillis()))))
            .toArray(Record[]::new));

    checkRows(
        "round(extract(epoch FROM value) * 1000) = millis AND time = value"
            + " AND day = (value AT TIME ZONE 'UTC')::date");
  }

  private void checkNumbers(String type, IntSupplier numbers, String expectedText)
      throws Exception {
    publishRecords(
        createTable(type),
        IntStream.generate(numbers)
            .limit(ROW_COUNT)
            .mapToObj(number -> new Row(number, number, List.of(number), new Nested(number)))
            .toArray(Record[]::new));

    checkRows(
        "value = %s::%s AND elements[1] = value AND (nested).value = value"
            .formatted(expectedText, type));
  }

  private static void checkRows(String condition) throws Exception {
    assertThat(readRows()).hasSize(ROW_COUNT);
    assertThat(
            server.executeSql(
                "SELECT target::text FROM target WHERE (" + condition + ") IS NOT TRUE"))
        .isEmpty();
  }

  private static Sink<Row> createTable(String type) throws Exception {
    server.executeSql(
        """
        CREATE DOMAIN time_domain AS time; CREATE TYPE nested AS (value %s);
        CREATE TABLE target (number int, value %1$s, elements %1$s[], nested nested)"""
            .formatted(type));
    Sink<Row> sink = createAppendSink(Row.class);
    assertThat(sink.fetchPartitionCount()).isOne();
    return sink;
  }
}
