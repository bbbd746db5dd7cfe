package io.weir.state.cache;

import io.weir.protocol.concurrent.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Starts blocking actions in order, a limited number at a time. Thread-safe. */
public final class BoundedExecutor implements Executor {
  private final Scheduler scheduler;
  private final int maxThreadCount;
  private final Queue<Runnable> actions = new ArrayDeque<>();
  private int threadCount;

  public BoundedExecutor(Scheduler scheduler, int maxThreadCount) {
    this.scheduler = scheduler;
    this.maxThreadCount = maxThreadCount;
  }

  /**
   * Holds no lock while a thread starts, which can take milliseconds. Otherwise no thread could
   * take an action or become idle meanwhile, and each further action would start another.
   */
  @Override
  public void execute(Runnable action) {
    if (addAction(action)) {
      scheduler.executeBlocking(this::runActions);
    }
  }

  /** Returns true if the caller must add a thread. */
  private synchronized boolean addAction(Runnable action) {
    actions.add(action);
    boolean belowLimit = threadCount < maxThreadCount;
    threadCount += belowLimit ? 1 : 0;
    return belowLimit;
  }

  private void runActions() {
    for (Runnable action = pollAction(); action != null; action = pollAction()) {
      action.run();
    }
  }

  private synchronized @Nullable Runnable pollAction() {
    threadCount -= actions.isEmpty() ? 1 : 0;
    return actions.poll();
  }
}
