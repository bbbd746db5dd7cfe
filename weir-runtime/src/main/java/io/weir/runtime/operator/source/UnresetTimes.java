package io.weir.runtime.operator.source;

import io.weir.api.graph.Operation;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Repair;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.state.StoredPositions;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Reads the log times of the partitions that an attempt's {@code reset-time} repairs leave alone.
 */
public final class UnresetTimes {
  private UnresetTimes() {}

  /** Returns true if the attempt applies a reset, and records can wait for their log time. */
  public static boolean areNeeded(Deployment deployment, PhysicalGraph graph) {
    return streamResets(deployment).findAny().isPresent()
        && graph.getLogicalGraph().nodes().stream()
            .anyMatch(node -> node.operation() instanceof Operation.TemporalJoin);
  }

  /**
   * Returns the value of {@link RestoredState#getUnresetTimes}. Retains one checkpoint object at a
   * time. Blocks.
   */
  public static Map<String, Long> readTimes(Deployment deployment, JobStorage storage)
      throws IOException {
    var times = new HashMap<String, Long>();
    Deployment.Base base = deployment.base();
    if (base == null) {
      return times;
    }
    for (int objectIndex :
        base.listObjectIndexes(vertex -> vertex.kind() == JobPlan.VertexKind.SOURCE)) {
      for (TaskSnapshot snapshot : storage.readCheckpoint(base.checkpointId(), objectIndex)) {
        String id = base.plan().vertices().get(snapshot.vertexIndex()).id();
        new RestoredState(List.of(snapshot), false)
            .readSections(StoredPositions.SECTION, StoredPositions.class).stream()
                .flatMap(section -> section.value().positions().stream())
                .filter(position -> !isReset(deployment, id, position.partition()))
                .forEach(
                    position -> {
                      times.merge(id, position.logTime(), Math::max);
                      times.put(
                          TimeResets.formatPartitionId(id, position.partition()),
                          position.logTime());
                    });
      }
    }
    return times;
  }

  private static boolean isReset(Deployment deployment, String sourceId, int partition) {
    return streamResets(deployment)
        .filter(Repair::resetsPartitionTime)
        .anyMatch(
            repair -> repair.operatorId().equals(sourceId) && repair.coversPartition(partition));
  }

  private static Stream<Repair> streamResets(Deployment deployment) {
    return deployment.repairs().stream()
        .filter(repair -> repair.action() == Repair.Action.RESET_TIME);
  }
}
