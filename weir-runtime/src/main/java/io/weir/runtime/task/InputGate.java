package io.weir.runtime.task;

import static java.util.Objects.requireNonNull;

import io.weir.api.graph.Operation;
import io.weir.protocol.job.JobPlan;
import io.weir.runtime.channel.CreditWindow;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.channel.InputChannel;
import io.weir.runtime.channel.RecordingBudget;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.pacing.EdgeDemand;
import io.weir.runtime.plan.FrontierMemory;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.StreamProperties;
import io.weir.runtime.record.ClockMark;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A task's input channels: it serves them in turn, and merges their progress. */
final class InputGate {
  /**
   * Aligned windows only store their input until a close. With more tasks, each producer would wait
   * for several grants on each of its many channels. See journal/drain-limit.md.
   */
  private static final int MAX_SLOW_START_PARALLELISM = 64;

  /** The result of {@link #processRecords}. */
  enum Outcome {
    NO_CHANNEL_READY,
    /** A frame without records or a new time. Stamps advance with each marker of an idle job. */
    CONSUMED_ONLY_STAMP,
    CONSUMED_INPUT
  }

  /** The channels of one edge, by source task. */
  private record Edge(
      int index, int port, StreamProperties properties, List<InputChannel> channels) {}

  private record ReadyChannel(Edge edge, InputChannel channel) {
    int port() {
      return edge.port();
    }
  }

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  private final Map<Integer, Edge> edges = new TreeMap<>();
  private final List<InputChannel> channels = new ArrayList<>();
  private final List<PortTime> portTimes = List.of(new PortTime(), new PortTime());
  private final ArrayDeque<ReadyChannel> readyChannels = new ArrayDeque<>();
  private final CreditWindow window;
  private final RecordingBudget recordingBudget;
  private final RecordCursor cursor;
  private final List<InputChannel> stampedChannels = new ArrayList<>();

  /** The stamped channel with the lowest stamp, or null if it must be searched. */
  private @Nullable InputChannel slowestChannel;

  private final @Nullable StoredWatermarks watermarks;
  private final StoredInputRate restoredRate;
  private final int codeHash;

  /** The tasks of this vertex on this worker. */
  private final long localTaskCount;

  private int markerCount;

  InputGate(TaskSetup setup) {
    List<PhysicalGraph.Edge> graphEdges = setup.graph().getEdges();
    int[] edgeIndexes =
        IntStream.range(0, graphEdges.size())
            .filter(index -> graphEdges.get(index).targetVertex() == setup.vertexIndex())
            .toArray();
    IntUnaryOperator countChannels =
        index -> setup.getPlan().vertices().get(graphEdges.get(index).sourceVertex()).parallelism();
    // The records in flight at a pause must fit into the last quarter of the limit.
    long maxCreditBytes = setup.context().readMaxWaitingBytes() / 8;
    window =
        new CreditWindow(
            () -> Math.min(setup.channelMemoryBytes().getAsLong(), maxCreditBytes),
            Arrays.stream(edgeIndexes).map(countChannels).sum(),
            setup.context().deployment().placement().spansHosts());
    Operation operation = setup.graph().getVertices().get(setup.vertexIndex()).head().operation();
    if (operation instanceof Operation.MapAsync) {
      window.adaptToCalls();
    }
    if (setup.context().vertex().kind() == JobPlan.VertexKind.SINK) {
      window.removeDrainLimit();
    }
    restoredRate = StoredInputRate.restoreRate(setup.context().restored());
    window.openReserve(restoredRate.limitReserveBytes(setup.reserveBytes()));
    codeHash = setup.context().deployment().job().computeCodeDigest().hashCode();
    window.restoreDrainLimit(
        StoredDrainLimit.restoreLimitBytes(setup.context().restored(), codeHash));
    if (setup.context().vertex().parallelism() > MAX_SLOW_START_PARALLELISM
        && EdgeDemand.findAlignedWindows(operation) != null) {
      window.skipSlowStart();
    }
    watermarks = StoredWatermarks.restoreWatermarks(setup);
    recordingBudget = new RecordingBudget(setup.channelMemoryBytes());
    List<Integer> workerIndexes =
        setup.context().deployment().placement().workerIndexes().get(setup.vertexIndex());
    localTaskCount =
        Collections.frequency(workerIndexes, workerIndexes.get(setup.context().getTaskIndex()));
    cursor = new RecordCursor(setup.context().record());
    for (int index : edgeIndexes) {
      List<InputChannel> edgeChannels =
          IntStream.range(0, countChannels.applyAsInt(index))
              .mapToObj(
                  sourceTask ->
                      new InputChannel(
                          setup.createChannelContext(
                              index, sourceTask, setup.context().getTaskIndex()),
                          window,
                          recordingBudget))
              .toList();
      var edge =
          new Edge(
              index,
              graphEdges.get(index).input().port(),
              graphEdges.get(index).properties(),
              edgeChannels);
      edges.put(index, edge);
      channels.addAll(edgeChannels);
      if (setup.graph().awaitsStamps(graphEdges.get(index))) {
        stampedChannels.addAll(edgeChannels);
      }
      portTimes.get(edge.port()).addChannels(edgeChannels);
    }
  }

