package io.weir.protocol.job;

/**
 * An object in the store that a recovery needs, or is about to need.
 *
 * @param firstCheckpointId the first checkpoint of the attempt that needs the object, or {@link
 *     #ANNOUNCED}
 */
public record StoreReference(String objectName, long firstCheckpointId) {
  /** No checkpoint needs the object yet. */
  public static final long ANNOUNCED = Long.MAX_VALUE;
}
