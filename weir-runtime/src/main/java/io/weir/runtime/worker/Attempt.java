package io.weir.runtime.worker;

import static java.util.Objects.requireNonNull;

import io.weir.api.transport.EdgeLog;
import io.weir.protocol.job.AttemptId;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.SecretMask;
import io.weir.protocol.job.SourceDirective;
import io.weir.protocol.net.Link;
import io.weir.runtime.channel.BundlingLink;
import io.weir.runtime.channel.ChannelId;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.channel.Marker;
import io.weir.runtime.checkpoint.CheckpointContext;
import io.weir.runtime.checkpoint.CheckpointNode;
import io.weir.runtime.checkpoint.CheckpointRoot;
import io.weir.runtime.checkpoint.CheckpointSummary;
import io.weir.runtime.operator.source.BacklogLimits;
import io.weir.runtime.pacing.Urgency;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.StoreReadLimit;
import io.weir.runtime.task.Failures;
import io.weir.runtime.task.TaskActor;
import io.weir.runtime.task.TaskHost;
import io.weir.state.TaskSnapshot;
import io.weir.state.cache.BoundedExecutor;
import io.weir.state.cache.ReadLimit;
import io.weir.state.checkpoint.JobStorage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tasks and the checkpoint protocol of one attempt on one worker. Methods without a note run in
 * the job's mailbox.
 */
final class Attempt implements TaskHost, CheckpointNode.LocalTasks {
  private static final Logger LOGGER = LoggerFactory.getLogger(Attempt.class);
  private static final int MAX_CONCURRENT_STARTS = 32;

  /** Each load holds deltas on the heap and, in a rescaling, the tables of a whole former task. */
  private static final int MAX_CONCURRENT_LOADS = 8;

  private static final long RESTORE_SECONDS = 30;

  final Deployment deployment;
  final JobStorage storage;
  private final StoreLoaders loaders;
  private final JobScope scope;
  private final JobLoader.Lease classLease;
  private final WorkerServices services;
  private final Executor jobMailbox;
  private final long startNanos;
  private final long initialReadBytes;
  private final Executor startExecutor;
  private final BaseCheckpoint base;
  private final int localIndex;
  private final AttemptLinks links;
  private final FrameRelay relay;
  private final Map<TaskId, TaskSlot> slots = new LinkedHashMap<>();
  private final DeferredWakeUps deferredWakeUps;
  private final CheckpointNode checkpointNode;
  private final AtomicInteger startedCount = new AtomicInteger();
  private final AtomicBoolean failed = new AtomicBoolean();
  private final AtomicBoolean readLimitSet = new AtomicBoolean();
  private volatile boolean stopped;

  Attempt(
      WorkerServices shared,
      Executor jobMailbox,
      JobStorage storage,
      StoreLoaders loaders,
      Deployment deployment,
      int workerIndex) {
    scope =
        new JobScope(
            shared.scheduler(), new AttemptId(deployment.job().id(), deployment.attempt()));
    services = shared.withResources(scope, shared.buffers());
    this.jobMailbox = jobMailbox;
    this.deployment = deployment;
    this.storage = storage;
    this.loaders = loaders;
    startNanos = services.scheduler().getNanoTime();
    initialReadBytes = storage.getReadBytes();
    base = new BaseCheckpoint(deployment, storage);
    links = new AttemptLinks(services, deployment, workerIndex);
    localIndex = workerIndex;
    relay = new FrameRelay(deployment, links);
    List<TaskId> taskIds = TaskId.listOnWorker(deployment.placement(), workerIndex);
    var loadExecutor = new BoundedExecutor(services.scheduler(), MAX_CONCURRENT_LOADS);
    // Under another plan, a task loads its state before it starts.
    startExecutor =
        base.hasSamePlan()
            ? new BoundedExecutor(services.scheduler(), MAX_CONCURRENT_STARTS)
            : loadExecutor;
    services.buffers().addTasks(taskIds.size());
    var slotContext =
        new TaskSlot.Context(
            services,
            this,
            deployment,
            storage,
            base,
            loaders,
            loadExecutor,
            this::limitStoreReads);
    var channelMemory = new ChannelMemory(deployment.plan(), taskIds, services.buffers());
    taskIds.forEach(
        id -> slots.put(id, new TaskSlot(slotContext, id, channelMemory.createLimit(id))));
    deferredWakeUps = new DeferredWakeUps(services.scheduler(), this::wakeTasksWithFrames);
    var context =
        new CheckpointContext(
            deployment,
            workerIndex,
            services.scheduler(),
            this::executeInMailbox,
            storage,
            services.coordinator(),
            services.buffers().getTotalBytes());
    checkpointNode = new CheckpointNode(context, this, links);
    classLease = services.jobLoader().retainClasses(deployment.job());
  }

