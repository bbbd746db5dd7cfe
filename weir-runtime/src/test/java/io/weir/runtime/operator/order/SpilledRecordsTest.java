package io.weir.runtime.operator.order;

import static io.weir.runtime.operator.order.TestRecords.CHUNK_BYTES;
import static io.weir.runtime.operator.order.TestRecords.ORIGIN_COUNT;
import static io.weir.runtime.operator.order.TestRecords.assertOffsetOrder;
import static io.weir.runtime.operator.order.TestRecords.createArrivals;
import static io.weir.runtime.operator.order.TestRecords.createStorage;
import static io.weir.runtime.operator.order.TestRecords.decodeRecords;
import static io.weir.runtime.operator.order.TestRecords.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.operator.order.TestRecords.Input;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SpilledRecordsTest {
  @Test
  void releasesEveryRecordOnceInOffsetOrderOfItsKey() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      List<Input> arrivals = createArrivals(random);
      List<Input> output = reorderRecords(arrivals, random);
      assertThat(output).as("seed=%d", seed).containsExactlyInAnyOrderElementsOf(arrivals);
      assertOffsetOrder(output);
    }
  }

  @Test
  void keepsTheArrivalOrderOfAKeyWhoseOriginsAreInOrder() {
    var random = new Random(1);
    List<Input> arrivals =
        IntStream.range(0, 1000)
            .mapToObj(index -> new Input(random.nextInt(ORIGIN_COUNT), index, (byte) 0, 0))
            .toList();

    assertThat(reorderRecords(arrivals, random)).isEqualTo(arrivals);
  }

  private static List<Input> reorderRecords(List<Input> arrivals, Random random) {
    var spilled = new SpilledRecords(createStorage(), CHUNK_BYTES);
    var buffer = new ReorderBuffer();
    var output = new ByteWriter();
    for (int index = 0; index < arrivals.size(); index++) {
      buffer.addRecord(encodeRecord(arrivals.get(index)), 0);
      List<Input> pending = arrivals.subList(index + 1, arrivals.size());
      if (buffer.getHeldRecords().getPosition() >= CHUNK_BYTES) {
        spilled.spillRecords(buffer);
      } else if (random.nextInt(20) == 0 && !spilled.isEmpty()) {
        spilled.releaseRecords(
            origin ->
                pending.stream()
                    .filter(input -> input.origin() == origin)
                    .mapToLong(Input::offset)
                    .min()
                    .orElse(Long.MAX_VALUE),
            buffer,
            output);
      }
    }
    while (!spilled.isEmpty()) {
      int position = output.getPosition();
      spilled.releaseRecords(_ -> Long.MAX_VALUE, buffer, output);
      assertThat(output.getPosition() - position).isBetween(1, 2 * CHUNK_BYTES);
    }
    buffer.releaseRecords(_ -> Long.MAX_VALUE, output);
    return decodeRecords(output);
  }
}
