package io.weir.runtime.worker;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RewoundPlans;
import io.weir.protocol.update.PreviousCode;
import io.weir.runtime.operator.join.JoinRelocation;
import io.weir.runtime.operator.source.UnresetTimes;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.snapshot.DownstreamWatermarks;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.task.StoredWatermarks;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the snapshots that tasks need from an attempt's base checkpoint in the store. Thread-safe.
 */
final class BaseCheckpoint {
  private final Deployment deployment;
  private final JobStorage storage;
  private final boolean samePlan;
  private final Map<Integer, List<TaskSnapshot>> snapshotsByObject = new HashMap<>();

  private @Nullable Map<String, Long> unresetTimes;

  BaseCheckpoint(Deployment deployment, JobStorage storage) {
    this.deployment = deployment;
    this.storage = storage;
    samePlan =
        deployment.keepsTasksOfBase()
            // A task that loads in the background would store its snapshot again, unadapted.
            && !CheckpointIds.isAssembled(getCheckpointId())
            && deployment.repairs().stream()
                .noneMatch(repair -> repair.action() == Repair.Action.RESET_TIME)
            && deployment.plan().vertices().stream().noneMatch(deployment::discardsStoredTime)
            && deployment.plan().vertices().stream().noneMatch(this::needsCommonFloor);
  }

  long getCheckpointId() {
    return deployment.base() == null ? 0 : deployment.base().checkpointId();
  }

  boolean hasSamePlan() {
    return samePlan;
  }

  /**
   * Returns the snapshots of the tasks whose keys or partitions {@code task} takes over. Blocks.
   */
  RestoredState readState(TaskId task) throws IOException {
    RestoredState own = readVertexState(task);
    JobPlan.Vertex vertex = deployment.plan().vertices().get(task.vertexIndex());
    String formerId = findFormerJoinVertex(vertex);
    return formerId.equals(vertex.id())
        ? own
        : new JoinRelocation(storage, vertex, task.taskIndex())
            .relocateState(own, readVertex(formerId));
  }

  /** Returns the value of {@link RestoredState#getUnresetTimes}. Blocks. */
  Map<String, Long> readUnresetTimes(PhysicalGraph graph) throws IOException {
    if (!UnresetTimes.areNeeded(deployment, graph)) {
      return Map.of();
    }
    synchronized (this) {
      if (unresetTimes == null) {
        unresetTimes = UnresetTimes.readTimes(deployment, storage);
      }
      return unresetTimes;
    }
  }

  /** Returns the value of {@link RestoredState#getDownstreamWatermarks}. Blocks. */
  DownstreamWatermarks readDownstreamWatermarks(String vertexId) {
    Deployment.Base base = deployment.base();
    DownstreamWatermarks watermarks = DownstreamWatermarks.NONE;
    if (base == null
        || base.plan().findVertex(vertexId) >= 0
        || !(deployment.plan().findOperator(vertexId) instanceof OperatorDescription.Keyed added)
        || added.kind() != OperatorDescription.Kind.PROCESS) {
      return watermarks;
    }
    for (OperatorDescription operator : deployment.plan().operators()) {
      if (operator instanceof OperatorDescription.Keyed consumer) {
        for (int port = 0; port < consumer.ports().size(); port++) {
          if (consumer.ports().get(port).upstreamIds().contains(vertexId)) {
            var state = new RestoredState(readVertex(consumer.id()), false);
            watermarks = watermarks.mergeWith(StoredWatermarks.readPort(state, consumer, port));
          }
        }
      }
    }
    return watermarks;
  }

  /**
   * Returns the id of the vertex that held the temporal join of {@code vertex}, or else its own.
   */
  private String findFormerJoinVertex(JobPlan.Vertex vertex) {
    List<JobPlan.Vertex> stored =
        deployment.base() == null ? List.of() : deployment.base().plan().vertices();
    List<String> holderIds =
        stored.stream()
            .filter(old -> old.listOperatorIds().contains(vertex.listOperatorIds().getLast()))
            .map(JobPlan.Vertex::id)
            .toList();
    return holderIds.isEmpty() || holderIds.contains(vertex.id())
        ? vertex.id()
        : holderIds.getFirst();
  }

