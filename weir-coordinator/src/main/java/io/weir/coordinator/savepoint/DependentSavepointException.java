package io.weir.coordinator.savepoint;

/** The job has reached no checkpoint that restores without its transports and destinations. */
public final class DependentSavepointException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DependentSavepointException(String message) {
    super(message);
  }
}
