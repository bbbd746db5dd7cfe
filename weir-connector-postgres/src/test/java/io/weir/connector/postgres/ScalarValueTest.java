package io.weir.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.Sink;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Numbers, times and enum constants for types that PostgreSQL parses otherwise than JSON does. */
class ScalarValueTest extends TableTest {
  record Amount(double value, List<Double> elements) {}

  enum Unit {
    MILLIWATT,
    MEGAWATT
  }

  record Units(Unit value, List<Unit> elements) {}

  record Times(Instant value, List<Instant> elements) {}

  @ParameterizedTest
  @CsvSource({
    "timestamptz, value = '2027-01-04 09:00:05.123456+00' AND elements[1] = value",
    "timestamp, value = '2027-01-04 09:00:05.123456' AND elements[1] = value",
    "date, value = '2027-01-04' AND elements[1] = value",
    "text, value = '2027-01-04T09:00:05.123456Z' AND elements[1] = value",
    "jsonb, value = to_jsonb('2027-01-04T09:00:05.123456Z'::text) AND elements[1] = value"
  })
  void storesAnInstant(String type, String condition) throws Exception {
    server.executeSql("CREATE TABLE target (value %s, elements %1$s[])".formatted(type));
    Instant time = Instant.parse("2027-01-04T09:00:05.123456Z");
    Sink<Times> sink = createAppendSink(Times.class);

    assertThat(sink.fetchPartitionCount()).isOne();
    publishRecords(sink, new Times(time, List.of(time)));

    assertThat(server.executeSql("SELECT count(*) FROM target WHERE " + condition))
        .containsExactly("1");
  }

  @Test
  void storesADateAndADecimal() throws Exception {
    record Tariff(LocalDate value, List<BigDecimal> elements) {}
    server.executeSql("CREATE TABLE target (value date, elements numeric[])");
    Sink<Tariff> sink = createAppendSink(Tariff.class);
    var prices = List.of(new BigDecimal("12345678901234567890.1250"), new BigDecimal("1E+3"));

    assertThat(sink.fetchPartitionCount()).isOne();
    publishRecords(sink, new Tariff(LocalDate.of(2027, 1, 4), prices));

    assertThat(readRows()).containsExactly("(2027-01-04,\"{12345678901234567890.1250,1000}\")");
  }

  @ParameterizedTest
  @CsvSource({"bigint", "time", "interval"})
  void refusesAColumnThatNoInstantFits(String type) throws Exception {
    server.executeSql("CREATE TABLE target (value %s, elements text[])".formatted(type));

    assertThatThrownBy(createAppendSink(Times.class)::fetchPartitionCount)
        .hasMessageContaining("cannot take a component of type=java.time.Instant");
  }

  @ParameterizedTest
  @CsvSource({"0.0005, 00:00:00.0005", "-31536000, -8760:00:00", "4.9E-324, 00:00:00"})
  void storesADoubleOfAnyMagnitudeAsAnInterval(double value, String expected) throws Exception {
    server.executeSql("CREATE TABLE target (value interval second, elements interval second[])");

    publishRecords(createAppendSink(Amount.class), new Amount(value, List.of(value)));

    assertThat(readRows()).containsExactly("(%s,{%1$s})".formatted(expected));
  }

  @ParameterizedTest
  @CsvSource({
    "en_US, 12500000.5, 12500000.50",
    "de_DE, -12.5, -12.50",
    "fi_FI, 12.5, 12.50",
    "is_IS, 12.5, 13"
  })
  void storesADoubleAsMoneyInAnyLocale(String language, double value, String expected)
      throws Exception {
    server.executeSql("CREATE TABLE target (value money, elements money[])");
    server.executeSql(
        "ALTER DATABASE postgres SET lc_monetary = '" + server.createLocale(language) + "'");
    Sink<Amount> sink = createAppendSink(Amount.class);

    assertThat(sink.fetchPartitionCount()).isOne();
    publishRecords(sink, new Amount(value, List.of(value)));

    assertThat(server.executeSql("SELECT unnest(elements || value)::numeric FROM target"))
        .containsExactly(expected, expected);
  }

  @ParameterizedTest
  @CsvSource({"unit, text[]", "text, unit[]"})
  void refusesAnEnumTypeWithoutTheLabelOfAnyConstant(String valueType, String elementsType)
      throws Exception {
    server.executeSql(
        "CREATE TYPE unit AS ENUM ('MILLIWATT', 'MEGAWATT'); CREATE TABLE target (value %s, elements %s)"
            .formatted(valueType, elementsType));

    assertThatThrownBy(createAppendSink(Units.class)::fetchPartitionCount)
        .hasMessageContainingAll("labels=[MILLIWATT, MEGAWATT]", "[megawatt, milliwatt]");
  }

  @Test
  void acceptsAnEnumTypeWithTheLabelsOfSomeConstants() throws Exception {
    server.executeSql(
        "CREATE TYPE unit AS ENUM ('megawatt'); CREATE TABLE target (value unit, elements unit[])");

    assertThat(createAppendSink(Units.class).fetchPartitionCount()).isOne();
  }
}
