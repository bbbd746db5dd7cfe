package io.weir.connector.file;

import java.util.concurrent.TimeUnit;

/** Limits the time that a reader spends on reading its grown files again, to 2%. */
final class RecheckBudget {
  private static final int TIME_DIVISOR = 50;
  private static final long MAX_SAVED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long nextStepNanos = System.nanoTime() - MAX_SAVED_NANOS;

  boolean allowsStep() {
    return System.nanoTime() - nextStepNanos >= 0;
  }

  /** Charges the time since {@code startNanos}. */
  void chargeStep(long startNanos) {
    long savedNanos = Math.min(startNanos - nextStepNanos, MAX_SAVED_NANOS);
    nextStepNanos = startNanos - savedNanos + TIME_DIVISOR * (System.nanoTime() - startNanos);
  }
}
