package io.weir.runtime.record;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FrontierOffsetsTest {
  /** The limit of a plan counts 42 bytes for each offset, of which two frames take 24. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 1400, 2700, 65_536})
  void readsAnOffsetIntoAtMostTwentyBytes(int offsetCount) {
    var output = new ByteWriter();
    for (int origin = 0; origin < offsetCount; origin++) {
      output.writeInt(origin);
      output.writeLong(0);
    }
    byte[] bytes = output.toByteArray();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long minAllocatedBytes = Long.MAX_VALUE;
    // The first round also loads classes.
    for (int round = 0; round < 3; round++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      Frontier frontier = Frontier.readFrom(new ByteReader(bytes));
      minAllocatedBytes =
          Math.min(minAllocatedBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
      assertThat(frontier.getOffsetCount()).isEqualTo(offsetCount);
    }
    assertThat(minAllocatedBytes).isLessThanOrEqualTo(20L * offsetCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 8, 9, 1000, 50_000})
  void keepsTheLowestOffsetOfEachOrigin(int writeCount) {
    var random = new Random(writeCount);
    var written = new Frontier();
    var expected = new HashMap<Integer, Long>();
    for (int index = 0; index < writeCount; index++) {
      int origin = random.nextInt(3) << 16 | random.nextInt(writeCount);
      long offset = random.nextInt(100);
      written.lowerOffset(origin, offset);
      expected.merge(origin, offset, Math::min);
    }
    var output = new ByteWriter();
    written.writeOffsets(output);

    Frontier frontier = Frontier.readFrom(new ByteReader(output.toByteArray()));

    var entries = new HashMap<Integer, Long>();
    frontier.forEachEntry(entries::put);
    assertThat(entries.equals(expected)).isTrue();
    assertThat(frontier.getOffsetCount()).isEqualTo(expected.size());
    for (int origin = 0; origin < 3 << 16; origin += 7) {
      assertThat(frontier.getOffset(origin, -1)).isEqualTo(expected.getOrDefault(origin, -1L));
    }
  }
}
