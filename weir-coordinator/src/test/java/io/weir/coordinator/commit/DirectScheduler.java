package io.weir.coordinator.commit;

import io.weir.protocol.concurrent.Scheduler;

/** Runs immediate actions in the caller's thread, and drops delayed ones. */
final class DirectScheduler implements Scheduler {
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
    action.run();
  }

  @Override
  public void executeBlocking(Runnable action) {
    action.run();
  }

  @Override
  public void scheduleAction(long delayNanos, Runnable action) {}
}
