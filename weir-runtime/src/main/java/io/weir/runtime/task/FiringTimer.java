package io.weir.runtime.task;

import io.weir.runtime.operator.OperatorContext;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures how a task spends the time from the first to the last firing step of a close, and logs
 * that at the debug level for {@code benchmarks/workloads/grid/close-phases}.
 */
@SuppressWarnings("EnumOrdinal")
final class FiringTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(FiringTimer.class);

  /** The result of a slice's attempt to fire windows. */
  enum Outcome {
    FIRED,
    NO_CLOSED_WINDOW,
    /** Firing waits for the next snapshot, since the output has reached the byte budget. */
    BUDGET_EXHAUSTED,
    OUTPUT_BLOCKED,
    /** The keyed store lacks memory, or waits for a read. */
    STATE_BLOCKED,
    PAUSED
  }

  private final OperatorContext context;
  private final LongSupplier outputCounter;

  /** The time between two slices, by the outcome of the first. */
  private final long[] waitNanos = new long[Outcome.values().length];

  private Outcome lastOutcome = Outcome.NO_CLOSED_WINDOW;
  private long lastEndNanos;
  private long startEpochMillis;
  private long loggedOutputCount;
  private long firingNanos;
  private long inputNanos;

  FiringTimer(OperatorContext context, LongSupplier outputCounter) {
    this.outputCounter = outputCounter;
    this.context = context;
  }

  /** The slice has handled input and markers from {@code startNanos} to {@code stepStartNanos}. */
  void recordSlice(Outcome outcome, long startNanos, long stepStartNanos, long endNanos) {
    if (lastOutcome != Outcome.NO_CLOSED_WINDOW) {
      waitNanos[lastOutcome.ordinal()] += startNanos - lastEndNanos;
      inputNanos += stepStartNanos - startNanos;
    } else if (outcome == Outcome.FIRED) {
      startEpochMillis = context.scheduler().getEpochMillis();
    } else {
      return;
    }
    firingNanos += endNanos - stepStartNanos;
    lastOutcome = outcome;
    lastEndNanos = endNanos;
    if (outcome == Outcome.NO_CLOSED_WINDOW) {
      logTimes();
      Arrays.fill(waitNanos, 0);
      firingNanos = 0;
      inputNanos = 0;
    }
  }

  private void logTimes() {
    if (LOGGER.isDebugEnabled()) {
      long outputCount = outputCounter.getAsLong();
      LOGGER.debug(
          "vertex={} task={} startEpochMillis={} outputCount={} firingMicros={} inputMicros={} threadWaitMicros={} budgetWaitMicros={} creditWaitMicros={} stateWaitMicros={} pauseMicros={}",
          context.vertex().id(),
          context.getTaskIndex(),
          startEpochMillis,
          outputCount - loggedOutputCount,
          TimeUnit.NANOSECONDS.toMicros(firingNanos),
          TimeUnit.NANOSECONDS.toMicros(inputNanos),
          getWaitMicros(Outcome.FIRED),
          getWaitMicros(Outcome.BUDGET_EXHAUSTED),
          getWaitMicros(Outcome.OUTPUT_BLOCKED),
          getWaitMicros(Outcome.STATE_BLOCKED),
          getWaitMicros(Outcome.PAUSED));
      loggedOutputCount = outputCount;
    }
  }

  private long getWaitMicros(Outcome outcome) {
    return TimeUnit.NANOSECONDS.toMicros(waitNanos[outcome.ordinal()]);
  }
}
