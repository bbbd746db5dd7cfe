package io.weir.connector.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTimeTest {
  record Event(long time) {}

  record DailyTotal(long startDay, long watts) {}

  record Reading(Instant time, long watts) {}

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"Europe/Berlin", "Europe/Helsinki", "America/New_York", "Australia/Sydney"})
  void readsEveryHourOfAYearByItsZoneName(String zoneId) throws IOException {
    DateTimeFormatter formatter = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm z", Locale.US);
    List<Instant> instants =
        Stream.iterate(Instant.parse("2026-01-01T00:30:00Z"), instant -> instant.plusSeconds(3600))
            .limit(365 * 24)
            .toList();
    String text =
        instants.stream()
            .map(formatter.withZone(ZoneId.of(zoneId))::format)
            .collect(Collectors.joining("\n"));
    assertThat(readTimes(text, formatter).listValues())
        .isEqualTo(instants.stream().map(instant -> new Event(instant.toEpochMilli())).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "yyyy-MM-dd HH:mm, 2026-02-28 24:00, 2026-02-28T23:00:00Z",
    "yyyy-MM-dd HH:mm[ z], 2026-07-01 12:00, 2026-07-01T10:00:00Z",
    "yyyy-MM-dd HH:mmXXX, 2026-10-25 02:30+01:00, 2026-10-25T01:30:00Z",
    "yyyy-MM-dd HH:mm z, 2026-07-01 12:00 GMT+03:00, 2026-07-01T09:00:00Z",
    "yyyy-MM-dd HH:mm zzzz, 2026-11-01 01:30 Eastern Standard Time, 2026-11-01T06:30:00Z",
    "yyyy-MM-dd HH:mm v, 2026-07-01 12:00 ET, 2026-07-01T16:00:00Z",
    "yyyy-MM-dd HH:mm VV, 2026-07-01 12:00 Asia/Tokyo, 2026-07-01T03:00:00Z",
    "yyyyMMdd, 20260131, 2026-01-30T23:00:00Z",
  })
  void readsATime(String pattern, String text, Instant expected) throws IOException {
    assertThat(readTimes(text, createBerlinFormatter(pattern)).listValues())
        .containsExactly(new Event(expected.toEpochMilli()));
  }

  @ParameterizedTest
  @CsvSource({
    "yyyy-MM-dd HH:mm, 2026-10-25 02:30, is repeated by a clock change",
    "yyyy-MM-dd HH:mm, 2026-03-29 02:30, is skipped by a clock change",
    "yyyy-MM-dd HH:mm z, 2026-07-01 12:00 EST, zone name that does not apply",
    "yyyy-MM-dd HH:mm z, 2026-01-01 12:00 CEST, zone name that does not apply",
    "yyyy-MM-dd, 2026-02-30, day that its month does not have",
    "yyyy-MM-dd hh, 2026-02-03 09, no hour of the day",
    "yyyyMMdd, 20261301, is not a time",
    "dd.MM.yyyy, 46391, is not a time",
  })
  void rejectsAnAmbiguousOrImpossibleTime(String pattern, String text, String expected)
      throws IOException {
    assertThat(readTimes(text, createBerlinFormatter(pattern)).errors)
        .singleElement()
        .asString()
        .contains("line=2", text, expected);
  }

  @Test
  void appliesANumericFormatOnlyToANamedColumn() throws IOException {
    CsvFormat<DailyTotal> format = FileFormat.ofCsv(DailyTotal.class);
    DateTimeFormatter formatter = DateTimeFormatter.BASIC_ISO_DATE;
    assertThatThrownBy(() -> format.withTimeFormat("day", formatter))
        .hasMessageContaining("columnName=day");
    Path file =
        Files.writeString(directory.resolve("totals"), "start_day,watts\n19700102,20260101\n");
    assertThatThrownBy(() -> TestFiles.readFiles(file, format.withTimeFormat(formatter)))
        .hasMessageContainingAll("columns=[start_day, watts]", "withTimeFormat(columnName");
    assertThat(TestFiles.readFiles(file, format.withTimeFormat("startDay", formatter)).listValues())
        .containsExactly(new DailyTotal(86_400_000, 20_260_101));
  }

  @Test
  void readsAFormatThatYieldsOnlyAnInstant() throws IOException {
    assertThat(readTimes("1970-01-02T00:00:00.250Z", DateTimeFormatter.ISO_INSTANT).listValues())
        .containsExactly(new Event(86_400_250));
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-04, 2027-01-04T00:00:00Z",
    "2027/1/4 9:00, 2027-01-04T09:00:00Z",
    "2027-01-04 0:05:07.5+01, 2027-01-03T23:05:07.500Z",
    "2027-01-04 09:00:05.250, 2027-01-04T09:00:05.250Z",
    "2027/1/4T09:00:05.123456789+01:00, 2027-01-04T08:00:05.123456789Z"
  })
  void readsAnInstant(String text, Instant expected) throws IOException {
    assertThat(readInstants(text, FileFormat.ofCsv(Reading.class)).listValues())
        .containsExactly(new Reading(expected, 7));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"46391", "46391.375", "1799020800", "1799020800000", "20270104", "01/02/2027"})
  void rejectsANumberOrAnAmbiguousDateAsAnInstant(String text) throws IOException {
    assertThat(readInstants(text, FileFormat.ofCsv(Reading.class)).errors)
        .singleElement()
        .asString()
        .contains(text, "withTimeFormat");
  }

  @Test
  void readsDeclaredEpochSecondsOnlyFromTheInstantColumn() throws IOException {
    DateTimeFormatter formatter =
        new DateTimeFormatterBuilder().appendValue(ChronoField.INSTANT_SECONDS).toFormatter();
    CsvFormat<Reading> format = FileFormat.ofCsv(Reading.class).withTimeFormat(formatter);

    assertThat(readInstants("1799020800", format).listValues())
        .containsExactly(new Reading(Instant.parse("2027-01-04T00:00:00Z"), 7));
  }

  private RecordingOutput<Reading> readInstants(String text, CsvFormat<Reading> format)
      throws IOException {
    return TestFiles.readFiles(
        Files.writeString(directory.resolve("readings"), "time,watts\n" + text + ",7"), format);
  }

  private static DateTimeFormatter createBerlinFormatter(String pattern) {
    return DateTimeFormatter.ofPattern(pattern, Locale.US).withZone(ZoneId.of("Europe/Berlin"));
  }

  private RecordingOutput<Event> readTimes(String text, DateTimeFormatter formatter)
      throws IOException {
    return TestFiles.readFiles(
        Files.writeString(directory.resolve("events"), "time\n" + text),
        FileFormat.ofCsv(Event.class).withTimeFormat(formatter));
  }
}
