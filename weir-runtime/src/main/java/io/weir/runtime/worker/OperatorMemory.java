package io.weir.runtime.worker;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import java.util.Collections;
import java.util.List;

/**
 * Divides the memory for operator buffers among an attempt's tasks on one worker. In a declared
 * region, most goes to the sources with a broadcast join: the waiting records that their readers
 * cannot hold enter the checkpoints, and so delay all output. See journal/join-wait.md.
 */
final class OperatorMemory {
  private static final int JOINING_SOURCE_WEIGHT = 8;

  private OperatorMemory() {}

  /** Returns the share of {@code task}, as a multiple of an equal share. */
  static double computeShare(Deployment deployment, TaskId task) {
    if (!deployment.job().region().isDeclared()) {
      return 1;
    }
    List<List<Integer>> workerIndexes = deployment.placement().workerIndexes();
    int workerIndex = deployment.placement().getWorkerIndex(task.vertexIndex(), task.taskIndex());
    int taskCount = 0;
    int totalWeight = 0;
    for (int vertexIndex = 0; vertexIndex < workerIndexes.size(); vertexIndex++) {
      int localCount = Collections.frequency(workerIndexes.get(vertexIndex), workerIndex);
      taskCount += localCount;
      totalWeight += localCount * getWeight(deployment.plan(), vertexIndex);
    }
    return (double) taskCount * getWeight(deployment.plan(), task.vertexIndex()) / totalWeight;
  }

  private static int getWeight(JobPlan plan, int vertexIndex) {
    return plan.vertices().get(vertexIndex).kind() == JobPlan.VertexKind.SOURCE
            && plan.edges().stream().anyMatch(edge -> edge.targetVertex() == vertexIndex)
        ? JOINING_SOURCE_WEIGHT
        : 1;
  }
}
