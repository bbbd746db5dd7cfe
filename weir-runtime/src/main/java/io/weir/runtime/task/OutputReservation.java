package io.weir.runtime.task;

import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.channel.TaskSignals;
import java.util.concurrent.TimeUnit;

/**
 * Makes a task that has sent a large record reserve that size before its next slices. Once a record
 * exists, its task could only wait with it on the heap.
 */
final class OutputReservation {
  /** The work without a large record after which the task reserves nothing. */
  private static final long MAX_WORK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final TaskSignals signals;
  private int expectedBytes;
  private long remainingNanos;

  OutputReservation(TaskSignals signals) {
    this.signals = signals;
  }

  /** May block. A task without credit creates no record. */
  void reserveBytes() {
    if (!signals.isBlocked()) {
      LargeValueBudget.reserveBytes(expectedBytes);
    }
  }

  void finishSlice(long workNanos) {
    int outputBytes = signals.takeLargeOutputBytes();
    remainingNanos = outputBytes > 0 ? MAX_WORK_NANOS : remainingNanos - workNanos;
    expectedBytes = remainingNanos > 0 ? Math.max(expectedBytes, outputBytes) : 0;
  }
}
