package io.weir.runtime.operator.source;

import io.weir.api.EventTime;
import io.weir.runtime.plan.SourceRules;

/**
 * The settings of the {@link TimeJumpFilter}s of one source.
 *
 * @param minJumpMillis a larger advance is a jump if the {@link StepHistory} makes it implausible
 * @param disorderMillis how far a record can be behind a jump without contradicting it
 * @param maxDelayMillis how far a record can be behind its log time without being late
 * @param minLogTime lower timestamps are clamped to it
 */
record JumpSettings(
    SourceRules rules,
    long minJumpMillis,
    long latenessMillis,
    long disorderMillis,
    long maxDelayMillis,
    long minLogTime,
    boolean declaresMaxJump,
    Output output) {
  /** Shorter pauses are common in any producer. */
  private static final long MIN_JUMP_MILLIS = 1_000;

  /** Emits the records that a filter has held, and rejects one whose time exceeds its log time. */
  interface Output {
    void emitHeldRecord(SourcePartition partition, TimeJumpFilter.Entry entry, long logTime);
  }

  static JumpSettings deriveSettings(SourceSetup setup, Output output) {
    SourceRules rules = setup.rules();
    EventTime<Object> eventTime = setup.read().eventTime();
    long maxJumpMillis = rules.maxJumpMillis();
    boolean adaptive = eventTime.maxJumpMillis() == 0 && maxJumpMillis != Long.MAX_VALUE;
    return new JumpSettings(
        rules,
        adaptive
            ? Math.clamp(eventTime.latenessMillis(), MIN_JUMP_MILLIS, maxJumpMillis)
            : maxJumpMillis,
        eventTime.latenessMillis(),
        eventTime.kind() == EventTime.Kind.LOG_TIME ? MIN_JUMP_MILLIS : eventTime.latenessMillis(),
        eventTime.kind() == EventTime.Kind.LOG_TIME ? maxJumpMillis : eventTime.latenessMillis(),
        // A log reports a missing timestamp as a negative one.
        eventTime.logTimeFromValues() ? -SourcePartition.MAX_LOG_TIME + 1 : 0,
        eventTime.maxJumpMillis() != 0,
        output);
  }

  long getMaxJumpMillis() {
    return rules.maxJumpMillis();
  }

  boolean confirmsJumps() {
    return getMaxJumpMillis() != Long.MAX_VALUE;
  }

  boolean isAdaptive() {
    return minJumpMillis < getMaxJumpMillis();
  }
}
