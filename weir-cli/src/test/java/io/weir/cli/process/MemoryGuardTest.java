package io.weir.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.state.memory.NativeMemory;
import org.junit.jupiter.api.Test;

final class MemoryGuardTest {
  private static final long MIB = 1024 * 1024;

  private long residentBytes;

  @Test
  void lowersTheStateBudgetWhileOtherMemoryIsInExcess() {
    var memory = new NativeMemory(100 * MIB);
    var guard = new MemoryGuard(MemoryPlan.parseSize("512m"), memory, () -> residentBytes);
    long[][] residentAndExpectedMib = {{300, 100}, {440, 100}, {460, 50}, {380, 68}, {300, 100}};
    for (long[] step : residentAndExpectedMib) {
      residentBytes = step[0] * MIB;
      guard.checkMemory();
      assertThat(memory.getBudgetBytes()).as("at residentMib=%d", step[0]).isEqualTo(step[1] * MIB);
    }
  }

  @Test
  void checksSoonerAsTheProcessApproachesTheThreshold() {
    var guard =
        new MemoryGuard(MemoryPlan.parseSize("512m"), new NativeMemory(MIB), () -> residentBytes);
    residentBytes = 448 * MIB - 250_000_000;
    assertThat(guard.checkMemory()).isEqualTo(500_000_000);
    residentBytes = 460 * MIB;
    assertThat(guard.checkMemory()).isZero();
  }

  @Test
  void readsTheResidentMemoryOfThisProcess() {
    assertThat(MemoryGuard.readResidentBytes()).isBetween(16 * MIB, 64 * 1024 * MIB);
  }
}
