package io.weir.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogReadPermitTest {
  private static final int SMALL_BYTES = (int) LogReadPermit.UNRESTRICTED_BYTES;

  private final Semaphore largeReads = new Semaphore(1);

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void admitsOneLargeReadAtATimeAndEverySmallOne() throws InterruptedException {
    var first = new LogReadPermit(largeReads);
    first.addBytes(SMALL_BYTES + 1);
    first.addBytes(1);
    var small = new LogReadPermit(largeReads);
    small.addBytes(SMALL_BYTES);
    small.releasePermit();

    var second = new LogReadPermit(largeReads);
    second.addBytes(SMALL_BYTES);
    Thread reader = Thread.ofPlatform().start(() -> second.addBytes(1));
    while (reader.isAlive() && !largeReads.hasQueuedThreads()) {
      Thread.yield();
    }
    assertThat(reader.isAlive()).isTrue();

    first.releasePermit();
    reader.join();
    second.releasePermit();
    assertThat(largeReads.availablePermits()).isOne();
  }
}
