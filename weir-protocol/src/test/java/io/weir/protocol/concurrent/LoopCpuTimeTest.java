package io.weir.protocol.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LoopCpuTimeTest {
  private static final long CPU_NANOS = 20_000_000;

  @Test
  void countsOnlyTheThreadsOfEachScheduler() {
    try (var scheduler = new ThreadScheduler("test", 1)) {
      Scheduler priority = scheduler.getPriorityScheduler();
      CompletableFuture<Long> measuredNanos =
          CompletableFuture.supplyAsync(
              () -> {
                while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < CPU_NANOS) {
                  Thread.onSpinWait();
                }
                return priority.getLoopCpuNanos();
              },
              priority::executeAction);

      assertThat(measuredNanos.join()).isGreaterThanOrEqualTo(CPU_NANOS);
      assertThat(scheduler.getLoopCpuNanos()).isZero();
    }
  }
}
