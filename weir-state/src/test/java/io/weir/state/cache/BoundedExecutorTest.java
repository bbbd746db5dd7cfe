package io.weir.state.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.concurrent.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BoundedExecutorTest {
  private record BlockingScheduler(Executor threads) implements Scheduler {
    @Override
    public long getNanoTime() {
      return 0;
    }

    @Override
    public long getEpochMillis() {
      return 0;
    }

    @Override
    public void executeAction(Runnable action) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void executeBlocking(Runnable action) {
      threads.execute(action);
    }

    @Override
    public void scheduleAction(long delayNanos, Runnable action) {
      throw new UnsupportedOperationException();
    }
  }

  private final List<Integer> finishedIndexes = new ArrayList<>();

  @Test
  void runsActionsWhileTheStartOfAThreadIsPending() {
    Executor slowStart =
        body ->
            CompletableFuture.runAsync(body, Thread.ofPlatform().daemon()::start)
                .orTimeout(60, TimeUnit.SECONDS)
                .join();

    executeActions(new BoundedExecutor(new BlockingScheduler(slowStart), 2), 3);

    assertThat(finishedIndexes).containsExactly(0, 1, 2);
  }

  @Test
  void limitsItsThreadsAndReleasesThemWhenIdle() {
    var threadBodies = new ArrayList<Runnable>();
    var executor = new BoundedExecutor(new BlockingScheduler(threadBodies::add), 2);

    for (int round = 0; round < 2; round++) {
      executeActions(executor, 5);
      assertThat(threadBodies).hasSize(2);
      threadBodies.forEach(Runnable::run);
      assertThat(finishedIndexes).containsExactly(0, 1, 2, 3, 4);
      threadBodies.clear();
      finishedIndexes.clear();
    }
  }

  private void executeActions(Executor executor, int actionCount) {
    IntStream.range(0, actionCount)
        .forEach(index -> executor.execute(() -> finishedIndexes.add(index)));
  }
}
