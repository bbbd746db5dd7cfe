package io.weir.runtime.pacing;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Applies a task's {@link DutyCycle} to the blocking thread that loads its state. No time passes
 * within an action of the simulator, so that thread never sleeps there. Thread-safe.
 */
public final class LoadThrottle {
  private final DutyCycle dutyCycle = new DutyCycle();
  private final LongSupplier nanoClock;

  public LoadThrottle(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  public synchronized void setShare(double share) {
    dutyCycle.setShare(share, nanoClock.getAsLong());
  }

  /** Takes the duration of a step of the load, and blocks for the pause that it starts. */
  public void recordWork(long workNanos) {
    long pauseNanos;
    synchronized (this) {
      pauseNanos = dutyCycle.recordWork(workNanos, nanoClock.getAsLong());
    }
    try {
      TimeUnit.NANOSECONDS.sleep(pauseNanos);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
