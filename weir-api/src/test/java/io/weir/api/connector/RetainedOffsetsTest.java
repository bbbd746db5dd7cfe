package io.weir.api.connector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RetainedOffsetsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void lacksExactlyTheOmittedOffsetsOfItsRange(int seed) {
    var random = new SplittableRandom(seed);
    long[] maxSteps = {1, 1, 3, 300, seed % 4 < 2 ? 100_000 : 1L << 33};
    var builder = new RetainedOffsets.Builder(5, seed % 2 == 0 ? Long.MAX_VALUE : 1_000);
    var offsets = new TreeSet<Long>();
    for (long offset = 5 + random.nextInt(3);
        offsets.size() < 3_000;
        offset += 1 + random.nextLong(maxSteps[random.nextInt(maxSteps.length)])) {
      offsets.add(offset);
      builder.addOffset(offset);
    }
    long endOffset = offsets.last() + 2;

    RetainedOffsets retained = builder.buildOffsets(endOffset).shiftOffsets(1_000);

    assertThat(retained.truncated()).isEqualTo(seed % 2 == 1);
    assertThat(retained.startOffset() > 1_005).isEqualTo(retained.truncated());
    assertThat(retained.startOffset()).isLessThanOrEqualTo(offsets.last() + 1_000);
    for (long center : offsets) {
      for (long offset = center - 3; offset <= center + 3; offset++) {
        boolean covered = offset + 1_000 >= retained.startOffset() && offset < endOffset;
        assertThat(retained.lacksOffset(offset + 1_000))
            .isEqualTo(covered && !offsets.contains(offset));
      }
    }
  }

  @Test
  void holdsAMillionAndAHalfScatteredOffsets() {
    var builder = new RetainedOffsets.Builder(0, RetainedOffsets.MAX_BYTES);
    for (long offset = 0; offset < 75_000_000; offset += 50) {
      builder.addOffset(offset);
    }

    assertThat(builder.buildOffsets(75_000_000).lacksOffset(1)).isTrue();
  }
}
