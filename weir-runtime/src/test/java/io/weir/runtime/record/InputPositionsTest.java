package io.weir.runtime.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class InputPositionsTest {
  @Test
  void ordersEncodingsLikeTheirNumbers() {
    var random = new Random(1);
    for (int index = 0; index < 100_000; index++) {
      long[] left = createNumbers(random);
      long[] right = createNumbers(random);
      assertThat(Integer.signum(Arrays.compareUnsigned(encodeNumbers(left), encodeNumbers(right))))
          .as("index=%d", index)
          .isEqualTo(Integer.signum(Arrays.compare(left, right)));
    }
  }

  @Test
  void omitsInsignificantBytes() {
    assertThat(encodeNumbers(0, -1, 255, -256, 256)).hasSize(1 + 1 + 2 + 2 + 3);
  }

  private static long[] createNumbers(Random random) {
    return LongStream.generate(() -> random.nextLong() >> random.nextInt(Long.SIZE))
        .limit(random.nextInt(4))
        .toArray();
  }

  private static byte[] encodeNumbers(long... numbers) {
    var output = new ByteWriter();
    Arrays.stream(numbers).forEach(number -> InputPositions.writeNumber(number, output));
    return output.toByteArray();
  }
}