  /**
   * Restores the tasks in parallel, each once its predecessor has stopped, and removes the states
   * that they take over from {@code predecessorStates}. The first checkpoint's markers wait in the
   * tasks' queues.
   */
  void startTasks(Map<TaskId, CompletableFuture<LocalTaskState>> predecessorStates) {
    scope.setFailureListener(failure -> reportFailure(Failures.describeFailure(failure, "")));
    long loadingCount =
        slots.keySet().stream()
            .filter(
                id -> getKind(id) == JobPlan.VertexKind.KEYED && !predecessorStates.containsKey(id))
            .count();
    long reserveBytes =
        services.buffers().getTaskBytes() * slots.size() / 2 / Math.max(1, loadingCount);
    slots.forEach(
        (id, slot) -> {
          CompletableFuture<LocalTaskState> inherited =
              base.hasSamePlan() ? predecessorStates.remove(id) : null;
          if (inherited == null) {
            startTask(slot, new LocalTaskState(), reserveBytes);
          } else {
            var _ = inherited.thenAccept(state -> startTask(slot, state, 0));
          }
        });
    withRoot(CheckpointRoot::startCheckpoint);
  }

  /** Returns the states that the tasks leave. */
  Map<TaskId, CompletableFuture<LocalTaskState>> stopTasks() {
    stopped = true;
    scope.setFailureListener(null);
    services.buffers().removeTasks(slots.size());
    var states = new LinkedHashMap<TaskId, CompletableFuture<LocalTaskState>>();
    slots.forEach((id, slot) -> states.put(id, slot.stopTask()));
    loaders.closeLoaders();
    links.closeLogs();
    checkpointNode.abandonCheckpoint();
    classLease.releaseClasses();
    return states;
  }

  /** Passes a frame of this attempt to its task or to the checkpoint protocol. Thread-safe. */
  void routeFrame(byte[] frame) {
    byte type = Frames.getType(frame);
    if (type == Frames.CONTROL) {
      executeInMailbox(() -> checkpointNode.acceptFrame(frame));
      return;
    }
    boolean bundled = type == Frames.BUNDLE;
    var receivers = new ArrayList<TaskActor>();
    boolean forwarded = false;
    boolean hasMarker = false;
    for (byte[] channelFrame : bundled ? BundlingLink.splitBundle(frame) : List.of(frame)) {
      TaskActor receiver = findReceiverOrForward(channelFrame, bundled);
      hasMarker |= Frames.getType(channelFrame) == Frames.MARKER;
      if (receiver == null) {
        forwarded = true;
      } else if (!receiver.queueFrame(channelFrame)) {
        deferredWakeUps.addFrame(Frames.getExpandedLength(channelFrame));
      } else if (receivers.isEmpty() || !receiver.equals(receivers.getLast())) {
        receivers.add(receiver);
      }
    }
    if (bundled && forwarded && !hasMarker) {
      relay.flushRoutes();
    }
    receivers.forEach(TaskActor::wakeUp);
  }

  /** Runs {@code action} if this worker is the root. Thread-safe. */
  void withRoot(Consumer<CheckpointRoot> action) {
    CheckpointRoot root = checkpointNode.getRoot();
    if (root != null) {
      executeInMailbox(() -> action.accept(root));
    }
  }

  /** Fails the attempt if it has lost frames on {@code link}. Thread-safe. */
  void handleLinkFailure(Link link) {
    if (links.usesLink(link)) {
      reportFailure(
          new JobError(
              "the " + link.getTransportName() + " link to " + link.getPeer().id() + " failed",
              "",
              "",
              "",
              false));
    }
  }

