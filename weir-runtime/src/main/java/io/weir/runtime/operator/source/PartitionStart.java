package io.weir.runtime.operator.source;

import io.weir.state.StoredPositions;

/**
 * Where an attempt starts a partition.
 *
 * @param logIdentity "" to adopt the log that the reader finds
 */
record PartitionStart(
    StoredPositions.Position position, String logIdentity, OffsetAdjustment adjustment) {}
