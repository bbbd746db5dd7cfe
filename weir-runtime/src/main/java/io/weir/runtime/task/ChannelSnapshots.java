package io.weir.runtime.task;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RepairException;
import io.weir.runtime.channel.ChannelState;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.SnapshotSections;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Writes and restores the channel state of a task. Channels are numbered in an order that the plan
 * determines.
 */
final class ChannelSnapshots {
  static final String INPUTS = SnapshotSections.INPUT_CHANNELS;
  static final String OUTPUTS = SnapshotSections.OUTPUT_CHANNELS;

  /** The stored form of the channels that are not empty. */
  record State(List<Channel> channels) {}

  /** The stored form of one channel. */
  record Channel(int channelIndex, int position, List<Integer> frameBlobs) {}

  private ChannelSnapshots() {}

  /** Moves the frames of {@code states} into {@code snapshot}, and returns their size. */
  static long writeStates(SnapshotWriter snapshot, String section, List<ChannelState> states) {
    var channels = new ArrayList<Channel>();
    long byteCount = 0;
    for (int index = 0; index < states.size(); index++) {
      List<Blob> frames = states.get(index).frames();
      if (!frames.isEmpty()) {
        byteCount += frames.stream().mapToLong(Blob::getLength).sum();
        channels.add(
            new Channel(
                index,
                states.get(index).position(),
                frames.stream().map(snapshot::adoptBlob).toList()));
      }
    }
    if (!channels.isEmpty()) {
      snapshot.putSection(section, State.class, new State(channels));
    }
    return byteCount;
  }

  /** Passes each stored channel's index and state to {@code target}. */
  static void restoreStates(
      TaskSetup setup, String section, BiConsumer<Integer, ChannelState> target) {
    for (RestoredState.Section<State> stored :
        setup.context().restored().readSections(section, State.class)) {
      if (!setup.context().deployment().keepsChannelsOfBase()) {
        throw new IllegalStateException(
            "the checkpoint has channel state, so it cannot be restored under another plan");
      }
      checkNoTimeReset(setup);
      for (Channel channel : stored.value().channels()) {
        target.accept(
            channel.channelIndex(),
            new ChannelState(
                channel.frameBlobs().stream().map(stored.blobs()::get).toList(),
                channel.position()));
      }
    }
  }

  /** Returns the stored unsent frames of the outgoing edge {@code edgeIndex}, by target task. */
  static Map<Integer, ChannelState> readOutputStates(TaskSetup setup, int edgeIndex) {
    int firstIndex =
        IntStream.range(0, edgeIndex).map(index -> countBaseChannels(setup, index)).sum();
    int endIndex = firstIndex + countBaseChannels(setup, edgeIndex);
    var states = new TreeMap<Integer, ChannelState>();
    restoreStates(
        setup,
        OUTPUTS,
        (index, state) -> {
          if (index >= firstIndex && index < endIndex) {
            states.put(index - firstIndex, state);
          }
        });
    return states;
  }

  /** Returns the number of the task's output channels on {@code edgeIndex} that the base has. */
  private static int countBaseChannels(TaskSetup setup, int edgeIndex) {
    JobPlan.Edge edge = setup.getPlan().edges().get(edgeIndex);
    return edge.sourceVertex() == setup.vertexIndex()
            && setup.context().deployment().findBaseEdge(edgeIndex) >= 0
        ? setup.getPlan().vertices().get(edge.targetVertex()).parallelism()
        : 0;
  }

  private static void checkNoTimeReset(TaskSetup setup) {
    for (Repair repair : setup.context().deployment().repairs()) {
      if (repair.action() == Repair.Action.RESET_TIME) {
        throw new RepairException(
            repair,
            "the last checkpoint has frames with the old time in its channels: repeat the command while the job runs");
      }
    }
  }
}
