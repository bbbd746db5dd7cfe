package io.weir.codec.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.Codecs;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Change events, and the decimals and dates of their rows. */
final class DebeziumJsonTest {
  record Tariff(LocalDate validFrom, BigDecimal price) {}

  record Key(String schema, int id) {}

  private static final JsonNaming NAMING = JsonNaming.SNAKE_CASE;
  private static final String ROW = "{\"valid_from\":\"2027-01-04\",\"price\":\"0.1250\"}";
  private static final Decoder<Optional<Tariff>> CHANGES =
      DebeziumJson.createChangeDecoder(Tariff.class, NAMING);

  @ParameterizedTest
  @ValueSource(
      strings = {"%s", "{ \"schema\" : {\"fields\":[{\"field\":\"op\"}]}, \"payload\" : %s }"})
  void readsRowsDeletionsAndKeys(String wrapper) throws MalformedRecordException {
    String event = "{\"before\":%s,\"after\":%s,\"source\":{\"op\":1},\"op\":\"%s\",\"ts_ms\":1}";
    for (String operation : new String[] {"c", "u", "r"}) {
      assertThat(decodeText(CHANGES, wrapper.formatted(event.formatted("{}", ROW, operation))))
          .contains(new Tariff(LocalDate.of(2027, 1, 4), new BigDecimal("0.1250")));
    }
    assertThat(decodeText(CHANGES, wrapper.formatted(event.formatted(ROW, null, "d")))).isEmpty();
    assertThatThrownBy(
            () -> decodeText(CHANGES, wrapper.formatted(event.formatted(ROW, null, "t"))))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("op=\"t\"");
    assertThatThrownBy(
            () -> decodeText(CHANGES, wrapper.formatted(event.formatted(ROW, null, "u"))))
        .hasMessageContaining("field after is missing");
    assertThatThrownBy(() -> decodeText(CHANGES, wrapper.formatted(ROW)))
        .hasMessageContaining("op=\"\"");

    String columns = wrapper.formatted("{\"schema\":\"north\",\"id\":7}");
    Decoder<Integer> scalarKeys = DebeziumJson.createKeyDecoder(Integer.class, NAMING);
    assertThat(decodeText(DebeziumJson.createKeyDecoder(Key.class, NAMING), columns))
        .isEqualTo(new Key("north", 7));
    assertThat(decodeText(scalarKeys, wrapper.formatted("{\"id\":7}"))).isEqualTo(7);
    assertThatThrownBy(() -> decodeText(scalarKeys, wrapper.formatted("{\"id\":4294967303}")))
        .isInstanceOf(MalformedRecordException.class);
    assertThatThrownBy(() -> decodeText(scalarKeys, wrapper.formatted("{\"id\":7,\"part\":1}")))
        .hasMessageContaining("several columns");
  }

  @Test
  void readsAKeyOfAPrimitiveType() throws MalformedRecordException {
    assertThat(decodeText(DebeziumJson.createKeyDecoder(long.class, NAMING), "{\"id\":7}"))
        .isEqualTo(7L);
    assertThat(decodeText(DebeziumJson.createKeyDecoder(int.class, NAMING), "{\"id\":7}"))
        .isEqualTo(7);
    assertThat(decodeText(DebeziumJson.createKeyDecoder(boolean.class, NAMING), "{\"id\":true}"))
        .isTrue();
  }

  /** The forms are those of Debezium's UnchangedToastedPlaceholder, for each type of column. */
  @Test
  void failsAtAPlaceholderOnlyInAColumnThatItReads() throws MalformedRecordException {
    record Note(String text) {}
    String text = "__debezium_unavailable_value";
    byte[] bytes = text.getBytes(UTF_8);
    List<String> placeholders =
        List.of(
            "\"" + text + "\"",
            "[ \"" + text + "\" ]",
            "\"" + Base64.getEncoder().encodeToString(bytes) + "\"",
            "\"" + HexFormat.of().formatHex(bytes) + "\"",
            "[\"" + UUID.nameUUIDFromBytes(bytes) + "\"]",
            "{\"%s\":\"%1$s\"}".formatted(text),
            "\"{\\\"%s\\\":\\\"%1$s\\\"}\"".formatted(text),
            Arrays.toString(bytes),
            Arrays.toString(text.chars().asDoubleStream().toArray()));
    Decoder<Optional<Note>> decoder = DebeziumJson.createChangeDecoder(Note.class, NAMING);
    String event =
        "{\"before\":{\"text\":%s},\"after\":{\"other\":%1$s,\"text\":%2$s},\"op\":\"u\"}";
    for (String placeholder : placeholders) {
      assertThatThrownBy(() -> decodeText(decoder, event.formatted(placeholder, placeholder)))
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContainingAll("column=text", text);
      assertThat(decodeText(decoder, event.formatted(placeholder, "\"see " + text + "\"")))
          .contains(new Note("see " + text));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "null",
        "{\"valid_from\":\"2027-01-04\"}",
        "{\"valid_from\":\"2027-01-04\",\"price\":null}",
        "{\"valid_from\":\"2027-01-04\",\"price\":\"MDk=\"}",
        "{\"valid_from\":20822,\"price\":1}"
      })
  void failsAtAChangeWhoseRowDoesNotFit(String row) {
    for (String event : List.of("{\"after\":%s,\"op\":\"u\"}", "{\"op\":\"r\",\"after\":%s}")) {
      assertThatThrownBy(() -> decodeText(CHANGES, event.formatted(row)))
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContainingAll("field ", "skip-record");
    }
  }

  @Test
  void keepsDatesAndTheScalesOfDecimals() throws MalformedRecordException {
    var random = new Random(1);
    for (int count = 0; count < 500; count++) {
      var tariff =
          new Tariff(
              LocalDate.ofEpochDay(random.nextInt(-4_000_000, 4_000_000)),
              new BigDecimal(
                  new BigInteger(random.nextInt(200), random).subtract(BigInteger.TEN),
                  random.nextInt(-40, 40)));
      var json = new ByteWriter();
      Json.createEncoder(Tariff.class, NAMING).encodeValue(tariff, json);
      assertThat(
              Json.createDecoder(Tariff.class, NAMING)
                  .decodeValue(json.getArray(), 0, json.getPosition()))
          .isEqualTo(tariff);
      var codec = Codecs.forType(Tariff.class);
      assertThat(codec.fromBytes(codec.toBytes(tariff))).isEqualTo(tariff);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "20822,\"price\":1",
        "\"2027-02-30\",\"price\":1",
        "\"2027-01-04\",\"price\":\"MDk=\"",
        "\"2027-01-04\",\"price\":\"1,5\"",
        "\"2027-01-04\",\"price\":1e999999999",
        "\"2027-01-04\",\"price\":1e99999999999"
      })
  void rejectsAMalformedDateOrDecimal(String fields) {
    assertThatThrownBy(
            () ->
                decodeText(
                    Json.createDecoder(Tariff.class, NAMING), "{\"valid_from\":" + fields + "}"))
        .isInstanceOf(MalformedRecordException.class)
        .hasMessageStartingWith("field ");
  }

  private static <T> T decodeText(Decoder<T> decoder, String text) throws MalformedRecordException {
    byte[] bytes = text.getBytes(UTF_8);
    return decoder.decodeValue(bytes, 0, bytes.length);
  }
}
