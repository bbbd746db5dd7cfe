package io.weir.runtime.worker;

import io.weir.api.graph.Operation;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.OperatorException;
import io.weir.runtime.operator.async.SkippedCalls;
import io.weir.runtime.pacing.LoadThrottle;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.task.Failures;
import io.weir.runtime.task.MarkerCounter;
import io.weir.runtime.task.Task;
import io.weir.runtime.task.TaskActor;
import io.weir.runtime.task.TaskHost;
import io.weir.runtime.task.TaskSetup;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.SpillScope;
import io.weir.state.keyed.KeyedStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One task of an attempt on this worker: its actor, its keyed store, and how they are restored. */
final class TaskSlot {
  /** What a slot needs from its attempt. */
  record Context(
      WorkerServices services,
      TaskHost host,
      Deployment deployment,
      JobStorage storage,
      BaseCheckpoint base,
      StoreLoaders loaders,
      Executor loadExecutor,
      Consumer<PhysicalGraph> graphListener) {}

  /**
   * The successor of a task that stays in one call this long loads its state from the store. The
   * time includes the wait for a thread, so it is a multiple of the scheduler's limit.
   */
  private static final long STOP_TIMEOUT_NANOS = 25 * Scheduler.OVERRUN_NANOS;

  private final Context context;
  private final TaskId id;
  private final LongSupplier channelMemoryBytes;
  private final LoadThrottle loadThrottle;
  final TaskActor actor;

  /** Completes once no task of this slot can use the state. */
  private final CompletableFuture<LocalTaskState> successorState = new CompletableFuture<>();

  private volatile LocalTaskState localState = new LocalTaskState();
  private volatile boolean started;
  private volatile boolean rolledBack;

  TaskSlot(Context context, TaskId id, LongSupplier channelMemoryBytes) {
    this.channelMemoryBytes = channelMemoryBytes;
    this.context = context;
    this.id = id;
    loadThrottle = new LoadThrottle(context.services().scheduler()::getNanoTime);
    this.actor =
        new TaskActor(
            context.services().scheduler(),
            context.host(),
            MarkerCounter.createForVertex(context.deployment().plan(), id.vertexIndex()),
            this::handleTermination);
  }

  /**
   * Restores and starts the task, in place if {@code inherited} reaches the base checkpoint.
   * Blocks, but not for the keyed store of an unchanged plan, which loads in the background.
   *
   * @param reserveBytes the heap for the input that arrives while the store loads
   * @param readyListener runs once the task processes records
   */
  void startTask(LocalTaskState inherited, long reserveBytes, Runnable readyListener) {
    localState = inherited;
    Task task = null;
    try {
      if (!actor.isStopRequested()) {
        task =
            switch (context.deployment().mode()) {
              case PROCESS -> createTask(reserveBytes, readyListener);
              case PUBLISH, PUBLISH_STOPPED -> createPublishingTask(readyListener);
              case TRIAL ->
                  createTask(
                      0,
                      () -> {
                        actor.stopTask();
                        readyListener.run();
                      });
            };
      }
    } catch (OutOfMemoryError error) {
      throw error;
    } catch (Throwable failure) {
      inherited.discardState();
      reportFailure(failure);
    }
    started = true;
    actor.startTask(task);
  }

  /** Stops the task, and returns the state that it leaves. The caller must use or discard that. */
  CompletableFuture<LocalTaskState> stopTask() {
    actor.stopTask();
    if (started) {
      context
          .services()
          .scheduler()
          .scheduleAction(STOP_TIMEOUT_NANOS, () -> successorState.complete(new LocalTaskState()));
    }
    return successorState;
  }

  /** Limits the task, and the load of its state, to a share of one thread's time. Thread-safe. */
  void throttleTask(double share) {
    loadThrottle.setShare(share);
    actor.executeAction(task -> task.throttleTask(share));
  }

  LocalTaskState getLocalState() {
    return localState;
  }

  /** Returns true if the task has started from memory instead of the store. */
  boolean isRolledBack() {
    return rolledBack;
  }

  private void handleTermination(boolean failed) {
    if (failed) {
      localState.discardState();
    }
    if (!successorState.complete(localState)) {
      localState.discardState();
    }
  }

