package io.weir.codec.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.MILLIS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.MalformedRecordException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JsonInstantTest {
  private record Event(Instant time, @Nullable Instant end, @Nullable List<Instant> retries) {}

  @Test
  void decodesEachEncodedInstant() throws MalformedRecordException {
    var random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      Instant time =
          Instant.ofEpochSecond(random.nextLong() >> random.nextInt(10, 64), random.nextInt());
      var event = new Event(time, round % 2 == 0 ? null : time, List.of(Instant.MIN, Instant.MAX));
      var output = new ByteWriter();
      Json.createEncoder(Event.class, JsonNaming.SNAKE_CASE).encodeValue(event, output);

      assertThat(decodeText(new String(output.toByteArray(), UTF_8))).isEqualTo(event);
    }
  }

  @Test
  void decodesEachFormOfATimeWithAnOffset() throws MalformedRecordException {
    var random = new Random(2);
    List<String> timePatterns = List.of("HH", "HH:mm", "HH:mm:ss", "HH:mm:ss.SSS", "HH:mm:ss,SSS");
    List<String> offsetPatterns = List.of("X", "XX", "XXX", "x", "xx", "xxx");
    for (int round = 0; round < 5000; round++) {
      int precision = random.nextInt(timePatterns.size());
      OffsetDateTime time =
          Instant.ofEpochMilli(random.nextLong(-1L << 42, 1L << 43))
              .atOffset(ZoneOffset.ofTotalSeconds(900 * random.nextInt(-8, 9) * random.nextInt(7)))
              .truncatedTo(List.of(HOURS, MINUTES, SECONDS, MILLIS, MILLIS).get(precision));
      String pattern =
          "uuuu-MM-dd" + (random.nextBoolean() ? "'T'" : " ") + timePatterns.get(precision);
      String text =
          DateTimeFormatter.ofPattern(
                  (random.nextBoolean() ? pattern : pattern.replaceAll("[-:]", ""))
                      + offsetPatterns.get(random.nextInt(offsetPatterns.size())))
              .format(time);
      String zonedText = time.atZoneSameInstant(ZoneId.of("Europe/Helsinki")).toString();

      for (String form : List.of(text, time.toString(), zonedText)) {
        assertThat(decodeText("{\"time\":\"" + form + "\"}").time())
            .as(form)
            .isEqualTo(time.toInstant());
      }
    }
  }

  @Test
  void appliesAnOffset() throws MalformedRecordException {
    assertThat(decodeText("{\"time\": \"2027-01-04T09:00:00+01:00\"}").time())
        .hasToString("2027-01-04T08:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1799020800",
        "\"46391\"",
        "\"2027-01-04T09:00:00\"",
        "\"2027-02-30T00:00:00Z\"",
        "\"2027-01-04T09:00\"",
        "\"2027-01-04+01:00\"",
        "\"2027-01-04T09:00.5Z\"",
        "\"2027-01-04T09:60+01\"",
        "\"2027-01-04T09:00+1\"",
        "\"2027-01-04T09:00+2500\"",
        "\"2027-01-04T09:00[Europe/Paris]\"",
        "null"
      })
  void rejectsAValueThatNamesNoInstant(String value) {
    assertThatThrownBy(() -> decodeText("{\"time\":" + value + "}"))
        .isInstanceOf(MalformedRecordException.class)
        .hasMessageContaining("expected a time with an offset");
  }

  private static Event decodeText(String text) throws MalformedRecordException {
    byte[] bytes = text.getBytes(UTF_8);
    return Json.createDecoder(Event.class, JsonNaming.SNAKE_CASE)
        .decodeValue(bytes, 0, bytes.length);
  }
}
