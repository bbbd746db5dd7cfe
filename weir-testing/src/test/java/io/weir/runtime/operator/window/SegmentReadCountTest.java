package io.weir.runtime.operator.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.runtime.operator.window.SegmentMerge.EncodedRecord;
import io.weir.testing.ExpectedFailure;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SegmentReadCountTest {
  private static final int SEGMENT_SIZE = 100;

  @Test
  @ExpectedFailure(value = "shuffled-hot-key-fires-slowly", message = "reads of 80 segments")
  void readsOverlappingSegmentsInProportionToTheirCount() {
    assertThat(countReads(80)).as("reads of 80 segments").isLessThan(2 * 8 * countReads(10));
  }

  private static int countReads(int segmentCount) {
    var readCount = new AtomicInteger();
    var merge =
        new SegmentMerge(
            segmentCount,
            _ -> {
              readCount.incrementAndGet();
              return IntStream.range(0, SEGMENT_SIZE)
                  .mapToObj(timestamp -> new EncodedRecord(timestamp, new byte[0], new byte[1]))
                  .toList();
            },
            4096);
    for (int index = 0; index < segmentCount * SEGMENT_SIZE; index++) {
      assertThat(merge.readValue(index)).hasSize(1);
    }
    return readCount.get();
  }
}
