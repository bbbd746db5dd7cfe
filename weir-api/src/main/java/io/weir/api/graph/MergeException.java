package io.weir.api.graph;

/**
 * Carries the failure of an aggregation's merge function. Any record in either accumulator can be
 * its cause, so the failure report must not name the record in process.
 */
public final class MergeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MergeException(Throwable cause) {
    super(cause.toString(), cause, false, false);
  }
}
