package io.weir.store.s3;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Repeats an idempotent request that is slower than most of the recent ones, and returns at the
 * first success. While the server throttles, a request is slow because it backs off, and is not
 * repeated. See journal/write-path.md.
 */
final class Hedger implements AutoCloseable {
  private static final int SAMPLE_COUNT = 64;
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_HEDGE_COUNT = 3;

  /** Up to this size, a repetition costs a request but little bandwidth, so it starts earlier. */
  static final long SMALL_REQUEST_BYTES = 256 * 1024;

  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform()
              .daemon()
              .inheritInheritableThreadLocals(false)
              .name("s3-put-", 0)
              .factory());
  private final long[] latencyNanos = new long[SAMPLE_COUNT];
  private long requestCount;

  /** A permit is held until both requests end, which bounds the extra load on a slow server. */
  private final Semaphore hedgePermits;

  private final int copyCount;
  private final ThrottlingMonitor throttling;

  /** Sends a small request {@code copyCount} times at once. */
  Hedger(int copyCount, ThrottlingMonitor throttling) {
    this.throttling = throttling;
    this.copyCount = copyCount;
    hedgePermits = new Semaphore(MAX_HEDGE_COUNT * copyCount);
  }

  /** Returns the first result, or rethrows the unchecked exception of the original request. */
  <T> T sendRequest(long sizeBytes, Supplier<T> request) throws IOException {
    var result = new CompletableFuture<T>();
    try {
      CompletableFuture<?> original =
          CompletableFuture.supplyAsync(() -> sendTimed(request), executor)
              .thenAccept(result::complete);
      CompletableFuture<?> all = original;
      int extraCount = sizeBytes <= SMALL_REQUEST_BYTES ? copyCount - 1 : 0;
      if (extraCount == 0 && !waitForEnd(original, computeDelayNanos(sizeBytes))) {
        extraCount = 1;
      }
      for (;
          extraCount > 0 && !throttling.isThrottled() && hedgePermits.tryAcquire();
          extraCount--) {
        CompletableFuture<?> hedge =
            CompletableFuture.supplyAsync(request, executor).thenAccept(result::complete);
        var _ =
            CompletableFuture.allOf(original, hedge).whenComplete((_, _) -> hedgePermits.release());
        all = CompletableFuture.allOf(all, hedge);
      }
      var _ =
          all.exceptionally(
              failure -> {
                result.completeExceptionally(failure);
                return null;
              });
      return result.get();
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof RuntimeException cause
          ? cause
          : new CompletionException(exception);
    } catch (RejectedExecutionException exception) {
      throw new IOException("the store is closed", exception);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during an upload");
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private static boolean waitForEnd(Future<?> request, long timeoutNanos)
      throws InterruptedException, ExecutionException {
    try {
      request.get(timeoutNanos, TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }

  private <T> T sendTimed(Supplier<T> request) {
    long startNanos = System.nanoTime();
    T response = request.get();
    if (!throttling.isThrottled()) {
      recordLatency(System.nanoTime() - startNanos);
    }
    return response;
  }

  private synchronized void recordLatency(long nanos) {
    latencyNanos[(int) (requestCount++ % SAMPLE_COUNT)] = nanos;
  }

  private synchronized long computeDelayNanos(long sizeBytes) {
    int percentile = sizeBytes <= SMALL_REQUEST_BYTES ? 75 : 90;
    long[] sorted = Arrays.copyOf(latencyNanos, (int) Math.min(requestCount, SAMPLE_COUNT));
    Arrays.sort(sorted);
    return sorted.length == 0
        ? TimeUnit.SECONDS.toNanos(1)
        : Math.max(MIN_DELAY_NANOS, sorted[sorted.length * percentile / 100]);
  }
}
