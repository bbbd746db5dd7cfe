package io.weir.store.s3;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

/**
 * Adapts the timeouts and the concurrency of large uploads to the bandwidth that they share. With
 * fixed ones, all uploads on a slow link expire together, forever. Thread-safe.
 */
final class UploadPacer {
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;
  private static final int MAX_SLOWDOWN = 256;

  /** Divided by the slowdown, it limits the concurrent parts on a slow link. */
  private static final int MAX_PART_COUNT = 32;

  private final BooleanSupplier serverProbe;

  /** How many times slower than {@link #MIN_BYTES_PER_SECOND} an upload may be. */
  private int slowdown = 1;

  private int partCount;

  /** {@code serverProbe} returns true if the server answers, which tells a slow link from none. */
  UploadPacer(BooleanSupplier serverProbe) {
    this.serverProbe = serverProbe;
  }

  static Duration computeTimeout(long sizeBytes, int slowdown) {
    return Duration.ofSeconds(10 + sizeBytes * slowdown / MIN_BYTES_PER_SECOND);
  }

  /** Passes a timeout to {@code request}, and repeats it if that expires. */
  <T> T sendObject(long sizeBytes, Function<Duration, T> request) {
    return repeatRequest(() -> attemptRequest(sizeBytes, request));
  }

  /** Like {@link #sendObject}, but each attempt waits for its turn. */
  <T> T sendPart(long sizeBytes, Function<Duration, T> request) {
    return repeatRequest(
        () -> {
          startPart();
          try {
            return attemptRequest(sizeBytes, request);
          } finally {
            finishPart();
          }
        });
  }

  private static <T> T repeatRequest(Supplier<T> attempt) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attempt.get();
      } catch (ApiCallTimeoutException exception) {
        if (attemptCount == S3Location.MAX_ATTEMPT_COUNT) {
          throw exception;
        }
      }
    }
  }

  private <T> T attemptRequest(long sizeBytes, Function<Duration, T> request) {
    int assumed = getSlowdown();
    long startNanos = System.nanoTime();
    try {
      T response = request.apply(computeTimeout(sizeBytes, assumed));
      // Half the slowdown has half the time and twice the concurrency.
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      if (8 * seconds * MIN_BYTES_PER_SECOND < (double) sizeBytes * assumed) {
        replaceSlowdown(assumed, assumed / 2);
      }
      return response;
    } catch (ApiCallTimeoutException exception) {
      if (getSlowdown() == assumed && serverProbe.getAsBoolean()) {
        replaceSlowdown(assumed, 4 * assumed);
      }
      throw exception;
    }
  }

  private synchronized int getSlowdown() {
    return slowdown;
  }

  /** Concurrent uploads that have the same result change the slowdown once. */
  private synchronized void replaceSlowdown(int expected, int replacement) {
    if (slowdown == expected) {
      slowdown = Math.clamp(replacement, 1, MAX_SLOWDOWN);
      notifyAll();
    }
  }

  private synchronized void startPart() {
    try {
      while (slowdown > 1 && partCount >= Math.ceilDiv(MAX_PART_COUNT, slowdown)) {
        wait();
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw AbortedException.create("interrupted during an upload", exception);
    }
    partCount++;
  }

  private synchronized void finishPart() {
    partCount--;
    notifyAll();
  }
}