  /** Returns all channels, in an order that the plan determines. */
  List<InputChannel> getChannels() {
    return channels;
  }

  /** Grants the first credit, after any channel state has been restored. */
  void openChannels() {
    for (Edge edge : edges.values()) {
      for (InputChannel channel : edge.channels()) {
        channel.openChannel();
        if (channel.hasFrames()) {
          readyChannels.add(new ReadyChannel(edge, channel));
        }
      }
    }
  }

  void acceptFrame(byte[] frame) {
    Edge edge = requireNonNull(edges.get(Frames.getEdgeIndex(frame)));
    InputChannel channel = edge.channels().get(Frames.getSourceTask(frame));
    if (Frames.getType(frame) == Frames.MARKER) {
      channel.acceptMarker();
      markerCount++;
      return;
    }
    if (!channel.hasFrames()) {
      readyChannels.add(new ReadyChannel(edge, channel));
    }
    channel.acceptFrame(frame);
  }

  boolean hasFrames() {
    return !readyChannels.isEmpty();
  }

  boolean hasAllMarkers() {
    return markerCount == channels.size();
  }

  boolean isAligned() {
    return hasAllMarkers() && channels.stream().allMatch(InputChannel::isAligned);
  }

  void resetMarkers() {
    markerCount = 0;
    recordingBudget.resetBudget();
  }

  /** Passes some records of one channel to {@code operator}. {@code limit} applies to port 0. */
  Outcome processRecords(Operator operator, @Nullable WaitLimit limit) {
    for (int remaining = readyChannels.size(); remaining > 0; remaining--) {
      ReadyChannel ready = readyChannels.removeFirst();
      InputChannel channel = ready.channel();
      // A frame without records passes the limit, since its progress can release waiting records.
      if (!operator.acceptsInput(ready.port())
          || !operator.acceptsChannel(channel.getFrontier())
          || !channel.openRecords(cursor)
          || (limit != null && ready.port() == 0 && !limit.acceptsRecords() && cursor.hasNext())) {
        requeueChannel(ready);
        continue;
      }
      boolean hasRecords = cursor.hasNext();
      if (hasRecords) {
        if (watermarks != null) {
          watermarks.limitCursor(ready.port(), cursor);
        }
        operator.processRecords(ready.port(), cursor);
      }
      long previousTime = channel.getTime();
      if (!channel.closeRecords(cursor)) {
        readyChannels.addFirst(ready);
        return Outcome.CONSUMED_INPUT;
      }
      FrontierMemory.checkFrontier(
          channel.getFrontier().getOffsetCount(),
          localTaskCount * ready.edge().channels().size(),
          HEAP_BYTES);
      if (channel.equals(slowestChannel)) {
        slowestChannel = null;
      }
      requeueChannel(ready);
      PortTime portTime = portTimes.get(ready.port());
      if (portTime.updateTime(previousTime, channel.getTime())) {
        operator.advanceTime(ready.port(), portTime.getTime());
        if (watermarks != null) {
          watermarks.advanceTime(ready.port(), portTime.getTime());
        }
      }
      return hasRecords || channel.getTime() != previousTime || stampedChannels.isEmpty()
          ? Outcome.CONSUMED_INPUT
          : Outcome.CONSUMED_ONLY_STAMP;
    }
    return Outcome.NO_CHANNEL_READY;
  }

