package io.weir.runtime.operator.source;

import io.weir.runtime.record.Times;

/**
 * The interval at which a partition reports, if that exceeds the largest step without confirmation.
 * A stored form.
 *
 * @param lastStepMillis the last such advance of the log time
 * @param intervalMillis the lower of the last two, so that a single outage sets no interval
 * @param stepTime the log time after the last one
 */
record Cadence(long lastStepMillis, long intervalMillis, long stepTime) {
  static final Cadence NONE = new Cadence(0, 0, 0);

  Cadence addStep(long previousTime, long logTime, JumpSettings settings) {
    if (previousTime == Times.UNKNOWN || logTime - previousTime <= settings.getMaxJumpMillis()) {
      return this;
    }
    long stepMillis = logTime - previousTime;
    long previousMillis = isCurrent(previousTime, settings) ? lastStepMillis : 0;
    return new Cadence(stepMillis, Math.min(stepMillis, previousMillis), logTime);
  }

  /** Returns the interval of a partition at {@code logTime}, or 0 if that is dense. */
  long findIntervalMillis(long logTime, JumpSettings settings) {
    return isCurrent(logTime, settings) ? intervalMillis : 0;
  }

  boolean isCurrent(long logTime, JumpSettings settings) {
    return logTime >= stepTime && logTime - stepTime <= settings.getMaxJumpMillis();
  }
}
