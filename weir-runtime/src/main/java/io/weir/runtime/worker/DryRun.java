package io.weir.runtime.worker;

import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.net.NodeAddress;
import io.weir.runtime.channel.BundlingLink;
import io.weir.runtime.channel.ChannelId;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.task.TaskActor;
import io.weir.state.cache.BoundedExecutor;
import io.weir.state.checkpoint.JobStorage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs copies of a region's source tasks from a committed checkpoint for a few seconds, so that the
 * JIT compiler optimizes their code before a move. Their output is discarded. They get no marker
 * and no commit, so they write no checkpoint and acknowledge nothing. See journal/standby.md.
 */
final class DryRun {
  private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Interrupts the tasks as markers would, so that their compiled code has that branch. */
  private static final long INTERRUPT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Each worker reads all versions of a broadcast join. */
  private static final int MAX_WORKER_COUNT = 4;

  /** A task of a broadcast join restores its store as it starts, with up to 16 reading threads. */
  private static final int MAX_CONCURRENT_STARTS = 2;

  private static final int DISCARDED_WINDOW_BYTES = 64 * 1024;

  private final WorkerServices services;
  private final Deployment deployment;
  private final Map<TaskId, TaskSlot> slots = new LinkedHashMap<>();
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final CompletableFuture<Long> recordCount = new CompletableFuture<>();

  /** {@code base} is that of {@code next}, and has its plan. */
  DryRun(WorkerServices services, JobStorage storage, Deployment next, BaseCheckpoint base) {
    this.services = services;
    deployment = new Deployment(next.job(), 0, next.plan(), next.placement(), next.base());
    NodeAddress address = services.network().getLocalAddress();
    var context =
        new TaskSlot.Context(
            services,
            new DetachedHost(next.job(), address, this::routeFrame),
            deployment,
            storage,
            base,
            new StoreLoaders(storage, services.scheduler()),
            services.scheduler()::executeBlocking,
            _ -> {});
    List<TaskId> taskIds = listTasks(next.placement().workers().indexOf(address));
    var channelMemory = new ChannelMemory(next.plan(), taskIds, services.buffers());
    taskIds.forEach(id -> slots.put(id, new TaskSlot(context, id, channelMemory.createLimit(id))));
    services.buffers().addTasks(slots.size());
  }

  /**
   * Returns true for a declared region whose source tasks have only operators that another region
   * has too. Those must have no side effects, since they already run more than once.
   */
  static boolean isAllowed(PhysicalGraph graph, Deployment next) {
    Set<Operation> shared = Collections.newSetFromMap(new IdentityHashMap<>());
    graph.listRegionGraphs().stream()
        .filter(region -> !region.equals(graph))
        .flatMap(region -> region.getLogicalGraph().nodes().stream())
        .forEach(node -> shared.add(node.operation()));
    return next.job().region().isDeclared()
        && next.placement().workers().size() <= MAX_WORKER_COUNT
        && graph.getVertices().stream()
            .filter(vertex -> vertex.head().operation() instanceof Operation.Read)
            .flatMap(vertex -> vertex.nodes().stream())
            .map(Node::operation)
            .allMatch(each -> shared.contains(each) || each.equals(PhysicalGraph.DISCARD));
  }

  /** The result is the number of records that the tasks have read when they stop. */
  CompletableFuture<Long> startTasks() {
    Executor startExecutor = new BoundedExecutor(services.scheduler(), MAX_CONCURRENT_STARTS);
    slots.forEach(
        (id, slot) -> {
          grantDiscardedChannels(id, slot.actor);
          startExecutor.execute(() -> slot.startTask(new LocalTaskState(), 0, () -> {}));
        });
    interruptTasks(services.scheduler().getNanoTime() + DURATION_NANOS);
    return recordCount;
  }

  /** Thread-safe. */
  void stopTasks() {
    if (stopped.compareAndSet(false, true)) {
      long count =
          slots.values().stream()
              .map(slot -> slot.actor.getReport())
              .filter(Objects::nonNull)
              .mapToLong(AttemptReport.TaskReport::recordsIn)
              .sum();
      for (TaskSlot slot : slots.values()) {
        var _ = slot.stopTask().thenAccept(LocalTaskState::discardState);
      }
      services.buffers().removeTasks(slots.size());
      recordCount.complete(count);
    }
  }

  /** Returns the worker's source tasks, and all those that send versions to a source task. */
  private List<TaskId> listTasks(int workerIndex) {
    JobPlan plan = deployment.plan();
    var taskIds = new ArrayList<TaskId>();
    for (int vertex = 0; vertex < plan.vertices().size(); vertex++) {
      int vertexIndex = vertex;
      boolean sendsVersions =
          plan.edges().stream()
              .anyMatch(
                  edge -> edge.sourceVertex() == vertexIndex && isSource(edge.targetVertex()));
      for (int task = 0; task < plan.vertices().get(vertex).parallelism(); task++) {
        if (isSource(vertex)
            && (sendsVersions
                || deployment.placement().getWorkerIndex(vertex, task) == workerIndex)) {
          taskIds.add(new TaskId(vertex, task));
        }
      }
    }
    return taskIds;
  }

  private boolean isSource(int vertexIndex) {
    return deployment.plan().vertices().get(vertexIndex).kind() == JobPlan.VertexKind.SOURCE;
  }

  private void grantDiscardedChannels(TaskId sender, TaskActor actor) {
    JobPlan plan = deployment.plan();
    for (int edgeIndex = 0; edgeIndex < plan.edges().size(); edgeIndex++) {
      JobPlan.Edge edge = plan.edges().get(edgeIndex);
      for (int task = 0; task < plan.vertices().get(edge.targetVertex()).parallelism(); task++) {
        if (edge.sourceVertex() == sender.vertexIndex()
            && !slots.containsKey(new TaskId(edge.targetVertex(), task))) {
          var channel =
              new ChannelId(deployment.job().getFrameKey(), 0, edgeIndex, sender.taskIndex(), task);
          actor.queueFrame(Frames.createGrant(channel, Long.MAX_VALUE, DISCARDED_WINDOW_BYTES));
        }
      }
    }
  }

  private void routeFrame(byte[] frame) {
    if (Frames.getType(frame) == Frames.BUNDLE) {
      BundlingLink.splitBundle(frame).forEach(this::routeFrame);
    } else if (slots.get(TaskId.findReceiver(deployment.plan(), frame)) instanceof TaskSlot slot) {
      slot.actor.queueFrame(frame);
      slot.actor.wakeUp();
    }
  }

  private void interruptTasks(long endNanos) {
    if (stopped.get() || services.scheduler().getNanoTime() - endNanos >= 0) {
      stopTasks();
      return;
    }
    slots.values().forEach(slot -> slot.actor.executeAction(_ -> {}));
    services.scheduler().scheduleAction(INTERRUPT_INTERVAL_NANOS, () -> interruptTasks(endNanos));
  }
}
