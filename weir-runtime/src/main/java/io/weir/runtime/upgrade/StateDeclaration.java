package io.weir.runtime.upgrade;

import io.weir.protocol.job.JobPlan;

/**
 * One kind of value that an operator stores.
 *
 * @param layout what must not change in an update
 * @param retained false for input that only channels and a reordering or sorting buffer can hold
 */
public record StateDeclaration(String name, String layout, Class<?> type, boolean retained) {
  /** The name of a reorder buffer. */
  public static final String REORDER_BUFFER = "reorder-buffer";

  /** Starts the name of a state that the job declares. */
  public static final String STATE_PREFIX = JobPlan.StateSchema.STATE_PREFIX;

  /** Starts the name of a setting that the job declares. Its layout is its value. */
  public static final String SETTING_PREFIX = "setting/";

  /** Starts the layout of an input in a built savepoint, which matches any kind of operator. */
  public static final String ANY_OPERATOR = "any operator";

  /** Marks a dropped state. Its values may remain in the store, so its name stays reserved. */
  public static final String DROPPED_LAYOUT = JobPlan.StateSchema.DROPPED_LAYOUT;

  /** The state of {@link io.weir.api.KeyedStream#aggregate}. */
  private static final String RUNNING_ACCUMULATOR = STATE_PREFIX + "accumulator";

  public StateDeclaration(String name, String layout, Class<?> type) {
    this(name, layout, type, true);
  }

  /** Returns true for input records and accumulators, which no function of the job migrates. */
  boolean isDerivedFromInput() {
    return !name.startsWith(STATE_PREFIX) || name.equals(RUNNING_ACCUMULATOR);
  }

  public StateDeclaration withoutRetention() {
    return new StateDeclaration(name, layout, type, false);
  }
}
