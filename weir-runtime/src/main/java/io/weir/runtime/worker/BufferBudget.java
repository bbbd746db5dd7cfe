package io.weir.runtime.worker;

/**
 * A worker's heap for channels, connectors and operator buffers. The tasks of all its jobs have
 * equal shares, which change whenever an attempt starts or stops. Thread-safe.
 */
final class BufferBudget {
  private final long totalBytes;
  private int taskCount;
  private volatile long taskBytes;

  BufferBudget(long totalBytes) {
    this.totalBytes = totalBytes;
    taskBytes = totalBytes;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  long getTaskBytes() {
    return taskBytes;
  }

  synchronized void addTasks(int count) {
    taskCount += count;
    taskBytes = totalBytes / Math.max(1, taskCount);
  }

  void removeTasks(int count) {
    addTasks(-count);
  }
}
