package io.weir.runtime.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.io.ByteWriter;
import io.weir.state.ScratchBuffers;
import org.junit.jupiter.api.Test;

final class RecordLimitTest {
  private static final int MAX_BYTES = 2_000_000;
  private static final long HEAP_BYTES = (16 << 20) + 7L * MAX_BYTES;

  private final ByteWriter buffer = new RecordLimit("a->b", false, HEAP_BYTES).createBuffer();

  @Test
  void refusesARecordBeforeItsAllocation() {
    buffer.writeBytes(new byte[MAX_BYTES]);
    ByteWriter recycled = ScratchBuffers.recycleBuffer(buffer);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> recycled.reserveBytes(MAX_BYTES + 1))
        .withMessageContainingAll("edge a->b", "maxRecordBytes=" + MAX_BYTES);
    assertThat(recycled.getArray()).hasSizeLessThan(1000);
  }

  @Test
  void appendsAStampToALargeValueWithoutACopy() {
    buffer.writeBytes(new byte[MAX_BYTES / 2]);
    byte[] array = buffer.getArray();

    buffer.writeBytes(new byte[100]);

    assertThat(buffer.getArray() == array).isTrue();
  }
}
