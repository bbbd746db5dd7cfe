package io.weir.protocol.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

final class LoopCpuTimeTest {
  private static final long CPU_NANOS = 20_000_000;

  @Test
  void countsOnlyTheEventLoopThreadsOfBothSchedulers() {
    try (var scheduler = new ThreadScheduler("test", 1)) {
      spinOn(scheduler::executeBlocking);
      assertThat(scheduler.getCpuTimes().loopNanos()).isZero();

      spinOn(scheduler::executeAction);
      spinOn(scheduler.getPriorityScheduler()::executeAction);
      CpuTimes times = scheduler.getCpuTimes();
      assertThat(times.loopNanos()).isGreaterThanOrEqualTo(2 * CPU_NANOS);
      assertThat(times.processNanos()).isGreaterThan(times.loopNanos());
    }
  }

  private static void spinOn(Executor executor) {
    CompletableFuture.runAsync(
            () -> {
              while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < CPU_NANOS) {
                Thread.onSpinWait();
              }
            },
            executor)
        .join();
  }
}
