package io.weir.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class MemoryPlanTest {
  /** The part of a worker's heap dump that does not shrink with the buffer memory. */
  private static final long MEASURED_FIXED_BYTES = 12 << 20;

  /** Channels, connectors, operators and a write group can each fill the buffer memory. */
  @ParameterizedTest
  @ValueSource(strings = {"96m", "128m", "256m", "1g"})
  void leavesHeapForAllUsersOfTheBufferMemory(String size) {
    MemoryPlan plan = MemoryPlan.parseSize(size);
    assertThat(plan.getWorkerOptions(1))
        .filteredOn(option -> option.startsWith("-Xmx"))
        .map(option -> Long.parseLong(option.substring("-Xmx".length())))
        .singleElement()
        .matches(heapBytes -> MEASURED_FIXED_BYTES + 4 * plan.getBufferBytes() <= heapBytes);
  }

  @ParameterizedTest
  @CsvSource({"128m, 60", "512m, 15", "1500m, 39", "2g, 53", "20g, 60"})
  void collectsCompiledCodeMoreRarelyWithMoreMemory(String size, int expectedPercent) {
    assertThat(MemoryPlan.parseSize(size).getWorkerOptions(1))
        .filteredOn(option -> option.startsWith("-XX:SweeperThreshold="))
        .containsExactly("-XX:SweeperThreshold=" + expectedPercent);
  }
}
