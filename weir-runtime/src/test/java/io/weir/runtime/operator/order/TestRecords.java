package io.weir.runtime.operator.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Records;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** Records and in-memory storage for the tests of reordering. */
final class TestRecords {
  static final int ORIGIN_COUNT = 3;
  static final int RECORDS_PER_ORIGIN = 300;
  private static final int RECORD_BYTES = 35;
  static final int CHUNK_BYTES = 20 * RECORD_BYTES;

  record Input(int origin, long offset, byte key, int sequence) {}

  private record MemoryBlob(ByteWriter bytes) implements Blob {
    @Override
    public int getLength() {
      return bytes.getPosition();
    }

    @Override
    public byte[] readBytes() {
      return bytes.toByteArray();
    }

    @Override
    public void spillBytes() {}

    @Override
    public void retainBlob() {}

    @Override
    public void releaseBlob() {}
  }

  private TestRecords() {}

  /** Interleaves a fast and a slow path, each of which keeps the order of its origins. */
  static List<Input> createArrivals(Random random) {
    List<ArrayDeque<Input>> paths = List.of(new ArrayDeque<>(), new ArrayDeque<>());
    int keyCount = 1 + random.nextInt(40);
    for (int index = 0; index < ORIGIN_COUNT * RECORDS_PER_ORIGIN; index++) {
      ArrayDeque<Input> path = paths.get(random.nextInt(2));
      byte key = (byte) random.nextInt(keyCount);
      // A flat-map emits several records with one offset.
      for (int sequence = 0, count = 1 + random.nextInt(3); sequence < count; sequence++) {
        path.add(new Input(index % ORIGIN_COUNT, index / ORIGIN_COUNT, key, sequence));
      }
    }
    var arrivals = new ArrayList<Input>();
    while (!paths.getFirst().isEmpty() || !paths.getLast().isEmpty()) {
      ArrayDeque<Input> path = paths.get(random.nextInt(8) == 0 ? 1 : 0);
      if (!path.isEmpty()) {
        arrivals.add(path.removeFirst());
      }
    }
    return arrivals;
  }

  static void assertOffsetOrder(List<Input> output) {
    output.stream()
        .collect(Collectors.groupingBy(input -> List.of(input.origin(), (int) input.key())))
        .values()
        .forEach(
            group ->
                assertThat(group)
                    .isSortedAccordingTo(
                        Comparator.comparingLong(Input::offset).thenComparingInt(Input::sequence)));
  }

  static List<Input> decodeRecords(ByteWriter output) {
    var result = new ArrayList<Input>();
    byte[] array = output.getArray();
    for (int start = 0; start < output.getPosition(); start += Records.getLength(array, start)) {
      result.add(
          new Input(
              Records.getOrigin(array, start),
              Records.getOffset(array, start),
              array[Records.getKeyStart(start)],
              (int) Records.getTimestamp(array, start)));
    }
    return result;
  }

  static byte[] encodeRecord(Input input) {
    var record = new CurrentRecord(0);
    record.origin = input.origin();
    record.offset = input.offset();
    record.timestamp = input.sequence();
    var output = new ByteWriter();
    Records.finishRecord(
        output, Records.startRecord(output, record, new byte[] {input.key()}, 0, 1));
    return output.toByteArray();
  }

  /** Returns a storage that only creates blobs. */
  static JobStorage createStorage() {
    return (JobStorage)
        Proxy.newProxyInstance(
            JobStorage.class.getClassLoader(),
            new Class<?>[] {JobStorage.class},
            (_, _, arguments) -> {
              assertThat((byte[]) arguments[0]).hasSizeLessThanOrEqualTo(2 * CHUNK_BYTES);
              var bytes = new ByteWriter();
              bytes.writeBytes((byte[]) arguments[0]);
              return new MemoryBlob(bytes);
            });
  }
}
