package io.weir.runtime.pacing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LoadThrottleTest {
  @Test
  void blocksForThePauseThatAStepStarts() {
    var throttle = new LoadThrottle(() -> 0);
    throttle.setShare(0.1);
    long startNanos = System.nanoTime();

    throttle.recordWork(MILLISECONDS.toNanos(10));

    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(99));
  }
}
