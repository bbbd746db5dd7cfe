package io.weir.runtime.operator;

import io.weir.api.connector.ConnectorContext;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.state.checkpoint.JobStorage;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * What a task provides to its operators.
 *
 * @param taskExecutor thread-safe; runs an action in the task, unless it has stopped
 * @param wakeUp thread-safe; schedules the task
 * @param memoryLimit see {@link #memoryBytes}
 * @param leaderEpochMillis see {@link io.weir.protocol.job.CoordinatorClient#getLeaderEpochMillis}
 */
public record OperatorContext(
    Deployment deployment,
    JobPlan.Vertex vertex,
    CurrentRecord record,
    TaskSignals signals,
    RestoredState restored,
    JobStorage storage,
    Scheduler scheduler,
    Executor taskExecutor,
    Runnable wakeUp,
    LongSupplier memoryLimit,
    LongSupplier leaderEpochMillis) {
  /**
   * Returns the heap that one buffer may hold before it spills or pauses its input. It changes with
   * the worker's other jobs.
   */
  public long memoryBytes() {
    return memoryLimit.getAsLong();
  }

  /** Returns the limit of the task's waiting records, on the heap and on disk together. */
  public long readMaxWaitingBytes() {
    return RuntimeParameters.readMaxWaitingBytes(deployment.job().parameters());
  }

  public int getTaskIndex() {
    return record.getTaskIndex();
  }

  public KeyGroupRange getKeyGroups() {
    return KeyGroupRange.getTaskRange(getTaskIndex(), vertex.parallelism());
  }

  /** Returns true if this task reads {@code partition} of its source. */
  public boolean ownsPartition(int partition) {
    return partition % vertex.parallelism() == getTaskIndex();
  }

  /** Returns true if the vertex is a source that another region reads too. */
  public boolean isSharedSource() {
    return deployment.job().region().sharedSourceIds().contains(vertex.id());
  }

  public boolean discardsStoredTime() {
    return deployment.discardsStoredTime(vertex);
  }

  /** Returns the repairs that the operator must apply to its restored state, oldest first. */
  public List<Repair> listRepairs() {
    return deployment.repairs().stream()
        .filter(repair -> repair.getVertexId().equals(vertex.id()))
        .toList();
  }

  public ConnectorContext createConnectorContext() {
    JobSpec job = deployment.job();
    return new ConnectorContext(
        job.name(),
        job.getSubmissionId(),
        job.sequence(),
        deployment.attempt(),
        vertex.id(),
        memoryBytes(),
        job.region().getDeclaredName());
  }
}
