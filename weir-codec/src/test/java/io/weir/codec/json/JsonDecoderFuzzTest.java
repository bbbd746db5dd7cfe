package io.weir.codec.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.RandomDocuments.Reading;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JsonDecoderFuzzTest {
  private static final List<Integer> ORDER = List.of(0, 1, 2, 3, 4);

  private final Decoder<Reading> decoder = Json.createDecoder(Reading.class, JsonNaming.SNAKE_CASE);
  private final RecordDecoder general = new RecordDecoder(Reading.class, JsonNaming.SNAKE_CASE);
  private final Decoder<Object> reference =
      (array, offset, length) -> {
        var reader = new JsonReader(array, offset, length);
        Object value = general.readRecord(reader, null);
        if (reader.peekToken() >= 0) {
          throw reader.createError("text after the object");
        }
        return value;
      };
  private final Random random = new Random(3);
  private final RandomDocuments documents = new RandomDocuments(random);

  @Test
  void decodesEveryFormOfReading() {
    for (int iteration = 0; iteration < 20_000; iteration++) {
      Reading expected = documents.createReading();
      byte[] document = documents.formatReading(expected);
      assertThat(decodeRange(document, 0, document.length))
          .as(() -> new String(document, UTF_8))
          .contains(expected);
    }
  }

  @Test
  void rejectsEveryTruncatedDocument() {
    for (int iteration = 0; iteration < 300; iteration++) {
      byte[] document = documents.formatReading(documents.createReading());
      int lastIndex = new String(document, ISO_8859_1).lastIndexOf('}');
      for (int length = 0; length <= lastIndex; length++) {
        assertThat(decodeRange(document, 0, length)).as("iteration=%d", iteration).isEmpty();
        assertThat(decodeRange(Arrays.copyOf(document, length), 0, length))
            .as("iteration=%d", iteration)
            .isEmpty();
      }
    }
  }

  @Test
  void ignoresBytesOutsideRangeOfMutatedDocuments() {
    int acceptedCount = 0;
    for (int iteration = 0; iteration < 30_000; iteration++) {
      byte[] document =
          documents.mutateDocument(documents.formatReading(documents.createReading()));
      byte[] padded = new byte[document.length + 48];
      Arrays.fill(padded, (byte) "\"}1 ".charAt(random.nextInt(4)));
      int offset = random.nextInt(16);
      System.arraycopy(document, 0, padded, offset, document.length);

      Optional<Reading> expected = decodeRange(document, 0, document.length);
      assertThat(decodeRange(padded, offset, document.length))
          .as("iteration=%d", iteration)
          .isEqualTo(expected);
      acceptedCount += expected.isPresent() ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(3_000, 27_000);
  }

  @Test
  void agreesWithGeneralDecoderOnMutatedDocuments() {
    for (int iteration = 0; iteration < 30_000; iteration++) {
      byte[] document =
          documents.mutateDocument(documents.formatReading(documents.createReading()));
      assertThat(decodeOrDescribe(decoder, document))
          .as("iteration=%d", iteration)
          .isEqualTo(decodeOrDescribe(reference, document));
    }
  }

  @Test
  void acceptsACompactDocumentOnlyWithTheValueOfTheGeneralDecoder() {
    CompactDecoder compact = new WidthSpecializingDecoder(general, ORDER);
    int acceptedCount = 0;
    for (int iteration = 0; iteration < 100_000; iteration++) {
      byte[] valid =
          "{\"meter\":\"%s\",\"feeder\":\"F\",\"ts\":%d,\"power_w\":%d,\"voltage_mv\":%d}"
              .formatted(
                  "M".repeat(1 + random.nextInt(64)),
                  random.nextLong(10_000_000_000_000_000L) >> random.nextInt(54),
                  random.nextInt() >> random.nextInt(32),
                  random.nextInt() >>> (1 + random.nextInt(31)))
              .getBytes(UTF_8);
      assertThat(compact.decodeDocument(valid, 0, valid.length))
          .isEqualTo(decodeOrDescribe(reference, valid));
      byte[] mutated = documents.mutateDocument(valid);
      int length = mutated.length - (random.nextInt(8) == 0 ? random.nextInt(mutated.length) : 0);
      Object value = compact.decodeDocument(mutated, 0, length);
      if (value != null) {
        acceptedCount++;
        assertThat(value)
            .as("iteration=%d", iteration)
            .isEqualTo(decodeOrDescribe(reference, Arrays.copyOf(mutated, length)));
      }
    }
    assertThat(acceptedCount).isBetween(10_000, 90_000);
  }

  @Test
  void acceptsFixedWidthsOnlyWithTheValueOfTheGeneralDecoder() {
    int acceptedCount = 0;
    for (int round = 0; round < 60; round++) {
      List<Integer> widths =
          IntStream.of(40, 40, 16, 9, 9).mapToObj(limit -> 1 + random.nextInt(limit)).toList();
      CompactDecoder compact =
          CompactCompiler.compileOrder(
              general,
              ORDER,
              widths.stream()
                  .map(width -> random.nextInt(4) == 0 ? CompactCompiler.ANY_WIDTH : width)
                  .toList());
      for (int iteration = 0; iteration < 1_000; iteration++) {
        byte[] valid = formatWidths(widths);
        assertThat(decodePadded(compact, valid, valid.length))
            .isEqualTo(decodeOrDescribe(reference, valid));
        byte[] mutated = random.nextBoolean() ? documents.mutateDocument(valid) : valid;
        mutated[random.nextInt(mutated.length)] = (byte) random.nextInt(256);
        int length = mutated.length - (random.nextInt(8) == 0 ? random.nextInt(mutated.length) : 0);
        if (decodePadded(compact, mutated, length) instanceof Object value) {
          acceptedCount++;
          assertThat(value)
              .as("round=%d iteration=%d", round, iteration)
              .isEqualTo(decodeOrDescribe(reference, Arrays.copyOf(mutated, length)));
        }
      }
    }
    assertThat(acceptedCount).isBetween(1_000, 30_000);
  }

  @Test
  void decodesCorrectlyWhileTheUsualWidthsChange() {
    var compact = new WidthSpecializingDecoder(general, ORDER);
    var buffer = new byte[4_096];
    for (List<Integer> usual : List.of(List.of(9, 6, 13, 4, 6), List.of(17, 8, 8, 1, 9))) {
      for (int count = 0; !compact.getUsualWidths().equals(usual); count++) {
        assertThat(count).isLessThan(5_000);
        byte[] common = formatWidths(usual);
        byte[] rare = formatWidths(List.of(3, 3, 3, 3, 3));
        Object commonValue = decodeOrDescribe(reference, common);
        Object rareValue = decodeOrDescribe(reference, rare);
        // The samples depend on a document's position and on its last value.
        for (int start = 0; start < 3_000; start++) {
          byte[] document = start % 50 == 0 ? rare : common;
          System.arraycopy(document, 0, buffer, start, document.length);
          Object value = compact.decodeDocument(buffer, start, start + document.length);
          if (!(start % 50 == 0 ? rareValue : commonValue).equals(value)) {
            fail("value=%s at count=%d", value, count);
          }
        }
      }
    }
  }

  @Test
  void adoptsNoWidthThatAnEighthOfTheDocumentsLack() {
    var compact = new WidthSpecializingDecoder(general, ORDER);
    byte[] common = formatWidths(List.of(9, 6, 13, 4, 6));
    byte[] rare = formatWidths(List.of(9, 6, 13, 3, 6));
    var buffer = new byte[128 * 1024];
    for (int start = 0; start < 100_000; start++) {
      byte[] document = random.nextInt(8) == 0 ? rare : common;
      System.arraycopy(document, 0, buffer, start, document.length);
      assertThat(compact.decodeDocument(buffer, start, start + document.length)).isNotNull();
    }
    assertThat(compact.getUsualWidths()).containsExactly(9, 6, 13, CompactCompiler.ANY_WIDTH, 6);
  }

  @Test
  void decodesNestedRecordsLikeWholeDocuments() {
    record Envelope(List<Reading> readings, int last) {}
    Decoder<Envelope> envelopes = Json.createDecoder(Envelope.class, JsonNaming.SNAKE_CASE);
    for (int iteration = 0; iteration < 3_000; iteration++) {
      var expected = new ArrayList<Reading>();
      var text = new StringJoiner(",", "{\"readings\":[", "],\"last\":1}");
      for (int count = random.nextInt(10); count > 0; count--) {
        expected.add(documents.createReading());
        text.add(new String(documents.formatReading(expected.getLast()), UTF_8));
      }
      assertThat(decodeOrDescribe(envelopes, text.toString().getBytes(UTF_8)))
          .as("iteration=%d", iteration)
          .isEqualTo(new Envelope(expected, 1));
    }
  }

  @Test
  void roundsShortDecimalsLikeTheJdk() throws MalformedRecordException {
    for (int iteration = 0; iteration < 100_000; iteration++) {
      String text =
          (random.nextBoolean() ? "-" : "")
              + (random.nextInt(4) == 0 ? "0" : drawDigits(1 + random.nextInt(17)))
              + (random.nextInt(4) == 0
                  ? ""
                  : "." + drawDigits(2 + random.nextInt(16)).substring(1))
              + (random.nextInt(8) == 0
                  ? "eE".charAt(iteration % 2) + "" + random.nextInt(-30, 30)
                  : "");
      byte[] bytes = text.getBytes(UTF_8);
      assertThat(Double.doubleToRawLongBits(new JsonReader(bytes, 0, bytes.length).readDouble()))
          .as(text)
          .isEqualTo(Double.doubleToRawLongBits(Double.parseDouble(text)));
    }
  }

  @Test
  void decodesCorrectlyAfterFieldOrderChanges() {
    record Sparse(int first, @Nullable Long second, int third) {}
    Decoder<Sparse> sparse = Json.createDecoder(Sparse.class, JsonNaming.UNCHANGED);
    List<String> texts =
        List.of(
            "{\"third\":3,\"first\":1}",
            "{\"third\":3,\"first\":1,\"second\":2}",
            "{\"second\":2,\"third\":3,\"x\":0,\"first\":1}",
            "{\"first\":1,\"third\":3}");
    for (String text : texts) {
      byte[] document = text.getBytes(UTF_8);
      var expected = new Sparse(1, text.contains("second") ? Long.valueOf(2) : null, 3);
      for (int iteration = 0; iteration < 20_000; iteration++) {
        assertThat(decodeOrDescribe(sparse, document)).isEqualTo(expected);
      }
      assertThat(decodeOrDescribe(sparse, text.replace("}", ",\"first\":1}").getBytes(UTF_8)))
          .asString()
          .contains("repeated");
    }
  }

  private @Nullable Object decodePadded(CompactDecoder compact, byte[] document, int length) {
    int paddedLength = length + CompactCompiler.computePadding(general, ORDER);
    byte[] padded = Arrays.copyOf(document, paddedLength);
    Arrays.fill(padded, Math.min(document.length, paddedLength), paddedLength, (byte) '1');
    return compact.decodeDocument(padded, 0, length);
  }

  private byte[] formatWidths(List<Integer> widths) {
    return "{\"meter\":\"%s\",\"feeder\":\"%s\",\"ts\":%s,\"power_w\":%s,\"voltage_mv\":%s}"
        .formatted(
            drawDigits(widths.get(0)),
            "F".repeat(widths.get(1)),
            drawDigits(widths.get(2)),
            (random.nextBoolean() ? "-" : "") + drawDigits(widths.get(3)),
            drawDigits(widths.get(4)))
        .getBytes(UTF_8);
  }

  private String drawDigits(int count) {
    var digits = new StringBuilder().append(1 + random.nextInt(9));
    random.ints(count - 1, 0, 10).forEach(digits::append);
    return digits.toString();
  }

  /** Returns the decoded value, or the message of the rejection. */
  private static Object decodeOrDescribe(Decoder<?> candidate, byte[] document) {
    try {
      return candidate.decodeValue(document, 0, document.length);
    } catch (MalformedRecordException exception) {
      return exception.getMessage();
    }
  }

  private Optional<Reading> decodeRange(byte[] array, int offset, int length) {
    try {
      return Optional.of(decoder.decodeValue(array, offset, length));
    } catch (MalformedRecordException _) {
      return Optional.empty();
    }
  }
}