  /** Returns the lowest stamp that can still arrive on the edges whose stamps are awaited. */
  Stamp getFrontierStamp() {
    if (slowestChannel == null) {
      slowestChannel =
          Collections.min(
              stampedChannels, Comparator.comparing(channel -> channel.getFrontier().getStamp()));
    }
    return slowestChannel.getFrontier().getStamp();
  }

  /** Returns the lowest offset of {@code origin} that can still arrive on port 0. */
  long getFrontierOffset(int origin) {
    long result = Long.MAX_VALUE;
    for (Edge edge : edges.values()) {
      if (edge.port() == 0
          && edge.properties().sourceCodes().contains(Origins.getSourceCode(origin))) {
        // Behind a source, one channel carries the partition and the others never mention it.
        boolean singleChannel = edge.properties().order() == StreamProperties.Order.SINGLE_TASK;
        long offset = singleChannel ? 0 : Long.MAX_VALUE;
        for (InputChannel channel : edge.channels()) {
          long channelOffset = channel.getFrontier().getOffset(origin, 0);
          offset =
              singleChannel ? Math.max(offset, channelOffset) : Math.min(offset, channelOffset);
        }
        result = Math.min(result, offset);
      }
    }
    return result;
  }

  /** Returns the frontier of port 0, for the origins that any channel has mentioned. */
  Frontier computeFrontier() {
    var frontier = new Frontier();
    if (!stampedChannels.isEmpty()) {
      frontier.setStamp(getFrontierStamp());
      frontier.setClockMark(mergeClockMarks());
    }
    for (InputChannel channel : channels) {
      channel
          .getFrontier()
          .forEachEntry(
              (origin, _) -> {
                if (frontier.getOffset(origin, -1) < 0) {
                  frontier.lowerOffset(origin, getFrontierOffset(origin));
                }
              });
    }
    return frontier;
  }

  void writeSnapshot(SnapshotWriter snapshot, long outputWatermark) {
    long bytesPerSecond = channels.isEmpty() ? -1 : window.getBytesPerSecond();
    (bytesPerSecond < 0 ? restoredRate : new StoredInputRate(bytesPerSecond))
        .writeSnapshot(snapshot);
    new StoredDrainLimit(window.getDrainLimitBytes(), codeHash).writeSnapshot(snapshot);
    if (watermarks != null) {
      watermarks.writeSnapshot(snapshot, outputWatermark);
    }
  }

  void closeReserve() {
    window.closeReserve();
  }

  void addActiveTime(long nanos) {
    if (window.addActiveTime(nanos)) {
      channels.forEach(InputChannel::revokeExcessCredit);
    }
  }

  long getRecordCount() {
    return cursor.getVisitedCount();
  }

  /** Returns null until each channel whose stamps are awaited has delivered a mark. */
  private @Nullable ClockMark mergeClockMarks() {
    ClockMark merged = null;
    for (InputChannel channel : stampedChannels) {
      ClockMark mark = channel.getFrontier().getClockMark();
      if (mark == null) {
        return null;
      }
      merged = merged == null ? mark : merged.mergeWith(mark);
    }
    return merged;
  }

  private void requeueChannel(ReadyChannel ready) {
    if (ready.channel().hasFrames()) {
      readyChannels.add(ready);
    }
  }
}
