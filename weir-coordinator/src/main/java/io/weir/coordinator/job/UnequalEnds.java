package io.weir.coordinator.job;

import io.weir.coordinator.commit.SharedSources;
import io.weir.coordinator.region.RegionSupervisor;
import io.weir.protocol.job.JobSpec;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Keeps a job from finishing with unequal ends, unless an update has accepted exactly those. */
final class UnequalEnds {
  /** The job parameter with the digest of the accepted ends. Only the leader sets it. */
  private static final String ACCEPTED_ENDS = "weir.accepted-ends";

  private final JobSpec currentSpec;

  /** Is empty until all regions have finished. */
  private final List<String> descriptions;

  UnequalEnds(JobSpec currentSpec, List<RegionSupervisor> regions) {
    this.currentSpec = currentSpec;
    descriptions =
        regions.stream().allMatch(RegionSupervisor::hasFinished)
            ? new SharedSources(regions.stream().map(RegionSupervisor::describeCopy).toList())
                .listUnequalEnds()
            : List.of();
  }

  /** Returns a description, or null if the job may finish. */
  @Nullable String findUnacceptedEnd() {
    return descriptions.isEmpty()
            || computeDigest().equals(currentSpec.parameters().get(ACCEPTED_ENDS))
        ? null
        : descriptions.getFirst();
  }

  /** Returns a form of {@code spec} under which the job may finish with the present ends. */
  JobSpec recordAcceptance(JobSpec spec) {
    if (descriptions.isEmpty()) {
      return spec;
    }
    var parameters = new TreeMap<>(spec.parameters());
    parameters.put(ACCEPTED_ENDS, computeDigest());
    return spec.withParameters(parameters);
  }

  private String computeDigest() {
    return UUID.nameUUIDFromBytes(descriptions.toString().getBytes(StandardCharsets.UTF_8))
        .toString();
  }
}
