package io.weir.protocol.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class SerialQueueTest {
  private final Queue<Runnable> pool = new ArrayDeque<>();
  private int runCount;
  private final SerialQueue queue = new SerialQueue(pool::add, Runnable::run);

  @Test
  void runsABurstAsOneActionOfThePool() {
    for (int index = 0; index < 7; index++) {
      queue.addAction(() -> runCount++);
    }
    pool.remove().run();
    assertThat(runCount).isEqualTo(7);
    assertThat(pool).isEmpty();
  }

  @Test
  void passesTheRestOfABurstToThePoolOnRelease() {
    queue.addAction(queue::releaseActions);
    for (int index = 0; index < 5; index++) {
      queue.addAction(() -> runCount++);
    }
    pool.remove().run();
    assertThat(runCount).isZero();
    assertThat(pool).hasSize(5);
  }

  @Test
  void aBlockedActionOfAnIdleSchedulerDoesNotStopOtherActions() throws InterruptedException {
    var unblockPermit = new Semaphore(0);
    try (var scheduler = new ThreadScheduler("test", 2)) {
      for (int index = 0; index < 4; index++) {
        scheduler.executeAction(() -> {});
        Thread.sleep(100);
      }
      var finished = new CountDownLatch(2);
      scheduler.executeAction(
          () -> {
            scheduler.executeAction(unblockPermit::acquireUninterruptibly);
            scheduler.executeAction(finished::countDown);
            scheduler.continueAction(finished::countDown);
          });
      finished.await();
    } finally {
      unblockPermit.release();
    }
  }
}
