package io.weir.protocol.concurrent;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Runs independent actions on one thread of a pool. Waking a thread costs more than a light action,
 * and threads contend for the counters of profiled code. Thread-safe.
 */
final class SerialQueue {
  private final Executor pool;
  private final Consumer<Runnable> actionRunner;
  private final Queue<Runnable> actions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();

  SerialQueue(Executor pool, Consumer<Runnable> actionRunner) {
    this.pool = pool;
    this.actionRunner = actionRunner;
  }

  void addAction(Runnable action) {
    actions.add(action);
    if (scheduled.compareAndSet(false, true)) {
      pool.execute(this::runBurst);
    }
  }

  /** Passes each waiting action to the pool, so that it no longer waits for a running one. */
  void releaseActions() {
    for (Runnable action; (action = actions.poll()) != null; ) {
      pool.execute(action);
    }
  }

  private void runBurst() {
    try {
      for (Runnable action; (action = actions.poll()) != null; ) {
        actionRunner.accept(action);
      }
    } finally {
      scheduled.set(false);
      releaseActions();
    }
  }
}
