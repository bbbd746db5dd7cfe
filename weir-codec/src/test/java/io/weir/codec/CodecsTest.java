package io.weir.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CodecsTest {
  private enum Color {
    RED,
    GREEN {
      @Override
      public String toString() {
        return "green";
      }
    }
  }

  private sealed interface Message {}

  private record Ping() implements Message {}

  private record Payload(long sequence, String text) implements Message {}

  private record Sample(int first, int second, int third, int fourth) {}

  private record Composite(
      boolean flag,
      int count,
      long total,
      double ratio,
      Long boxed,
      String text,
      Color color,
      Message message,
      List<Sample> samples,
      Set<String> tags,
      Map<String, List<Integer>> groups) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Blob(byte[] content) {}

  private sealed interface Event {}

  @SuppressWarnings("UnusedNestedClass") // Found by reflection.
  private interface Order {
    record Created(long id) implements Event {}
  }

  @SuppressWarnings("UnusedNestedClass") // Found by reflection.
  private interface User {
    record Created(long id) implements Event {}
  }

  private record Batch(List<Sample> samples) {}

  private record Unsupported(Thread thread) {}

  private record Container(List<Unsupported> items) {}

  private static final Composite FIXTURE =
      new Composite(
          true,
          -2,
          3,
          1.5,
          null,
          "é",
          Color.GREEN,
          new Payload(4, "€"),
          List.of(new Sample(5, 6, 7, 8)),
          Set.of("t"),
          Map.of("g", Arrays.asList(9, null)));

  @Test
  void roundTripsConsecutiveRandomValues() {
    var random = new Random(1);
    Codec<Composite> codec = Codecs.forType(Composite.class);
    List<Composite> expected = Stream.generate(() -> createComposite(random)).limit(5_000).toList();
    var output = new ByteWriter(0);
    expected.forEach(value -> codec.writeValue(value, output));

    var input = new ByteReader(output.toByteArray());
    for (Composite value : expected) {
      assertThat(codec.readValue(input)).isEqualTo(value);
    }
    assertThat(input.getRemaining()).isZero();
  }

  @Test
  void keepsStoredFormat() {
    byte[] stored =
        HexFormat.of()
            .parseHex(
                String.join(
                    "",
                    "01", // flag
                    "feffffff", // count
                    "0300000000000000", // total
                    "000000000000f83f", // ratio
                    "00", // boxed
                    "03e9", // text
                    "0101", // color
                    "010004000000000000000420ac", // message
                    "01010105000000060000000700000008000000", // samples
                    "01010374", // tags
                    "010103670102010900000000")); // groups
    String schema =
        "record(flag:boolean,count:int,total:long,ratio:double,boxed:LONG,text:string,"
            + "color:enum(RED:constant,GREEN:constant),"
            + "message:union(Payload:record(sequence:long,text:string),Ping:record),"
            + "samples:list(:record(first:int,second:int,third:int,fourth:int)),"
            + "tags:set(:string),groups:map(:string,:list(:INT)))";

    assertThat(Codecs.getSchema(Composite.class)).isEqualTo(schema);
    assertThat(Codecs.forType(Composite.class).toBytes(FIXTURE)).isEqualTo(stored);
    assertThat(Codecs.forStoredSchema(Composite.class, schema).fromBytes(stored))
        .isEqualTo(FIXTURE);
  }

  @Test
  void keepsStoredFormatOfScalars() {
    assertStoredForm(Byte.class, (byte) -2, "BYTE", "fe");
    assertStoredForm(Short.class, (short) -2, "SHORT", "feff");
    assertStoredForm(Character.class, '€', "CHAR", "ac20");
    assertStoredForm(Float.class, 1.5f, "FLOAT", "0000c03f");
    assertStoredForm(byte[].class, new byte[] {7}, "bytes", "0107");
    assertStoredForm(int[].class, new int[] {1, -1}, "ints", "0201000000ffffffff");
    assertStoredForm(long[].class, new long[] {2}, "longs", "010200000000000000");
    assertStoredForm(double[].class, new double[] {1.5}, "doubles", "01000000000000f83f");
    assertStoredForm(
        Instant.class, Instant.ofEpochSecond(1, 2), "instant", "010000000000000002000000");
    assertStoredForm(
        Duration.class, Duration.ofSeconds(-1, 2), "duration", "ffffffffffffffff02000000");
    assertStoredForm(UUID.class, new UUID(1, 2), "uuid", "01000000000000000200000000000000");
    assertStoredForm(BigDecimal.class, new BigDecimal("-2.50"), "decimal", "02ff0602000000");
  }

  @Test
  void roundTripsNarrowPrimitiveComponents() {
    record Narrow(byte first, short second, char third, float fourth, Instant fifth) {}
    var value = new Narrow((byte) -1, Short.MIN_VALUE, Character.MAX_VALUE, Float.NaN, null);
    assertThat(copyValue(Narrow.class, value)).isEqualTo(value);
  }

  @Test
  void preservesOrderOfAccessOrderedMaps() {
    record Cache(Map<String, Integer> entries) {}
    var entries = new LinkedHashMap<String, Integer>(16, 0.75f, true);
    entries.put("b", 1);
    entries.put("a", 2);
    assertThat(copyValue(Cache.class, new Cache(entries)).entries())
        .containsExactly(Map.entry("b", 1), Map.entry("a", 2));
  }

  @Test
  void rejectsSubtypesWithEqualSimpleNames() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codecs.forType(Event.class))
        .withMessageContaining("[Created, Created]");
  }

  @Test
  void rejectsSetsAndMapsInKeys() {
    record SetKey(List<Set<String>> tags) {}
    record MapKey(Map<String, String> labels) {}
    for (Class<?> type : List.of(SetKey.class, MapKey.class)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Codecs.getKeySchema(type))
          .withMessageContaining(type.getSimpleName());
    }
    assertThat(Codecs.getKeySchema(Batch.class)).isEqualTo(Codecs.getSchema(Batch.class));
  }

  @Test
  void roundTripsNullComponents() {
    var value = new Composite(false, 0, 0, 0, null, null, null, null, null, null, null);
    assertThat(copyValue(Composite.class, value)).isEqualTo(value);
  }

  @Test
  void roundTripsEveryCodeUnitIncludingUnpairedSurrogates() {
    for (int codeUnit = 0; codeUnit <= Character.MAX_VALUE; codeUnit++) {
      String text = "a" + (char) codeUnit;
      assertThat(copyValue(String.class, text)).isEqualTo(text);
    }
  }

  @Test
  void roundTripsStringsAtHeaderLengthBoundaries() {
    for (int length : new int[] {0, 62, 63, 64, 8190, 8191, 8192}) {
      for (String unit : List.of("a", "é", "€")) {
        assertThat(copyValue(String.class, unit.repeat(length))).isEqualTo(unit.repeat(length));
      }
    }
  }

  @Test
  void roundTripsByteArrays() {
    assertThat(copyValue(Blob.class, new Blob(new byte[] {0, -1})).content())
        .containsExactly(0, -1);
    assertThat(copyValue(Blob.class, new Blob(null)).content()).isNull();
    assertThat(copyValue(byte[].class, new byte[0])).isEmpty();
  }

  @Test
  void writesFourIntsInSixteenBytes() {
    assertThat(
            Codecs.forType(Sample.class)
                .toBytes(new Sample(-1, Integer.MIN_VALUE, Integer.MAX_VALUE, 0)))
        .hasSize(16);
  }

  @Test
  void rejectsEveryTruncatedRange() {
    Codec<Composite> codec = Codecs.forType(Composite.class);
    byte[] bytes = codec.toBytes(FIXTURE);
    for (int length = 0; length < bytes.length; length++) {
      ByteReader input = new ByteReader().wrapRange(bytes, 0, length);
      assertThatThrownBy(() -> codec.readValue(input))
          .as("length=%d", length)
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
  }

  @Test
  void rejectsCorruptLengthsBeforeAllocation() {
    byte[] presentWithMaxLength = HexFormat.of().parseHex("01ffffffff07");
    assertUnderflow(Blob.class, presentWithMaxLength);
    assertUnderflow(Batch.class, presentWithMaxLength);
    assertUnderflow(Batch.class, HexFormat.of().parseHex("01ffffffff0f"));
    assertUnderflow(long[].class, HexFormat.of().parseHex("ffffffff07"));
    assertUnderflow(String.class, HexFormat.of().parseHex("ffffffff07"));
    assertUnderflow(String.class, HexFormat.of().parseHex("feffffff07"));
  }

  @Test
  void reportsPathOfUnsupportedComponent() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codecs.forType(Container.class))
        .withMessageContainingAll("Container.items[].thread", "java.lang.Thread");
  }

  private static <T> void assertStoredForm(Class<T> type, T value, String schema, String hex) {
    assertThat(Codecs.getSchema(type)).isEqualTo(schema);
    assertThat(HexFormat.of().formatHex(Codecs.forType(type).toBytes(value))).isEqualTo(hex);
    assertThat(Codecs.forStoredSchema(type, schema).fromBytes(HexFormat.of().parseHex(hex)))
        .isEqualTo(value);
  }

  private static void assertUnderflow(Class<?> type, byte[] bytes) {
    assertThatThrownBy(() -> Codecs.forType(type).fromBytes(bytes))
        .isInstanceOf(IndexOutOfBoundsException.class)
        .hasMessageContaining("remaining");
  }

  private static <T> T copyValue(Class<T> type, T value) {
    Codec<T> codec = Codecs.forType(type);
    return codec.fromBytes(codec.toBytes(value));
  }

  private static Composite createComposite(Random random) {
    List<Sample> samples =
        Stream.generate(
                () ->
                    new Sample(
                        random.nextInt(), random.nextInt(), random.nextInt(), random.nextInt()))
            .limit(random.nextInt(4))
            .toList();
    return new Composite(
        random.nextBoolean(),
        RandomValues.createInt(random),
        RandomValues.createLong(random),
        Double.longBitsToDouble(RandomValues.createLong(random)),
        random.nextBoolean() ? null : Long.valueOf(random.nextLong()),
        RandomValues.createText(random, 100),
        random.nextBoolean() ? Color.RED : Color.GREEN,
        random.nextBoolean()
            ? new Ping()
            : new Payload(random.nextLong(), RandomValues.createText(random, 10)),
        samples,
        Set.of("a" + RandomValues.createText(random, 10), "b"),
        Map.of(RandomValues.createText(random, 10), Arrays.asList(null, random.nextInt())));
  }

  @Test
  void tellsADeclaredFinalEqualsFromTheDerivedOne() {
    record Derived(String name) {}
    record IgnoringCase(String name) {
      @Override
      public final boolean equals(Object other) {
        return other instanceof IgnoringCase key && name.equalsIgnoreCase(key.name);
      }

      @Override
      public final int hashCode() {
        return name.length();
      }
    }
    record Enclosing(IgnoringCase key) {}
    assertThat(Codecs.hasValueEquality(Derived.class)).isTrue();
    assertThat(Codecs.hasValueEquality(IgnoringCase.class)).isFalse();
    assertThat(Codecs.hasValueEquality(Enclosing.class)).isFalse();
  }
}
