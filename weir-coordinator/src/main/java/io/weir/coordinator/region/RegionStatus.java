package io.weir.coordinator.region;

import io.weir.coordinator.health.TaskReports;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a region's attempt.
 *
 * @param running true if all tasks run, and process records
 * @param commitAgeMillis the time since the region last committed or had nothing to commit, or null
 *     if this leader has seen neither
 * @param reports without those of silent workers
 */
public record RegionStatus(
    boolean running,
    long committedCheckpointId,
    @Nullable Long commitAgeMillis,
    Optional<String> stallCause,
    TaskReports reports) {}
