package io.weir.api;

import io.weir.api.graph.RegionDeclaration;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some sinks with their own copy of the operators before them. A region checkpoints, fails and
 * recovers independently of the rest of the job. See {@link Graph#addRegion}.
 */
public final class Region {
  private final String name;
  private final List<String> sinkIds;
  private int maxParallelism = Integer.MAX_VALUE;
  private @Nullable Duration checkpointInterval;

  Region(String name, List<String> sinkIds) {
    this.name = name;
    this.sinkIds = sinkIds;
  }

  /** Limits the task count of each of the region's operators, which is otherwise the job's. */
  public void setMaxParallelism(int taskCount) {
    if (taskCount < 1) {
      throw new IllegalArgumentException(
          "maxParallelism=" + taskCount + " of region " + name + " is below 1");
    }
    maxParallelism = taskCount;
  }

  /** Sets the shortest time between the region's checkpoints, which is otherwise the job's. */
  public void setCheckpointInterval(Duration interval) {
    checkpointInterval = Graph.checkInterval(interval);
  }

  RegionDeclaration toDeclaration() {
    return new RegionDeclaration(name, sinkIds, maxParallelism, checkpointInterval);
  }
}
