package io.weir.protocol.control;

/**
 * Why a worker gets no tasks. The worker keeps and reports it, so that every later leader knows.
 */
public enum Exclusion {
  NONE,
  /** By an operator, until the operator or a restart of the process ends it. */
  DRAINED,
  /** By the leader, for a limited time. The worker is still used if no other is available. */
  SLOW,
  /** The regions run on another release. Only the leader's status has this value. */
  OTHER_RELEASE
}
