package io.weir.state.memory;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.weir.api.io.ByteWriter;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class TransientBytesTest {
  private static final int BUDGET_BYTES = 64 * 1024;

  private final NativeMemory memory = new NativeMemory(BUDGET_BYTES);

  private static ByteWriter createBytes(int length) {
    var bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    var output = new ByteWriter();
    output.writeBytes(bytes);
    return output;
  }

  @Test
  void returnsItsBytesUntilItIsReleased() {
    TransientBytes copy = requireNonNull(TransientBytes.tryCopy(memory, createBytes(1000)));
    var output = new ByteWriter();
    copy.readBytes(output);
    assertThat(output.toByteArray()).isEqualTo(createBytes(1000).toByteArray());
    copy.releaseBytes();
    copy.releaseBytes();
    assertThat(memory.getUsedBytes()).isZero();
    assertThat(memory.getTransientBytes()).isZero();
    assertThatIllegalStateException().isThrownBy(() -> copy.readBytes(output));
  }

  @Test
  void takesAQuarterOfTheBudgetWithoutCausingPressure() {
    long address = memory.allocateBytes(BUDGET_BYTES / 8 * 5);
    TransientBytes copy =
        requireNonNull(TransientBytes.tryCopy(memory, createBytes(BUDGET_BYTES / 4)));
    assertThat(memory.isUnderPressure()).isFalse();
    assertThat(TransientBytes.tryCopy(memory, createBytes(1))).isNull();
    copy.releaseBytes();
    memory.freeBytes(address, BUDGET_BYTES / 8 * 5);
  }

  @Test
  void leavesTheLastSixteenthToTheTables() {
    long address = memory.allocateBytes(BUDGET_BYTES / 8 * 7);
    assertThat(TransientBytes.tryCopy(memory, createBytes(BUDGET_BYTES / 8))).isNull();
    assertThat(memory.getTransientBytes()).isZero();
    memory.freeBytes(address, BUDGET_BYTES / 8 * 7);
  }

  /** Writers pause beyond the budget, and only pressure starts the flush that ends the pause. */
  @Test
  void causesPressureBeyondALoweredBudget() {
    long address = memory.allocateBytes(BUDGET_BYTES / 4 + 1);
    TransientBytes copy =
        requireNonNull(TransientBytes.tryCopy(memory, createBytes(BUDGET_BYTES / 4)));
    memory.limitBudget(BUDGET_BYTES / 2);
    assertThat(memory.isUnderPressure()).isTrue();
    copy.releaseBytes();
    memory.freeBytes(address, BUDGET_BYTES / 4 + 1);
  }
}
