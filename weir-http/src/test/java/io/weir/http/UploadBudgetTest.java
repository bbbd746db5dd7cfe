package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class UploadBudgetTest {
  private static final int MAX_BYTES = 1000;

  private final UploadBudget budget = new UploadBudget(8L * MAX_BYTES);
  private final AtomicLong usedBytes = new AtomicLong();

  @Test
  void limitsTheBytesOfConcurrentUploads() throws Exception {
    List<Callable<Long>> uploads =
        new Random(1).ints(40, 1, MAX_BYTES).mapToObj(this::createUpload).toList();
    try (var executor = Executors.newFixedThreadPool(16)) {
      for (Future<Long> result : executor.invokeAll(uploads)) {
        assertThat(result.get()).isLessThanOrEqualTo(MAX_BYTES);
      }
    }
  }

  @Test
  void admitsAnUploadAboveTheBudgetAfterAFailedOne() {
    UploadBudget.Upload<Object> upload =
        () -> {
          throw new IOException("the client has disconnected");
        };
    for (int index = 0; index < 2; index++) {
      assertThatIOException().isThrownBy(() -> budget.runUpload(2 * MAX_BYTES, upload));
    }
  }

  /** The upload returns the bytes of all that ran with it. */
  private Callable<Long> createUpload(int bodyBytes) {
    return () ->
        budget.runUpload(
            bodyBytes,
            () -> {
              long totalBytes = usedBytes.addAndGet(bodyBytes);
              LockSupport.parkNanos(200_000);
              usedBytes.addAndGet(-bodyBytes);
              return totalBytes;
            });
  }
}