  /** Returns a result for each local sink shard. Thread-safe. */
  List<CompletableFuture<Void>> prepareShutdown() {
    var results = new ArrayList<CompletableFuture<Void>>();
    slots.forEach(
        (id, slot) -> {
          if (getKind(id) == JobPlan.VertexKind.SINK) {
            var result = new CompletableFuture<Void>();
            results.add(result);
            slot.actor.executeAction(_ -> slot.actor.getSignals().signalShutdown(result));
          }
        });
    return results;
  }

  /** Thread-safe. */
  void throttleTasks(double share) {
    slots.values().forEach(slot -> slot.throttleTask(share));
    withRoot(root -> root.recordThrottle(share));
  }

  AttemptReport createReport() {
    CheckpointRoot root = checkpointNode.getRoot();
    List<AttemptReport.TaskReport> tasks =
        slots.values().stream()
            .map(slot -> slot.actor.getReport())
            .filter(Objects::nonNull)
            .toList();
    return new AttemptReport(
        deployment.job().id(),
        deployment.attempt(),
        startedCount.get() == slots.size() && !failed.get(),
        countRolledBackTasks(),
        getStoreReadBytes(),
        tasks,
        root == null ? List.of() : root.getHistory(),
        root != null && root.isUpToDate());
  }

  @Override
  public Link getLink(ChannelId channel) {
    return links.getChannelLink(channel);
  }

  @Override
  public boolean usesRelay(ChannelId channel) {
    return links.usesRelay(channel);
  }

  @Override
  public @Nullable EdgeLog getEdgeLog(int edgeIndex) {
    return links.getEdgeLog(edgeIndex);
  }

  @Override
  public void reportCaughtUp(long snapshotId) {
    executeInMailbox(() -> checkpointNode.reportCaughtUp(snapshotId));
  }

  @Override
  public void requestCheckpoint(long snapshotId, Urgency urgency) {
    executeInMailbox(() -> checkpointNode.requestCheckpoint(snapshotId, urgency));
  }

  @Override
  public void acceptSnapshot(long checkpointId, TaskSnapshot snapshot, CheckpointSummary summary) {
    TaskSlot slot = requireNonNull(slots.get(TaskId.of(snapshot)));
    slot.getLocalState().addSnapshot(checkpointId, snapshot);
    // The keyed tasks are too many for a line each.
    if (LOGGER.isDebugEnabled()
        && !deployment.job().region().isDeclared()
        && getKind(TaskId.of(snapshot)) != JobPlan.VertexKind.KEYED) {
      long markerNanos = slot.actor.getMarkerNanos();
      LOGGER.debug(
          "snapshot checkpointId={} vertex={} task={} sinceLastMarkerMicros={}",
          checkpointId,
          deployment.plan().vertices().get(snapshot.vertexIndex()).id(),
          snapshot.taskIndex(),
          markerNanos == 0
              ? 0
              : TimeUnit.NANOSECONDS.toMicros(services.scheduler().getNanoTime() - markerNanos));
    }
    jobMailbox.execute(
        () -> {
          if (stopped) {
            snapshot.releaseBlobs();
          } else {
            checkpointNode.acceptSnapshot(checkpointId, snapshot, summary);
          }
        });
  }

  @Override
  public void reportFailure(JobError unmaskedError) {
    if (!stopped && failed.compareAndSet(false, true)) {
      services.jobLoader().handleFailure(deployment.job(), unmaskedError);
      JobError error = new SecretMask(deployment.job().parameters()).maskError(unmaskedError);
      LOGGER.warn(
          "job={} attempt={} failed in operator={} {}: {}",
          deployment.job().name(),
          deployment.attempt(),
          error.operator(),
          error.inputPosition(),
          error.message());
      services.coordinator().reportFailure(deployment.job().id(), deployment.attempt(), error);
    }
  }

  @Override
  public int getTaskCount() {
    return slots.size();
  }

  @Override
  public void triggerCheckpoint(Marker marker, BacklogLimits limits) {
    slots.forEach(
        (id, slot) -> {
          if (getKind(id) == JobPlan.VertexKind.SOURCE
              || marker.requiresEmptyChannels()
              || !limits.announcements().gaps().isEmpty()) {
            slot.actor.executeAction(task -> task.triggerCheckpoint(marker, limits));
          }
        });
  }

  @Override
  public void limitAlignment(Marker marker) {
    slots.values().forEach(slot -> slot.actor.executeAction(task -> task.limitAlignment(marker)));
  }

