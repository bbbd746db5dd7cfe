package io.weir.state;

import io.weir.protocol.concurrent.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/** Queues all actions until the test runs them. */
final class ManualScheduler implements Scheduler {
  private final Queue<Runnable> backgroundActions = new ArrayDeque<>();

  long nowNanos;

  void runActions(int maxCount) {
    for (int count = 0; count < maxCount && !backgroundActions.isEmpty(); count++) {
      backgroundActions.remove().run();
    }
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return 0;
  }

  @Override
  public void executeAction(Runnable action) {
    backgroundActions.add(action);
  }

  @Override
  public void executeBlocking(Runnable action) {
    backgroundActions.add(action);
  }

  @Override
  public void scheduleAction(long delayNanos, Runnable action) {
    backgroundActions.add(action);
  }
}