  private RestoredState restoreState(PhysicalGraph graph) throws IOException {
    PhysicalGraph.Vertex vertex = graph.getVertices().get(id.vertexIndex());
    BaseCheckpoint base = context.base();
    // A task that loads in the background would store the skipped records again.
    boolean samePlan =
        base.hasSamePlan()
            && (!(vertex.head().operation() instanceof Operation.MapAsync)
                || SkippedCalls.listRepairs(context.deployment()).isEmpty());
    TaskSnapshot local = samePlan ? localState.rollBack(base.getCheckpointId()) : null;
    if (local != null) {
      rolledBack = true;
      return new RestoredState(List.of(local), false);
    }
    localState.discardState();
    RestoredState restored = base.readState(id);
    boolean broadcast = vertex.nodes().stream().anyMatch(PhysicalGraph::isBroadcastJoin);
    boolean keyed = getVertex().kind() == JobPlan.VertexKind.KEYED;
    if (keyed && samePlan) {
      localState.setStore(startLoading(restored));
    } else if (keyed || broadcast) {
      localState.setStore(CompletableFuture.completedFuture(openStore(restored)));
    }
    if (samePlan) {
      localState.addSnapshot(base.getCheckpointId(), restored.getSnapshots().getFirst());
    }
    return restored;
  }

  private CompletableFuture<KeyedStore> startLoading(RestoredState restored) {
    var store = new CompletableFuture<KeyedStore>();
    context
        .loadExecutor()
        .execute(
            () -> {
              try {
                store.complete(openStore(restored));
              } catch (RuntimeException | LinkageError failure) {
                store.completeExceptionally(failure);
              }
            });
    return store;
  }

  private PhysicalGraph buildGraph() throws IOException {
    PhysicalGraph graph = context.services().buildGraph(context.deployment().job());
    context.graphListener().accept(graph);
    return graph;
  }

  private Task createTask(long reserveBytes, Runnable readyListener) throws IOException {
    return SpillScope.callConstructor(() -> restoreTask(reserveBytes, readyListener));
  }

  private Task restoreTask(long reserveBytes, Runnable readyListener) throws IOException {
    Deployment deployment = context.deployment();
    PhysicalGraph graph = buildGraph();
    graph.checkMatches(deployment.plan());
    RestoredState restored = restoreState(graph);
    restored.setUnresetTimes(context.base().readUnresetTimes(graph));
    restored.setDownstreamWatermarks(context.base().readDownstreamWatermarks(getVertex().id()));
    double memoryShare = OperatorMemory.computeShare(deployment, id);
    var operatorContext =
        new OperatorContext(
            deployment,
            getVertex(),
            new CurrentRecord(id.taskIndex()),
            actor.getSignals(),
            restored,
            context.storage(),
            context.services().scheduler(),
            action -> actor.executeAction(_ -> action.run()),
            actor::wakeUp,
            () -> (long) (memoryShare * context.services().buffers().getTaskBytes()) / 2,
            context.services().coordinator()::getLeaderEpochMillis);
    CompletableFuture<KeyedStore> store = localState.getStore();
    boolean loading = store != null && store.state() != Future.State.SUCCESS;
    var task =
        new Task(
            new TaskSetup(
                context.host(),
                graph,
                id.vertexIndex(),
                operatorContext,
                channelMemoryBytes,
                store == null || loading ? null : store.resultNow(),
                loading ? reserveBytes : 0));
    restored.releaseOwnedBlobs();
    if (store != null && loading) {
      var _ =
          store.whenComplete((loaded, failure) -> finishLoading(loaded, failure, readyListener));
    } else {
      readyListener.run();
    }
    return task;
  }

  /** Returns null unless this is a sink, which stops once it has published its restored output. */
  private @Nullable Task createPublishingTask(Runnable publicationListener) throws IOException {
    if (getVertex().kind() != JobPlan.VertexKind.SINK) {
      publicationListener.run();
      return null;
    }
    Task task = createTask(0, () -> {});
    task.notifyWhenPublished(
        () -> {
          actor.stopTask();
          publicationListener.run();
        });
    return task;
  }

  private void finishLoading(
      KeyedStore store, @Nullable Throwable failure, Runnable readyListener) {
    if (failure != null) {
      reportFailure(failure);
      return;
    }
    actor.executeAction(
        task -> {
          SpillScope.callConstructor(
              () -> {
                task.finishLoading(store);
                return task;
              });
          readyListener.run();
        });
  }

  private void reportFailure(Throwable failure) {
    context
        .host()
        .reportFailure(
            Failures.describeFailure(OperatorException.attribute(getVertex().id(), failure), ""));
  }

  private KeyedStore openStore(RestoredState restored) {
    return context
        .loaders()
        .openStore(context.deployment().plan(), id, restored, loadThrottle::recordWork);
  }

  private JobPlan.Vertex getVertex() {
    return context.deployment().plan().vertices().get(id.vertexIndex());
  }
}
