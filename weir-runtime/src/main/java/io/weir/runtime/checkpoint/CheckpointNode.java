package io.weir.runtime.checkpoint;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.SharedPosition;
import io.weir.protocol.job.SourceDirective;
import io.weir.protocol.net.Link;
import io.weir.runtime.channel.ChannelId;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.channel.Marker;
import io.weir.runtime.operator.source.BacklogLimits;
import io.weir.runtime.operator.source.SharedSource;
import io.weir.runtime.pacing.Urgency;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.LogProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's part of the checkpoint protocol: it relays messages in the tree and writes its
 * tasks' snapshots.
 */
public final class CheckpointNode {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointNode.class);
  private static final Codec<TreeMessage> CODEC = Codecs.forType(TreeMessage.class);

  /** The worker's tasks. */
  public interface LocalTasks {
    int getTaskCount();

    void directSource(SourceDirective directive);

    void setCatchingUp(boolean catchingUp);

    void triggerCheckpoint(Marker marker, BacklogLimits limits);

    /** Replaces the marker of the checkpoint in progress in each task. */
    void limitAlignment(Marker marker);

    /**
     * Notifies the tasks. If {@code publicationListener} is set, each task calls it once it has
     * published.
     */
    void handleCommit(long checkpointId, @Nullable Runnable publicationListener);
  }

  /** The job's workers, by index. */
  public interface Peers {
    Link getLink(int workerIndex);

    /** Returns true if this worker forwards markers of each checkpoint on that link. */
    boolean relaysMarkersTo(int workerIndex);
  }

  /**
   * A worker that gets messages from this one.
   *
   * @param passive true if it has nothing to do until this worker forwards the next markers to it
   */
  private record Neighbor(Link link, boolean passive) {}

  private final CheckpointContext context;
  private final LocalTasks tasks;
  private final Peers peers;
  private final WorkerTree tree;
  private final Map<Integer, Neighbor> neighbors = new HashMap<>();
  private final @Nullable Neighbor parent;
  private final List<Neighbor> children;
  private final @Nullable CheckpointRoot root;
  private final CheckpointWriter writer;
  private final List<TaskSnapshot> snapshots = new ArrayList<>();
  private final Map<Long, Integer> confirmationCounts = new HashMap<>();
  private CheckpointSummary summary = CheckpointSummary.EMPTY;
  private final List<SharedPosition> positions = new ArrayList<>();
  private LogProgress logProgress = LogProgress.NONE;
  private int durableCount;
  private long triggerNanos;
  private long confirmedId;
  private long requestedAfterId;
  private Urgency requestedUrgency = Urgency.NONE;

  public CheckpointNode(CheckpointContext context, LocalTasks tasks, Peers peers) {
    this.context = context;
    this.tasks = tasks;
    this.peers = peers;
    tree = new WorkerTree(context.deployment().placement().workers());
    int parentIndex = tree.getParent(context.workerIndex());
    parent = parentIndex == WorkerTree.NO_PARENT ? null : getNeighbor(parentIndex);
    children = tree.getChildren(context.workerIndex()).stream().map(this::getNeighbor).toList();
    root = parent == null ? new CheckpointRoot(context, this::handleMessage) : null;
    writer =
        new CheckpointWriter(
            context, (index, message) -> sendMessage(List.of(getNeighbor(index)), message));
  }

  /** Returns the root's logic if this worker is the root. */
  public @Nullable CheckpointRoot getRoot() {
    return root;
  }

  public void acceptFrame(byte[] frame) {
    handleMessage(
        CODEC.readValue(
            new ByteReader().wrapRange(frame, Frames.BODY, frame.length - Frames.BODY)));
  }

  public void acceptSnapshot(
      long checkpointId, TaskSnapshot snapshot, CheckpointSummary taskSummary) {
    snapshots.add(snapshot);
    positions.addAll(SharedSource.readPositions(context.deployment(), snapshot));
    summary = summary.mergeWith(taskSummary);
    if (snapshots.size() == tasks.getTaskCount()) {
      startWrite(checkpointId, List.copyOf(snapshots));
      snapshots.clear();
    }
  }

  /**
   * Requests the checkpoint after {@code checkpointId}, once for this subtree and each urgency.
   * While that one is in progress here, the request is part of its confirmation.
   */
  public void requestCheckpoint(long checkpointId, Urgency urgency) {
    if (checkpointId >= requestedAfterId && urgency.exceeds(getUrgencyAfter(checkpointId))) {
      requestedAfterId = checkpointId;
      requestedUrgency = urgency;
      if (checkpointId == confirmedId) {
        sendUpward(new TreeMessage.Request(checkpointId, urgency));
      }
    }
  }

  public void reportCaughtUp(long checkpointId) {
    sendUpward(new TreeMessage.CaughtUp(checkpointId));
  }

  /** Releases the snapshots of a checkpoint that not all local tasks have finished. */
  public void abandonCheckpoint() {
    writer.abandonWrites();
    if (root != null) {
      root.closeLog();
    }
    snapshots.forEach(TaskSnapshot::releaseBlobs);
  }

  private void handleMessage(TreeMessage message) {
    switch (message) {
      case TreeMessage.Trigger trigger -> {
        triggerNanos = context.scheduler().getNanoTime();
        sendMessage(children, message);
        tasks.triggerCheckpoint(trigger.marker(), trigger.limits());
        writer.handleTrigger(trigger);
      }
      case TreeMessage.LimitAlignment limit -> {
        sendMessage(children, message);
        tasks.limitAlignment(limit.marker());
      }
      case TreeMessage.Durable durable -> countDurable(durable);
      case TreeMessage.Request request ->
          requestCheckpoint(request.checkpointId(), request.urgency());
      case TreeMessage.CaughtUp caughtUp -> reportCaughtUp(caughtUp.checkpointId());
      case TreeMessage.Commit commit -> {
        sendMessage(children, message);
        Runnable listener =
            () -> context.mailbox().execute(() -> countPublished(commit.checkpointId()));
        tasks.handleCommit(commit.checkpointId(), commit.confirmPublication() ? listener : null);
        writer.handleCommit(commit.checkpointId());
      }
      case TreeMessage.Verified verified -> {
        sendMessage(children, message);
        writer.handleVerification(verified.objectNames());
      }
      case TreeMessage.Source source -> {
        sendMessage(children.stream().filter(child -> !child.passive()).toList(), message);
        tasks.directSource(source.directive());
      }
      case TreeMessage.CatchUp catchUp -> {
        sendMessage(children, message);
        tasks.setCatchingUp(catchUp.required());
      }
      case TreeMessage.Published published -> countPublished(published.checkpointId());
      case TreeMessage.PartFragment fragment -> writer.handleFragment(fragment);
      case TreeMessage.PartStored stored -> writer.handleStored(stored);
      case TreeMessage.RewriteManifests _ -> {
        sendMessage(children, message);
        context.storage().rewriteManifests();
      }
    }
  }

  private void startWrite(long checkpointId, List<TaskSnapshot> complete) {
    long startNanos = context.scheduler().getNanoTime();
    long snapshotNanos = triggerNanos == 0 ? 0 : startNanos - triggerNanos;
    writer.writeSnapshots(
        checkpointId,
        complete,
        sizeBytes -> {
          long writeNanos = context.scheduler().getNanoTime() - startNanos;
          if (!context.deployment().job().region().isDeclared()) {
            // A declared region checkpoints too often for a line per worker.
            LOGGER.debug(
                "wrote checkpointId={} byteCount={} durationMicros={}",
                checkpointId,
                sizeBytes,
                TimeUnit.NANOSECONDS.toMicros(writeNanos));
          }
          countDurable(
              new TreeMessage.Durable(
                  checkpointId,
                  CheckpointSummary.describeWrite(sizeBytes, snapshotNanos, writeNanos),
                  Urgency.NONE,
                  List.of(),
                  writer.getLogProgress()));
        });
  }

  /** Counts this worker's write or one child's subtree. */
  private void countDurable(TreeMessage.Durable durable) {
    summary = summary.mergeWith(durable.summary());
    positions.addAll(durable.positions());
    logProgress = logProgress.mergeWith(durable.logProgress());
    requestCheckpoint(durable.checkpointId(), durable.urgency());
    if (++durableCount > children.size()) {
      confirmedId = durable.checkpointId();
      var merged =
          new TreeMessage.Durable(
              confirmedId,
              summary,
              getUrgencyAfter(confirmedId),
              List.copyOf(positions),
              logProgress);
      logProgress = LogProgress.NONE;
      positions.clear();
      summary = CheckpointSummary.EMPTY;
      durableCount = 0;
      triggerNanos = 0;
      sendUpward(merged);
    }
  }

  private Urgency getUrgencyAfter(long checkpointId) {
    return checkpointId == requestedAfterId ? requestedUrgency : Urgency.NONE;
  }

  /** Counts one local task or one child's subtree. */
  private void countPublished(long checkpointId) {
    if (confirmationCounts.merge(checkpointId, 1, Integer::sum)
        == tasks.getTaskCount() + children.size()) {
      confirmationCounts.remove(checkpointId);
      sendUpward(new TreeMessage.Published(checkpointId));
    }
  }

  private void sendUpward(TreeMessage message) {
    if (parent != null) {
      sendMessage(List.of(parent), message);
    } else {
      requireNonNull(root).handleResult(message);
    }
  }

  private Neighbor getNeighbor(int workerIndex) {
    return neighbors.computeIfAbsent(
        workerIndex, _ -> new Neighbor(peers.getLink(workerIndex), isPassive(workerIndex)));
  }

  private boolean isPassive(int workerIndex) {
    List<JobPlan.Vertex> vertices = context.deployment().plan().vertices();
    List<List<Integer>> workerIndexes = context.deployment().placement().workerIndexes();
    return tree.getChildren(workerIndex).isEmpty()
        && IntStream.range(0, vertices.size())
            .filter(index -> vertices.get(index).kind() != JobPlan.VertexKind.KEYED)
            .noneMatch(index -> workerIndexes.get(index).contains(workerIndex))
        && peers.relaysMarkersTo(workerIndex);
  }

  private void sendMessage(List<Neighbor> receivers, TreeMessage message) {
    if (!receivers.isEmpty()) {
      byte[] body = CODEC.toBytes(message);
      var id =
          new ChannelId(
              context.deployment().job().getFrameKey(), context.deployment().attempt(), 0, 0, 0);
      byte[] frame = Frames.createFrame(id, Frames.CONTROL, Frames.BODY + body.length);
      System.arraycopy(body, 0, frame, Frames.BODY, body.length);
      for (Neighbor receiver : receivers) {
        receiver.link().bufferMessage(frame);
        if (!receiver.passive() || !message.canWaitForMarkers()) {
          receiver.link().flushMessages();
        }
      }
    }
  }
}
