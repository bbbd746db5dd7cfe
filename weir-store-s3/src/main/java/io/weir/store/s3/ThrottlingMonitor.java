package io.weir.store.s3;

import java.time.Duration;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.HttpStatusCode;

/** Observes whether the server asks the clients of one store to send less. Thread-safe. */
final class ThrottlingMonitor implements ExecutionInterceptor {
  static final Duration MAX_BACKOFF = Duration.ofSeconds(2);

  /** The time until which a throttled request may wait for its next attempt. */
  private volatile long backoffEndNanos = System.nanoTime();

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    if (isThrottlingStatus(context.httpResponse().statusCode())) {
      backoffEndNanos = System.nanoTime() + MAX_BACKOFF.toNanos();
    }
  }

  static boolean isThrottlingStatus(int statusCode) {
    return statusCode == HttpStatusCode.SERVICE_UNAVAILABLE
        || statusCode == HttpStatusCode.THROTTLING;
  }

  boolean isThrottled() {
    return System.nanoTime() - backoffEndNanos < 0;
  }
}
