package io.weir.protocol.job;

/**
 * An object in the store that a recovery from a checkpoint needs.
 *
 * @param firstCheckpointId the first checkpoint of the attempt that needs the object
 */
public record StoreReference(String objectName, long firstCheckpointId) {}
