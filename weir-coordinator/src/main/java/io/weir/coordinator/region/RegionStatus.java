package io.weir.coordinator.region;

import io.weir.coordinator.health.TaskReports;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a region's attempt.
 *
 * @param running true if all tasks run, and process records
 * @param commitAgeMillis the time since the region last committed or had nothing to commit, or null
 *     if this leader has seen neither
 * @param missingCores the cores that the region lacks to keep up with its input
 * @param reports without those of silent workers
 * @param standbys those that are prepared to take over
 */
public record RegionStatus(
    boolean running,
    long committedCheckpointId,
    @Nullable Long commitAgeMillis,
    Optional<String> stallCause,
    int missingCores,
    TaskReports reports,
    List<NodeAddress> standbys) {}
