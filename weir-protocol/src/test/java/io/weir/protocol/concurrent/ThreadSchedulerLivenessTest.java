package io.weir.protocol.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThreadSchedulerLivenessTest {
  private static final int BLOCKED_ACTION_COUNT = 3;

  private final ThreadScheduler scheduler = new ThreadScheduler("test", 1);
  private final Semaphore unblockPermits = new Semaphore(0);

  @AfterEach
  void closeScheduler() {
    unblockPermits.release(BLOCKED_ACTION_COUNT);
    scheduler.close();
  }

  @Test
  void runsAnActionQueuedBehindBlockedActions() throws Exception {
    for (int index = 0; index < BLOCKED_ACTION_COUNT; index++) {
      scheduler.executeAction(unblockPermits::acquireUninterruptibly);
    }
    var threadName = new CompletableFuture<String>();

    scheduler.executeAction(() -> threadName.complete(Thread.currentThread().getName()));

    assertThat(threadName.get()).startsWith("test-loop-");
  }

  @Test
  void runsPriorityActionsOnThreadsOfTheirOwn() throws Exception {
    var threadName = new CompletableFuture<String>();
    scheduler
        .getPriorityScheduler()
        .executeAction(() -> threadName.complete(Thread.currentThread().getName()));

    assertThat(threadName.get()).startsWith("test-priority-loop-");
  }

  @Test
  void runsATimerNoEarlierThanItsDelayWhileTheLoopIsBlocked() throws Exception {
    scheduler.executeAction(unblockPermits::acquireUninterruptibly);
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(30);
    long startNanos = scheduler.getNanoTime();
    var elapsedNanos = new CompletableFuture<Long>();

    scheduler.scheduleAction(
        delayNanos, () -> elapsedNanos.complete(scheduler.getNanoTime() - startNanos));

    assertThat(elapsedNanos.get()).isGreaterThanOrEqualTo(delayNanos);
  }

  @Test
  void passesExceptionsToTheUncaughtHandlerAndKeepsRunning() throws Exception {
    List<Executor> executors =
        List.of(
            scheduler::executeAction,
            scheduler::executeBlocking,
            action -> scheduler.scheduleAction(0, action));
    for (Executor executor : executors) {
      var expected = new IllegalStateException("injected");
      var uncaught = new CompletableFuture<Throwable>();
      executor.execute(
          () -> {
            Thread.currentThread()
                .setUncaughtExceptionHandler((_, failure) -> uncaught.complete(failure));
            throw expected;
          });

      assertThat(uncaught.get()).isSameAs(expected);
      assertThat(CompletableFuture.supplyAsync(() -> "next", executor).get()).isEqualTo("next");
    }
  }
}