  /** Like {@link #readState}, without the state that moves between vertices. It only reads. */
  RestoredState readVertexState(TaskId task) throws IOException {
    Deployment.Base base = deployment.base();
    JobPlan.Vertex vertex = deployment.plan().vertices().get(task.vertexIndex());
    int baseVertex = base == null ? -1 : base.plan().findVertex(vertex.id());
    if (base == null || baseVertex < 0) {
      return new RestoredState(List.of(), false);
    }
    if (base.lacksSettingsFor(deployment.plan())) {
      // No request has checked this plan against the lateness under which 0.1.0 closed its windows.
      throw new IllegalStateException(
          "the job needs `job update`, since " + PreviousCode.MISSING_MESSAGE);
    }
    int baseParallelism = base.plan().vertices().get(baseVertex).parallelism();
    boolean rescaled = baseParallelism != vertex.parallelism() || needsCommonFloor(vertex);
    KeyGroupRange range = KeyGroupRange.getTaskRange(task.taskIndex(), vertex.parallelism());
    var snapshots = new ArrayList<TaskSnapshot>();
    for (int index = 0; index < baseParallelism; index++) {
      if ((rescaled && vertex.kind() == JobPlan.VertexKind.SOURCE)
          || range.overlapsRange(KeyGroupRange.getTaskRange(index, baseParallelism))) {
        snapshots.add(readSnapshot(base, new TaskId(baseVertex, index)));
      }
    }

    if (RewoundPlans.isRewound(base.plan())) {
      // This input has positions that the sources have left.
      snapshots.replaceAll(RestoredState::removePendingInput);
    }
    return new RestoredState(snapshots, rescaled);
  }

  /**
   * Returns true for a source whose lateness rises. It is restored as after a rescaling, so that
   * its timestamp floor is the lowest watermark of all tasks. Copies with different task counts
   * then reject the same records.
   */
  private boolean needsCommonFloor(JobPlan.Vertex vertex) {
    Deployment.Base base = deployment.base();
    return base != null
        && !base.unaligned()
        && base.plan().findOperator(vertex.id()) instanceof OperatorDescription.Source stored
        && deployment.plan().findOperator(vertex.id()) instanceof OperatorDescription.Source current
        && current.latenessMillis() > stored.latenessMillis();
  }

  private List<TaskSnapshot> readVertex(String id) {
    Deployment.Base base = requireNonNull(deployment.base());
    int vertexIndex = base.plan().findStateVertex(id);
    int taskCount = vertexIndex < 0 ? 0 : base.plan().vertices().get(vertexIndex).parallelism();
    var snapshots = new ArrayList<TaskSnapshot>();
    try {
      for (int index = 0; index < taskCount; index++) {
        snapshots.add(readSnapshot(base, new TaskId(vertexIndex, index)));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return snapshots;
  }

  private synchronized TaskSnapshot readSnapshot(Deployment.Base base, TaskId task)
      throws IOException {
    Placement placement = base.placement();
    int objectIndex =
        placement
            .objectIndexes()
            .get(placement.getWorkerIndex(task.vertexIndex(), task.taskIndex()));
    List<TaskSnapshot> snapshots = snapshotsByObject.get(objectIndex);
    if (snapshots == null) {
      snapshots = storage.readCheckpoint(base.checkpointId(), objectIndex);
      snapshotsByObject.put(objectIndex, snapshots);
    }
    return snapshots.stream()
        .filter(snapshot -> TaskId.of(snapshot).equals(task))
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "checkpoint="
                        + base.checkpointId()
                        + " of objectIndex="
                        + objectIndex
                        + " lacks "
                        + task));
  }
}
