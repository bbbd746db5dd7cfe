package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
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

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class UploadBudgetTest {
  private static final int MAX_BYTES = 1000;

  private final UploadBudget budget = new UploadBudget(16L * MAX_BYTES);
  private final AtomicLong usedBytes = new AtomicLong();

  @Test
  void limitsConcurrentUploadsToTheBudgetAndOneMore() throws Exception {
    List<Callable<Long>> uploads =
        new Random(1).ints(40, 1, MAX_BYTES).mapToObj(this::createUpload).toList();
    try (var executor = Executors.newFixedThreadPool(16)) {
      for (Future<Long> result : executor.invokeAll(uploads)) {
        assertThat(result.get()).isLessThan(2 * MAX_BYTES);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, MAX_BYTES / 2, MAX_BYTES, MAX_BYTES + 1, 3 * MAX_BYTES})
  void admitsAnUploadWithinTheBudgetBesideAStalledOne(int receivedBytes) throws IOException {
    byte[] admitted =
        budget.runUpload(
            createBody(4 * MAX_BYTES),
            stalled -> {
              for (int index = 0; index < receivedBytes; index++) {
                assertThat(stalled.read()).isZero();
              }
              return budget.runUpload(createBody(MAX_BYTES), InputStream::readAllBytes);
            });
    assertThat(admitted).hasSize(MAX_BYTES);
  }

  @Test
  void admitsAnUploadAboveTheBudgetAfterAFailedOne() {
    UploadBudget.Upload<Object> upload =
        body -> {
          throw new IOException("disconnected after byteCount=" + body.readAllBytes().length);
        };
    for (int index = 0; index < 2; index++) {
      assertThatIOException().isThrownBy(() -> budget.runUpload(createBody(2 * MAX_BYTES), upload));
    }
  }

  private static InputStream createBody(int bodyBytes) {
    return new ByteArrayInputStream(new byte[bodyBytes]);
  }

  /** The upload returns the most bytes that all uploads held at one of its reads. */
  private Callable<Long> createUpload(int bodyBytes) {
    return () ->
        budget.runUpload(
            createBody(bodyBytes),
            body -> {
              long peakBytes = 0;
              for (int length; (length = body.readNBytes(100).length) > 0; ) {
                peakBytes = Math.max(peakBytes, usedBytes.addAndGet(length));
                LockSupport.parkNanos(200_000);
              }
              usedBytes.addAndGet(-bodyBytes);
              return peakBytes;
            });
  }
}
