package io.weir.coordinator.state;

/** Reports a request that is invalid in the cluster's present state. Nothing has changed. */
public final class RefusalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RefusalException(String message) {
    super(message);
  }
}
