package io.weir.coordinator.region;

import java.util.Optional;

/**
 * The causes of a region's stall that only its job knows.
 *
 * @param awaitedRegionName the region for whose first checkpoint after a transfer all commits wait
 * @param unequalEnd why the job must not end although its regions have finished
 * @param writeError why the job's next record is not in the store
 */
public record JobStalls(
    Optional<String> awaitedRegionName, Optional<String> unequalEnd, Optional<String> writeError) {}
