package io.weir.api.io;

/**
 * A delay that starts at {@code firstMillis} and doubles with each failure, up to {@code
 * maxMillis}.
 */
public record Backoff(long firstMillis, long maxMillis) {
  public long computeDelayMillis(int previousFailureCount) {
    return (long)
        Math.min((double) maxMillis, Math.scalb((double) firstMillis, previousFailureCount));
  }
}
