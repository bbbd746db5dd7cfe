package io.weir.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class InPlaceMergerTest {
  private static final List<String> TEXTS =
      Arrays.asList(
          "",
          "a",
          "feeder",
          "feedes",
          "\u00e4".repeat(20),
          "x".repeat(63),
          "x".repeat(64),
          "\u20ac",
          null);

  private record Row(int count, String first, boolean flag, double mean, String second, long sum) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record ArrayView(byte[] bytes) implements ValueView {
    @Override
    public int getLength() {
      return bytes.length;
    }

    @Override
    public byte getByte(int offset) {
      return bytes[offset];
    }

    @Override
    public int getInt(int offset) {
      return Bytes.getInt(bytes, offset);
    }

    @Override
    public long getLong(int offset) {
      return Bytes.getLong(bytes, offset);
    }

    @Override
    public void putByte(int offset, byte value) {
      bytes[offset] = value;
    }

    @Override
    public void putInt(int offset, int value) {
      Bytes.putInt(bytes, offset, value);
    }

    @Override
    public void putLong(int offset, long value) {
      Bytes.putLong(bytes, offset, value);
    }

    @Override
    public boolean containsRange(int offset, byte[] array, int arrayOffset, int length) {
      return offset + length <= bytes.length
          && Bytes.equalRanges(bytes, offset, array, arrayOffset, length);
    }
  }

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesTheMergedValueOrChangesNothing(boolean encodesAddition) {
    InPlaceMerger merger = compileMerger(Row.class, encodesAddition);
    var codec = Codecs.forType(Row.class);
    int replacedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      Row stored = createRow(selectText(), selectText());
      Row addition = varyRow(stored);
      Row variant = varyRow(addition);
      byte[] array = codec.toBytes(stored);
      boolean replaced =
          merger.mergeValue(
              array,
              0,
              addition,
              (left, right) -> {
                assertThat(List.of(left, right)).containsExactly(stored, addition);
                return keepEqualStrings(variant, (Row) right);
              });
      assertThat(array)
          .as("iteration=%d", iteration)
          .isEqualTo(codec.toBytes(replaced ? variant : stored));
      replacedCount += replaced ? 1 : 0;
    }
    assertThat(replacedCount).isBetween(4_000, 12_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesBoxedNumbers(boolean encodesAddition) {
    checkMerge(encodesAddition, Long.class, 1L << 40, -3L, Long::sum);
    checkMerge(encodesAddition, Integer.class, 7, 300, (left, right) -> left - right);
    checkMerge(encodesAddition, Double.class, -0.0, 0.0, Math::min);
    checkMerge(encodesAddition, Boolean.class, true, false, Boolean::logicalAnd);
  }

  @Test
  void declinesARecordThatIsNotFlat() {
    record Nested(List<Long> values) {}
    var value = new Nested(List.of(1L));
    byte[] array = Codecs.forType(Nested.class).toBytes(value);
    assertThat(
            InPlaceMerger.compileMerger(Nested.class)
                .mergeValue(array, 0, value, (left, _) -> left))
        .isFalse();
  }

  private static <T> void checkMerge(
      boolean encodesAddition, Class<T> type, T stored, T addition, BinaryOperator<T> merge) {
    byte[] array = Codecs.forType(type).toBytes(stored);
    assertThat(
            compileMerger(type, encodesAddition)
                .mergeValue(
                    array,
                    0,
                    addition,
                    (left, right) -> merge.apply(type.cast(left), type.cast(right))))
        .isTrue();
    assertThat(array).isEqualTo(Codecs.forType(type).toBytes(merge.apply(stored, addition)));
  }

  private static <T> InPlaceMerger compileMerger(Class<T> type, boolean encodesAddition) {
    if (!encodesAddition) {
      return InPlaceMerger.compileMerger(type);
    }
    EncodedValueMerger merger = EncodedValueMerger.compileMerger(type);
    return (array, start, addition, merge) -> {
      var encoded = new ByteWriter();
      encoded.writeByte(0);
      Codecs.forType(type).writeValue(type.cast(addition), encoded);
      return merger.mergeEncoded(new ArrayView(array), start, encoded.toByteArray(), 1, merge);
    };
  }

  /** Returns {@code row} with the instances of the strings that {@code source} has too. */
  private static Row keepEqualStrings(Row row, Row source) {
    return new Row(
        row.count(),
        Objects.equals(row.first(), source.first()) ? source.first() : row.first(),
        row.flag(),
        row.mean(),
        Objects.equals(row.second(), source.second()) ? source.second() : row.second(),
        row.sum());
  }

  private Row varyRow(Row row) {
    return createRow(
        random.nextInt(8) == 0 ? selectText() : row.first(),
        random.nextInt(8) == 0 ? selectText() : row.second());
  }

  private Row createRow(String first, String second) {
    return new Row(
        random.nextInt(),
        first,
        random.nextBoolean(),
        random.nextDouble(),
        second,
        random.nextLong());
  }

  private String selectText() {
    return TEXTS.get(random.nextInt(TEXTS.size()));
  }
}
