package io.weir.store.s3;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

/**
 * Adapts the timeouts and the concurrency of uploads to the bandwidth that they share. With fixed
 * ones, all uploads on a slow link expire together, forever. Thread-safe.
 */
final class UploadPacer {
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;
  private static final long BASE_TIMEOUT_SECONDS = 10;
  private static final int MAX_SLOWDOWN = 1 << 14;

  /** A higher slowdown needs several timeouts, and allows at most {@link #MAX_TRANSFER_SECONDS}. */
  private static final int HIGH_SLOWDOWN = 256;

  /** Limits the wait for a dead connection. */
  private static final long MAX_TRANSFER_SECONDS = 1280;

  /** A link is slow for an upload if the slowdown extends its timeout by at least this. */
  private static final long SLOW_EXTENSION_SECONDS = 4;

  /** Divided by the slowdown, it limits the concurrent parts on a slow link. */
  private static final int MAX_PART_COUNT = 32;

  private final BooleanSupplier serverProbe;

  /** How many times slower than {@link #MIN_BYTES_PER_SECOND} an upload may be. */
  private int slowdown = 1;

  private int partCount;

  /** The uploads in progress whose timeout is extended. */
  private final AtomicInteger slowUploadCount = new AtomicInteger();

  /** {@code serverProbe} returns true if the server answers, which tells a slow link from none. */
  UploadPacer(BooleanSupplier serverProbe) {
    this.serverProbe = serverProbe;
  }

  static Duration computeTimeout(long sizeBytes, int slowdown) {
    long maxSeconds =
        Math.max(MAX_TRANSFER_SECONDS, sizeBytes * HIGH_SLOWDOWN / MIN_BYTES_PER_SECOND);
    return Duration.ofSeconds(
        BASE_TIMEOUT_SECONDS + Math.min(maxSeconds, sizeBytes * slowdown / MIN_BYTES_PER_SECOND));
  }

  boolean isLinkSlow(long sizeBytes) {
    return slowUploadCount.get() > 0 || extendsTimeout(sizeBytes, getSlowdown());
  }

  private static boolean extendsTimeout(long sizeBytes, int slowdown) {
    return sizeBytes * (slowdown - 1) >= SLOW_EXTENSION_SECONDS * MIN_BYTES_PER_SECOND;
  }

  /**
   * Raises the slowdown after a timeout with the {@code assumed} one, unless another upload has
   * raised it further. Returns false, and changes nothing, if the server does not answer.
   */
  boolean handleTimeout(long sizeBytes, int assumed) {
    if (!serverProbe.getAsBoolean()) {
      return false;
    }
    // The factor alone would hardly extend a small upload's timeout.
    long triplingSlowdown =
        2 * BASE_TIMEOUT_SECONDS * MIN_BYTES_PER_SECOND / Math.max(1, sizeBytes);
    raiseSlowdown(Math.max(4 * assumed, Math.clamp(triplingSlowdown, 1, HIGH_SLOWDOWN)));
    return true;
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
    int slowIncrement = extendsTimeout(sizeBytes, assumed) ? 1 : 0;
    slowUploadCount.addAndGet(slowIncrement);
    try {
      T response = request.apply(computeTimeout(sizeBytes, assumed));
      // Half the slowdown has half the time and twice the concurrency.
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      if (8 * seconds * MIN_BYTES_PER_SECOND < (double) sizeBytes * assumed) {
        replaceSlowdown(assumed, assumed / 2);
      }
      return response;
    } catch (ApiCallTimeoutException exception) {
      if (getSlowdown() <= assumed) {
        handleTimeout(sizeBytes, assumed);
      }
      throw exception;
    } finally {
      slowUploadCount.addAndGet(-slowIncrement);
    }
  }

  private synchronized int getSlowdown() {
    return slowdown;
  }

  private synchronized void raiseSlowdown(int minimum) {
    slowdown = Math.clamp(minimum, slowdown, MAX_SLOWDOWN);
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
