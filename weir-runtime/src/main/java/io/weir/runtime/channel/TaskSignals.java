package io.weir.runtime.channel;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Tells a task's loops when to return to the task between two records. */
public final class TaskSignals {
  private int blockedChannelCount;
  private int largeOutputBytes;
  private boolean draining;
  private boolean catchingUp;
  private volatile boolean urgent;
  private Consumer<CompletableFuture<Void>> shutdownHandler = result -> result.complete(null);

  /** Returns true while some output channel has data that its credit does not cover. */
  public boolean isBlocked() {
    return blockedChannelCount > 0;
  }

  /** Returns true if a marker, a timeout or a stop request waits for the task. */
  public boolean isUrgent() {
    return urgent;
  }

  /** Returns true if a loop that emits records must return. */
  public boolean mustYield() {
    return blockedChannelCount > 0 || urgent;
  }

  /** Thread-safe. */
  public void setUrgent(boolean urgent) {
    this.urgent = urgent;
  }

  /**
   * Returns true while a checkpoint that needs empty channels is aligning. Operators then accept
   * input beyond their budgets.
   */
  public boolean isDraining() {
    return draining;
  }

  public void setDraining(boolean draining) {
    this.draining = draining;
  }

  /**
   * Returns true while a cut waits for this region to reach the offsets of the others. An operator
   * that waits for a service then stores further input.
   */
  public boolean isCatchingUp() {
    return catchingUp;
  }

  public void setCatchingUp(boolean catchingUp) {
    this.catchingUp = catchingUp;
  }

  public void setShutdownHandler(Consumer<CompletableFuture<Void>> handler) {
    shutdownHandler = handler;
  }

  /** Announces the worker's exit. {@code result} completes once the task is ready for it. */
  public void signalShutdown(CompletableFuture<Void> result) {
    shutdownHandler.accept(result);
  }

  /** Returns the size of the largest large record that was sent since the last call, or 0. */
  public int takeLargeOutputBytes() {
    int byteCount = largeOutputBytes;
    largeOutputBytes = 0;
    return byteCount;
  }

  void recordLargeOutput(int byteCount) {
    largeOutputBytes = Math.max(largeOutputBytes, byteCount);
  }

  void addBlockedChannels(int delta) {
    blockedChannelCount += delta;
  }
}
