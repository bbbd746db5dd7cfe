package io.weir.connector.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.MalformedRecordException;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainTimeTest {
  @Test
  void parsesWhatInstantFormats() {
    new Random(1)
        .longs(10_000, -5_000_000_000_000L, 50_000_000_000_000L)
        .map(millis -> millis % 2 == 0 ? millis / 1000 * 1000 : millis)
        .forEach(
            millis -> {
              String text = Instant.ofEpochMilli(millis).toString();
              assertThat(PlainTime.parseTime(text)).as(text).isEqualTo(millis);
              assertThat(PlainTime.parseTime(text.replace('T', ' ').replace("Z", "")))
                  .as(text)
                  .isEqualTo(millis);
            });
  }

  @Test
  void agreesWithTheFormatterOnMutatedText() throws MalformedRecordException {
    var random = new Random(2);
    String alphabet = "0123456789-+:.TZ ";
    int parsedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      var text = new StringBuilder("2024-02-29T23:59:59.999Z");
      text.setCharAt(
          random.nextInt(text.length()), alphabet.charAt(random.nextInt(alphabet.length())));
      text.setLength(text.length() - random.nextInt(6));
      if (PlainTime.parseTime(text.toString()) instanceof Long epochMillis) {
        assertThat(TimeParser.ISO.parseTime(text.toString()))
            .as("%s", text)
            .isEqualTo(Instant.ofEpochMilli(epochMillis));
        parsedCount++;
      }
    }
    assertThat(parsedCount).isGreaterThan(1000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "2027-02-29 09:00:05",
        "2027-01-04 24:00:00",
        "2027-01-04 09:00:05+01",
        "2027-01-04 09:00:05+100",
        "2027-01-04 09:00:+5",
        "2027-01-04 09:00:05.25Z"
      })
  void leavesOtherTextToTheFormatter(String text) {
    assertThat(PlainTime.parseTime(text)).isNull();
  }
}
