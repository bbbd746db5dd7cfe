package io.weir.runtime.worker;

import io.weir.protocol.job.Placement;
import io.weir.state.TaskSnapshot;
import java.util.ArrayList;
import java.util.List;

/** Identifies a task within a plan. */
record TaskId(int vertexIndex, int taskIndex) {
  static TaskId of(TaskSnapshot snapshot) {
    return new TaskId(snapshot.vertexIndex(), snapshot.taskIndex());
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
