package io.weir.runtime.operator.sink;

/**
 * Reports that the destination has output that the shard's state does not know. A later attempt
 * could mistake it for its own, so the shard stores the conflict before it fails.
 */
final class ProgressConflictException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  /** The destination's attempt if the conflict is that it follows the shard's, and otherwise 0. */
  final int laterAttempt;

  ProgressConflictException(String message) {
    this(message, 0);
  }

  ProgressConflictException(String message, int laterAttempt) {
    super(message);
    this.laterAttempt = laterAttempt;
  }
}
