package io.weir.protocol.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class LargeActionTest {
  @Test
  void addsThreadsSlowlyForActionsThatHoldMuchHeap() throws InterruptedException {
    var allocations = new LinkedBlockingQueue<byte[]>();
    var release = new CompletableFuture<Boolean>();
    try (var scheduler = new ThreadScheduler("test", 1)) {
      long startNanos = System.nanoTime();
      for (int index = 0; index < 4; index++) {
        scheduler.executeAction(
            () -> {
              allocations.add(new byte[8 << 20]);
              var _ = release.join();
            });
        assertThat(allocations.poll(60, TimeUnit.SECONDS)).isNotNull();
      }
      assertThat(System.nanoTime() - startNanos).isGreaterThan(TimeUnit.SECONDS.toNanos(1));
    } finally {
      release.complete(true);
    }
  }
}
