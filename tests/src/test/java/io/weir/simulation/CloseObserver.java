package io.weir.simulation;

import io.weir.api.io.Bytes;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.runtime.channel.BundlingLink;
import io.weir.runtime.channel.FrameCompressor;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.channel.Marker;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Follows a close in the frames that the producers' own workers flush. */
final class CloseObserver {
  /** The length of a DATA frame without records and frontier. */
  private static final int EMPTY_FRAME_BYTES = Frames.BODY + Long.BYTES + Integer.BYTES;

  private record ChannelKey(int edgeIndex, int sourceTask, int targetTask) {}

  private static final class Channel {
    long markerId;
    long time;
  }

  private final EventQueue queue;
  private final Supplier<Deployment> deployments;
  private final Map<ChannelKey, Channel> channels = new HashMap<>();
  private final NavigableSet<Long> outputCheckpointIds = new TreeSet<>();
  private long dueMillis = Long.MAX_VALUE;
  private long watermarkMillis;

  CloseObserver(EventQueue queue, Supplier<Deployment> deployments) {
    this.queue = queue;
    this.deployments = deployments;
  }

  void startClose(long newDueMillis) {
    dueMillis = newDueMillis;
    outputCheckpointIds.clear();
  }

  /** Returns when the last channel from a source was sent the time that closes the window. */
  long getWatermarkMillis() {
    return watermarkMillis;
  }

  /** Returns the checkpoints whose markers are the first after a frame with results. */
  NavigableSet<Long> getOutputCheckpointIds() {
    return outputCheckpointIds;
  }

  void recordMessage(NodeAddress sender, byte[] message) {
    if (message[0] != Network.JOB_PROTOCOL) {
      return;
    }
    switch (Frames.getType(message)) {
      case Frames.BUNDLE ->
          BundlingLink.splitBundle(message).forEach(frame -> recordMessage(sender, frame));
      case Frames.COMPRESSED -> recordMessage(sender, FrameCompressor.decompressFrame(message));
      case Frames.GRANT, Frames.CONTROL -> {}
      default -> recordFrame(sender, message);
    }
  }

  private void recordFrame(NodeAddress sender, byte[] frame) {
    Deployment deployment = deployments.get();
    JobPlan.Edge edge = deployment.plan().edges().get(Frames.getEdgeIndex(frame));
    int workerIndex =
        deployment.placement().getWorkerIndex(edge.sourceVertex(), Frames.getSourceTask(frame));
    if (!deployment.placement().workers().get(workerIndex).equals(sender)) {
      return;
    }
    Channel channel =
        channels.computeIfAbsent(
            new ChannelKey(
                Frames.getEdgeIndex(frame),
                Frames.getSourceTask(frame),
                Frames.getTargetTask(frame)),
            _ -> new Channel());
    boolean isData = Frames.getType(frame) == Frames.DATA;
    if (Frames.getType(frame) == Frames.MARKER) {
      channel.markerId = Marker.readFrom(frame).checkpointId();
    } else if (deployment.plan().vertices().get(edge.targetVertex()).kind()
        == JobPlan.VertexKind.SINK) {
      if (!isData || Bytes.getInt(frame, Frames.BODY + Long.BYTES) > EMPTY_FRAME_BYTES) {
        outputCheckpointIds.add(channel.markerId + 1);
      }
    } else if (isData) {
      long time = Bytes.getLong(frame, Frames.BODY);
      watermarkMillis =
          channel.time < dueMillis && time >= dueMillis ? queue.getMillis() : watermarkMillis;
      channel.time = time;
    }
  }
}
