package io.weir.coordinator.commit;

/** What a region's pending request demands of its root. */
public interface HaltState {
  /** Returns true if the root must take a checkpoint with empty channels, and halt after it. */
  boolean requiresHalt();

  /**
   * Returns the id under which the root reports that checkpoint. Each leader writes a new {@code
   * recordVersion}, so the id increases whatever the leaders' clocks show.
   */
  long getRequestId(long recordVersion);

  /**
   * Returns the highest commit that the root may be notified of. After a later one, it could
   * collect the objects of the checkpoint whose pin is being written.
   */
  long getMaxNotifiedCheckpointId();
}