  @Override
  public void setCatchingUp(boolean catchingUp) {
    slots
        .values()
        .forEach(slot -> slot.actor.executeAction(task -> task.setCatchingUp(catchingUp)));
  }

  @Override
  public void directSource(SourceDirective directive) {
    int vertexIndex = deployment.plan().findVertex(directive.sourceId());
    slots.forEach(
        (id, slot) -> {
          if (id.vertexIndex() == vertexIndex) {
            slot.actor.executeAction(task -> task.directSource(directive));
          }
        });
  }

  @Override
  public void handleCommit(long checkpointId, @Nullable Runnable publicationListener) {
    slots.forEach(
        (id, slot) -> {
          slot.getLocalState().handleCommit(checkpointId);
          if (publicationListener != null) {
            slot.actor.executeAction(task -> task.notifyWhenPublished(publicationListener));
          } else if (getKind(id) != JobPlan.VertexKind.KEYED) {
            slot.actor.executeAction(task -> task.handleCommit(checkpointId));
          }
        });
  }

  private void wakeTasksWithFrames() {
    for (TaskSlot slot : slots.values()) {
      if (slot.actor.hasQueuedFrames()) {
        slot.actor.wakeUp();
      }
    }
  }

  /** Returns the local task that receives {@code frame}, or null if it was forwarded. */
  private @Nullable TaskActor findReceiverOrForward(byte[] frame, boolean bundled) {
    TaskId id = TaskId.findReceiver(deployment.plan(), frame);
    int receiverIndex = deployment.placement().getWorkerIndex(id.vertexIndex(), id.taskIndex());
    if (receiverIndex != localIndex) {
      relay.forwardFrame(receiverIndex, frame, bundled);
      return null;
    }
    return requireNonNull(slots.get(id)).actor;
  }

  /**
   * Sets the limit with the first task's graph, before any task reads state. The larger shares end
   * first, so that workers that deploy a little apart keep the limit.
   */
  private void limitStoreReads(PhysicalGraph graph) {
    synchronized (readLimitSet) {
      if (!readLimitSet.getAndSet(true) && !stopped) {
        limitStoreReads(graph.listRegionGraphs().size());
      }
    }
  }

  private void limitStoreReads(int regionCount) {
    ReadLimit initial = StoreReadLimit.computeRestoreShare(deployment, regionCount, localIndex);
    ReadLimit steady = StoreReadLimit.computeSteadyShare(deployment, regionCount);
    storage.setReadLimit(initial);
    long delaySeconds =
        RESTORE_SECONDS + (initial.bytesPerSecond() < steady.bytesPerSecond() ? 5 : 0);
    services
        .scheduler()
        .scheduleAction(
            TimeUnit.SECONDS.toNanos(delaySeconds),
            () -> executeInMailbox(() -> storage.setReadLimit(steady)));
  }

  private JobPlan.VertexKind getKind(TaskId id) {
    return deployment.plan().vertices().get(id.vertexIndex()).kind();
  }

  private void startTask(TaskSlot slot, LocalTaskState inherited, long reserveBytes) {
    startExecutor.execute(() -> slot.startTask(inherited, reserveBytes, this::countStartedTask));
  }

  private int countRolledBackTasks() {
    return (int) slots.values().stream().filter(TaskSlot::isRolledBack).count();
  }

  private long getStoreReadBytes() {
    return storage.getReadBytes() - initialReadBytes;
  }

  private void countStartedTask() {
    if (startedCount.incrementAndGet() == slots.size() && !stopped) {
      loaders.closeLoaders();
      LOGGER.info(
          "job={} attempt={} runs taskCount={} from checkpoint={} after {} ms: rolledBackTaskCount={} storeReadBytes={}",
          deployment.job().name(),
          deployment.attempt(),
          slots.size(),
          base.getCheckpointId(),
          TimeUnit.NANOSECONDS.toMillis(services.scheduler().getNanoTime() - startNanos),
          countRolledBackTasks(),
          getStoreReadBytes());
      services.coordinator().reportRunning(deployment.job().id(), deployment.attempt());
    }
  }

  private void executeInMailbox(Runnable action) {
    jobMailbox.execute(
        () -> {
          try {
            if (!stopped) {
              action.run();
            }
          } catch (RuntimeException failure) {
            reportFailure(Failures.describeFailure(failure, ""));
          }
        });
  }
}
