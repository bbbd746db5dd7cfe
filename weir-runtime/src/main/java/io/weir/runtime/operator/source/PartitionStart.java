package io.weir.runtime.operator.source;

/**
 * Where an attempt starts a partition.
 *
 * @param logIdentity "" to adopt the log that the reader finds
 */
record PartitionStart(
    SourcePartition.Position position, String logIdentity, OffsetAdjustment adjustment) {}
