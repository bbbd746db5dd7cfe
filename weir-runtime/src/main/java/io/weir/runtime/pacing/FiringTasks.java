package io.weir.runtime.pacing;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts an attempt's tasks on one worker that have windows ready to fire. Thread-safe. */
public final class FiringTasks {
  private final int threadCount;
  private final AtomicInteger taskCount = new AtomicInteger();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  public FiringTasks(int threadCount) {
    this.threadCount = threadCount;
  }

  public void addTask() {
    taskCount.incrementAndGet();
  }

  public void removeTask() {
    if (taskCount.getAndDecrement() == threadCount) {
      listeners.forEach(Runnable::run);
    }
  }

  /** Runs {@code listener} whenever {@link #occupyAllThreads} becomes false. */
  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  boolean occupyAllThreads() {
    return taskCount.get() >= threadCount;
  }
}
