package io.weir.runtime.operator.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.runtime.operator.window.SegmentMerge.EncodedRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SegmentMergeTest {
  /** A restore starts at any index, and the right side of a join restarts for each left record. */
  @Test
  void returnsTheSortedRecordAtEachIndexWithAnyBufferSize() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      var segments = new ArrayList<List<EncodedRecord>>();
      IntStream.rangeClosed(0, random.nextInt(20)).forEach(_ -> segments.add(new ArrayList<>()));
      var expected = new ArrayList<EncodedRecord>();
      for (int offset = 0; offset < 200; offset++) {
        EncodedRecord record = createRecord(random.nextInt(1 + seed), offset);
        expected.add(record);
        segments.get(random.nextInt(segments.size())).add(record);
      }
      expected.sort(EncodedRecord.ORDER);
      segments.forEach(segment -> segment.sort(EncodedRecord.ORDER));
      var merge = new SegmentMerge(segments.size(), segments::get, 1L << random.nextInt(14));

      assertThat(merge.countRecords()).isEqualTo(expected.size());
      for (int step = 0, index = 0; step < 500; step++) {
        index = random.nextInt(100) == 0 ? random.nextInt(200) : (index + random.nextInt(3)) % 200;
        assertThat(merge.readValue(index))
            .as("seed=%d", seed)
            .isEqualTo(expected.get(index).value());
      }
    }
  }

  @Test
  void readsSegmentsWithoutOverlapOnceInAPass() {
    var readCount = new AtomicInteger();
    var merge =
        new SegmentMerge(
            100,
            segmentIndex -> {
              readCount.incrementAndGet();
              return IntStream.range(0, 10)
                  .mapToObj(index -> createRecord(0, 10 * segmentIndex + index))
                  .toList();
            },
            256);
    readCount.set(0);

    for (int index = 0; index < 1000; index++) {
      assertThat(merge.readValue(index)).isEqualTo(createRecord(0, index).value());
    }
    assertThat(readCount).hasValue(100);
  }

  /** Some records of different segments have equal positions. */
  @Test
  void continuesAtAnIndexWithoutRepeatingTheMerge() {
    var random = new Random(0);
    var segments = new ArrayList<List<EncodedRecord>>();
    for (int size : new int[] {1, 63, 64, 3000, 3000, 3000}) {
      segments.add(
          IntStream.range(0, size)
              .mapToObj(_ -> createRecord(random.nextInt(size), random.nextInt(3)))
              .sorted(EncodedRecord.ORDER)
              .toList());
    }
    List<EncodedRecord> expected =
        segments.stream().flatMap(List::stream).sorted(EncodedRecord.ORDER).toList();
    for (int start = 0; start < expected.size(); start += 97) {
      var readCount = new AtomicInteger();
      var merge =
          new SegmentMerge(
              segments.size(),
              index -> {
                readCount.incrementAndGet();
                return segments.get(index);
              },
              1);
      var _ = merge.readValue(start);

      // With bufferBytes=1, each merged record takes a read.
      assertThat(readCount).hasValueLessThan(600);
      for (int index = start; index < Math.min(start + 200, expected.size()); index++) {
        assertThat(merge.readValue(index)).isEqualTo(expected.get(index).value());
      }
    }
  }

  private static EncodedRecord createRecord(long timestamp, int offset) {
    return new EncodedRecord(
        timestamp,
        ByteBuffer.allocate(Integer.BYTES).putInt(offset).array(),
        ByteBuffer.allocate(Integer.BYTES).putInt(-offset).array());
  }
}
