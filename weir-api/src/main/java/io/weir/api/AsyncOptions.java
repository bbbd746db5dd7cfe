package io.weir.api;

import io.weir.api.io.Backoff;
import java.time.Duration;

/**
 * The limits of {@link KeyedStream#mapAsync}. An update may change them.
 *
 * @param concurrency the most calls of one task that run or wait for a retry
 * @param timeout the limit of each attempt
 * @param maxAttemptCount {@link #UNLIMITED}, or the number of attempts after which {@link
 *     io.weir.api.function.AsyncFunction#handleFailure} decides. A recovery starts it again.
 * @param backoff the delay between two attempts
 */
public record AsyncOptions(
    int concurrency, Duration timeout, int maxAttemptCount, Backoff backoff) {
  /** Repeats a call until it succeeds. */
  public static final int UNLIMITED = Integer.MAX_VALUE;

  private static final int MAX_CONCURRENCY = 100_000;
  private static final long MAX_MILLIS = Duration.ofDays(1).toMillis();

  public AsyncOptions {
    checkRange("concurrency", concurrency, 1, MAX_CONCURRENCY);
    checkRange("timeoutMillis", timeout.toMillis(), 1, MAX_MILLIS);
    checkRange("maxAttemptCount", maxAttemptCount, 1, UNLIMITED);
    checkRange("firstBackoffMillis", backoff.firstMillis(), 1, MAX_MILLIS);
    checkRange("maxBackoffMillis", backoff.maxMillis(), backoff.firstMillis(), MAX_MILLIS);
  }

  /** Returns options that repeat a call until it succeeds, after 100 ms and up to 5 s. */
  public static AsyncOptions of(int concurrency, Duration timeout) {
    return new AsyncOptions(concurrency, timeout, UNLIMITED, new Backoff(100, 5000));
  }

  public AsyncOptions withMaxAttemptCount(int count) {
    return new AsyncOptions(concurrency, timeout, count, backoff);
  }

  /** The delay starts at {@code first}, and doubles with each failure of a call. */
  public AsyncOptions withBackoff(Duration first, Duration max) {
    return new AsyncOptions(
        concurrency, timeout, maxAttemptCount, new Backoff(first.toMillis(), max.toMillis()));
  }

  private static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s=%d of mapAsync is not from %d to %d".formatted(name, value, minimum, maximum));
    }
  }
}
