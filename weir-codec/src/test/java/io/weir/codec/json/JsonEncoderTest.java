package io.weir.codec.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.io.ByteWriter;
import io.weir.codec.RandomValues;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JsonEncoderTest {
  private enum Kind {
    HIGH_VOLTAGE
  }

  private record Measurement(double ratio, boolean valid) {}

  private record Report(
      String meterId, int meanPowerW, Kind kind, @Nullable Long score, List<Measurement> items) {}

  private record Counter(long value) {}

  private record Text(String value) {}

  record Wide(
      long a,
      long b,
      long c,
      long d,
      long e,
      long f,
      long g,
      long h,
      long i,
      long j,
      long k,
      long l,
      long m,
      long n,
      long o,
      long p,
      long q,
      long r,
      long s,
      long t,
      long u,
      long v,
      long w,
      long x,
      long y) {}

  @Test
  void encodesARecordThatNeedsSeveralGeneratedMethods() {
    long min = Long.MIN_VALUE;
    var output = new ByteWriter(0);

    Json.createEncoder(Wide.class, JsonNaming.SNAKE_CASE)
        .encodeValue(
            new Wide(
                min, min, min, min, min, min, min, min, min, min, min, min, min, min, min, min, min,
                min, min, min, min, min, min, min, min),
            output);

    assertThat(new String(output.toByteArray(), StandardCharsets.UTF_8))
        .isEqualTo(
            IntStream.rangeClosed('a', 'y')
                .mapToObj(name -> "\"%c\":%d".formatted(name, min))
                .collect(Collectors.joining(",", "{", "}")));
  }

  @Test
  void writesComponentsInOrderUnderEachNaming() {
    var report =
        new Report(
            "m",
            -1,
            Kind.HIGH_VOLTAGE,
            null,
            List.of(new Measurement(0.5, true), new Measurement(-2, false)));
    String items = "\"items\":[{\"ratio\":0.5,\"valid\":true},{\"ratio\":-2.0,\"valid\":false}]}";
    assertThat(encodeText(Report.class, report, JsonNaming.SNAKE_CASE))
        .isEqualTo(
            "{\"meter_id\":\"m\",\"mean_power_w\":-1,\"kind\":\"high_voltage\",\"score\":null,"
                + items);
    assertThat(encodeText(Report.class, report, JsonNaming.UNCHANGED))
        .isEqualTo(
            "{\"meterId\":\"m\",\"meanPowerW\":-1,\"kind\":\"HIGH_VOLTAGE\",\"score\":null,"
                + items);
  }

  @Test
  void writesIntegersAtEveryDigitCountBoundary() {
    LongStream boundaries =
        LongStream.iterate(1, power -> power * 10)
            .limit(19)
            .flatMap(power -> LongStream.of(power - 1, power, 1 - power, -power));
    LongStream.concat(boundaries, LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE))
        .forEach(
            value ->
                assertThat(encodeText(Counter.class, new Counter(value), JsonNaming.UNCHANGED))
                    .isEqualTo("{\"value\":" + value + "}"));
  }

  @Test
  void escapesDelimitersControlCharactersAndUnpairedSurrogates() {
    assertThat(
            encodeText(
                Text.class,
                new Text("\"\\" + (char) 0x1F + (char) 0xD800 + "é"),
                JsonNaming.UNCHANGED))
        .isEqualTo("{\"value\":\"\\\"\\\\\\u001f\\ud800é\"}");
  }

  @Test
  void refusesEnumConstantsWithTheSameName() {
    enum Unit {
      mW,
      MW
    }
    record Power(Unit unit) {}
    assertThatThrownBy(() -> Json.createEncoder(Power.class, JsonNaming.SNAKE_CASE))
        .hasMessageContaining("two constants with name=mw");
    assertThat(encodeText(Power.class, new Power(Unit.mW), JsonNaming.UNCHANGED))
        .isEqualTo("{\"unit\":\"mW\"}");
  }

  @Test
  void writesMapsAndExplicitNames() {
    record Totals(@JsonName("totals by \"feeder\"") Map<String, Long> totals) {}
    assertThat(
            encodeText(
                Totals.class,
                new Totals(new TreeMap<>(Map.of("a", 1L, "b", 2L))),
                JsonNaming.SNAKE_CASE))
        .isEqualTo("{\"totals by \\\"feeder\\\"\":{\"a\":1,\"b\":2}}");
  }

  @Test
  void rejectsNonFiniteDoubles() {
    for (double ratio : new double[] {Double.NaN, Double.NEGATIVE_INFINITY}) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () ->
                  encodeText(Measurement.class, new Measurement(ratio, true), JsonNaming.UNCHANGED))
          .withMessageContaining(Double.toString(ratio));
    }
  }

  @Test
  void roundTripsRandomRecords() throws Exception {
    var random = new Random(2);
    for (int iteration = 0; iteration < 10_000; iteration++) {
      var measurement =
          new Measurement(
              Math.scalb(random.nextGaussian(), random.nextInt(-1080, 1000)), random.nextBoolean());
      var expected =
          new Report(
              RandomValues.createText(random, 40),
              RandomValues.createInt(random),
              Kind.HIGH_VOLTAGE,
              random.nextBoolean() ? null : Long.valueOf(RandomValues.createLong(random)),
              random.nextBoolean() ? List.of() : List.of(measurement, measurement));
      byte[] bytes = encodeText(Report.class, expected, JsonNaming.SNAKE_CASE).getBytes(UTF_8);
      assertThat(
              Json.createDecoder(Report.class, JsonNaming.SNAKE_CASE)
                  .decodeValue(bytes, 0, bytes.length))
          .isEqualTo(expected);
    }
  }

  private static <T extends Record> String encodeText(Class<T> type, T value, JsonNaming naming) {
    var output = new ByteWriter(0);
    Json.createEncoder(type, naming).encodeValue(value, output);
    return new String(output.toByteArray(), UTF_8);
  }
}
