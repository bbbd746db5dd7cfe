package io.weir.protocol.concurrent;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Runs a short burst of independent actions on one thread of a pool, since waking a thread costs
 * more than a light action. The rest of a longer burst runs in parallel. Thread-safe.
 */
final class SerialQueue {
  static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final Executor pool;
  private final LongSupplier nanoClock;
  private final Queue<Runnable> actions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();

  SerialQueue(Executor pool, LongSupplier nanoClock) {
    this.pool = pool;
    this.nanoClock = nanoClock;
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
    long startNanos = nanoClock.getAsLong();
    try {
      Runnable action;
      while (nanoClock.getAsLong() - startNanos < MAX_BURST_NANOS
          && (action = actions.poll()) != null) {
        action.run();
      }
    } finally {
      scheduled.set(false);
      releaseActions();
    }
  }
}
