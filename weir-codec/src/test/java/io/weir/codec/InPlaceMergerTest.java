package io.weir.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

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

  private final Random random = new Random(1);

  @Test
  void storesTheMergedValueOrChangesNothing() {
    InPlaceMerger merger = InPlaceMerger.compileMerger(Row.class);
    var codec = Codecs.forType(Row.class);
    int replacedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      Row stored = createRow(selectText(), selectText());
      Row addition = varyRow(stored);
      Row merged = varyRow(addition);
      byte[] array = codec.toBytes(stored);
      boolean replaced =
          merger.mergeValue(
              array,
              0,
              addition,
              (left, right) -> {
                assertThat(List.of(left, right)).containsExactly(stored, addition);
                return merged;
              });
      assertThat(array)
          .as("iteration=%d", iteration)
          .isEqualTo(codec.toBytes(replaced ? merged : stored));
      replacedCount += replaced ? 1 : 0;
    }
    assertThat(replacedCount).isBetween(4_000, 12_000);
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
