package io.weir.runtime.operator.source;

import io.weir.runtime.operator.OperatorContext;

/** Combines the wall clocks of the worker and the leader, either of which may be wrong. */
final class SourceClock {
  private SourceClock() {}

  /** Returns a time that both clocks have reached. */
  static long getMinEpochMillis(OperatorContext context) {
    return Math.min(context.scheduler().getEpochMillis(), context.leaderEpochMillis().getAsLong());
  }

  /** Returns the time against which the timestamp of a refuted record is in the future. */
  static long getEpochMillis(OperatorContext context) {
    return Math.max(context.scheduler().getEpochMillis(), getSubmissionMillis(context));
  }

  /** A job's sequence is in the future if the clock of any earlier leader was ahead. */
  static long getSubmissionMillis(OperatorContext context) {
    return Math.min(context.deployment().job().sequence(), context.leaderEpochMillis().getAsLong());
  }
}
