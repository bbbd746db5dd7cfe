package io.weir.coordinator.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class CopyBudgetTest {
  private static final int LIMIT_BYTES = 64 << 20;

  private final CopyBudget budget = new CopyBudget(LIMIT_BYTES);
  private final AtomicLong bufferedBytes = new AtomicLong();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void boundsTheBuffersOfConcurrentCopies(int seed) throws Exception {
    var copies = new Random(seed).ints(200, 0, 8 << 20).mapToObj(this::createCopy).toList();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Long> totalBytes : executor.invokeAll(copies)) {
        assertThat(totalBytes.get()).isBetween(1L, (long) LIMIT_BYTES);
      }
    }
  }

  @Test
  void admitsAnObjectAboveTheLimitAgainAfterAFailure() {
    var small = new CopyBudget(1000);
    for (int count = 0; count < 2; count++) {
      assertThatThrownBy(
              () ->
                  small.runCopy(
                      1L << 40,
                      () -> {
                        throw new IOException("injected");
                      }))
          .hasMessage("injected");
    }
  }

  /** The result is the size of all buffers at the copy's start. */
  private Callable<Long> createCopy(int objectBytes) {
    return () -> {
      var totalBytes = new AtomicLong();
      budget.runCopy(
          objectBytes,
          () -> {
            totalBytes.set(bufferedBytes.addAndGet(2L * objectBytes));
            LockSupport.parkNanos(2_000_000);
            bufferedBytes.addAndGet(-2L * objectBytes);
          });
      return totalBytes.get();
    };
  }
}
