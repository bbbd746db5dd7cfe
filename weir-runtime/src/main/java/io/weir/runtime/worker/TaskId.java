package io.weir.runtime.worker;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Placement;
import io.weir.runtime.channel.Frames;
import io.weir.state.TaskSnapshot;
import java.util.ArrayList;
import java.util.List;

/** Identifies a task within a plan. */
record TaskId(int vertexIndex, int taskIndex) {
  static TaskId of(TaskSnapshot snapshot) {
    return new TaskId(snapshot.vertexIndex(), snapshot.taskIndex());
  }

  /** Returns the task that a channel's {@code frame} goes to. */
  static TaskId findReceiver(JobPlan plan, byte[] frame) {
    JobPlan.Edge edge = plan.edges().get(Frames.getEdgeIndex(frame));
    return Frames.getType(frame) == Frames.GRANT
        ? new TaskId(edge.sourceVertex(), Frames.getSourceTask(frame))
        : new TaskId(edge.targetVertex(), Frames.getTargetTask(frame));
  }

  static List<TaskId> listOnWorker(Placement placement, int workerIndex) {
    var taskIds = new ArrayList<TaskId>();
    List<List<Integer>> workerIndexes = placement.workerIndexes();
    for (int vertexIndex = 0; vertexIndex < workerIndexes.size(); vertexIndex++) {
      for (int taskIndex = 0; taskIndex < workerIndexes.get(vertexIndex).size(); taskIndex++) {
        if (workerIndexes.get(vertexIndex).get(taskIndex) == workerIndex) {
          taskIds.add(new TaskId(vertexIndex, taskIndex));
        }
      }
    }
    return taskIds;
  }
}
