package io.weir.coordinator.update;

import io.weir.protocol.job.PlannedJob;
import org.jspecify.annotations.Nullable;

/**
 * What a rewind has done, or in a dry run would do.
 *
 * @param refusal the message with which the rewind of a dry run would be refused, or null
 */
public record RewindResult(PlannedJob planned, @Nullable String refusal) {}
