package io.weir.simulation;

/**
 * A change to a random job. Its output stays as expected only if the update is exact or refused.
 */
enum JobChange {
  NONE,
  /** Raises the lateness, and filters out the records that are late without the change. */
  LATENESS,
  /** Sends a second copy of a source to a running window, join or timer. */
  NEW_SOURCE,
  WINDOW_SIZE,
  /** Renames the component that holds the timers' sums, without consent to drop state. */
  RENAMED_COMPONENT;

  static final String PARAMETER = "change";
}
