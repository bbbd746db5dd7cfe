package io.weir.runtime.operator.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.operator.window.SegmentMerge.EncodedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class SortedSegmentTest {
  /** The segments are shuffled, ascending or descending, and some of their records are equal. */
  @Test
  void returnsTheSortedRecordAtEachIndexInAnyOrderOfAccess() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(31L * seed);
      int recordCount = seed % 50 == 49 ? 5000 : seed % 50;
      int timestampBound = 1 << random.nextInt(12);
      var records = new ArrayList<EncodedRecord>();
      for (int index = 0; index < recordCount; index++) {
        long timestamp = random.nextInt(timestampBound) - 3;
        records.add(new EncodedRecord(timestamp, createBytes(random), createBytes(random)));
      }
      List<EncodedRecord> expected = records.stream().sorted(EncodedRecord.ORDER).toList();
      var segment =
          new SortedSegment(
              encodeRecords(List.of(records, expected, expected.reversed()).get(seed % 3)));

      assertThat(segment.size()).isEqualTo(recordCount);
      for (int step = 0; step < 2 * recordCount; step++) {
        int index = step < recordCount ? random.nextInt(recordCount) : step - recordCount;
        assertThat(EncodedRecord.ORDER.compare(segment.get(index), expected.get(index)))
            .as("seed=%d, index=%d", seed, index)
            .isZero();
      }
    }
  }

  private static byte[] createBytes(Random random) {
    var bytes = new byte[random.nextInt(20) == 0 ? 200 : random.nextInt(3)];
    random.nextBytes(bytes);
    return bytes;
  }

  private static byte[] encodeRecords(List<EncodedRecord> records) {
    var list = new ByteWriter();
    for (EncodedRecord record : records) {
      var element = new ByteWriter();
      element.writeLong(record.timestamp());
      element.writeVarInt(record.value().length);
      element.writeBytes(record.value());
      element.writeBytes(record.position());
      list.writeVarInt(element.getPosition());
      list.writeBytes(element.toByteArray());
    }
    return list.toByteArray();
  }
}
