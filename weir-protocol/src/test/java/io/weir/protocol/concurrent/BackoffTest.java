package io.weir.protocol.concurrent;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.weir.api.io.Backoff;
import org.junit.jupiter.api.Test;

class BackoffTest {
  @Test
  void doublesUpToTheMaximumWithoutOverflow() {
    var backoff = new Backoff(5, 1000);
    long expectedMillis = 5;
    for (int failureCount = 0; failureCount < 2000; failureCount++) {
      assertEquals(expectedMillis, backoff.computeDelayMillis(failureCount));
      expectedMillis = Math.min(1000, 2 * expectedMillis);
    }
    assertEquals(1000, backoff.computeDelayMillis(Integer.MAX_VALUE));
  }
}
