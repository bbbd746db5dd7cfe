package io.weir.protocol.job;

import io.weir.protocol.net.NodeAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Assigns tasks to workers, and workers to checkpoint objects. Every listed worker has a task.
 *
 * @param workers the first is the root of the checkpoint tree
 * @param workerIndexes by vertex index, then by task index
 * @param objectIndexes by worker index; see {@link WriteGroups}
 */
public record Placement(
    List<NodeAddress> workers, List<List<Integer>> workerIndexes, List<Integer> objectIndexes) {
  /** Creates a placement in which each worker writes an object of its own. */
  public Placement(List<NodeAddress> workers, List<List<Integer>> workerIndexes) {
    this(workers, workerIndexes, IntStream.range(0, workers.size()).boxed().toList());
  }

  /** Returns the inverse of {@link #listTaskObjects}, on workers that no cluster has. */
  public static Placement ofObjects(List<List<Integer>> taskObjects) {
    int maxIndex = taskObjects.stream().flatMap(List::stream).reduce(-1, Math::max);
    return new Placement(
        IntStream.rangeClosed(0, maxIndex)
            .mapToObj(index -> new NodeAddress(Savepoint.JOB_ID + "/" + index, 0, "", Map.of()))
            .toList(),
        taskObjects);
  }

  public int getWorkerIndex(int vertexIndex, int taskIndex) {
    return workerIndexes.get(vertexIndex).get(taskIndex);
  }

  public boolean spansHosts() {
    return workers.stream()
        .anyMatch(worker -> !worker.hostLabel().equals(workers.getFirst().hostLabel()));
  }

  /** Returns the number of objects that make a checkpoint durable. */
  public int countObjects() {
    return objectIndexes.isEmpty() ? 0 : Collections.max(objectIndexes) + 1;
  }

  /** Returns the checkpoint object of each task, by vertex index and then by task index. */
  public List<List<Integer>> listTaskObjects() {
    return workerIndexes.stream()
        .map(indexes -> indexes.stream().map(objectIndexes::get).toList())
        .toList();
  }
}
