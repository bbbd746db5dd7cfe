package io.weir.api.graph;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A region's sinks and settings. {@code checkpointInterval} is null for that of the job. */
public record RegionDeclaration(
    String name, List<String> sinkIds, int maxParallelism, @Nullable Duration checkpointInterval) {
  /** The name of the region of all other sinks. */
  public static final String MAIN = "main";
}
