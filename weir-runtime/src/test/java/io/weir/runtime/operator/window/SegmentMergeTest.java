package io.weir.runtime.operator.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.runtime.operator.window.SegmentMerge.EncodedRecord;
import io.weir.runtime.operator.window.SegmentMerge.SegmentRecords;
import io.weir.state.Blob;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SegmentMergeTest {
  /** The size of a result of {@link #createRecord} in a block. */
  private static final int RECORD_BYTES = 18;

  private final Set<Blob> blobs = new HashSet<>();
  private int segmentReadCount;
  private long readBytes;

  private final class SpilledBlob implements Blob {
    private final byte[] bytes;
    private boolean spilled;

    SpilledBlob(byte[] bytes) {
      this.bytes = bytes;
      blobs.add(this);
    }

    @Override
    public int getLength() {
      return bytes.length;
    }

    @Override
    public byte[] readBytes() {
      assertThat(spilled && blobs.contains(this)).isTrue();
      readBytes += bytes.length;
      return bytes;
    }

    @Override
    public void spillBytes() {
      spilled = true;
    }

    @Override
    public void retainBlob() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void releaseBlob() {
      assertThat(blobs.remove(this)).isTrue();
    }
  }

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
      SegmentMerge merge = createMerge(segments, 1L << random.nextInt(14));

      assertThat(merge.countRecords()).isEqualTo(expected.size());
      for (int step = 0, index = 0; step < 500; step++) {
        index = random.nextInt(100) == 0 ? random.nextInt(200) : (index + random.nextInt(3)) % 200;
        assertThat(readValue(merge, index))
            .as("seed=%d", seed)
            .isEqualTo(expected.get(index).value());
      }
      merge.releaseBlobs();
      assertThat(blobs).isEmpty();
    }
  }

  @Test
  void readsSegmentsWithoutOverlapOnceInAPass() {
    SegmentMerge merge =
        createMerge(
            IntStream.range(0, 100)
                .mapToObj(
                    segmentIndex ->
                        IntStream.range(0, 10)
                            .mapToObj(index -> createRecord(0, 10 * segmentIndex + index))
                            .toList())
                .toList(),
            256);
    segmentReadCount = 0;

    for (int index = 0; index < 1000; index++) {
      assertThat(readValue(merge, index)).isEqualTo(createRecord(0, index).value());
    }
    assertThat(segmentReadCount).isEqualTo(100);
    assertThat(blobs).isEmpty();
  }

  /** Some records of different segments have equal positions. */
  @Test
  void continuesAtAnIndexInShortSteps() {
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
    for (int start = 0; start < expected.size(); start += 997) {
      // With bufferBytes=1, each spilled record is a block.
      SegmentMerge merge = createMerge(segments, 1);
      for (boolean isFound = false; !isFound; ) {
        long previousBytes = readBytes;
        segmentReadCount = 0;
        isFound = merge.seekRecord(start);
        assertThat(readBytes - previousBytes - segmentReadCount * 3000L * RECORD_BYTES)
            .isLessThan(600 * RECORD_BYTES);
        assertThat(segmentReadCount).isLessThanOrEqualTo(2);
      }
      for (int index = start; index < Math.min(start + 200, expected.size()); index++) {
        assertThat(readValue(merge, index)).isEqualTo(expected.get(index).value());
      }
    }
  }

  @Test
  void readsOverlappingSegmentsInProportionToTheirCount() {
    assertThat(countReadBytes(80)).isLessThan(2 * 8 * countReadBytes(10));
    assertThat(countReadBytes(640)).isLessThan(2 * 64 * countReadBytes(10));
  }

  @Test
  void releasesTheBlobsOfAnUnfinishedSort() {
    for (int stepCount = 1; stepCount < 60; stepCount++) {
      SegmentMerge merge = createMerge(createOverlappingSegments(80), 4096);
      for (int step = 0; step < stepCount; step++) {
        var _ = merge.seekRecord(0);
      }
      assertThat(blobs).isNotEmpty();
      merge.releaseBlobs();
      assertThat(blobs).isEmpty();
    }
  }

  private long countReadBytes(int segmentCount) {
    readBytes = 0;
    SegmentMerge merge = createMerge(createOverlappingSegments(segmentCount), 4096);
    long previousBytes;
    do {
      previousBytes = readBytes;
    } while (!merge.seekRecord(0));
    // The first record needs a block of each run, and the next one of its own run at most.
    assertThat(readBytes - previousBytes).as("bytes in the buffer").isLessThan(2 * 4096);
    for (int index = 0; index < merge.countRecords(); index++) {
      assertThat(readValue(merge, index)).hasSize(Integer.BYTES);
    }
    return readBytes;
  }

  private static List<List<EncodedRecord>> createOverlappingSegments(int segmentCount) {
    return IntStream.range(0, segmentCount)
        .mapToObj(_ -> IntStream.range(0, 100).mapToObj(time -> createRecord(time, 0)).toList())
        .toList();
  }

  private SegmentMerge createMerge(List<List<EncodedRecord>> segments, long bufferBytes) {
    return new SegmentMerge(
        segments.size(),
        index -> {
          long sizeBytes = (long) RECORD_BYTES * segments.get(index).size();
          segmentReadCount++;
          readBytes += sizeBytes;
          return new SegmentRecords(segments.get(index), sizeBytes);
        },
        SpilledBlob::new,
        bufferBytes);
  }

  private static byte[] readValue(SegmentMerge merge, int recordIndex) {
    for (boolean isFound = false; !isFound; ) {
      isFound = merge.seekRecord(recordIndex);
    }
    return merge.getValue();
  }

  private static EncodedRecord createRecord(long timestamp, int offset) {
    return new EncodedRecord(
        timestamp,
        ByteBuffer.allocate(Integer.BYTES).putInt(offset).array(),
        ByteBuffer.allocate(Integer.BYTES).putInt(-offset).array());
  }
}
